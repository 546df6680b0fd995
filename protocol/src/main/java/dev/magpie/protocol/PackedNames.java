package dev.magpie.protocol;

import java.util.Arrays;

/**
 * A batch's list of merchants as it crosses the network. Spelt out, that list is most of a batch,
 * but ids usually begin alike and go on in digits.
 *
 * <pre>
 * packedNames = prefix leastLength lengthWidth length* (0 rest* | digitsLength digits)
 * </pre>
 *
 * A name is the prefix and its rest. The lengths are {@link Bits}, and say by how much each rest
 * exceeds the least. The rests follow one another, as they are or as {@link Digits}.
 */
final class PackedNames {
  /** This bounds by how much a batch grows when it is unpacked. */
  private static final int MAX_PREFIX_BYTES = 2 * Long.BYTES;

  /** After the rests, so that whole words can be read and written. */
  private static final int MARGIN = 2 * Long.BYTES;

  private final byte[] bytes;
  private final int count;
  private final int prefixLength;
  private final int prefixAt;
  private final int leastLength;
  private final int lengthWidth;
  private final int lengthsAt;
  private final int restBytes;
  private final byte[] rests;

  /** Passes over so many names, which are not checked. It uses the thread's working memory. */
  private PackedNames(ByteSource in, byte[] bytes, int count) {
    this.bytes = bytes;
    this.count = count;
    prefixLength = in.atMost(MAX_PREFIX_BYTES);
    prefixAt = skip(in, prefixLength);
    leastLength = in.atMost(Names.MAX_BYTES);
    lengthWidth = in.atMost(Byte.SIZE);
    lengthsAt = skip(in, Bits.bytesOf(count, lengthWidth));
    restBytes = checkLengths();
    if (plainBytes() > Batch.MAX_BYTES) {
      throw Batch.tooLarge();
    }
    byte[] digits = in.sized();
    if (digits.length == 0) {
      int restsAt = skip(in, restBytes);
      rests = EventArrays.text(restBytes + MARGIN);
      System.arraycopy(bytes, restsAt, rests, 0, restBytes);
    } else if (Digits.plainSize(digits) == Digits.padded(restBytes)) {
      rests = Digits.unpack(digits, EventArrays.text(restBytes + MARGIN));
    } else {
      throw ByteSource.malformed("the digits do not fit the names");
    }
  }

  private int skip(ByteSource in, int length) {
    if (length + Bits.PADDING > bytes.length - in.position()) {
      throw ByteSource.malformed("a column does not end");
    }
    return in.skip(length);
  }

  private int restLengthOf(int name) {
    return leastLength + (int) Bits.get(bytes, lengthsAt, lengthWidth, name);
  }

  /** Returns the length of all rests together. */
  private int checkLengths() {
    int sum = 0;
    int spare = 0;
    for (int i = 0; i < count; i++) {
      int length = restLengthOf(i);
      sum += length;
      spare |= Names.MAX_BYTES - 1 - prefixLength - length;
    }
    if (spare < 0) {
      throw ByteSource.malformed("a packed name is too long");
    }
    return sum;
  }

  /** No packed name is so long that its length would take two bytes. */
  private int plainBytes() {
    return count * (1 + prefixLength) + restBytes;
  }

  /**
   * The same batch in plain columns, or a {@link Refusal}.
   *
   * @param in at the batch's count of merchants
   */
  static byte[] unpack(ByteSource in, byte[] batch, int events) {
    int count = in.atMost(events);
    int namesAt = in.position();
    PackedNames names = new PackedNames(in, batch, count);
    int placeBytes = Bits.bytesOf(events, ListedMerchants.widthFor(count));
    int placesAt = in.skip(placeBytes);
    PlainBody.checkPadding(batch, in.position(), events);
    int namesEnd = namesAt + names.plainBytes();
    byte[] plain = new byte[PlainBody.paddedLength(namesEnd + placeBytes, events)];
    if (plain.length > Batch.MAX_BYTES) {
      throw Batch.tooLarge();
    }
    System.arraycopy(batch, 0, plain, 0, namesAt);
    plain[0] -= (byte) (Batch.PACKED_VERSION - Batch.COLUMNS_VERSION);
    names.spellOut(plain, namesAt);
    System.arraycopy(batch, placesAt, plain, namesEnd, placeBytes);
    // It is digested, and spelling out may have left working memory there.
    Words.set(plain, namesEnd + placeBytes, 0);
    return plain;
  }

