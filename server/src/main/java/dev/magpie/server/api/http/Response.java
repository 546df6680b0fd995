package dev.magpie.server.api.http;

import dev.magpie.protocol.Json;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** An HTTP answer. Its body is the stream if there is one, and else the bytes. */
public record Response(
    int status, Map<String, String> headers, byte[] bytes, @Nullable StreamedBody stream) {
  public static final String JSON = "application/json";

  public static Response of(int status, String contentType, byte[] bytes) {
    return new Response(status, Map.of("Content-Type", contentType), bytes, null);
  }

  public static Response json(Object value) {
    return of(200, JSON, Json.toBytes(value));
  }

  public static Response streamed(String contentType, StreamedBody stream) {
    return new Response(200, Map.of("Content-Type", contentType), StreamedBody.END, stream);
  }

  public Response with(String header, String value) {
    Map<String, String> more = new HashMap<>(headers);
    more.put(header, value);
    return new Response(status, more, bytes, stream);
  }
}
