package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.client.MagpieClient;
import dev.magpie.client.Outcome;
import dev.magpie.lab.csv.EventCsv;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Receipt;
import dev.magpie.server.contracts.cluster.Role;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Labels and amounts come back from a real cluster as they went in. */
@EndToEnd
class LabelsIT {
  private final Traffic.Generator traffic =
      new Traffic(Mix.REFERENCE.withSources(1).withMerchants(200, 1.1).withLabels(20, 0.5), 1)
          .generator(0);

  private List<Event> events(int count) {
    return Stream.generate(() -> traffic.next().event(System.currentTimeMillis()))
        .limit(count)
        .toList();
  }

  /** At spread 1 a batch is split among all groups, and most pieces are forwarded. */
  @Test
  void jsonIsSplitAndRetriedAndComesBackInEveryForm(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(3, 1)) {
      rig.cluster.start();
      rig.awaitWhole();
      long first = rig.now();
      List<Event> events = new ArrayList<>(events(300));
      events.add(new Event(System.currentTimeMillis(), "last", "eu", 1));
      byte[] body =
          new String(Rig.json(new BatchId("api", "s", 0), events), UTF_8)
              .replace("\"last\"", "\"last\",\"amount\":1.5")
              .getBytes(UTF_8);
      List<Receipt> receipts = new ArrayList<>();
      for (LocalNode node : rig.cluster.nodes()) {
        receipts.add(post(node, body));
      }
      assertThat(receipts).containsOnly(receipts.get(0));
      assertThat(receipts.get(0).ignored())
          .map(one -> one.index() + one.field())
          .containsExactly("300amount");
      long last = rig.now() + 1;
      rig.awaitPublished(last);

      String path = "/v1/replay?from=" + first + "&to=" + last;
      assertSame(inCsv(get(rig, path + "&labels=endpoint,status,version")), events);
      assertSame(inJson(get(rig, path + "&format=json")), events);
      assertSame(inJson(get(rig, path + "&format=json&min_latency_us=2")), events.subList(0, 300));
      assertThat(get(rig, path)).doesNotContain("label", "v41", "USD");
      assertThatThrownBy(() -> get(rig, path + "&labels=*")).hasMessageContaining("keys for CSV");
      rig.node(1).api().replay(0, first, last, saved -> assertThat(saved.batch().coded()).isNull());
      String csv = replay(rig, first, last, "--labels");
      assertThat(csv).contains("failed,label.endpoint,label.status,label.version,amount,unit\n");
      assertSame(inCsv(csv), events);
      assertSame(inJson(replay(rig, first, last, "--json")), events);

      Path file =
          Files.writeString(
              dir.resolve("saved.csv"), replay(rig, first, last, "--labels", "--spreadsheet"));
      JsonNode sent =
          Json.MAPPER.readTree(Cli.ok("load", "--url", rig.node(1).url(), "--csv", file).out());
      long shiftMs = sent.path("shift_ms").asLong();
      long end = rig.now() + 1;
      rig.awaitPublished(end);
      assertSame(
          inJson(replay(rig, last + 1, end, "--json")),
          events.stream()
              .map(
                  e ->
                      new Event(
                          e.timeMs() + shiftMs,
                          e.merchant(),
                          e.region(),
                          e.latencyUs(),
                          e.failed(),
                          e.labels(),
                          e.amount(),
                          e.unit()))
              .toList());
    }
  }

  @Test
  void tuplesGetRanksAndOutlastTheirOwner() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      long first = rig.now();
      List<Event> events = new ArrayList<>();
      AtomicBoolean ranked = new AtomicBoolean();
      try (MagpieClient client =
          MagpieClient.builder("api", rig.node(1).url().toString())
              .listener(
                  (batch, outcome) -> {
                    // Spelt out, the tuples alone would take more than that.
                    if (outcome instanceof Outcome.Saved && batch.size() >= 100) {
                      Batch spelt = batch.decode();
                      int tupleBytes =
                          spelt.events().stream()
                              .map(Event::labels)
                              .distinct()
                              .mapToInt(one -> one.encodedBytes())
                              .sum();
                      ranked.compareAndSet(
                          false, batch.sentBytes() < 5 * batch.size() + tupleBytes);
                    }
                  })
              .build()) {
        Eventually.Check send =
            () -> {
              for (int i = 0; i < 5; i++) {
                List<Event> some = events(100);
                some.forEach(client::record);
                events.addAll(some);
                client.flush();
                Thread.sleep(20);
              }
            };
        eventually(
            () -> {
              send.run();
              assertThat(ranked).isTrue();
            });
        int group = rig.layout.groupOf(rig.layout.rowStartOf("api"));
        rig.cluster.node(Objects.requireNonNull(rig.status().groups().get(group).owner())).kill();
        send.run();
        assertThat(client.flush().get().saved()).isEqualTo(events.size());
      }
      // The owner encodes JSON against the same list.
      List<Event> posted = events(100);
      post(rig.awake(Role.INGEST).get(0), Rig.json(new BatchId("api", "json", 0), posted));
      events.addAll(posted);
      long last = rig.now() + 1;
      rig.awaitPublished(last);

      assertSame(inJson(get(rig, "/v1/replay?format=json&from=" + first + "&to=" + last)), events);
    }
  }

  /** Sends it again for as long as the outcome is unknown. */
  static Receipt post(LocalNode node, byte[] body) throws Exception {
    List<byte[]> answers = new ArrayList<>();
    eventually(() -> answers.add(node.api().send("POST", "/v1/events", body)));
    return Json.read(answers.get(0), Receipt.class);
  }

  static String get(Rig rig, String path) throws IOException {
    return new String(rig.readers().readOnce(node -> node.get(path)), UTF_8);
  }

  private static String replay(Rig rig, long from, long to, String... options) throws Exception {
    Stream<Object> words =
        Stream.of("replay", "--url", rig.node(2).url(), "--from", from, "--to", to);
    return Cli.ok(Stream.concat(words, Stream.of(options)).toArray()).out();
  }

  static List<Event> inJson(String lines) {
    return lines.lines().map(line -> Json.read(line.getBytes(UTF_8), Event.class)).toList();
  }

  private static List<Event> inCsv(String text) throws IOException {
    List<Event> events = new ArrayList<>();
    new EventCsv.Reader(new ByteArrayInputStream(text.getBytes(UTF_8)), warning -> {})
        .forEach(row -> events.add(row.event()));
    return events;
  }

  private static void assertSame(List<Event> replayed, List<Event> sent) {
    assertThat(replayed.stream().map(Event::toString).sorted().toList())
        .isEqualTo(sent.stream().map(Event::toString).sorted().toList());
  }
}
