package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.json.SourceFinder;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.ingest.credit.Claim;
import org.jspecify.annotations.Nullable;

/** Makes the claim of a batch in JSON, without parsing its events. */
public final class JsonClaims {
  /** A compressed body counts as at least this much, until it has been inflated. */
  private static final int GZIPPED_BYTES = 512 << 10;

  /** The first time is looked for only in so much, since it is only a hint. */
  private static final int START_BYTES = 1024;

  private static final String TIME_KEY = "\"time_ms\"";
  private static final int MAX_TIME_DIGITS = 15;

  private JsonClaims() {}

  /** Null unless the beginning of the body, which will have this length, shows its source. */
  public static @Nullable Claim ofStart(Request request, int length) {
    int bytes = request.gzipped() ? Math.max(GZIPPED_BYTES, length) : length;
    byte[] start = request.start(START_BYTES);
    String source = SourceFinder.find(start);
    return source == null ? null : claim(request, source, start, bytes);
  }

  /** Batches without a source, which are invalid, share one place. */
  static Claim ofContent(Request request, byte[] content) {
    String source = SourceFinder.find(content);
    return claim(request, source == null ? "" : source, content, content.length);
  }

  private static Claim claim(Request request, String source, byte[] json, int bytes) {
    return new Claim(request.grant().token(), source, idOf(source, json), bytes, firstTimeIn(json));
  }

  private static long firstTimeIn(byte[] json) {
    int end = Math.min(START_BYTES, json.length);
    int key = new String(json, 0, end, ISO_8859_1).indexOf(TIME_KEY);
    int from = key < 0 ? end : key + TIME_KEY.length();
    while (from < end && (json[from] == ':' || Character.isWhitespace(json[from]))) {
      from++;
    }
    end = Math.min(end, from + MAX_TIME_DIGITS);
    long timeMs = 0;
    int at = from;
    for (; at < end && json[at] >= '0' && json[at] <= '9'; at++) {
      timeMs = 10 * timeMs + json[at] - '0';
    }
    return at > from ? timeMs : Claim.UNKNOWN_TIME;
  }

  private static @Nullable BatchId idOf(String source, byte[] json) {
    String session = SourceFinder.find(json, "session");
    try {
      return session == null ? null : new BatchId(source, session, 0);
    } catch (Refusal invalidName) {
      return null;
    }
  }
}
