package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * A valid batch of events, kept as the bytes that the client sent. The same bytes travel between
 * nodes and lie in the log, so an event never becomes an object on its way.
 *
 * <pre>
 * batch = 1 source session sequence settledBelow                 events
 *       | 2 source session sequence settledBelow stamp           events
 *       | 3 source session sequence settledBelow stamp watermark events
 * events = regionCount region* eventCount event* [eventCount flags*]
 * event = merchant regionIndex timeStep latency
 * </pre>
 *
 * Numbers and names are written by {@link ByteSink}. A time step is signed, and counts from the
 * event before, or from zero. A stamp, signed too, is the sender's idea of the cluster's time when
 * it made the batch. With it a group can refuse a retry from a {@link BatchId#STAMPED} session that
 * it has forgotten. The watermark is signed as well; {@link BatchLabel} says what it means. The
 * {@link EventFlags} are there only if some event has one.
 */
public final class Batch implements BatchHead {
  public static final int MAX_BYTES = 2 << 20;
  public static final int MAX_EVENTS = 50_000;

  /** The field that a refusal names when the stamp is too old or too far ahead. */
  public static final String STAMP = "stamp";

  /** The field that a refusal of regions names if the node has withdrawn the batch first. */
  public static final String WITHDRAWN_REGIONS = "withdrawn_regions";

  /** The field that a refusal names if a stamped batch was withdrawn with none of it saved. */
  public static final String WITHDRAWN = "withdrawn";

  public static final long NO_STAMP = Long.MIN_VALUE;
  public static final long NO_WATERMARK = Long.MIN_VALUE;

  /** No cluster can have more. */
  static final int MAX_LISTED_REGIONS = 4096;

  static final int VERSION = 1;
  static final int STAMPED_VERSION = 2;
  static final int WATERMARKED_VERSION = 3;

  private static final long GOLDEN_RATIO = 0x9E3779B97F4A7C15L;

  // Keeps a run of zeros from mixing to zero.
  private static final long OFFSET = 0xE7037ED1A0FF28DBL;

  private final byte[] bytes;
  private final BatchId id;
  private final long settledBelow;
  private final List<String> regions;
  private final int size;
  private final int eventsOffset;
  private final boolean flagged;
  private final long earliestMs;
  private final long latestMs;
  private final BatchLabel label;
  private final TokenLimits limits;
  private final SpanIds spans;

  /** What one pass over the events finds. */
  private record Survey(long earliestMs, long latestMs, int digest, boolean flagged) {}

  /** Works the label out, unless it is given. */
  private Batch(byte[] bytes, @Nullable BatchLabel given, TokenLimits limits) {
    this.bytes = bytes;
    this.limits = limits;
    this.spans = SpanIds.NONE;
    ByteSource in = new ByteSource(bytes);
    long version = readVersion(in);
    id = new BatchId(in.name("source"), in.name("session"), in.unsigned());
    settledBelow = in.unsigned();
    if (settledBelow < 0 || settledBelow > id.sequence()) {
      throw Refusal.invalid("settled_below", "must lie in [0, sequence]");
    }
    long stampMs = version >= STAMPED_VERSION ? in.signed() : NO_STAMP;
    long watermarkMs = version >= WATERMARKED_VERSION ? in.signed() : NO_WATERMARK;
    int regionCount = in.count();
    if (regionCount > MAX_EVENTS) {
      throw tooLarge();
    }
    String[] names = new String[regionCount];
    long[] regionHashes = new long[regionCount];
    for (int i = 0; i < names.length; i++) {
      RegionName region = RegionName.read(in, bytes);
      names[i] = region.text();
      regionHashes[i] = region.hash();
    }
    regions = List.of(names);
    size = in.count();
    eventsOffset = in.position();
    if (size > MAX_EVENTS) {
      throw tooLarge();
    }
    Survey survey = checkEvents(regionHashes);
    flagged = survey.flagged;
    earliestMs = survey.earliestMs;
    latestMs = survey.latestMs;
    label = given != null ? given : labelOf(id, stampMs, watermarkMs, survey);
  }

  private Batch(Batch same, BatchLabel label, TokenLimits limits, SpanIds spans) {
    this.bytes = same.bytes;
    this.id = same.id;
    this.settledBelow = same.settledBelow;
    this.regions = same.regions;
    this.size = same.size;
    this.eventsOffset = same.eventsOffset;
    this.flagged = same.flagged;
    this.earliestMs = same.earliestMs;
    this.latestMs = same.latestMs;
    this.label = label;
    this.limits = limits;
    this.spans = spans;
  }

  /** A piece of another batch. */
  Batch(
      Batch whole,
      byte[] bytes,
      List<String> regions,
      int size,
      int eventsOffset,
      boolean flagged,
      long earliestMs,
      long latestMs,
      SpanIds spans) {
    this.bytes = bytes;
    this.id = whole.id;
    this.settledBelow = whole.settledBelow;
    this.regions = regions;
    this.size = size;
    this.eventsOffset = eventsOffset;
    this.flagged = flagged;
    this.earliestMs = earliestMs;
    this.latestMs = latestMs;
    this.label = whole.label;
    this.limits = whole.limits;
    this.spans = spans;
  }

  private static BatchLabel labelOf(BatchId id, long stampMs, long watermarkMs, Survey survey) {
    long statedMs = id.isTimed() ? id.sequence() : id.isStamped() ? stampMs : NO_STAMP;
    boolean stamped = statedMs != NO_STAMP;
    return new BatchLabel(
        survey.digest,
        false,
        stamped ? statedMs : survey.latestMs,
        0,
        stamped,
        false,
        BatchLabel.NO_TOKEN,
        watermarkMs);
  }

  /** Checks every byte, or throws a {@link Refusal}. The array must not change afterwards. */
  public static Batch parse(byte[] bytes) {
    if (bytes.length > MAX_BYTES) {
      throw tooLarge();
    }
    return new Batch(bytes, null, TokenLimits.NONE);
  }

  /**
   * What a frame says of itself before its events. Only the id has been checked.
   *
   * @param events 0 if the bytes at hand end before they show it
   * @param firstMs the time of the first event, or the least long if there is none at hand
   */
  public record Head(BatchId id, long watermarkMs, int events, long firstMs) {}

  /**
   * Reads as much of a sender's frame as has come, up to its first event, or throws a {@link
   * Refusal}. A sender could list thousands of regions for a few bytes each, and they cost far more
   * to parse, so that is refused here.
   */
  public static Head headOf(byte[] bytes) {
    ByteSource in = new ByteSource(bytes);
    long version = readVersion(in);
    BatchId id = new BatchId(in.name("source"), in.name("session"), in.unsigned());
    in.unsigned();
    if (version >= STAMPED_VERSION) {
      in.signed();
    }
    long watermarkMs = version >= WATERMARKED_VERSION ? in.signed() : NO_WATERMARK;
    long regions = in.unsigned();
    if (regions > MAX_LISTED_REGIONS) {
      throw Refusal.invalid("regions", "are more than any cluster allows");
    }
    int events = 0;
    try {
      for (; regions > 0; regions--) {
        in.skip(in.count());
      }
      events = (int) Math.max(0, Math.min(MAX_EVENTS, in.unsigned()));
      if (events > 0) {
        in.skip(in.count());
        in.unsigned();
        return new Head(id, watermarkMs, events, in.signed());
      }
    } catch (Refusal cutShort) {
      // The rest is yet to come, or else parsing will refuse it.
    }
    return new Head(id, watermarkMs, events, Long.MIN_VALUE);
  }

  private static long readVersion(ByteSource in) {
    long version = in.unsigned();
    if (version < VERSION || version > WATERMARKED_VERSION) {
      throw ByteSource.malformed("unknown batch version");
    }
    return version;
  }

  /** As {@link #parse}, for bytes that a sender encoded. */
  public static Batch parseFrame(byte[] bytes) {
    headOf(bytes);
    return parse(bytes);
  }

  /**
   * Without the limit on bytes. A batch that is made again from its events may list its regions in
   * another order, and so be a little larger than it was when it was taken.
   */
  public static Batch parseSaved(byte[] bytes) {
    return new Batch(bytes, null, TokenLimits.NONE);
  }

  /** Some or all of the events of a batch that a node has already taken, under that one's label. */
  public static Batch parsePiece(byte[] bytes, BatchLabel label, TokenLimits limits) {
    return new Batch(bytes, label, limits);
  }

  /** The same batch, as sent by a holder of this token. */
  public Batch sentWith(String token, TokenLimits tokenLimits) {
    return new Batch(this, label.withToken(token), tokenLimits, spans);
  }

  /** The same batch, from a sender whose tries under one number need not have the same events. */
  public Batch allowedToDiffer() {
    return new Batch(
        this, label.allowedToDiffer(size == 0 ? 0 : latestMs - earliestMs), limits, spans);
  }

  /** The same batch, with a digest that takes its regions' names by this hash. */
  public Batch digestedWith(ToLongFunction<String> regionHash) {
    Survey survey = checkEvents(regions.stream().mapToLong(regionHash).toArray());
    return new Batch(this, label.withDigest(survey.digest), limits, spans);
  }

  /** The same batch, from a sender that gave its watermark beside the events. */
  public Batch withWatermark(long timeMs) {
    return new Batch(this, label.withWatermark(timeMs), limits, spans);
  }

  /** The same batch, whose events are these spans. */
  public Batch withSpans(SpanIds ids) {
    if (ids.size() != size) {
      throw new IllegalArgumentException(ids.size() + " spans for " + size + " events");
    }
    return new Batch(this, label, limits, ids);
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

  /**
   * The digest takes each event's own values, so no choice of the encoder can change it. Digests
   * are saved, so a change to it is a change of format. Each value is mixed in by itself, or a
   * change to one could make up for a change to another.
   */
  private Survey checkEvents(long[] regionHashes) {
    long earliest = Long.MAX_VALUE;
    long latest = Long.MIN_VALUE;
    long digest = 0;
    Cursor event = cursor();
    while (event.next()) {
      long timeMs = event.timeMs;
      Event.checkNumbers(timeMs, event.latencyUs);
      earliest = Math.min(earliest, timeMs);
      latest = Math.max(latest, timeMs);
      long numbers = mix(mix(mix(0, timeMs), event.latencyUs), regionHashes[event.regionIndex]);
      digest = mix(digest, checkMerchant(event.merchantOffset, event.merchantLength, numbers));
    }
    boolean hasFlags = event.position < bytes.length;
    if (hasFlags) {
      digest = checkFlags(event.position, digest);
    }
    return new Survey(earliest, latest, (int) mix(digest, size), hasFlags);
  }

  /** Returns the digest with the flags mixed in. */
  private long checkFlags(int position, long digest) {
    ByteSource in = new ByteSource(bytes, position);
    int any = 0;
    long hash = digest;
    if (in.unsigned() == size && bytes.length - in.position() == size) {
      for (int at = in.position(); at < bytes.length; at++) {
        any |= bytes[at];
        hash = mix(hash, bytes[at]);
      }
    }
    if (any == 0 || (any & ~EventFlags.ALL) != 0) {
      throw ByteSource.malformed("bytes follow the last event");
    }
    return hash;
  }

  /** Returns the digest with the name mixed in, from the same reading of its bytes. */
  private long checkMerchant(int offset, int length, long digest) {
    long first = Words.ofName(bytes, offset, length, 0);
    long second = Words.ofName(bytes, offset, length, Long.BYTES);
    long third = Words.ofName(bytes, offset, length, 2 * Long.BYTES);
    long bits = first | second | third;
    long hash = mix(mix(mix(mix(digest, length), first), second), third);
    for (int at = Words.USUAL_NAME_BYTES; at < length; at += Long.BYTES) {
      long word = Words.ofName(bytes, offset, length, at);
      bits |= word;
      hash = mix(hash, word);
    }
    boolean isPlain = (bits & Words.TOP_BITS) == 0 && length >= 1 && length <= Names.MAX_BYTES;
    if (!isPlain && !Names.isValid(bytes, offset, length)) {
      throw Refusal.invalid("merchant", Names.RULE);
    }
    return hash;
  }

  private static long mix(long hash, long value) {
    return Words.fold((hash ^ value) + OFFSET, GOLDEN_RATIO);
  }

  /** Writes the source and the session as two texts. */
  public void writeSenderTo(ByteSink out) {
    ByteSource in = new ByteSource(bytes);
    in.unsigned();
    int from = in.position();
    in.skip(in.count());
    in.skip(in.count());
    out.raw(bytes, from, in.position() - from);
  }

  /** The encoded form itself, not a copy. */
  public byte[] bytes() {
    return bytes;
  }

  /** What it takes on its way to its group: the encoded form, and the ids of any spans. */
  public int wireBytes() {
    return bytes.length + spans.bytes().length;
  }

  /** An upper bound on what this holds on the heap. A name may take twice its bytes as a string. */
  public int heapBytes() {
    return headHeapBytes() + wireBytes() - eventsOffset;
  }

  /** The part of {@link #heapBytes} that it would take without its events. */
  public int headHeapBytes() {
    return 450 + 3 * eventsOffset + 52 * regions.size();
  }

  @Override
  public BatchId id() {
    return id;
  }

  @Override
  public long settledBelow() {
    return settledBelow;
  }

  @Override
  public BatchLabel label() {
    return label;
  }

  @Override
  public SpanIds spans() {
    return spans;
  }

  /** Those of the token that the label names. */
  public TokenLimits limits() {
    return limits;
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

  /** Whether any event has {@link EventFlags}. */
  public boolean hasFlags() {
    return flagged;
  }

  /** The {@link EventFlags} of the event with this index. */
  public int flagsOf(int index) {
    return flagged ? bytes[bytes.length - size + index] : 0;
  }

  public Cursor cursor() {
    return new Cursor();
  }

  public List<Event> events() {
    List<Event> events = new ArrayList<>(size);
    for (Cursor event = cursor(); event.next(); ) {
      events.add(
          new Event(
              event.timeMs, event.merchant(), event.region(), event.latencyUs, event.failed()));
    }
    return events;
  }

  /** Walks the events without allocating. It starts before the first. */
  public final class Cursor {
    private static final long FIRST_TWO_TOP_BITS = 0x8080;

    private final int regionCount = regions.size();
    private final int lastWord = bytes.length - Long.BYTES;
    private int position = eventsOffset;
    private int index = -1;
    private int merchantOffset;
    private int merchantLength;
    private int regionIndex;
    private long timeMs;
    private long latencyUs;

    private Cursor() {}

    // The cursor passes itself to no other method, so that the JIT can keep it in registers.
    public boolean next() {
      if (index + 1 == size) {
        return false;
      }
      index++;
      int length = position < bytes.length ? bytes[position] : -1;
      int numbers = position + 1 + length;
      long word = length >= 0 && numbers <= lastWord ? Words.get(bytes, numbers) : -1;
      int latency = (int) (word >>> Short.SIZE);
      int ends = ~latency & (int) Words.TOP_BITS;
      long region;
      long step;
      if ((word & FIRST_TWO_TOP_BITS) == 0 && ends != 0) {
        // The usual event. Its latency's length is as good as random, so nothing branches on it.
        merchantOffset = position + 1;
        region = word & 0xFF;
        step = word >>> Byte.SIZE & 0xFF;
        latencyUs = Words.varintIn(latency, ends);
        position = numbers + 3 + (Integer.numberOfTrailingZeros(ends) >>> 3);
      } else {
        ByteSource in = new ByteSource(bytes, position);
        length = in.count();
        merchantOffset = in.skip(length);
        region = in.unsigned();
        step = in.unsigned();
        latencyUs = in.unsigned();
        position = in.position();
      }
      if (region < 0 || region >= regionCount) {
        throw ByteSource.malformed("an event's region is not listed");
      }
      merchantLength = length;
      regionIndex = (int) region;
      timeMs += (step >>> 1) ^ -(step & 1);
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

    public boolean failed() {
      return (flagsOf(index) & EventFlags.FAILED) != 0;
    }
  }
}
