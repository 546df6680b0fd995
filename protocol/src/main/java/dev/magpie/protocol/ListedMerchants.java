package dev.magpie.protocol;

import java.util.Arrays;

/** The merchants of a {@link Batch} in columns: a list of names, and each event's place in it. */
final class ListedMerchants {
  /** Each a {@link Slice} of the bytes, in order of first mention. */
  final int[] names;

  private final byte[] bytes;
  private final int placesAt;
  private final int width;

  /** Passes over the merchants of so many events, and checks their names. */
  ListedMerchants(ByteSource in, byte[] bytes, int size) {
    this.bytes = bytes;
    int count = in.count();
    if (count > size) {
      throw outOfOrder();
    }
    names = readNames(in, bytes, count);
    width = widthFor(count);
    placesAt = in.skip(Bits.bytesOf(size, width));
    if (in.position() + Bits.PADDING > bytes.length) {
      throw ByteSource.malformed("a column does not end");
    }
  }

  private static int[] readNames(ByteSource in, byte[] bytes, int count) {
    int[] names = new int[count];
    int from = in.position();
    int at = from;
    int read = 0;
    // The usual name, whose length takes one byte.
    for (; read < count && at < bytes.length && bytes[at] > 0; at += 1 + bytes[at]) {
      names[read++] = Slice.of(at + 1, bytes[at]);
    }
    if (at > bytes.length) {
      throw ByteSource.malformed("a length points past the end");
    }
    in.skip(at - from);
    // Such lengths pass for ASCII too, so one look at the whole list checks all names.
    if (read < count || !Words.isAscii(bytes, from, at - from)) {
      while (read < count) {
        names[read++] = Slice.read(in);
      }
      EventSurvey.checkNames(bytes, names);
    }
    return names;
  }

  static int widthFor(int count) {
    return Bits.widthOf(Math.max(0, count - 1));
  }

  int placeOf(int event) {
    return (int) Bits.get(bytes, placesAt, width, event);
  }

  long[] places(int size) {
    long[] places = new long[size];
    Bits.unpack(bytes, placesAt, width, size, places, 0);
    return places;
  }

  /** Each event's name. */
  int[] byEvent(int size) {
    int[] merchants = new int[size];
    Arrays.setAll(merchants, event -> names[placeOf(event)]);
    return merchants;
  }

  /** Checks each event's place in the list. Returns the length of all events' names together. */
  int checkPlaces(int size) {
    int nameBytes = 0;
    int mentioned = 0;
    for (int i = 0; i < size; i++) {
      int place = placeOf(i);
      if (place > mentioned || place >= names.length) {
        throw outOfOrder();
      }
      mentioned += (mentioned - 1 - place) >>> 31;
      nameBytes += Slice.length(names[place]);
    }
    if (mentioned != names.length) {
      throw outOfOrder();
    }
    return nameBytes;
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
   * @return whether the names are {@link PackedNames}
   */
  static boolean write(byte[] rows, int[] merchants, long[] places, ByteSink out) {
    int slotBits = Bits.widthOf(merchants.length) + 1;
    // Each holds 1 + a place in the list, or 0.
    char[] slots = new char[1 << slotBits];
    int count = 0;
    for (int i = 0; i < merchants.length; i++) {
      int name = merchants[i];
      int slot = (int) (hashOf(rows, name) >>> (Long.SIZE - slotBits));
      if (slots[slot] == 0 || !NameBytes.areEqual(rows, name, rows, merchants[slots[slot] - 1])) {
        merchants[count++] = name;
        slots[slot] = (char) count;
      }
      places[i] = slots[slot] - 1L;
    }
    out.unsigned(count);
    boolean packed = PackedNames.write(rows, merchants, count, out);
    for (int i = 0; i < count && !packed; i++) {
      int length = Slice.length(merchants[i]);
      out.unsigned(length).raw(rows, Slice.offset(merchants[i]), length);
    }
    out.column(places, merchants.length, 0, widthFor(count));
    return packed;
  }

  /** Of its first, middle and last bytes. */
  private static long hashOf(byte[] rows, int name) {
    int offset = Slice.offset(name);
    int length = Slice.length(name);
    long odd = 0x9E3779B97F4A7C15L;
    int last = length - Long.BYTES;
    if (last < 0) {
      long word = 0;
      for (int i = offset; i < offset + length; i++) {
        word = (word << Byte.SIZE) + rows[i];
      }
      return word * odd;
    }
    long hash =
        Long.rotateLeft(Words.get(rows, offset) * odd, 29) + Words.get(rows, offset + last / 2);
    return Words.fold(Long.rotateLeft(hash * odd, 29) + Words.get(rows, offset + last), odd);
  }
}
