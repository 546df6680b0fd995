package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.credit.Claim;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Makes the claim of a batch in JSON, without parsing its events. */
public final class JsonClaims {
  /** A compressed body counts as at least this much, until it has been inflated. */
  private static final int GZIPPED_BYTES = 512 << 10;

  /** The first time is looked for only in so much, since it is only a hint. */
  private static final int START_BYTES = 1024;

  private static final Pattern TIME = Pattern.compile("\"time_ms\"\\s*:\\s*(\\d{1,15})");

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
    Matcher time =
        TIME.matcher(new String(json, 0, Math.min(START_BYTES, json.length), ISO_8859_1));
    long firstMs = time.find() ? Long.parseLong(time.group(1)) : Claim.UNKNOWN_TIME;
    return new Claim(request.grant().token(), source, idOf(source, json), bytes, firstMs);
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
