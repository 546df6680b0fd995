package dev.magpie.protocol;

import java.util.Arrays;

/** The merchants of a {@link Batch} in columns: a list of names, and each event's place in it. */
final class ListedMerchants {
  /** Each a {@link Slice} of the bytes, in order of first mention. */
  final int[] names;

  private final byte[] bytes;
  private final int placesAt;
  private final int width;

  /** Passes over the merchants of so many events. */
  ListedMerchants(ByteSource in, byte[] bytes, int size) {
    this.bytes = bytes;
    int count = in.count();
    if (count > size) {
      throw outOfOrder();
    }
    names = new int[count];
    for (int i = 0; i < count; i++) {
      names[i] = Slice.read(in);
    }
    width = widthFor(count);
    placesAt = in.skip(Bits.bytesOf(size, width));
    if (in.position() + Bits.PADDING > bytes.length) {
      throw ByteSource.malformed("a column does not end");
    }
  }

  private static int widthFor(int count) {
    return Bits.widthOf(Math.max(0, count - 1));
  }

  int placeOf(int event) {
    return (int) Bits.get(bytes, placesAt, width, event);
  }

  /** Each event's name. Every name must be some event's, so that to check those checks them all. */
  int[] byEvent(int size) {
    int[] merchants = new int[size];
    int mentioned = 0;
    for (int i = 0; i < size; i++) {
      int place = placeOf(i);
      if (place > mentioned || place >= names.length) {
        throw outOfOrder();
      }
      mentioned += (mentioned - 1 - place) >>> 31;
      merchants[i] = names[place];
    }
    if (mentioned != names.length) {
      throw outOfOrder();
    }
    return merchants;
  }

  private static Refusal outOfOrder() {
    return ByteSource.malformed("the merchants are not listed in order of first mention");
  }

  /**
   * A name is looked for in one slot only, and listed again if another has taken that. So no names
   * can make this slow.
   *
   * @param merchants a {@link Slice} of the rows for each event. It is overwritten
   * @param places working memory for as many
   */
  static void write(byte[] rows, int[] merchants, long[] places, ByteSink out) {
    int slotBits = Bits.widthOf(merchants.length) + 1;
    // Each holds 1 + a place in the list, or 0.
    char[] slots = new char[1 << slotBits];
    int count = 0;
    for (int i = 0; i < merchants.length; i++) {
      int name = merchants[i];
      int slot = (int) (hashOf(rows, name) >>> (Long.SIZE - slotBits));
      if (slots[slot] == 0 || !areEqual(rows, name, merchants[slots[slot] - 1])) {
        merchants[count++] = name;
        slots[slot] = (char) count;
      }
      places[i] = slots[slot] - 1L;
    }
    out.unsigned(count);
    for (int i = 0; i < count; i++) {
      int length = Slice.length(merchants[i]);
      out.unsigned(length).raw(rows, Slice.offset(merchants[i]), length);
    }
    byte[] column = new byte[Bits.bytesOf(merchants.length, widthFor(count)) + Bits.PADDING];
    out.raw(column, 0, Bits.pack(places, merchants.length, 0, widthFor(count), column, 0));
  }

  /** Of its first, middle and last bytes. */
  private static long hashOf(byte[] rows, int name) {
    int offset = Slice.offset(name);
    int length = Slice.length(name);
    long odd = 0x9E3779B97F4A7C15L;
    int last = length - Long.BYTES;
    if (last < 0) {
      return Words.ofName(rows, offset, length, 0) * odd;
    }
    long hash =
        Long.rotateLeft(Words.get(rows, offset) * odd, 29) + Words.get(rows, offset + last / 2);
    return Words.fold(Long.rotateLeft(hash * odd, 29) + Words.get(rows, offset + last), odd);
  }

  private static boolean areEqual(byte[] rows, int one, int other) {
    int from = Slice.offset(one);
    int otherFrom = Slice.offset(other);
    int length = Slice.length(one);
    if (length != Slice.length(other) || length < Long.BYTES || length > Words.USUAL_NAME_BYTES) {
      return Arrays.equals(
          rows, from, from + length, rows, otherFrom, otherFrom + Slice.length(other));
    }
    int last = length - Long.BYTES;
    return ((Words.get(rows, from) ^ Words.get(rows, otherFrom))
            | (Words.get(rows, from + last / 2) ^ Words.get(rows, otherFrom + last / 2))
            | (Words.get(rows, from + last) ^ Words.get(rows, otherFrom + last)))
        == 0;
  }
}
