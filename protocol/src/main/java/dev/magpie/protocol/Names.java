package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;

/** Sources, sessions, merchants and regions are named by 1 to 128 bytes of well-formed UTF-8. */
public final class Names {
  public static final int MAX_BYTES = 128;
  static final String RULE = "must be 1 to " + MAX_BYTES + " bytes of UTF-8";

  private Names() {}

  /** Returns the name, or throws a {@link Refusal} that blames the field. */
  public static String check(String field, String name) {
    int bytes = 0;
    for (int i = 0; i < name.length(); ) {
      int point = name.codePointAt(i);
      // Encoding would turn a lone surrogate into '?', and so count it under another name.
      if (point >= Character.MIN_SURROGATE && point <= Character.MAX_SURROGATE) {
        throw Refusal.invalid(field, RULE);
      }
      bytes += point < 0x80 ? 1 : point < 0x800 ? 2 : point < 0x10000 ? 3 : 4;
      i += Character.charCount(point);
    }
    if (bytes < 1 || bytes > MAX_BYTES) {
      throw Refusal.invalid(field, RULE);
    }
    return name;
  }

  static boolean isValid(byte[] bytes, int offset, int length) {
    if (length < 1 || length > MAX_BYTES) {
      return false;
    }
    return Words.isAscii(bytes, offset, length) || isUtf8(bytes, offset, length);
  }

  private static boolean isUtf8(byte[] bytes, int offset, int length) {
    try {
      UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes, offset, length));
      return true;
    } catch (CharacterCodingException malformed) {
      return false;
    }
  }
}