  private void spellOut(byte[] plain, int from) {
    for (int i = 0, at = from, read = 0; i < count; i++) {
      int length = restLengthOf(i);
      plain[at++] = (byte) (prefixLength + length);
      copy(bytes, prefixAt, plain, at, prefixLength);
      copy(rests, read, plain, at + prefixLength, length);
      read += length;
      at += prefixLength + length;
    }
  }

  /** Reads and writes up to a word too many, which is quicker than stopping at the right byte. */
  private static void copy(byte[] from, int offset, byte[] to, int at, int length) {
    Words.set(to, at, Words.get(from, offset));
    if (length > 2 * Long.BYTES) {
      System.arraycopy(from, offset, to, at, length);
    } else if (length > Long.BYTES) {
      Words.set(to, at + Long.BYTES, Words.get(from, offset + Long.BYTES));
    }
  }

  /**
   * Writes the first so many names, unless that would not save an eighth of their bytes.
   *
   * @param names each a {@link Slice} of the rows, after which a word can be read
   * @return whether it has written them
   */
  static boolean write(byte[] rows, int[] names, int count, ByteSink out) {
    int shortest = Names.MAX_BYTES;
    int longest = 0;
    int nameBytes = 0;
    for (int i = 0; i < count; i++) {
      shortest = Math.min(shortest, Slice.length(names[i]));
      longest = Math.max(longest, Slice.length(names[i]));
      nameBytes += Slice.length(names[i]);
    }
    if (longest >= Names.MAX_BYTES) {
      return false;
    }
    int prefixLength = sharedBytes(rows, names, count, Math.min(shortest, MAX_PREFIX_BYTES));
    int restBytes = nameBytes - count * prefixLength;
    byte[] rests = EventArrays.text(restBytes + MARGIN);
    for (int i = 0, at = 0; i < count; i++) {
      int length = Slice.length(names[i]) - prefixLength;
      copy(rows, Slice.offset(names[i]) + prefixLength, rests, at, length);
      at += length;
    }
    byte[] digits = Digits.pack(rests, restBytes);
    int width = Bits.widthOf(longest - shortest);
    int packedBytes =
        prefixLength + Bits.bytesOf(count, width) + (digits == null ? restBytes : digits.length);
    if (packedBytes + Long.BYTES > (count + nameBytes) * 7L / 8) {
      return false;
    }
    out.unsigned(prefixLength).raw(rows, Slice.offset(names[0]), prefixLength);
    out.unsigned(shortest - prefixLength).unsigned(width);
    if (width > 0) {
      long[] lengths = new long[count];
      Arrays.setAll(lengths, i -> Slice.length(names[i]));
      out.column(lengths, count, shortest, width);
    }
    if (digits == null) {
      out.unsigned(0).raw(rests, 0, restBytes);
    } else {
      out.sized(digits);
    }
    return true;
  }

  private static int sharedBytes(byte[] rows, int[] names, int count, int most) {
    for (int at = 0; at < most; at += Long.BYTES) {
      long first = Words.get(rows, Slice.offset(names[0]) + at);
      long differences = 0;
      for (int i = 1; i < count; i++) {
        differences |= first ^ Words.get(rows, Slice.offset(names[i]) + at);
      }
      if (differences != 0) {
        return Math.min(most, at + (Long.numberOfTrailingZeros(differences) >>> 3));
      }
    }
    return most;
  }
}
