package dev.magpie.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The time and the {@link Fingerprint} of each span in a batch of an OpenTelemetry export, in the
 * order of its events. They travel beside the batch and lie in the log, so that a group knows a
 * span again in any company. Each may be followed by {@link Mark}s. Immutable.
 */
@SuppressWarnings("EnumOrdinal")
public final class SpanIds {
  /**
   * A time in milliseconds has at most 44 bits, since it came in nanoseconds. The other four are 0
   * for a span, and tell a mark's use.
   */
  private static final int TIME_BYTES = 6;

  private static final int TIME_BITS = 44;

  /** The head of a record that ends the others. An arbiter's winners follow it. */
  private static final long END = 15L << TIME_BITS;

  private static final List<Use> USES = List.of(Use.values());

  public static final int BYTES_EACH = TIME_BYTES + Fingerprint.BYTES;

  /** For every batch that is not part of an export. */
  public static final SpanIds NONE = new SpanIds(new byte[0]);

  /** What a group does with a mark. The log has only the first two. The order is stored. */
  public enum Use {
    /** If the span counts, remember the mark for as long as the span. */
    KEEP,
    /** If the span counts, remember the mark for a shorter time. */
    KEEP_BRIEFLY,
    /** If the mark is remembered, the span's request has been counted. */
    SEEK,
    /** Remember the mark if a {@link #SEEK} has found one. */
    PASS_ON,
    /** As {@link #SEEK}, for all keys from this one up to that of the next mark. */
    SEEK_FROM,
    SEEK_TO
  }

  /**
   * A key by which a group finds that two server spans tell of one request, though they came apart.
   *
   * @param timeMs if not 0, a search is in doubt once a later mark of its source is forgotten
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

  /** Takes what {@link #write} and the marks wrote. The array must not change afterwards. */
  public SpanIds(byte[] bytes) {
    this.bytes = bytes;
    int end = 0;
    while (end < bytes.length / BYTES_EACH && headOf(end) != END) {
      end++;
    }
    this.records = end;
    this.spans = IntStream.range(0, records()).filter(i -> headOf(i) >>> TIME_BITS == 0).toArray();
  }

  /** What a group logs when it has settled which spans count, though others are to save them. */
  public static SpanIds withWinners(byte[] marks, byte[] winners) {
    ByteSink out = new ByteSink(marks.length + BYTES_EACH + winners.length);
    write(out.raw(marks, 0, marks.length), END, new byte[Fingerprint.BYTES]);
    return new SpanIds(out.raw(winners, 0, winners.length).toBytes());
  }

  /** Empty, unless it was made {@link #withWinners}. */
  public byte[] winners() {
    int from = Math.min(bytes.length, (records + 1) * BYTES_EACH);
    return Arrays.copyOfRange(bytes, from, bytes.length);
  }

  /** Takes the first {@link Fingerprint#BYTES} of a cryptographic digest. */
  public static void write(ByteSink out, long timeMs, byte[] digest) {
    byte[] time = ByteBuffer.allocate(Long.BYTES).putLong(timeMs).array();
    out.raw(time, Long.BYTES - TIME_BYTES, TIME_BYTES).raw(digest, 0, Fingerprint.BYTES);
  }

  /** With its marks. */
  void copy(int span, ByteSink out) {
    out.raw(bytes, spans[span] * BYTES_EACH, (endOf(span) - spans[span]) * BYTES_EACH);
  }

  public int size() {
    return spans.length;
  }

  /** The number of spans and marks. */
  public int records() {
    return records;
  }

  public long timeMs(int span) {
    return headOf(spans[span]);
  }

  public byte[] fingerprint(int span) {
    return keyOf(spans[span]);
  }

  public List<Mark> marksOf(int span) {
    return marksAmong(spans[span], endOf(span));
  }

  /** In the log, a mark may belong to no span. */
  public List<Mark> marks() {
    return marksAmong(0, records());
  }

  private List<Mark> marksAmong(int from, int to) {
    List<Mark> marks = new ArrayList<>();
    for (int record = from; record < to; record++) {
      long head = headOf(record);
      int use = (int) (head >>> TIME_BITS);
      if (use > 0) {
        marks.add(new Mark(USES.get(use - 1), head & ((1L << TIME_BITS) - 1), keyOf(record)));
      }
    }
    return marks;
  }

  private int endOf(int span) {
    return span + 1 < spans.length ? spans[span + 1] : records();
  }

  private long headOf(int record) {
    long word = ByteBuffer.wrap(bytes).getLong(record * BYTES_EACH);
    return word >>> (Byte.SIZE * (Long.BYTES - TIME_BYTES));
  }

  private byte[] keyOf(int record) {
    return Arrays.copyOfRange(bytes, record * BYTES_EACH + TIME_BYTES, (record + 1) * BYTES_EACH);
  }

  /** The encoded form itself, not a copy. */
  public byte[] bytes() {
    return bytes;
  }
}
