package dev.magpie.protocol;

/**
 * Says which merchant, or which tuple of labels, each event has. Frequent ones have short numbers.
 *
 * <pre>
 * numbers = repeatedCount class* extraBits
 * </pre>
 *
 * Numbers count first the batch's own names that it repeats, and then the {@link NameList}. Each
 * event has a class of four bits. A class {@code c} below 15 stands for the number {@code 2^c - 1}
 * plus the next {@code c} extra bits. Class 15 stands for the batch's next own name after the
 * repeated ones, which thus serves one event.
 */
final class NumberColumn {
  /** Numbers lie below this. */
  static final int LIMIT = (1 << 15) - 1;

  /** Given to {@link #write} in place of a number, for the next own name. */
  static final int SINGLE = LIMIT;

  static final NumberColumn EMPTY = new NumberColumn(new ByteSource(new byte[1]), 0);

  /** What {@link #read} may write beyond the last event. */
  static final int SLACK = 3;

  private static final int CLASS_BITS = 4;
  private static final int CLASSES_IN_WORD = Long.SIZE / CLASS_BITS;
  private static final int SINGLE_CLASS = 15;
  private static final long CLASS_ONES = 0x1111_1111_1111_1111L;
  private static final long LOW_HALVES = 0x0F0F_0F0F_0F0F_0F0FL;
  private static final long BYTE_ONES = 0x0101_0101_0101_0101L;

  private static final long HALF_ONES = 0x0000_0001_0000_0001L;

  // For each byte of two classes. A long has the first event in its low half.
  private static final int[] WIDTHS = new int[256];
  // A factor that moves the second event's extra bits to the high half.
  private static final long[] SECOND_LIFTS = new long[256];
  private static final long[] MASKS = new long[256];
  private static final long[] FIRSTS = new long[256];
  private static final long[] SINGLE_MASKS = new long[256];
  // In both halves.
  private static final long[] SINGLE_COUNTS = new long[256];

  static {
    for (int classes = 0; classes < 256; classes++) {
      int one = classes & SINGLE_CLASS;
      int other = classes >>> CLASS_BITS;
      long oneIsSingle = one == SINGLE_CLASS ? 1 : 0;
      long otherIsSingle = other == SINGLE_CLASS ? 1 : 0;
      WIDTHS[classes] = widthOf(one) + widthOf(other);
      SECOND_LIFTS[classes] = 1L << (Integer.SIZE - widthOf(one));
      MASKS[classes] = Bits.maskOf(widthOf(one)) | Bits.maskOf(widthOf(other)) << Integer.SIZE;
      FIRSTS[classes] = MASKS[classes] + ((oneIsSingle & otherIsSingle) << Integer.SIZE);
      SINGLE_MASKS[classes] = (oneIsSingle | otherIsSingle << Integer.SIZE) * 0xFFFF_FFFFL;
      SINGLE_COUNTS[classes] = (oneIsSingle + otherIsSingle) * HALF_ONES;
    }
  }

  private final byte[] bytes;
  private final int size;
  private final int repeated;
  private final int singles;
  private final int classesAt;
  private final int extraAt;

  /** Passes over the numbers of so many events. A word must follow the source's end. */
  NumberColumn(ByteSource in, int size) {
    this.bytes = in.array();
    this.size = size;
    repeated = in.atMost(Math.min(size, LIMIT));
    classesAt = in.take(Bits.bytesOf(size, CLASS_BITS));
    int singleCount = 0;
    int extraBits = 0;
    for (int i = 0; i < size; i += CLASSES_IN_WORD) {
      long classes = classesFrom(i);
      long marks = singlesIn(classes);
      long widths = classes - SINGLE_CLASS * marks;
      singleCount += Long.bitCount(marks);
      // At most 16 * 14, so the sum fits the top byte.
      long pairs = (widths & LOW_HALVES) + (widths >>> 4 & LOW_HALVES);
      extraBits += (int) ((pairs * BYTE_ONES) >>> 56);
    }
    singles = singleCount;
    extraAt = in.take(Bits.bytesOf(extraBits, 1));
    if (ownCount() > size) {
      throw ByteSource.malformed("a batch has more names than events");
    }
  }

