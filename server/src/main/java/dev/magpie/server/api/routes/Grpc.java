package dev.magpie.server.api.routes;

import com.google.common.escape.Escaper;
import com.google.common.net.PercentEscaper;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.otlp.Encoding;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Locale;
import java.util.Set;

/**
 * Translates OTLP's one gRPC call to OTLP/HTTP and back, so that both have one route, with the same
 * checks and limits. The call may come over HTTP/2 or HTTP/1.1.
 */
public final class Grpc {
  /** A header of each answer. HTTP/2 must send it last, as a trailer. */
  public static final String STATUS = "grpc-status";

  private static final String EXPORT =
      "/opentelemetry.proto.collector.trace.v1.TraceService/Export";
  private static final String TYPE = "application/grpc";
  private static final Set<String> TYPES = Set.of(TYPE, TYPE + "+proto");

  /** Before each message: whether it is compressed, and its length. */
  private static final int PREFIX_BYTES = 5;

  private static final int MAX_MESSAGE_CHARS = 500;
  private static final Escaper MESSAGE_ESCAPER = new PercentEscaper(" .,:;'/-_()[]", false);

  private static final int INVALID_ARGUMENT = 3;
  private static final int PERMISSION_DENIED = 7;
  private static final int RESOURCE_EXHAUSTED = 8;
  private static final int UNIMPLEMENTED = 12;
  private static final int UNAVAILABLE = 14;
  private static final int UNAUTHENTICATED = 16;

  private Grpc() {}

  public static boolean isCall(HttpHeaders headers) {
    return TYPES.contains(headers.get("Content-Type", "").toLowerCase(Locale.ROOT));
  }

  /** Points a call at the route for traces, or throws a {@link Refusal}. Ignores other requests. */
  public static void route(HttpRequest head) {
    if (isCall(head.headers())) {
      if (!head.uri().equals(EXPORT)) {
        throw new Refusal(Refusal.NOT_FOUND, null, "Magpie takes only traces over gRPC");
      }
      head.setUri(Traces.PATH);
    }
  }

  /** The request that has the call's one message as its body. */
  static Request unframed(Request call) {
    byte[] body = call.body();
    if (body.length < PREFIX_BYTES
        || ByteBuffer.wrap(body).getInt(1) != body.length - PREFIX_BYTES
        || (body[0] & ~1) != 0) {
      throw new Refusal(Refusal.INVALID, null, "the call must hold exactly one gRPC message");
    }
    HttpHeaders headers = call.headers().copy();
    headers.set("Content-Type", Encoding.PROTOBUF.contentType());
    headers.set("Content-Encoding", body[0] == 0 ? "" : headers.get("grpc-encoding", "unnamed"));
    return new Request(
        call.method(),
        call.path(),
        call.query(),
        headers,
        Arrays.copyOfRange(body, PREFIX_BYTES, body.length),
        call.grant(),
        call.caller(),
        call.credit());
  }

  static Response success(byte[] message) {
    ByteBuffer framed = ByteBuffer.allocate(PREFIX_BYTES + message.length);
    return answer(0, framed.put((byte) 0).putInt(message.length).put(message).array());
  }

  /** OTLP retries RESOURCE_EXHAUSTED only with further details, so 429 is UNAVAILABLE too. */
  static Response failure(int httpStatus, String detail) {
    int status =
        switch (httpStatus) {
          case Refusal.UNAUTHORIZED -> UNAUTHENTICATED;
          case Refusal.FORBIDDEN -> PERMISSION_DENIED;
          case Refusal.TOO_LARGE -> RESOURCE_EXHAUSTED;
          case Refusal.NOT_FOUND, 405, 415 -> UNIMPLEMENTED;
          default -> Refusal.isRetryable(httpStatus) ? UNAVAILABLE : INVALID_ARGUMENT;
        };
    String start = detail.substring(0, Math.min(MAX_MESSAGE_CHARS, detail.length()));
    return answer(status, new byte[0])
        .with("grpc-message", MESSAGE_ESCAPER.escape(start.replaceAll("\\p{C}", "?")));
  }

  private static Response answer(int status, byte[] body) {
    return Response.of(200, TYPE, body)
        .with(STATUS, Integer.toString(status))
        .with("grpc-accept-encoding", "gzip");
  }
}
