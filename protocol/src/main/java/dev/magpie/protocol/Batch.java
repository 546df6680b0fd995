package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;

/**
 * A valid batch of events, kept as the bytes that the client sent. The same bytes travel between
 * nodes and lie in the log, so an event never becomes an object on its way.
 *
 * <pre>
 * batch = version source session sequence settledBelow regionCount region* eventCount event*
 * event = merchant regionIndex timeStep latency
 * </pre>
 *
 * Numbers and names are written by {@link ByteSink}. A time step is signed, and counts from the
 * event before, or from zero.
 */
public final class Batch implements BatchHead {
  public static final int MAX_BYTES = 2 << 20;
  public static final int MAX_EVENTS = 50_000;
  static final int VERSION = 1;

  private final byte[] bytes;
  private final BatchId id;
  private final long settledBelow;
  private final List<String> regions;
  private final int size;
  private final int eventsOffset;
  private long earliestMs = Long.MAX_VALUE;
  private long latestMs = Long.MIN_VALUE;

  private Batch(byte[] bytes) {
    this.bytes = bytes;
    ByteSource in = new ByteSource(bytes);
    if (in.unsigned() != VERSION) {
      throw ByteSource.malformed("unknown batch version");
    }
    id = new BatchId(in.name("source"), in.name("session"), in.unsigned());
    settledBelow = in.unsigned();
    if (settledBelow < 0 || settledBelow > id.sequence()) {
      throw Refusal.invalid("settled_below", "must lie in [0, sequence]");
    }
    int regionCount = in.count();
    if (regionCount > MAX_EVENTS) {
      throw tooLarge();
    }
    String[] names = new String[regionCount];
    for (int i = 0; i < names.length; i++) {
      names[i] = in.name("region");
    }
    regions = List.of(names);
    size = in.count();
    eventsOffset = in.position();
  }

  /** Checks every byte, or throws a {@link Refusal}. The array must not change afterwards. */
  public static Batch parse(byte[] bytes) {
    Batch batch = new Batch(bytes);
    if (bytes.length > MAX_BYTES || batch.size > MAX_EVENTS) {
      throw tooLarge();
    }
    batch.checkEvents();
    return batch;
  }

  /**
   * Without the limit on size. A batch that is made again from its events may list its regions in
   * another order, and so be a little larger than it was when it was taken.
   */
  public static Batch parseSaved(byte[] bytes) {
    Batch batch = new Batch(bytes);
    batch.checkEvents();
    return batch;
  }

  public static Refusal tooLarge() {
    return new Refusal(
        Refusal.TOO_LARGE,
        "events",
        "a batch holds at most " + MAX_EVENTS + " events and " + MAX_BYTES + " bytes");
  }

  /** A batch whose sender may still want a receipt for any earlier one. */
  public static Batch of(BatchId id, List<Event> events) {
    BatchBuilder builder = new BatchBuilder();
    events.forEach(builder::add);
    return parse(builder.toBytes(id, 0));
  }

  private void checkEvents() {
    Cursor event = cursor();
    while (event.next()) {
      if (!Names.isValid(bytes, event.merchantOffset, event.merchantLength)) {
        throw Refusal.invalid("merchant", Names.RULE);
      }
      Event.checkNumbers(event.timeMs, event.latencyUs);
      earliestMs = Math.min(earliestMs, event.timeMs);
      latestMs = Math.max(latestMs, event.timeMs);
    }
    if (event.in.hasMore()) {
      throw ByteSource.malformed("bytes follow the last event");
    }
  }

  /** The encoded form itself, not a copy. */
  public byte[] bytes() {
    return bytes;
  }

  @Override
  public BatchId id() {
    return id;
  }

  @Override
  public long settledBelow() {
    return settledBelow;
  }

  public List<String> regions() {
    return regions;
  }

  @Override
  public int size() {
    return size;
  }

  @Override
  public long earliestMs() {
    return earliestMs;
  }

  @Override
  public long latestMs() {
    return latestMs;
  }

  public Cursor cursor() {
    return new Cursor();
  }

  public List<Event> events() {
    List<Event> events = new ArrayList<>(size);
    for (Cursor event = cursor(); event.next(); ) {
      events.add(new Event(event.timeMs, event.merchant(), event.region(), event.latencyUs));
    }
    return events;
  }

  /** Walks the events without allocating. It starts before the first. */
  public final class Cursor {
    private final ByteSource in = new ByteSource(bytes, eventsOffset);
    private int index = -1;
    private int merchantOffset;
    private int merchantLength;
    private int regionIndex;
    private long timeMs;
    private long latencyUs;

    private Cursor() {}

    public boolean next() {
      if (index + 1 == size) {
        return false;
      }
      index++;
      merchantLength = in.count();
      merchantOffset = in.skip(merchantLength);
      long region = in.unsigned();
      if (region < 0 || region >= regions.size()) {
        throw ByteSource.malformed("an event's region is not listed");
      }
      regionIndex = (int) region;
      timeMs += in.signed();
      latencyUs = in.unsigned();
      return true;
    }

    public int index() {
      return index;
    }

    /** Where the merchant's name lies in {@link Batch#bytes}. */
    public int merchantOffset() {
      return merchantOffset;
    }

    public int merchantLength() {
      return merchantLength;
    }

    public String merchant() {
      return new String(bytes, merchantOffset, merchantLength, UTF_8);
    }

    /** An index into {@link Batch#regions}. */
    public int regionIndex() {
      return regionIndex;
    }

    public String region() {
      return regions.get(regionIndex);
    }

    public long timeMs() {
      return timeMs;
    }

    public long latencyUs() {
      return latencyUs;
    }
  }
}