  static void write(int[] numbers, int size, int repeated, ByteSink out) {
    int classBytes = Bits.bytesOf(size, CLASS_BITS);
    byte[] to = out.unsigned(repeated).room(classBytes + Character.BYTES * size);
    int classesAt = out.size();
    int at = classesAt + classBytes;
    long extra = 0;
    int used = 0;
    for (int i = 0; i < size; i += 2) {
      // A class is the place of the top bit, which the extra bits leave out.
      int one = numbers[i] + 1;
      int other = i + 1 < size ? numbers[i + 1] + 1 : 1;
      int oneClass = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(one);
      int otherClass = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(other);
      to[classesAt + (i >>> 1)] = (byte) (oneClass | otherClass << CLASS_BITS);
      extra |= (long) (one ^ (1 << oneClass)) << used;
      used += widthOf(oneClass);
      extra |= (long) (other ^ (1 << otherClass)) << used;
      used += widthOf(otherClass);
      Words.set(to, at, extra);
      at += used >>> 3;
      extra >>>= used & ~7;
      used &= 7;
    }
    out.resize(at + ((used + 7) >>> 3));
  }

  private static int widthOf(int numberClass) {
    return numberClass & ((numberClass - SINGLE_CLASS) >> 31);
  }

  /** The classes of 16 events from this one on, with zeros after the last event's. */
  private long classesFrom(int event) {
    long classes = Words.get(bytes, classesAt + (event >>> 1));
    int left = size - event;
    return left >= CLASSES_IN_WORD ? classes : classes & Bits.maskOf(CLASS_BITS * left);
  }

  /** The lowest bit of each class that is 15. */
  private static long singlesIn(long classes) {
    long pairs = classes & classes >>> 1;
    return pairs & pairs >>> 2 & CLASS_ONES;
  }

  int repeatedCount() {
    return repeated;
  }

  int ownCount() {
    return repeated + singles;
  }

  /** Whether a list of this length has all that the numbers ask of it. */
  boolean fits(int listed) {
    int limit = repeated + listed;
    if (limit >= LIMIT || singles == size) {
      return true;
    }
    if (limit == 0) {
      return false;
    }
    // All numbers of the classes below this one are within the limit.
    int doubtful = Bits.widthOf(limit + 1) - 1;
    long addend = BYTE_ONES * (16 - doubtful);
    long carries = 0;
    for (int i = 0; i < size; i += CLASSES_IN_WORD) {
      long classes = classesFrom(i);
      long widths = classes - SINGLE_CLASS * singlesIn(classes);
      carries |= ((widths & LOW_HALVES) + addend) | ((widths >>> 4 & LOW_HALVES) + addend);
    }
    return (carries & ~LOW_HALVES) == 0 || highestNumber() < limit;
  }

  private int highestNumber() {
    int[] numbers = EventArrays.withRoomFor(size).numbers;
    // Singles become negative.
    readNumbers(numbers, Integer.MIN_VALUE);
    int highest = 0;
    for (int i = 0; i < size; i++) {
      highest = Math.max(highest, numbers[i]);
    }
    return highest;
  }

  /** Gives each event a rank in the list, or {@link DecodedEvents#OWN} plus an own name's index. */
  void read(int[] to) {
    int shift = repeated;
    readNumbers(to, DecodedEvents.OWN + 2 * shift);
    int toOwn = DecodedEvents.OWN + shift;
    // It is kept so simple that the JIT makes vectors of it.
    for (int i = 0, end = shift == 0 ? 0 : size; i < end; i++) {
      int rank = to[i] - shift;
      to[i] = rank + (rank >> 31 & toOwn);
    }
  }

  /**
   * Classes are as good as random, so nothing branches on them. One word has the extra bits of four
   * events, and two events are worked out together, in the halves of a long.
   */
  private void readNumbers(int[] to, int firstSingle) {
    byte[] in = bytes;
    int extraFrom = extraAt;
    long single = (firstSingle & 0xFFFF_FFFFL) * HALF_ONES;
    for (int i = 0, end = size, at = classesAt, bit = 0; i < end; i += 4, at += 2) {
      long extra = Words.get(in, extraFrom + (bit >>> 3)) >>> (bit & 7);
      int first = in[at] & 0xFF;
      int second = in[at + 1] & 0xFF;
      readPair(first, extra, single, to, i);
      single += SINGLE_COUNTS[first];
      readPair(second, extra >>> WIDTHS[first], single, to, i + 2);
      single += SINGLE_COUNTS[second];
      bit += WIDTHS[first] + WIDTHS[second];
    }
  }

  private static void readPair(int classes, long extra, long single, int[] to, int event) {
    long halves = (extra & 0xFFFF) | ((extra * SECOND_LIFTS[classes]) & ~0xFFFF_FFFFL);
    long numbers = (halves & MASKS[classes]) + FIRSTS[classes] + (single & SINGLE_MASKS[classes]);
    to[event] = (int) numbers;
    to[event + 1] = (int) (numbers >>> Integer.SIZE);
  }
}
