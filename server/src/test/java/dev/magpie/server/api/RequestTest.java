package dev.magpie.server.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.security.Grant;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RequestTest {
  @ParameterizedTest
  @CsvSource({"café,café", "caf%C3%A9,café", "a;b,a;b", "a%26b%23,a&b#", "a+b,a b"})
  void aNameInAQueryMeansWhatItsCallerWrote(String written, String meant) {
    assertThat(requestFor("/v1/merchants?name=" + written + "&to=1").parameter("name"))
        .isEqualTo(meant);
  }

  @Test
  void aNameInAPathMeansWhatItsCallerWrote() {
    assertThat(requestFor("/v1/merchants/café").path()).isEqualTo("/v1/merchants/caf%C3%A9");
  }

  @ParameterizedTest
  @ValueSource(strings = {"?name=caf%E9", "/caf%E9", "?name=a#b", "/a#b", "?name=5%"})
  void aNameThatWouldBeTakenForAnotherIsRefused(String end) {
    assertThatThrownBy(() -> requestFor("/v1/merchants" + end)).isInstanceOf(Refusal.class);
  }

  @Test
  void aBodyOfVeryManyGzipMembersIsReadWhole() throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    body.write(gzip("first, "));
    byte[] empty = gzip("");
    for (int i = 0; i < 100_000; i++) {
      body.write(empty);
    }
    body.write(gzip("last"));
    Request request = requestFor("/v1/events", body.toByteArray());
    request.headers().set("Content-Encoding", "gzip");

    assertThat(new String(request.content(), UTF_8)).isEqualTo("first, last");
  }

  @Test
  void theStartOfACompressedBodyIsSeenWithoutTheRest() throws IOException {
    String numbers = Arrays.toString(new Random(1).longs(10_000).toArray());
    Request request = requestFor("/v1/events", gzip("first, " + numbers));
    request.headers().set("Content-Encoding", "gzip");

    assertThat(new String(request.start(1024), UTF_8))
        .startsWith("first, ")
        .hasSizeLessThanOrEqualTo(1024);
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }

  private static Request requestFor(String target) {
    return requestFor(target, new byte[0]);
  }

  /** The HTTP decoder gives one character for each byte of the target. */
  private static Request requestFor(String target, byte[] body) {
    String decoded = new String(target.getBytes(UTF_8), ISO_8859_1);
    return Request.of(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, decoded),
        body,
        Grant.ANYONE,
        new InetSocketAddress(0));
  }
}
