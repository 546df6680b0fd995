package dev.magpie.server.api.http;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Limits;
import dev.magpie.server.ingest.credit.Credit;
import dev.magpie.server.security.Grant;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import java.io.IOException;
import java.io.InputStream;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP request that has arrived whole. The path is still percent-encoded.
 *
 * @param credit that its body was read with, if it was
 */
public record Request(
    String method,
    String path,
    Map<String, List<String>> query,
    HttpHeaders headers,
    byte[] body,
    Grant grant,
    SocketAddress caller,
    @Nullable Credit credit) {
  private static final CharMatcher UNREMARKABLE = CharMatcher.inRange('&', '~');

  public Request with(Credit granted) {
    return new Request(method, path, query, headers, body, grant, caller, granted);
  }

  /** The same head, with as much of its body as has come. */
  public Request with(byte[] bytes, Grant admitted) {
    return new Request(method, path, query, headers, bytes, admitted, caller, credit);
  }

  public static Request of(HttpRequest head, byte[] body, Grant grant, SocketAddress caller) {
    // A proxy may send the whole URL.
    String uri = head.uri();
    QueryStringDecoder target =
        QueryStringDecoder.builder()
            .semicolonIsNormalChar(true)
            .build(escaped(uri.startsWith("/") ? uri : uri.replaceFirst("^https?://[^/]*", "")));
    try {
      return new Request(
          head.method().name(),
          target.rawPath(),
          target.parameters(),
          head.headers(),
          body,
          grant,
          caller,
          null);
    } catch (IllegalArgumentException badEscape) {
      throw new Refusal(Refusal.INVALID, null, "the query is not percent-encoded");
    }
  }

  /**
   * Escapes the bytes above 127, which arrive as one character each. A target that is not UTF-8, or
   * has a fragment, is refused: a name in it would be taken for another.
   */
  private static String escaped(String target) {
    if (UNREMARKABLE.matchesAllOf(target)) {
      return target;
    }
    StringBuilder text = new StringBuilder(target.length());
    ByteBuffer meant = ByteBuffer.allocate(target.length());
    for (int i = 0; i < target.length(); i++) {
      char next = target.charAt(i);
      if (next == '#') {
        throw new Refusal(Refusal.INVALID, null, "a # in the URL must be written as %23");
      } else if (next == '%' && isHex(target, i + 1) && isHex(target, i + 2)) {
        text.append(target, i, i + 3);
        meant.put((byte) HexFormat.fromHexDigits(target, i + 1, i + 3));
        i += 2;
      } else {
        text.append(next < 0x80 ? String.valueOf(next) : "%%%02X".formatted((int) next));
        meant.put((byte) next);
      }
    }
    if (!Utf8.isWellFormed(meant.array(), 0, meant.position())) {
      throw new Refusal(Refusal.INVALID, null, "the URL is not UTF-8");
    }
    return text.toString();
  }

  private static boolean isHex(String text, int index) {
    return index < text.length() && HexFormat.isHexDigit(text.charAt(index));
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

  public @Nullable String parameter(String name) {
    List<String> values = query.getOrDefault(name, List.of());
    if (values.size() > 1) {
      throw Refusal.invalid(name, "is given twice");
    }
    return values.isEmpty() ? null : values.get(0);
  }

  /** False if it is absent. */
  public boolean flag(String name) {
    String value = parameter(name);
    if (value != null && !value.equals("true") && !value.equals("false")) {
      throw Refusal.invalid(name, "must be true or false");
    }
    return "true".equals(value);
  }

  public boolean gzipped() {
    return switch (headers.get("Content-Encoding", "").toLowerCase(Locale.ROOT)) {
      case "", "identity" -> false;
      case "gzip", "x-gzip" -> true;
      default ->
          throw new Refusal(415, "Content-Encoding", "Content-Encoding must be gzip or identity");
    };
  }

  /** So many of the content's first bytes, or fewer if those would be dear to find. */
  public byte[] start(int bytes) {
    byte[] head = Arrays.copyOf(body, Math.min(bytes, body.length));
    if (!gzipped()) {
      return head;
    }
    byte[] start = new byte[bytes];
    try (InputStream in = new GzipMembers(head)) {
      return Arrays.copyOf(start, Math.max(0, in.read(start)));
    } catch (IOException cutShortOrMalformed) {
      return new byte[0];
    }
  }

  /** The body as it was before any compression. */
  public byte[] content() {
    if (!gzipped()) {
      return body;
    }
    try (InputStream in = new GzipMembers(body)) {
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
