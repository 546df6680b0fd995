package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.api.Limits;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.security.Grant;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ParsersTest {
  private final Parsers parsers = new Parsers(new Limits(200, 1, 1 << 20, 600_000, 1, 1));

  @Test
  void aFloodThatIsNotPacedLeavesRoomForASourceAtItsAddress() {
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    String batch = "{\"source\":\"light\",\"session\":\"s\",\"sequence\":0,\"events\":[]}";
    CompletableFuture<String> light;
    try {
      assertThatThrownBy(
              () -> {
                for (int i = 0; i < 1000; i++) {
                  parsers.run(requestWith(""), gate::join);
                }
              })
          .hasMessageContaining("too much to parse");
      light =
          parsers.withBatch(
              requestWith(batch + " ".repeat(70_000)),
              parsed -> completedFuture(parsed.id().source()));
    } finally {
      gate.complete(true);
    }

    assertThat(light.join()).isEqualTo("light");
  }

  private static Request requestWith(String body) {
    return Request.of(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/events"),
        body.getBytes(UTF_8),
        Grant.ANYONE,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
  }
}
