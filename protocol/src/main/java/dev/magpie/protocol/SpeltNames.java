package dev.magpie.protocol;

/**
 * Merchants' names that are spelt out, in a batch or in a piece of a list. Ids usually begin alike
 * and go on in digits.
 *
 * <pre>
 * names = prefix leastLength lengthWidth length* isHex rests      nothing at all for no names
 * </pre>
 *
 * A name is the prefix and its rest. The lengths are {@link Bits}, and say by how much each rest
 * exceeds the least. The rests are joined. If they consist of {@code 0-9a-f}, each byte may hold
 * two of those, the first in its high half.
 */
final class SpeltNames {
  static final SpeltNames EMPTY = new SpeltNames(new ByteSource(new byte[0]), 0);

  /** What {@link #read} needs after the names, since it writes whole words. */
  static final int MARGIN = 3 * Long.BYTES;

  private static final int MAX_PREFIX_BYTES = 2 * Long.BYTES;
  private static final long LOW_HALVES = 0x0F0F_0F0F_0F0F_0F0FL;
  private static final long BYTE_ONES = 0x0101_0101_0101_0101L;

  private final byte[] bytes;
  private final int count;
  private final int prefixLength;
  private final int prefixAt;
  private final int leastLength;
  private final int lengthWidth;
  private final int lengthsAt;
  private final int restBytes;
  private final boolean isHex;
  private final int restsAt;

  /** Checks and passes over so many names. A word must follow the source's end. */
  SpeltNames(ByteSource in, int count) {
    this.bytes = in.array();
    this.count = count;
    if (count == 0) {
      prefixLength = prefixAt = leastLength = lengthWidth = lengthsAt = restBytes = restsAt = 0;
      isHex = false;
      return;
    }
    prefixLength = in.atMost(MAX_PREFIX_BYTES);
    prefixAt = in.take(prefixLength);
    leastLength = in.atMost(Names.MAX_BYTES);
    lengthWidth = in.atMost(Byte.SIZE);
    lengthsAt = in.take(Bits.bytesOf(count, lengthWidth));
    restBytes = checkLengths();
    isHex = in.atMost(1) == 1;
    restsAt = in.take(isHex ? (restBytes + 1) >>> 1 : restBytes);
    if (!Words.isAscii(bytes, prefixAt, prefixLength)
        || !(isHex || Words.isAscii(bytes, restsAt, restBytes))) {
      int[] names = new int[count];
      byte[] text = new byte[plainBytes() + MARGIN];
      read(text, 0, names, 0);
      EventSurvey.checkNames(text, names);
    }
  }

  /** Returns the length of all rests together. */
  private int checkLengths() {
    int distinct = lengthWidth == 0 ? 1 : count;
    int sum = 0;
    int spare = 0;
    for (int i = 0; i < distinct; i++) {
      int length = restLengthOf(i);
      sum += length;
      spare |= (Names.MAX_BYTES - prefixLength - length) | (prefixLength + length - 1);
    }
    if (spare < 0) {
      throw Refusal.invalid("merchant", Names.RULE);
    }
    return lengthWidth == 0 ? count * sum : sum;
  }

  private int restLengthOf(int name) {
    int bit = name * lengthWidth;
    long word = Words.get(bytes, lengthsAt + (bit >>> 3));
    return leastLength + (int) (word >>> (bit & 7) & Bits.maskOf(lengthWidth));
  }

  int count() {
    return count;
  }

  /** The length of all names together. */
  int plainBytes() {
    return count * prefixLength + restBytes;
  }

  /** No name is longer. */
  int mostBytes() {
    return Math.min(Names.MAX_BYTES, prefixLength + leastLength + (1 << lengthWidth) - 1);
  }

  /** Spells the names out from this place of the text on, and gives a {@link Slice} for each. */
  void read(byte[] text, int from, int[] names, int firstName) {
    if (count == 0) {
      return;
    }
    long prefix = Words.get(bytes, prefixAt);
    long morePrefix = prefixLength > Long.BYTES ? Words.get(bytes, prefixAt + Long.BYTES) : 0;
    if (isHex && lengthWidth == 0 && leastLength % 2 == 0) {
      readEvenDigits(prefix, morePrefix, text, from);
    } else {
      readAny(prefix, morePrefix, text, from);
    }
    for (int i = 0, at = from, end = count; i < end; i++) {
      int length = prefixLength + (lengthWidth == 0 ? leastLength : restLengthOf(i));
      names[firstName + i] = Slice.of(at, length);
      at += length;
    }
  }

  /** For the usual ids, whose digits all begin on a byte. One word has 16 of them. */
  private void readEvenDigits(long prefix, long morePrefix, byte[] text, int from) {
    // The JIT would read a field again after each store.
    byte[] in = bytes;
    int before = prefixLength;
    int length = leastLength;
    for (int left = count, at = from, read = restsAt; left > 0; left--) {
      Words.set(text, at, prefix);
      Words.set(text, at + Long.BYTES, morePrefix);
      at += before;
      int done = 0;
      do {
        long packed = Words.get(in, read + (done >>> 1));
        Words.set(text, at + done, digitsOf(packed & 0xFFFF_FFFFL));
        Words.set(text, at + done + Long.BYTES, digitsOf(packed >>> Integer.SIZE));
        done += 2 * Long.BYTES;
      } while (done < length);
      at += length;
      read += length >>> 1;
    }
  }

