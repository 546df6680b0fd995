package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The two encodings of OTLP/HTTP. An answer has that of its request. */
public enum Encoding {
  PROTOBUF("application/x-protobuf"),
  JSON("application/json");

  // Protobuf writes numbers and lengths as ByteSink does. A tag is 8 * field + wire type.
  private static final int FIRST_NUMBER = 8;
  private static final int FIRST_MESSAGE = 10;
  private static final int SECOND_TEXT = 18;

  private final String contentType;

  Encoding(String contentType) {
    this.contentType = contentType;
  }

  public static @Nullable Encoding of(String contentType) {
    String bare = contentType.split(";", 2)[0].strip();
    for (Encoding encoding : values()) {
      if (encoding.contentType.equalsIgnoreCase(bare)) {
        return encoding;
      }
    }
    return null;
  }

  public String contentType() {
    return contentType;
  }

  /** An {@code ExportTraceServiceResponse}. A message without rejected spans is a warning. */
  public byte[] success(int rejected, String reason) {
    if (reason.isEmpty()) {
      return this == JSON ? "{}".getBytes(UTF_8) : new byte[0];
    }
    if (this == JSON) {
      Map<String, String> partial =
          Map.of("rejectedSpans", Integer.toString(rejected), "errorMessage", reason);
      return Json.toBytes(Map.of("partialSuccess", partial));
    }
    ByteSink partial = new ByteSink(128).unsigned(FIRST_NUMBER).unsigned(rejected);
    partial.unsigned(SECOND_TEXT).text(reason);
    return new ByteSink(128).unsigned(FIRST_MESSAGE).sized(partial.toBytes()).toBytes();
  }

  /** A {@code google.rpc.Status}, whose code OTLP does not use. */
  public byte[] failure(String message) {
    return this == JSON
        ? Json.toBytes(Map.of("message", message))
        : new ByteSink(128).unsigned(SECOND_TEXT).text(message).toBytes();
  }

  Decoder decoderOf(byte[] body) throws IOException {
    return this == JSON ? new JsonDecoder(body) : new ProtobufDecoder(body);
  }
}
