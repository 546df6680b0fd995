package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What a receipt and each refusal promise. At spread 1 a batch is split among all the owners. */
@EndToEnd
class IngestIT {
  @Test
  void aBatchIsSavedOnceHoweverItArrives() throws Exception {
    try (Rig rig = new Rig(3, 1)) {
      rig.cluster.start();
      lateAndEarlyEventsAreRedated(rig);
      sequencesMayArriveOutOfOrder(rig);
      copiesThatRaceGetOneReceipt(rig);
      aBatchTooOldToTellIsRefused(rig);
      rig.audit();
    }
  }

  @Test
  void nothingOfARefusedBatchIsSaved() throws Exception {
    try (Rig rig = new Rig(3, 1)) {
      for (LocalNode node : rig.cluster.nodes()) {
        Rig.edit(node, toml -> toml.replace("region_limit = 1024", "region_limit = 2"));
      }
      rig.cluster.start();
      rig.save(rig.node(1), new BatchId("api", "first", 0), events(1, "eu"));
      badInputNamesItsField(rig);
      regionsAreLimitedAndCanBeRetiredOrFixed(rig);
      rig.audit();
    }
  }

  private static void lateAndEarlyEventsAreRedated(Rig rig) throws Exception {
    List<Event> events = new ArrayList<>(events(60, "eu"));
    long nowMs = System.currentTimeMillis();
    events.set(3, new Event(nowMs - 3_600_000, "late", "eu", 5));
    events.set(41, new Event(nowMs + 3_600_000, "early", "eu", 6));
    BatchId id = new BatchId("api", "redated", 0);
    Receipt receipt = rig.save(rig.node(1), id, events);
    assertThat(receipt.redated()).map(Receipt.Redated::index).contains(3, 41).isSorted();
    // By now all its windows are closed, so a node that decided afresh would decide otherwise.
    rig.awaitPublished(rig.now() + 1);
    for (LocalNode node : rig.cluster.nodes()) {
      assertThat(rig.save(node, id, events)).isEqualTo(receipt);
    }
  }

  private static void sequencesMayArriveOutOfOrder(Rig rig) throws Exception {
    for (int sequence : List.of(6, 5, 1000, 0, 999, 3)) {
      rig.save(
          rig.node(1 + sequence % 3), new BatchId("api", "shuffled", sequence), events(40, "eu"));
    }
  }

  private static void copiesThatRaceGetOneReceipt(Rig rig) throws Exception {
    List<Callable<Receipt>> copies = new ArrayList<>();
    for (int sequence = 0; sequence < 30; sequence++) {
      BatchId id = new BatchId("api", "racing", sequence);
      List<Event> events = events(40, "eu");
      rig.cluster.nodes().forEach(node -> copies.add(() -> rig.save(node, id, events)));
    }
    ExecutorService senders = Executors.newFixedThreadPool(9);
    try {
      for (Future<Receipt> copy : senders.invokeAll(copies)) {
        copy.get();
      }
    } finally {
      senders.shutdownNow();
    }
  }

  private static void aBatchTooOldToTellIsRefused(Rig rig) throws Exception {
    List<Event> events = events(1, "eu");
    rig.save(rig.node(1), new BatchId("api", "old", 0), events);
    rig.save(rig.node(2), new BatchId("api", "old", 1023), events);
    rig.save(rig.node(3), new BatchId("api", "old", 0), events);
    rig.save(rig.node(1), new BatchId("api", "old", 5000), events);
    for (int sequence : List.of(0, 1)) {
      assertThat(refusal(rig, new BatchId("api", "old", sequence), events).status()).isEqualTo(409);
    }
  }

  private static void badInputNamesItsField(Rig rig) throws Exception {
    BatchId id = new BatchId("api", "bad", 0);
    List<Event> events = new ArrayList<>(events(50, "eu"));
    events.add(new Event(System.currentTimeMillis(), "last", "eu", 777_777));
    String good = new String(Rig.json(id, events), UTF_8);
    Map<String, String> fieldsByBody =
        Map.of(
            good.replace(":777777", ":-1"), "latency_us",
            good.replace(":777777", ":1099511627776"), "latency_us",
            good.replace(":777777", ":1.5"), "latency_us",
            good.replace("\"last\"", "\"\""), "merchant",
            good.replace("\"last\"", "\"" + "é".repeat(65) + "\""), "merchant",
            good.replace("\"merchant\":\"last\",", ""), "merchant",
            good.replace("\"sequence\":0", "\"sequence\":-1"), "sequence");
    fieldsByBody.forEach(
        (body, field) -> {
          Refusal refusal = refusal(rig, body);
          assertThat(refusal.status()).isEqualTo(400);
          assertThat(refusal.field()).contains(field);
        });
    assertThat(refusal(rig, good.substring(0, good.length() - 2)).status()).isEqualTo(400);
    assertThat(refusal(rig, id, events(50_001, "eu")).status()).isEqualTo(413);
    // The refusals did not use up the batch's name.
    rig.save(rig.node(3), id, events);
  }

  private static void regionsAreLimitedAndCanBeRetiredOrFixed(Rig rig) throws Exception {
    URI url = rig.node(3).url();
    rig.save(rig.node(1), new BatchId("api", "regions", 0), events(5, "us/east 1"));
    List<Event> mixed = new ArrayList<>(events(50, "eu"));
    mixed.addAll(events(1, "asia"));
    BatchId id = new BatchId("api", "regions", 1);
    assertThat(refusal(rig, id, mixed))
        .matches(refusal -> refusal.status() == 400 && refusal.detail().contains("region"));
    assertThat(Cli.ok("regions", "--url", url).out().lines()).containsOnly("eu", "us/east 1");

    Cli.ok("regions", "retire", "us/east 1", "--url", url);
    // The 400 stays true although the region has room now, so its events need a new number.
    assertThat(refusal(rig, id, mixed))
        .matches(refusal -> refusal.status() == 409 && "withdrawn".equals(refusal.field()));
    rig.save(rig.node(3), new BatchId("api", "regions", 3), mixed);

    assertThat(Cli.ok("regions", "fix", "--limit", 9, "--url", url).out().lines())
        .containsOnly("eu", "asia");
    assertThat(refusal(rig, new BatchId("api", "regions", 2), events(1, "mars")).status())
        .isEqualTo(400);
  }

  private static Refusal refusal(Rig rig, BatchId id, List<Event> events) {
    return catchThrowableOfType(Refusal.class, () -> rig.save(rig.node(2), id, events));
  }

  private static Refusal refusal(Rig rig, String body) {
    return catchThrowableOfType(
        Refusal.class, () -> rig.node(2).api().send("POST", "/v1/events", body.getBytes(UTF_8)));
  }

  static List<Event> events(int count, String region) {
    long nowMs = System.currentTimeMillis();
    return IntStream.range(0, count).mapToObj(i -> new Event(nowMs, "m" + i, region, i)).toList();
  }
}
