package dev.magpie.protocol;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The time and the {@link Fingerprint} of each span in a batch of an OpenTelemetry export, in the
 * order of its events. They travel beside the batch and lie in the log, so that a group knows a
 * span again in any company. Each may be followed by {@link Mark}s. A span or a mark is a record.
 * Immutable.
 */
@SuppressWarnings("EnumOrdinal")
public final class SpanIds {
  /**
   * A time in milliseconds has at most 44 bits, since it came in nanoseconds. The other four are 0
   * for a span, and tell a mark's use.
   */
  private static final int TIME_BYTES = 6;

  private static final int TIME_BITS = 44;

  /** So much of a key is enough to rule nearly all others out. */
  public static final int PREFIX_BYTES = 6;

  /** The head of a record that ends the others. An arbiter's winners follow it. */
  private static final long END = 15L << TIME_BITS;

  /** The same, if the changes to a group's held spans follow it. Since format 10. */
  private static final long END_BEFORE_HOLDS = END + 1;

  private static final Use[] USES = Use.values();
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  public static final int BYTES_EACH = TIME_BYTES + Fingerprint.BYTES;

  /** For every batch that is not part of an export. */
  public static final SpanIds NONE = new SpanIds(new byte[0]);

  /**
   * What a group does with a mark. All but {@link #TRACE} and {@link #NESTING} served the pairing
   * of nested spans, which ended with 0.5. The order is stored.
   */
  public enum Use {
    /**
     * Remember it: an inner span's mark on a parent that is stated to be local, or with a time, the
     * fingerprint of a span that was left out.
     */
    KEEP,
    /** The same for an outer span's mark. */
    KEEP_OUTER,
    /** The same for a mark on a parent that may be local or remote. */
    KEEP_UNSTATED,
    /** Look for an outer span that has left this mark. */
    SEEK_OUTER,
    /** The same for an inner span. */
    SEEK_INNER,
    /** With a time, another fingerprint under which the span's request may have been saved. */
    ALIAS,
    /** Nothing, nor with the next record. By these, 0.4 sought spans by their times. */
    RETIRED,
    /** Read it as a part of the span's trace, times or links. */
    DETAIL,
    /**
     * Names the trace of a span without a source. It is logged if the span is to be found by it.
     */
    TRACE,
    /** Without a time, it names a span that an arbiter has judged. */
    ARBITRATED,
    /** Names a server span that lacks a name, which a held span may lend it. Since format 10. */
    NAMELESS,
    /**
     * Holds a {@link Nesting}. It is its span's last, or else stands for no span. Since format 12.
     */
    NESTING;

    public boolean seeks() {
      return this == SEEK_OUTER || this == SEEK_INNER;
    }
  }

  /**
   * A further key by which a group may find a span.
   *
   * @param timeMs for one that seeks, the earliest end of a span that can have left it. Otherwise
   *     its span's end, or 0
   * @param key as long as a fingerprint
   */
  @SuppressWarnings("ArrayRecordComponent") // Marks are never compared.
  public record Mark(Use use, long timeMs, byte[] key) {
    public void writeTo(ByteSink out) {
      write(out, (use.ordinal() + 1L) << TIME_BITS | timeMs, key);
    }
  }

  private final byte[] bytes;
  private final int records;
  // Which of the records are spans.
  private final int[] spans;
  private final long earliestMs;
  private final long latestMs;
  private final boolean hasInnerMarks;

  /** Takes what {@link #write} and the marks wrote. The array must not change afterwards. */
  public SpanIds(byte[] bytes) {
    this.bytes = bytes;
    int[] places = new int[bytes.length / BYTES_EACH];
    int size = 0;
    int record = 0;
    long fromMs = Long.MAX_VALUE;
    long toMs = 0;
    boolean inner = false;
    for (; record < places.length && headOf(record) < END; record++) {
      Use use = useOf(record);
      if (use == null) {
        places[size++] = record;
      }
      if (use == null || (timeOf(record) > 0 && !use.seeks())) {
        fromMs = Math.min(fromMs, timeOf(record));
        toMs = Math.max(toMs, timeOf(record));
      }
      inner |= use == Use.KEEP || use == Use.KEEP_UNSTATED;
    }
    this.records = record;
    this.spans = Arrays.copyOf(places, size);
    this.earliestMs = Math.min(fromMs, toMs);
    this.latestMs = toMs;
    this.hasInnerMarks = inner;
  }

  /** What a group logs when it ceases to hold some spans. */
  public static SpanIds withHolds(byte[] records, byte[] changes) {
    ByteSink out = new ByteSink(records.length + BYTES_EACH + changes.length);
    write(out.raw(records, 0, records.length), END_BEFORE_HOLDS, new byte[Fingerprint.BYTES]);
    return new SpanIds(out.raw(changes, 0, changes.length).toBytes());
  }

  /** Empty, unless an arbiter of 0.5 has logged it. */
  public byte[] winners() {
    return trailerAfter(END);
  }

  /** Empty, unless it was made {@link #withHolds}. */
  public byte[] holds() {
    return trailerAfter(END_BEFORE_HOLDS);
  }

