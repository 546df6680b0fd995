package dev.magpie.server.api.routes;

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
final class SourceFinder {
  private static final JsonFactory FACTORY = new JsonFactory();

  /** With quotes, and with an escape for each byte. */
  private static final int LONGEST_NAME_BYTES = 2 + 6 * Names.MAX_BYTES;

  /** A batch has seven keys at most, beside any that are ignored. */
  private static final int MOST_KEYS = 100;

  private SourceFinder() {}

  /** Null if these bytes, which may be only the start of the body, do not show it. */
  static @Nullable String find(byte[] json) {
    int depth = 0;
    int keys = 0;
    boolean atValue = false;
    boolean atSource = false;
    for (int at = 0; at < json.length && keys <= MOST_KEYS; at++) {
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
            keys++;
            atSource = "source".equals(nameIn(json, start, at + 1));
          }
        }
        default -> {}
      }
    }
    return null;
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
    try (JsonParser text = FACTORY.createParser(new String(json, from, to - from, UTF_8))) {
      return text.nextTextValue();
    } catch (IOException malformed) {
      return null;
    }
  }
}
