package dev.magpie.server.api.http;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Limits;
import dev.magpie.server.security.Grant;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketAddress;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/** An HTTP request that has arrived whole. The path is still percent-encoded. */
public record Request(
    String method,
    String path,
    Map<String, List<String>> query,
    HttpHeaders headers,
    byte[] body,
    Grant grant,
    SocketAddress caller) {

  public static Request of(HttpRequest head, byte[] body, Grant grant, SocketAddress caller) {
    // A proxy may send the whole URL.
    String uri = head.uri();
    QueryStringDecoder target =
        new QueryStringDecoder(uri.startsWith("/") ? uri : uri.replaceFirst("^https?://[^/]*", ""));
    try {
      return new Request(
          head.method().name(),
          target.rawPath(),
          target.parameters(),
          head.headers(),
          body,
          grant,
          caller);
    } catch (IllegalArgumentException badEscape) {
      throw new Refusal(Refusal.INVALID, null, "the query is not percent-encoded");
    }
  }

  public static Refusal tooLarge() {
    return new Refusal(
        Refusal.TOO_LARGE, null, "a body holds at most " + Limits.MAX_BODY_BYTES + " bytes");
  }

  public static long number(String field, String text) {
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException e) {
      throw Refusal.invalid(field, "must be a whole number");
    }
  }

  /** Leaves room for arithmetic: no window of a valid time lies this far out. */
  public static long window(String field, String text) {
    long window = number(field, text);
    if (window < -(1L << 62) || window > 1L << 62) {
      return Long.signum(window) * (1L << 62);
    }
    return window;
  }

  public @Nullable String parameter(String name) {
    List<String> values = query.getOrDefault(name, List.of());
    if (values.size() > 1) {
      throw Refusal.invalid(name, "is given twice");
    }
    return values.isEmpty() ? null : values.get(0);
  }

  /** Windows, both ends included. */
  public record Range(long from, long to) {}

  public Range range() {
    Range range = new Range(requiredWindow("from"), requiredWindow("to"));
    if (range.to < range.from) {
      throw Refusal.invalid("to", "must not be less than from");
    }
    return range;
  }

  private long requiredWindow(String name) {
    String text = parameter(name);
    if (text == null) {
      throw Refusal.invalid(name, "is missing: give a window's number");
    }
    return window(name, text);
  }

  public boolean gzipped() {
    return switch (headers.get("Content-Encoding", "").toLowerCase(Locale.ROOT)) {
      case "", "identity" -> false;
      case "gzip", "x-gzip" -> true;
      default -> throw Refusal.invalid("Content-Encoding", "must be gzip or identity");
    };
  }

  /** The body as it was before any compression. */
  public byte[] content() {
    if (!gzipped()) {
      return body;
    }
    try (InputStream in = new GZIPInputStream(new ByteArrayInputStream(body))) {
      byte[] content = in.readNBytes(Limits.MAX_BODY_BYTES);
      if (in.read() >= 0) {
        throw tooLarge();
      }
      return content;
    } catch (IOException e) {
      throw Refusal.invalid("Content-Encoding", "is gzip, but the body is not whole gzip data");
    }
  }
}