  private byte[] trailerAfter(long head) {
    int from = (records + 1) * BYTES_EACH;
    return from <= bytes.length && headOf(records) == head
        ? Arrays.copyOfRange(bytes, from, bytes.length)
        : NONE.bytes;
  }

  /**
   * Whether its first record is such a mark. Links and nameless spans have batches of their own.
   */
  public boolean beginsWith(Use use) {
    return records > 0 && useOf(0) == use;
  }

  /** Takes the first {@link Fingerprint#BYTES} of a cryptographic digest. */
  public static void write(ByteSink out, long timeMs, byte[] digest) {
    int at = out.size();
    // The long is two bytes too long, which the key then replaces.
    LONGS.set(out.raw(digest, 0, Long.BYTES).array(), at, timeMs << Short.SIZE);
    out.resize(at + TIME_BYTES);
    out.raw(digest, 0, Fingerprint.BYTES);
  }

  /** With its marks. */
  public void copy(int span, ByteSink out) {
    out.raw(bytes, spans[span] * BYTES_EACH, (endOf(span) - spans[span]) * BYTES_EACH);
  }

  public int size() {
    return spans.length;
  }

  public int records() {
    return records;
  }

  /** Of its spans, and of those that were ignored and have left only a mark. */
  public long earliestMs() {
    return earliestMs;
  }

  public long latestMs() {
    return latestMs;
  }

  /** Whether it keeps any mark that a {@link Use#SEEK_INNER} may seek. */
  public boolean hasInnerMarks() {
    return hasInnerMarks;
  }

  public boolean hasPairingMarks() {
    return IntStream.range(0, records)
        .mapToObj(this::useOf)
        .anyMatch(use -> use != null && use != Use.TRACE && use != Use.NESTING);
  }

  /** Null unless the span may be an inner one, or its export shows its process to nest. */
  public @Nullable Nesting nestingOf(int span) {
    int record = endOf(span) - 1;
    return useOf(record) == Use.NESTING ? Nesting.at(this, record) : null;
  }

  /** Each process that is shown to nest, once, and with the height 0. */
  public List<Nesting> nestingShown() {
    if (records == size()) {
      return List.of();
    }
    Set<Nesting> shown = new LinkedHashSet<>(0);
    for (int record = 0; record < records; record++) {
      Nesting one = useOf(record) == Use.NESTING ? Nesting.at(this, record) : null;
      if (one != null && one.deepest() > 0) {
        shown.add(new Nesting(one.process(), 0, one.deepest()));
      }
    }
    return List.copyOf(shown);
  }

  /** For ids as an export gives them. */
  public SpanIds without(Use use) {
    ByteSink kept = new ByteSink(bytes.length);
    for (int record = 0; record < records; record++) {
      if (useOf(record) != use) {
        kept.raw(bytes, record * BYTES_EACH, BYTES_EACH);
      }
    }
    return new SpanIds(kept.toBytes());
  }

  public long timeMs(int span) {
    return headOf(spans[span]);
  }

  public byte[] fingerprint(int span) {
    return keyOf(spans[span]);
  }

  /** Its marks are the records that follow. */
  public int recordOf(int span) {
    return spans[span];
  }

  /** The key of its {@link Use#TRACE} mark, which is its first if it has one. */
  public byte @Nullable [] traceOf(int span) {
    int record = spans[span] + 1;
    return record < records && useOf(record) == Use.TRACE ? keyOf(record) : null;
  }

  /** In the log, a mark may belong to no span. */
  public List<Mark> marks() {
    List<Mark> marks = new ArrayList<>();
    for (int record = 0; record < records; record++) {
      Use use = useOf(record);
      if (use != null) {
        marks.add(new Mark(use, timeOf(record), keyOf(record)));
      }
    }
    return marks;
  }

  /** The record after its last mark. */
  public int endOf(int span) {
    return span + 1 < spans.length ? spans[span + 1] : records;
  }

  private long headOf(int record) {
    return sixBytesAt(bytes, record * BYTES_EACH);
  }

  private static long sixBytesAt(byte[] bytes, int offset) {
    return (long) LONGS.get(bytes, offset) >>> Short.SIZE;
  }

  /** Null for a span. */
  public @Nullable Use useOf(int record) {
    int use = (int) (headOf(record) >>> TIME_BITS);
    return use == 0 ? null : USES[use - 1];
  }

  public long timeOf(int record) {
    return headOf(record) & ((1L << TIME_BITS) - 1);
  }

  public byte[] keyOf(int record) {
    return Arrays.copyOfRange(bytes, record * BYTES_EACH + TIME_BYTES, (record + 1) * BYTES_EACH);
  }

  /** The first eight bytes of the record's key. */
  public long longOf(int record) {
    return (long) LONGS.get(bytes, record * BYTES_EACH + TIME_BYTES);
  }

  /** Its last two. */
  public int tailOf(int record) {
    return (char) (long) LONGS.get(bytes, (record + 1) * BYTES_EACH - Long.BYTES);
  }

  /** The first {@link #PREFIX_BYTES} of the record's key. */
  public long prefixOf(int record) {
    return sixBytesAt(bytes, record * BYTES_EACH + TIME_BYTES);
  }

  /** The encoded form itself, not a copy. */
  public byte[] bytes() {
    return bytes;
  }
}
