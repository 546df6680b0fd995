package dev.magpie.protocol;

/** Where a merchant's name lies in an array of under 16 MB, and its length, as one int. */
public final class Slice {
  private Slice() {}

  public static int of(int offset, int length) {
    return offset << Byte.SIZE | length;
  }

  /** Passes over a name, whose bytes are not checked. */
  static int read(ByteSource in) {
    int length = in.count();
    if (length > Names.MAX_BYTES) {
      throw Refusal.invalid("merchant", Names.RULE);
    }
    return of(in.skip(length), length);
  }

  public static int offset(int slice) {
    return slice >>> Byte.SIZE;
  }

  public static int length(int slice) {
    return slice & 0xFF;
  }
}