  private void readAny(long prefix, long morePrefix, byte[] text, int from) {
    for (int i = 0, at = from, read = 0; i < count; i++) {
      int length = restLengthOf(i);
      Words.set(text, at, prefix);
      Words.set(text, at + Long.BYTES, morePrefix);
      at += prefixLength;
      // The usual rest takes two words, and a loop would cost more than they do.
      Words.set(text, at, restsFrom(read));
      if (length > Long.BYTES) {
        Words.set(text, at + Long.BYTES, restsFrom(read + Long.BYTES));
        for (int done = 2 * Long.BYTES; done < length; done += Long.BYTES) {
          Words.set(text, at + done, restsFrom(read + done));
        }
      }
      at += length;
      read += length;
    }
  }

  /** Eight bytes of the joined rests. */
  private long restsFrom(int place) {
    if (!isHex) {
      return Words.get(bytes, restsAt + place);
    }
    long packed = Long.reverseBytes(Words.get(bytes, restsAt + (place >>> 1)));
    return digitsOf(Long.reverseBytes(packed << (4 * (place & 1))) & 0xFFFF_FFFFL);
  }

  /** The eight digits in four bytes. */
  private static long digitsOf(long packed) {
    long spread = (packed | packed << 16) & 0x0000_FFFF_0000_FFFFL;
    spread = (spread | spread << 8) & 0x00FF_00FF_00FF_00FFL;
    return Words.hexDigits((spread >>> 4 | spread << 8) & LOW_HALVES);
  }

  /** Writes the first so many names, each a {@link Slice} of the text. */
  static void write(byte[] text, int[] names, int count, long[] spare, ByteSink out) {
    if (count == 0) {
      return;
    }
    int shortest = Names.MAX_BYTES;
    int longest = 0;
    int nameBytes = 0;
    for (int i = 0; i < count; i++) {
      int length = Slice.length(names[i]);
      spare[i] = length;
      shortest = Math.min(shortest, length);
      longest = Math.max(longest, length);
      nameBytes += length;
    }
    int prefixLength = sharedBytes(text, names, count, Math.min(shortest, MAX_PREFIX_BYTES));
    int width = Bits.widthOf(longest - shortest);
    out.unsigned(prefixLength).raw(text, Slice.offset(names[0]), prefixLength);
    out.unsigned(shortest - prefixLength).unsigned(width).column(spare, count, shortest, width);

    int restBytes = nameBytes - count * prefixLength;
    byte[] to = out.unsigned(0).room(restBytes + Long.BYTES);
    int from = out.size();
    for (int i = 0, at = from; i < count; i++) {
      int length = Slice.length(names[i]) - prefixLength;
      copy(text, Slice.offset(names[i]) + prefixLength, to, at, length);
      at += length;
    }
    Words.set(to, from + restBytes, '0' * BYTE_ONES);
    if (areHexDigits(to, from, restBytes)) {
      to[from - 1] = 1;
      packDigits(to, from, restBytes);
      out.resize(from + ((restBytes + 1) >>> 1));
    } else {
      out.resize(from + restBytes);
    }
  }

  /** May write two words in all, which is quicker than stopping at the right byte. */
  private static void copy(byte[] from, int offset, byte[] to, int at, int length) {
    if (length <= 2 * Long.BYTES && offset <= from.length - 2 * Long.BYTES) {
      Words.set(to, at, Words.get(from, offset));
      Words.set(to, at + Long.BYTES, Words.get(from, offset + Long.BYTES));
    } else {
      System.arraycopy(from, offset, to, at, length);
    }
  }

  private static boolean areHexDigits(byte[] text, int from, int length) {
    for (int at = from; at < from + length; at += Long.BYTES) {
      long word = Words.get(text, at);
      if (Words.hexDigits(valuesOf(word)) != word) {
        return false;
      }
    }
    return true;
  }

  /** The inverse of {@link Words#hexDigits}, for bytes that are such digits. */
  private static long valuesOf(long digits) {
    return ((digits & LOW_HALVES) + 9 * (digits >>> 6 & BYTE_ONES)) & LOW_HALVES;
  }

  /** In place. What it writes never overtakes what it reads. */
  private static void packDigits(byte[] text, int from, int length) {
    for (int done = 0; done < length; done += Long.BYTES) {
      long values = valuesOf(Words.get(text, from + done));
      long packed = (values << 4 | values >>> 8) & 0x00FF_00FF_00FF_00FFL;
      packed = (packed | packed >>> 8) & 0x0000_FFFF_0000_FFFFL;
      Words.set(text, from + (done >>> 1), packed | packed >>> 16);
    }
  }

  private static int sharedBytes(byte[] text, int[] names, int count, int most) {
    for (int at = 0; at < most; at += Long.BYTES) {
      long first = wordAt(text, Slice.offset(names[0]) + at);
      long differences = 0;
      for (int i = 1; i < count; i++) {
        differences |= first ^ wordAt(text, Slice.offset(names[i]) + at);
      }
      if (differences != 0) {
        return Math.min(most, at + (Long.numberOfTrailingZeros(differences) >>> 3));
      }
    }
    return most;
  }

  /** With zeros for what lies beyond the array. */
  private static long wordAt(byte[] text, int at) {
    if (at <= text.length - Long.BYTES) {
      return Words.get(text, at);
    }
    long word = 0;
    for (int i = text.length - 1; i >= at; i--) {
      word = word << Byte.SIZE | (text[i] & 0xFF);
    }
    return word;
  }
}
