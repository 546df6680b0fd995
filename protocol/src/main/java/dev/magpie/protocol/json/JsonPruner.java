package dev.magpie.protocol.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import java.util.Arrays;
import java.util.BitSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Blanks out of a body what exceeds the parser's limits, and can therefore only be ignored or
 * wrong: deep values, and the ends of long keys, strings and numbers. It checks their syntax with
 * one bit for each open level, where the parser would keep an object.
 */
final class JsonPruner {
  /** A batch's own fields are neither as deep nor as long. */
  private static final int KEPT_LEVELS = 8;

  private static final int KEPT_BYTES = 200;

  /** Longer than any name, even if each of its bytes is an escape. */
  private static final int KEPT_STRING_BYTES = 1024;

  // Every repetition is possessive, so that a match needs no stack.
  private static final Pattern STRING =
      Pattern.compile("\"(?:[^\"\\\\\\x00-\\x1f]++|\\\\[\"\\\\/bfnrt]|\\\\u\\p{XDigit}{4})*+\"");
  private static final Pattern LITERAL =
      Pattern.compile("-?+(?:0|[1-9]\\d*+)(?:\\.\\d++)?+(?:[eE][+-]?+\\d++)?+|true|false|null");

  private final String text;
  private final Matcher string;
  private final Matcher literal;
  private final byte[] pruned;
  private final BitSet isObject = new BitSet();
  private int depth;
  private int at;
  // Where the value begins that is too deep.
  private int deepFrom;

  private JsonPruner(byte[] body) {
    text = new String(body, ISO_8859_1);
    string = STRING.matcher(text);
    literal = LITERAL.matcher(text);
    pruned = body.clone();
    // Otherwise clearing a bit would search for the highest one that is set.
    isObject.set(body.length);
  }

  /** Throws a {@link Refusal} unless the body is one valid JSON value. */
  static byte[] prune(byte[] body) {
    if (!Names.isUtf8(body, 0, body.length)) {
      throw BatchJson.notUtf8();
    }
    return new JsonPruner(body).readAll();
  }

  private byte[] readAll() {
    do {
      if (depth > 0 && isObject.get(depth - 1)) {
        readKey();
      }
    } while (beginValue() || endValue());
    if (peek() >= 0) {
      throw malformed();
    }
    return pruned;
  }

  private void readKey() {
    int from = read(string);
    if (at - from > KEPT_BYTES) {
      replace(from, "\"\"");
    }
    expect(':');
  }

  /** Returns whether it has opened a level, in which a first value follows. */
  private boolean beginValue() {
    int first = peek();
    if (first == '{' || first == '[') {
      deepFrom = depth == KEPT_LEVELS ? at : deepFrom;
      isObject.set(depth++, first == '{');
      at++;
      return peek() != closer();
    }
    int from = read(first == '"' ? string : literal);
    if (first != '"' && at - from > KEPT_BYTES) {
      replace(from, "9".repeat(KEPT_BYTES));
    } else if (at - from > KEPT_STRING_BYTES) {
      replace(from, '"' + "x".repeat(KEPT_BYTES) + '"');
    }
    return false;
  }

  /** Closes the levels that end here, and returns whether another value follows. */
  private boolean endValue() {
    while (depth > 0 && peek() != ',') {
      expect(closer());
      if (--depth == KEPT_LEVELS) {
        replace(deepFrom, "[]");
      }
    }
    if (depth > 0) {
      expect(',');
    }
    return depth > 0;
  }

  private char closer() {
    return isObject.get(depth - 1) ? '}' : ']';
  }

  /** Passes any white space. Gives -1 at the end. */
  private int peek() {
    while (at < text.length() && " \t\r\n".indexOf(text.charAt(at)) >= 0) {
      at++;
    }
    return at < text.length() ? text.charAt(at) : -1;
  }

  private void expect(char mark) {
    if (peek() != mark) {
      throw malformed();
    }
    at++;
  }

  /** Returns where the token began. */
  private int read(Matcher token) {
    if (peek() < 0 || !token.region(at, text.length()).lookingAt()) {
      throw malformed();
    }
    at = token.end();
    return token.start();
  }

  private void replace(int from, String shorter) {
    Arrays.fill(pruned, from, at, (byte) ' ');
    System.arraycopy(shorter.getBytes(ISO_8859_1), 0, pruned, from, shorter.length());
  }

  private Refusal malformed() {
    return new Refusal(Refusal.INVALID, null, "the body is not valid JSON at byte " + at);
  }
}
