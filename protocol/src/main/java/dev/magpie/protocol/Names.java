package dev.magpie.protocol;

/** Sources, sessions, merchants and regions are named by 1 to 128 bytes of well-formed UTF-8. */
public final class Names {
  public static final int MAX_BYTES = 128;
  static final String RULE = "must be 1 to " + MAX_BYTES + " bytes of UTF-8";

  private Names() {}

  /** Returns the name, or throws a {@link Refusal} that blames the field. */
  public static String check(String field, String name) {
    if (!isValid(name)) {
      throw Refusal.invalid(field, RULE);
    }
    return name;
  }

  public static boolean isValid(String name) {
    int bytes = bytesOf(name);
    return bytes >= 1 && bytes <= MAX_BYTES;
  }

  /** As UTF-8. It is exact only for a valid name, and otherwise 0 or too large for one. */
  static int bytesOf(String name) {
    int bytes = 0;
    for (int i = 0; i < name.length() && bytes <= MAX_BYTES; ) {
      int point = name.codePointAt(i);
      // Encoding would turn a lone surrogate into '?', and so count it under another name.
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        return 0;
      }
      bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
      i += Character.charCount(point);
    }
    return bytes;
  }

  /** What people put around the fields of CSV. A name that begins or ends with it is quoted. */
  public static boolean isPadding(char c) {
    return c == ' ' || c == '\t' || c == '\u00A0';
  }

  public static boolean isPadded(String name) {
    return !name.isEmpty()
        && (isPadding(name.charAt(0)) || isPadding(name.charAt(name.length() - 1)));
  }

  public static boolean isValid(byte[] bytes, int offset, int length) {
    if (length < 1 || length > MAX_BYTES) {
      return false;
    }
    return Words.isAscii(bytes, offset, length) || isUtf8(bytes, offset, length);
  }

  /** By table 3-7 of the Unicode standard. The JDK's decoder would take ten times as long. */
  public static boolean isUtf8(byte[] bytes, int offset, int length) {
    int end = offset + length;
    for (int at = offset; at < end; ) {
      int first = bytes[at++] & 0xFF;
      if (first < 0x80) {
        continue;
      }
      int followers = first < 0xE0 ? 1 : first < 0xF0 ? 2 : 3;
      if (first < 0xC2 || first > 0xF4 || followers > end - at) {
        return false;
      }
      // The second byte rules out overlong forms, surrogates, and points above U+10FFFF.
      int lowest = first == 0xE0 ? 0xA0 : first == 0xF0 ? 0x90 : 0x80;
      int highest = first == 0xED ? 0x9F : first == 0xF4 ? 0x8F : 0xBF;
      for (; followers > 0; followers--, lowest = 0x80, highest = 0xBF) {
        int next = bytes[at++] & 0xFF;
        if (next < lowest || next > highest) {
          return false;
        }
      }
    }
    return true;
  }
}
