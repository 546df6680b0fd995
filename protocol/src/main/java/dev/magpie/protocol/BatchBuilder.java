package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.Map;

/** Encodes events as a {@link Batch}, one at a time. Not thread-safe. */
public final class BatchBuilder {
  private final ByteSink events = new ByteSink(256);
  private final Map<String, Integer> regionIndexes = new LinkedHashMap<>();
  private int size;
  private long previousTimeMs;

  public void add(Event event) {
    byte[] merchant = event.merchant().getBytes(UTF_8);
    add(event.timeMs(), merchant, 0, merchant.length, event.region(), event.latencyUs());
  }

  /** Adds an event whose fields the caller has checked. */
  public void add(
      long timeMs, byte[] merchant, int offset, int length, String region, long latencyUs) {
    Integer regionIndex = regionIndexes.get(region);
    if (regionIndex == null) {
      regionIndex = regionIndexes.size();
      regionIndexes.put(region, regionIndex);
    }
    events.unsigned(length).raw(merchant, offset, length);
    events.unsigned(regionIndex).signed(timeMs - previousTimeMs).unsigned(latencyUs);
    previousTimeMs = timeMs;
    size++;
  }

  public int size() {
    return size;
  }

  /** The bytes that the events take so far, without the batch's names and regions. */
  public int eventBytes() {
    return events.size();
  }

  public int regionCount() {
    return regionIndexes.size();
  }

  /** Starts another batch in the same memory. */
  public void clear() {
    events.clear();
    regionIndexes.clear();
    size = 0;
    previousTimeMs = 0;
  }

  /** See {@link Batch#settledBelow}. */
  public byte[] toBytes(BatchId id, long settledBelow) {
    ByteSink out = new ByteSink(events.size() + 128);
    out.unsigned(Batch.VERSION).text(id.source()).text(id.session());
    out.unsigned(id.sequence()).unsigned(settledBelow).unsigned(regionIndexes.size());
    regionIndexes.keySet().forEach(out::text);
    return out.unsigned(size).raw(events).toBytes();
  }
}
