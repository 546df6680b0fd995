package dev.magpie.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Receipt;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class LimitsTest extends ServedApi {
  @Test
  void connectionsBeyondTheLimitAreTurnedAway() throws Exception {
    restartWith(new Limits(1, 1, 1 << 20, LONG_MS, LONG_MS, LONG_MS));
    Socket first = connectAndSay(rawGet("/-/healthy"));
    readUntil(first, "healthy\n");
    assertThat(readToEnd(connect())).isEmpty();
    first.close();
    await(this::isServed);
  }

  @Test
  void silentAndIdleConnectionsAreClosed() throws Exception {
    restartWith(new Limits(10, 1, 1 << 20, 200, LONG_MS, LONG_MS));
    assertThat(readToEnd(connect())).isEmpty();
    restartWith(new Limits(10, 1, 1 << 20, 4000, 500, LONG_MS));
    assertThat(readToEnd(connectAndSay(rawGet("/-/healthy")))).endsWith("healthy\n");
  }

  @Test
  void drippingBytesBuysNoTime() throws Exception {
    restartWith(new Limits(10, 1, 1 << 20, 300, LONG_MS, LONG_MS));
    Socket dripping = connectAndSay(postHead(1_000_000));
    assertThatThrownBy(
            () -> {
              while (true) {
                dripping.getOutputStream().write(' ');
                Thread.sleep(10);
              }
            })
        .isInstanceOf(IOException.class);
  }

  @Test
  void largeBodiesShareABudgetThatSmallOnesDoNotNeed() throws Exception {
    String large = batchJson(0, 10_000);
    restartWith(new Limits(10, 1, large.length(), LONG_MS, LONG_MS, LONG_MS));
    Socket onlyAnnounces = connectAndSay(postHead(large.length()) + "{");
    CompletableFuture<Receipt> slow = new CompletableFuture<>();
    backend.saver = batch -> batch.size() == 1 ? completedFuture(new Receipt(1, List.of())) : slow;
    Socket holder = connectAndSay(rawPost(large));
    backend.received.take();
    problem(429, call("POST", "/v1/events", large));
    assertThat(call("POST", "/v1/events", batchJson(1, 1)).statusCode()).isEqualTo(200);

    slow.complete(new Receipt(10_000, List.of()));
    readUntil(holder, "[]}");
    onlyAnnounces.getOutputStream().write(large.substring(1, 400_000).getBytes(UTF_8));
    onlyAnnounces.shutdownOutput();
    readToEnd(onlyAnnounces);
    while (call("POST", "/v1/events", large).statusCode() != 200) {
      Thread.sleep(20);
    }
  }

  private boolean isServed() {
    return HTTP.sendAsync(at("/-/healthy").build(), BodyHandlers.discarding())
        .handle((response, failure) -> failure == null && response.statusCode() == 200)
        .join();
  }
}
