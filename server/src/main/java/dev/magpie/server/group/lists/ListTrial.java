package dev.magpie.server.group.lists;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.TupleCounts;
import dev.magpie.summary.counter.RepeatedKeys;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a list from up to a window of one audience's events, and then tries it beside the present
 * one on the events that follow. A list always covers its own sample well, even a flood of keys
 * that never come again, so only later events can show its worth.
 */
final class ListTrial {
  /** One below a power of two, so that no number of 14 bits lies beyond the list. */
  private static final int MAX_MERCHANTS = 16_383;

  private static final int MAX_NAME_BYTES = 400_000;
  private static final int MAX_TUPLE_BYTES = 200_000;
  private static final int MAX_REGION_BYTES = 32_000;

  /** A name that comes less often in a window does not pay for its place in the log. */
  private static final int LEAST_COUNT = 3;

  /** The test takes this part of a window, and at least so many events. */
  private static final int TESTS_IN_WINDOW = 20;

  private static final int LEAST_TESTED = 1_000;

  /**
   * Without a list every event costs about twice as much. So a busy audience's first is made of
   * this many events, and senders have it within a second or two.
   */
  private static final int ROUGH_EVENTS = 100_000;

  /** A later sample takes at most so many in a window, evenly, since each costs about 100 ns. */
  private static final int MOST_SAMPLED = 2_000_000;

  final Audience audience;
  final long beganMs;
  final Coverage present;
  private final long windowMs;
  private final long roomBytes;
  private final RepeatedKeys merchants;
  private final RepeatedKeys regions;
  private final TupleCounts tuples;
  private @Nullable Coverage candidate;
  private long sampledMs;
  private long events;
  private long sampled;
  private long ageMs;
  private boolean rough;

  /** The sample takes at most {@code roomBytes}, or half as much again with labels. */
  ListTrial(Audience audience, long nowMs, long windowMs, long roomBytes) {
    this.audience = audience;
    this.present = new Coverage(audience.list());
    this.beganMs = nowMs;
    this.windowMs = windowMs;
    this.roomBytes = roomBytes;
    this.merchants = new RepeatedKeys(roomBytes);
    this.regions = new RepeatedKeys(roomBytes / 32);
    this.tuples = new TupleCounts(roomBytes / 2);
  }

  void add(Batch batch) {
    events += batch.size();
    if (candidate != null) {
      candidate.add(batch);
      present.add(batch);
    } else if (!hasSampledEnough() && isDue()) {
      sampled += batch.size();
      for (Batch.Cursor event = batch.cursor(); event.next(); ) {
        merchants.add(event.merchantBytes(), event.merchantOffset(), event.merchantLength());
        if (batch.hasLabels()) {
          tuples.add(event.labels());
        }
      }
      for (String region : batch.regions()) {
        byte[] name = region.getBytes(StandardCharsets.UTF_8);
        regions.add(name, 0, name.length);
      }
      rough = sampled >= ROUGH_EVENTS && audience.isUntried();
    }
  }

  private boolean isDue() {
    return audience.isUntried() || sampled <= MOST_SAMPLED * ageMs / windowMs;
  }

  private boolean hasSampledEnough() {
    return rough || merchants.isFull();
  }

  /** Whether the sample was cut short, so that a better list may follow. */
  boolean isRough() {
    return rough;
  }

  /** Gives the new list once it is tested. Its id comes from the seed and from its content. */
  @Nullable Coverage advance(long nowMs, List<?> seed) {
    ageMs = nowMs - beganMs;
    if (candidate == null && (hasSampledEnough() || nowMs - beganMs >= windowMs)) {
      sampledMs = nowMs;
      long nameBytes = Math.min(MAX_NAME_BYTES, roomBytes / 8);
      List<String> names = merchants.busiest(LEAST_COUNT, MAX_MERCHANTS, nameBytes);
      List<String> places = regions.busiest(LEAST_COUNT, NameList.MAX_REGIONS, MAX_REGION_BYTES);
      List<Labels> labels = tuples.busiest(LEAST_COUNT, Math.min(MAX_TUPLE_BYTES, nameBytes));
      long id = Layout.hashOf(List.of(audience.name, seed, names, places, labels).toString()) | 1;
      candidate = new Coverage(NameList.of(id, places, names, labels));
    }
    long testMs = nowMs - sampledMs;
    return candidate != null
            && testMs >= (candidate.events < LEAST_TESTED ? windowMs : windowMs / TESTS_IN_WINDOW)
        ? candidate
        : null;
  }

  long eventsInWindow(long nowMs) {
    return events * windowMs / Math.max(1, nowMs - beganMs);
  }

  long heapBytes() {
    return merchants.heapBytes() + regions.heapBytes() + tuples.heapBytes();
  }
}
