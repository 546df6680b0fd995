package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.verify.ReplayVerifier;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.io.ByteArrayInputStream;
import java.io.File;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Memory and disk are finite, and running out of them costs nothing that was saved. */
@EndToEnd
class LimitsIT {
  private static final long MB = 1 << 20;

  @Test
  void aNodeThatCanSaveNothingRefusesMoreThanItsHeapAndLives() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      long first = rig.now();
      rig.save(rig.node(1), new BatchId("api", "before", 0), megabyte());
      ProcessHandle flooded = rig.node(1).process().orElseThrow();
      rig.node(2).pause();
      rig.node(3).pause();
      eventually(() -> assertThat(rig.node(2).isPaused() && rig.node(3).isPaused()).isTrue());

      assertThat(flood(rig.node(1).url(), 700))
          .isNotEmpty()
          .allMatch(answer -> answer.statusCode() == 429 || answer.statusCode() == 503)
          .allMatch(answer -> answer.headers().firstValue("Retry-After").isPresent());

      rig.node(2).resume();
      rig.node(3).resume();
      assertThat(rig.node(1).process()).contains(flooded);
      rig.save(rig.node(1), new BatchId("api", "after", 0), megabyte());
      rig.awaitPublished(rig.receipts.lastWindow());
      // Some of the flood may be saved, so the replay is the measure here, and not the receipts.
      try (ReplayVerifier verifier = new ReplayVerifier(rig.readers())) {
        for (long window = first; window <= rig.receipts.lastWindow(); window++) {
          assertThat(verifier.verify(window).violations()).isEmpty();
          assertThat(rig.replayOf(window).entrySet())
              .containsAll(rig.receipts.rowsOf(window).entrySet());
        }
      }
    }
  }

  @Test
  void retentionKeepsEventsForItsTimeAndThenGivesTheSpaceBack() throws Exception {
    long retentionMs = 20_000;
    try (Rig rig = new Rig(3, 16, retentionMs)) {
      rig.cluster.start();
      rig.awaitWhole();
      long emptyBytes = bytesIn(rig.node(1).dataDir().toFile());
      List<Event> events = megabyte();
      // These take 125 MB, of which the last few may not have left a node's write cache yet.
      for (int i = 0; i < 150; i++) {
        rig.save(rig.node(1 + i % 3), new BatchId("api-" + i, "s", 0), events);
      }
      assertThat(bytesIn(rig.node(1).dataDir().toFile())).isGreaterThan(emptyBytes + 100 * MB);
      long last = rig.receipts.lastWindow();
      rig.awaitPublished(last);

      // The replay is whole each time until it is refused, and it is not refused early.
      while (isReplayed(rig, last)) {
        assertThat(System.currentTimeMillis())
            .isLessThan(rig.layout.endOf(last) + retentionMs + Eventually.LIMIT_MS);
        Thread.sleep(500);
      }
      assertThat(System.currentTimeMillis()).isGreaterThan(rig.layout.endOf(last) + retentionMs);
      Cli replay = Cli.run("replay", "--url", rig.node(2).url(), "--from", last, "--to", last);
      assertThat(replay.exit()).isEqualTo(1);
      assertThat(replay.err()).containsAnyOf("expired", "retention");
      assertThat(Cli.run("verify", "--url", rig.node(2).url(), "--from", last, "--to", last).exit())
          .isEqualTo(1);
      rig.auditResult(last);
      // The journal and the file that is being written, of 32 MB each, may stay.
      for (LocalNode node : rig.cluster.nodes()) {
        eventually(
            () -> assertThat(bytesIn(node.dataDir().toFile())).isLessThan(emptyBytes + 70 * MB));
      }
    }
  }

  @Test
  void aFullDiskRefusesEventsAndLosesNone() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      for (LocalNode node : rig.cluster.nodes()) {
        Rig.edit(node, toml -> toml.replace("[storage]", "[storage]\nmax_bytes = \"24MiB\""));
      }
      rig.cluster.start();
      rig.awaitWhole();
      List<Event> events = megabyte();
      int sequence = 0;
      // A refusal may have other causes, so it must last.
      for (long savedMs = System.currentTimeMillis();
          System.currentTimeMillis() < savedMs + 8_000; ) {
        assertThat(sequence).as("megabytes saved").isLessThan(100);
        try {
          rig.post(rig.node(1), new BatchId("api", "s", sequence), events);
          savedMs = System.currentTimeMillis();
          sequence++;
        } catch (Refusal refusal) {
          assertThat(refusal.retryable()).isTrue();
        }
        Thread.sleep(100);
      }
      assertThat(sequence).isGreaterThan(5);
      assertThat(String.join("\n", rig.status().waitingFor())).containsAnyOf("full", "room");
      assertThat(rig.status().ready()).isFalse();
      rig.awaitPublished(rig.now());
      Cli.ok("cluster", "start", "--dir", rig.cluster.dir());

      rig.cluster.kill();
      for (LocalNode node : rig.cluster.nodes()) {
        Rig.edit(node, toml -> toml.replace("24MiB", "1GiB"));
      }
      rig.cluster.start();
      rig.save(rig.node(2), new BatchId("api", "s", sequence), events);
      rig.audit();
    }
  }

  private static boolean isReplayed(Rig rig, long window) throws Exception {
    try {
      assertThat(rig.replayOf(window).equals(rig.receipts.rowsOf(window))).isTrue();
      return true;
    } catch (Refusal refusal) {
      assertThat(refusal.status()).isEqualTo(Refusal.EXPIRED);
      return false;
    }
  }

  /** Sends this many batches of a megabyte all at once, and returns the answers that came. */
  private static List<HttpResponse<Void>> flood(URI node, int batches) {
    HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    byte[] events = (new String(Json.toBytes(megabyte()), UTF_8) + "}").getBytes(UTF_8);
    List<CompletableFuture<Optional<HttpResponse<Void>>>> answers = new ArrayList<>();
    for (int i = 0; i < batches; i++) {
      String head = "{\"source\":\"flood-" + i + "\",\"session\":\"s\",\"sequence\":0,\"events\":";
      // The JDK's own publisher would copy the array for each request.
      HttpRequest.BodyPublisher body =
          BodyPublishers.concat(
              BodyPublishers.ofString(head),
              BodyPublishers.ofInputStream(() -> new ByteArrayInputStream(events)));
      HttpRequest request =
          HttpRequest.newBuilder(node.resolve("/v1/events"))
              .header("Content-Type", "application/json")
              .timeout(Duration.ofMillis(Eventually.LIMIT_MS))
              .POST(BodyPublishers.fromPublisher(body, head.length() + events.length))
              .build();
      answers.add(
          http.sendAsync(request, HttpResponse.BodyHandlers.discarding())
              .handle((answer, noAnswer) -> Optional.ofNullable(answer)));
    }
    return answers.stream().flatMap(answer -> answer.join().stream()).toList();
  }

  /** Events with long random names, which no encoding could make much smaller. */
  private static List<Event> megabyte() {
    SplittableRandom random = new SplittableRandom(3);
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 8000; i++) {
      byte[] name = new byte[96];
      random.nextBytes(name);
      events.add(
          new Event(System.currentTimeMillis(), Base64.getEncoder().encodeToString(name), "eu", i));
    }
    return events;
  }

  /** Without the 32 MB that the ballast may take, since it appears a moment after the start. */
  private static long bytesIn(File file) {
    if (file.getName().equals("ballast")) {
      return Math.max(0, file.length() - 32 * MB);
    }
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Stream.of(children).mapToLong(LimitsIT::bytesIn).sum();
  }
}
