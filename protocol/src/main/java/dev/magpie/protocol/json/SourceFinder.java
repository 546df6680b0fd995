package dev.magpie.protocol.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import dev.magpie.protocol.Names;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the source of a batch in JSON for a fraction of what parsing costs, by following only
 * quotes and brackets. It checks nothing. But if the batch is valid, what it finds is the source
 * that {@link BatchJson} will read, wherever that stands and however it is spelt.
 */
public final class SourceFinder {
  private static final JsonFactory FACTORY = new JsonFactory();

  /** With quotes, and with an escape for each byte. */
  private static final int LONGEST_NAME_BYTES = 2 + 6 * Names.MAX_BYTES;

  private SourceFinder() {}

  /** Null if these bytes, which may be only the start of the body, do not show it. */
  public static @Nullable String find(byte[] json) {
    return find(json, "source");
  }

  /** Likewise for another of the batch's names. */
  public static @Nullable String find(byte[] json, String key) {
    int depth = 0;
    boolean atValue = false;
    boolean atSource = false;
    for (int at = 0; at < json.length; at++) {
      switch (json[at]) {
        case '{', '[' -> depth++;
        case '}', ']' -> depth--;
        case ':' -> atValue = true;
        case ',' -> atValue = false;
        case '"' -> {
          int start = at;
          at = closingQuote(json, start);
          if (depth == 1 && atValue && atSource) {
            return nameIn(json, start, at + 1);
          }
          if (depth == 1 && !atValue) {
            atSource = at < json.length && spellsKey(json, start + 1, at, key);
          }
        }
        default -> {}
      }
    }
    return null;
  }

  /** Each letter may be written as its code. A parser for each of many keys would be dear. */
  private static boolean spellsKey(byte[] json, int from, int to, String key) {
    int at = from;
    for (int i = 0; i < key.length(); i++) {
      char letter = key.charAt(i);
      if (at < to && json[at] == letter) {
        at++;
      } else if (at + 6 <= to
          && json[at] == '\\'
          && new String(json, at + 1, 5, UTF_8)
              .equalsIgnoreCase("u00" + Integer.toHexString(letter))) {
        at += 6;
      } else {
        return false;
      }
    }
    return at == to;
  }

  /** At or beyond the end if there is none. */
  private static int closingQuote(byte[] json, int opening) {
    int at = opening + 1;
    while (at < json.length && json[at] != '"') {
      at += json[at] == '\\' ? 2 : 1;
    }
    return at;
  }

  private static @Nullable String nameIn(byte[] json, int from, int to) {
    if (to > json.length || to - from > LONGEST_NAME_BYTES) {
      return null;
    }
    String quoted = new String(json, from, to - from, UTF_8);
    if (quoted.indexOf('\\') < 0) {
      return quoted.substring(1, quoted.length() - 1);
    }
    try (JsonParser text = FACTORY.createParser(quoted)) {
      return text.nextTextValue();
    } catch (IOException malformed) {
      return null;
    }
  }
}
