package dev.magpie.server.api.routes;

import static com.google.common.util.concurrent.Uninterruptibles.awaitUninterruptibly;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.json.BatchJson;
import dev.magpie.server.api.Limits;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.ingest.credit.Credits;
import dev.magpie.server.ingest.credit.TestCredits;
import dev.magpie.server.security.Grant;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ParsersTest {
  private static final String REST = "\"session\":\"s\",\"sequence\":0,\"events\":[]";
  private static final Limits LIMITS = new Limits(200, 1, 64 << 20, 600_000, 1, 1);

  private final Credits credits = TestCredits.of(Layout.of(10_000, 1, 1), TestCredits.SMALL);
  private final Parsers parsers = new Parsers(LIMITS, () -> credits);

  @Test
  void aFloodWithoutCreditLeavesRoomForASourceAtItsAddress() {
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
              (content, credit) -> completedFuture(BatchJson.parse(content).id().source()));
    } finally {
      gate.complete(true);
    }

    assertThat(light.join()).isEqualTo("light");
  }

  @Test
  void aBodyThatWaitsIsRefusedOnTimeThoughNoThreadIsFree() {
    Parsers impatient = new Parsers(new Limits(200, 1, 64 << 20, 12_000, 1, 1), () -> credits);
    CompletableFuture<Boolean> gate = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> parses = new ArrayList<>();
    try {
      for (int i = 0; i <= HeapShares.ofThisProcess().parsers(); i++) {
        parses.add(impatient.run(requestWith(""), gate::join));
      }
      assertThat(CompletableFuture.anyOf(parses.toArray(CompletableFuture[]::new)))
          .failsWithin(Duration.ofSeconds(20))
          .withThrowableThat()
          .withMessageContaining("too much to parse");
    } finally {
      gate.complete(true);
    }
  }

  /** The percent sign takes a number that differs from body to body. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"source\":\"heavy\",PAD,PAD",
        "PAD,\"source\":\"heavy\",PAD",
        "PAD,PAD,\"\\u0073ource\":\"heavy\"",
        "\"decoy\":{\"source\":\"light-%d\"},PAD,\"source\":\"heavy\",PAD"
      })
  void aSourceIsHeldHoweverItsBodiesHideIt(String fields) {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    AtomicInteger taken = new AtomicInteger();
    String pad = "\"pad\":\"" + "x".repeat(300_000) + "\"";
    int bodies = 12;
    for (int i = 0; i < bodies; i++) {
      parsers.withBatch(
          requestWith("{" + REST + "," + fields.formatted(i).replace("PAD", pad) + "}"),
          (batch, credit) -> {
            taken.incrementAndGet();
            return answer;
          });
    }
    // Each of these is taken up after all bodies of the flood that were free to go.
    for (int i = 0; i < bodies; i++) {
      parsers
          .withBatch(requestWith(modestBatch()), (batch, credit) -> completedFuture(batch))
          .join();
    }

    int count = taken.get();
    answer.complete(true);
    assertThat(count).isLessThanOrEqualTo(1);
  }

  /** Each is small enough to be parsed at once, and nine fill a source's share of the credit. */
  @Test
  void aSourceIsHeldThoughItCutsItsBodiesSmall() {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    List<CompletableFuture<Boolean>> answers = new ArrayList<>();
    AtomicInteger taken = new AtomicInteger();
    for (int i = 0; i < 25; i++) {
      answers.add(
          parsers.withBatch(
              requestWith("{\"source\":\"heavy\"," + REST + "}" + " ".repeat(60_000)),
              (batch, credit) -> {
                taken.incrementAndGet();
                return answer;
              }));
    }

    int count = taken.get();
    answer.complete(true);
    assertThat(count).isLessThanOrEqualTo(9);
    assertThat(answers).allMatch(CompletableFuture::join);
  }

  /** Together they are smaller than one body of a flood, which would be taken at once. */
  @Test
  void aLightSourcesBodiesDoNotWaitForEachOthersAnswers() {
    CompletableFuture<Boolean> answer = new CompletableFuture<>();
    CountDownLatch taken = new CountDownLatch(7);
    for (int i = 0; i < 7; i++) {
      parsers.withBatch(
          requestWith(modestBatch()),
          (batch, credit) -> {
            taken.countDown();
            return answer;
          });
    }

    assertThat(awaitUninterruptibly(taken, Duration.ofSeconds(14))).isTrue();
    answer.complete(true);
  }

  private static String modestBatch() {
    return "{\"source\":\"light\"," + REST + "}" + " ".repeat(70_000);
  }

  private static Request requestWith(String body) {
    return Request.of(
        new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.POST, "/v1/events"),
        body.getBytes(UTF_8),
        Grant.ANYONE,
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 1));
  }
}
