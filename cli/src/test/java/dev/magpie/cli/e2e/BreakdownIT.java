package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.verify.BreakdownChecker;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.Changes;
import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.SloStatus;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds breakdowns, conditions and objectives to the events that a sender has receipts for. */
@EndToEnd(cores = 3)
class BreakdownIT {
  private record Saved(String source, Event event, long window) {}

  private final SplittableRandom dice = new SplittableRandom(1);
  private final List<Saved> saved = new ArrayList<>();
  private long batches;
  private long from;
  private long to;

  @Test
  void viewsAndScansAgreeWithTheReceipts(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      NodeApi node = rig.node(2).api();
      URI url = rig.node(2).url();
      Path listed = Files.writeString(dir.resolve("merchants"), "m1\nm2\nidle\n");
      Cli.ok(
          "slo",
          "set",
          "quick",
          "--where",
          "version=v1",
          "--merchants",
          listed,
          "--under",
          "60ms",
          "--target",
          "40%",
          "--url",
          url);
      Cli.ok(
          "view",
          "add",
          "declines",
          "--by",
          "endpoint,region",
          "--where",
          "status=402",
          "--url",
          url);
      send(rig);

      assertThat(checked(rig, "endpoint").view()).isEqualTo("(labels)");
      assertThat(checked(rig, "", "version=v1").view()).isEqualTo("(labels)");
      assertThat(checked(rig, "region", "status=402").view()).isEqualTo("declines");
      assertThat(checked(rig, "endpoint,version", "status=402", "status=200").view()).isNull();
      assertThat(
              checked(rig, "merchant,region,source", "version=v1", "merchant=m1", "merchant=m3")
                  .view())
          .isNull();
      assertThat(checked(rig, "rare,version", "region=r0", "source=s1", "source=s2").rows())
          .hasSize(4);
      assertThat(checked(rig, "request").unlistedUpper()).isPositive();
      BreakdownAnswer ofMany = checked(rig, "merchant");
      assertThat(ofMany.rows()).hasSize(1024);
      assertThat(ofMany.unlistedUpper()).isPositive();
      conditions(node, url);
      objective(node, url);
      commands(url);

      // A view that is younger than the range leaves it to the events.
      Cli.ok("view", "add", "young", "--by", "endpoint,version", "--url", url);
      assertThat(checked(rig, "endpoint,version").view()).isNull();
    }
  }

  @Test
  void onceTheEventsHaveExpiredOnlyAViewAnswersAndTheErrorNamesOne() throws Exception {
    try (Rig rig = new Rig(1, 16, 5000)) {
      rig.cluster.start();
      rig.awaitWhole();
      send(rig);
      String path = "/v1/breakdown?from=%d&to=%d&by=endpoint".formatted(from, to);
      eventually(
          () ->
              assertThatThrownBy(() -> rig.node(1).api().get(path + ",version&where=status:402"))
                  .isInstanceOfSatisfying(
                      Refusal.class, why -> assertThat(why.status()).isEqualTo(410))
                  .hasMessageContaining("view add NAME --by endpoint,version --where status=402"));
      assertThat(Json.read(rig.node(1).api().get(path), BreakdownAnswer.class).events())
          .isEqualTo(count(any -> true));
    }
  }

  @Test
  void aFindingOutlivesItsPublisherAndLeavesEarlierResultsAlone() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      LocalNode publisher = rig.cluster.node(requireNonNull(rig.status().publisher()));
      LocalNode other = rig.node(publisher.id().equals("n1") ? 2 : 1);
      for (long end = rig.now() + 8; rig.now() < end; ) {
        assertThat(findingsAfterABatch(rig, other, 60_000)).isEmpty();
      }
      long deployed = rig.now();
      eventually(() -> assertThat(findingsAfterABatch(rig, other, 360_000)).isNotEmpty());
      Change first = findingsAfterABatch(rig, other, 360_000).get(0);
      assertThat(List.of(first.kind(), first.name()))
          .containsExactly("label_slow", "endpoint=/refunds");
      assertThat(first.since()).isGreaterThanOrEqualTo(deployed);
      byte[] before = other.api().get("/v1/windows/" + first.since());

      publisher.kill();

      long killed = rig.now();
      eventually(
          () ->
              assertThat(findingsAfterABatch(rig, other, 360_000))
                  .anyMatch(
                      one ->
                          one.since() == first.since() && requireNonNull(one.window()) > killed));
      assertThat(other.api().get("/v1/windows/" + first.since())).isEqualTo(before);
    }
  }

  /**
   * Half of the batch is refunds, which take so long. The rest take a second, so only they differ.
   */
  private List<Change> findingsAfterABatch(Rig rig, LocalNode node, long refundUs)
      throws Exception {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      events.add(
          new Event(System.currentTimeMillis(), "m", "eu", i % 2 == 0 ? refundUs : 1_000_000)
              .describedBy(
                  Labels.of(Map.of("endpoint", i % 2 == 0 ? "/refunds" : "/charges")), null));
    }
    rig.save(node, new BatchId("api", "a", batches++), events);
    Thread.sleep(50);
    return Json.read(node.api().get("/v1/changes"), Changes.class).changes().stream()
        .filter(change -> change.kind().startsWith("label_"))
        .toList();
  }

  /** For some windows, and then until they are published. */
  private void send(Rig rig) throws Exception {
    from = rig.now();
    for (int batch = 0; batch < 60 || rig.now() < from + 3; batch++) {
      List<Event> events = Stream.generate(this::draw).limit(200).toList();
      String source = "s" + batch % 5;
      Receipt receipt = rig.save(rig.node(1), new BatchId(source, "a", batch / 5), events);
      Map<Integer, Long> redated = new HashMap<>();
      receipt.redated().forEach(one -> redated.put(one.index(), one.window()));
      for (int i = 0; i < events.size(); i++) {
        long window = redated.getOrDefault(i, rig.layout.windowOf(events.get(i).timeMs()));
        saved.add(new Saved(source, events.get(i), window));
        to = Math.max(to, window);
      }
      Thread.sleep(30);
    }
    rig.awaitPublished(to + 1);
  }

  private Event draw() {
    Map<String, String> labels = new HashMap<>();
    labels.put("endpoint", List.of("/a", "/b,c", "=d").get(dice.nextInt(3)));
    labels.put("version", "v" + dice.nextInt(2));
    labels.put("status", dice.nextInt(5) == 0 ? "402" : "200");
    labels.put("request", Long.toHexString(dice.nextLong()));
    if (dice.nextInt(10) == 0) {
      labels.put("rare", "yes");
    }
    return new Event(
            System.currentTimeMillis(),
            "m" + dice.nextInt(dice.nextInt(4) == 0 ? 5 : 100_000),
            "r" + dice.nextInt(2),
            dice.nextInt(100_000),
            dice.nextInt(20) == 0)
        .describedBy(
            Labels.of(labels),
            dice.nextBoolean()
                ? null
                : new Amount(dice.nextLong(Amount.LIMIT), dice.nextBoolean() ? "USD" : "EUR"));
  }

  /** Checks the answer of a scan, and returns the checked one that a reader gets by default. */
  private BreakdownAnswer checked(Rig rig, String by, String... conditions) throws IOException {
    EventFilter filter = EventFilter.of(Conditions.parse(List.of(conditions)));
    List<String> keys = by.isEmpty() ? List.of() : List.of(by.split(","));
    List<BreakdownAnswer> answers = new ArrayList<>();
    for (boolean fromEvents : List.of(true, false)) {
      BreakdownAnswer answer =
          rig.node(3)
              .api()
              .breakdown(
                  from,
                  to,
                  new BreakdownQuestion(keys, filter, BreakdownQuestion.MAX_ROWS, fromEvents));
      BreakdownChecker checker = new BreakdownChecker(rig.layout, filter.where(), answer);
      saved.forEach(one -> checker.add(one.source, one.event));
      assertThat(checker.verdict().violations()).as("by %s from %s", by, answer.view()).isEmpty();
      assertThat(answer.missing()).isEmpty();
      assertThat(answer.events()).isPositive().isEqualTo(answer.eventsUpper());
      assertThat(answer.rows())
          .allMatch(row -> by.equals("request") || row.events().lower() == row.events().upper());
      answers.add(answer);
    }
    assertThat(answers.get(0).view()).isNull();
    return answers.get(1);
  }

  private long count(Predicate<Saved> which) {
    return saved.stream().filter(which).count();
  }

  private static Predicate<Saved> having(String key, String value) {
    return one -> value.equals(one.event.labels().get(key));
  }

  private void conditions(NodeApi node, URI url) throws Exception {
    String range = "from=%d&to=%d&where=status:402".formatted(from, to);
    Predicate<Saved> declined = having("status", "402");
    assertThat(
            Json.read(node.get("/v1/query?where=version:v1&" + range), QueryAnswer.class).events())
        .isEqualTo(count(declined.and(having("version", "v1"))));
    assertThat(
            Cli.ok("replay", "--from", from, "--to", to, "--where", "status=402", "--url", url)
                .out()
                .lines())
        .hasSize(1 + (int) count(declined));
    for (String how : List.of("", "&from_events=true")) {
      Series series = Json.read(node.get("/v1/series?" + range + how), Series.class);
      assertThat(series.view() == null).isEqualTo(!how.isEmpty());
      assertThat(series.points())
          .hasSize((int) (to + 1 - from))
          .allSatisfy(
              point ->
                  assertThat(point.events())
                      .isEqualTo(count(declined.and(one -> one.window == point.from()))));
    }
    Series byRegion = Json.read(node.get("/v1/series?where=endpoint:/a&" + range), Series.class);
    assertThat(byRegion.view()).isEqualTo("declines");
    assertThat(byRegion.regionEvents().get(1).events().stream().mapToLong(events -> events).sum())
        .isEqualTo(
            count(
                declined
                    .and(having("endpoint", "/a"))
                    .and(one -> one.event.region().equals("r1"))));
  }

  private void objective(NodeApi node, URI url) throws Exception {
    for (String merchant : new @Nullable String[] {null, "m2", "idle"}) {
      Predicate<Saved> counted =
          having("version", "v1")
              .and(one -> merchant == null || one.event.merchant().equals(merchant));
      long bad = count(counted.and(one -> one.event.failed() || one.event.latencyUs() > 60_000));
      SloStatus status = node.slo("quick", merchant, "step=1");
      assertThat(status.events()).isEqualTo(new Bounds(count(counted), count(counted)));
      assertThat(status.badEvents()).isEqualTo(new Bounds(bad, bad));
      assertThat(status.missing()).isEmpty();
      assertThat(status.verdict()).isEqualTo(status.cutShort().isEmpty() ? "met" : "unproven");
    }
    assertThatThrownBy(() -> node.slo("quick", "m3", "")).hasMessageContaining("does not list");
    assertThat(node.slo("quick", null, "from=-1h&to=" + to).verdict()).isEqualTo("unproven");
    assertThat(Cli.ok("slo", "list", "--url", url).out())
        .contains("quick", "40%", "60ms", "30d", "version=v1");
    assertThat(Cli.ok("slo", "show", "quick", "--url", url).out()).contains("of the budget left");
    assertThat(Cli.ok("slo", "remove", "quick", "--url", url).out()).doesNotContain("quick");
  }

  private void commands(URI url) throws Exception {
    assertThat(
            Cli.ok("breakdown", "--by", "endpoint", "--from", from, "--to", to, "--url", url).out())
        .contains("ENDPOINT", "/b,c", "EUR", "%,d".formatted(count(having("endpoint", "/a"))));
    assertThat(
            Cli.ok(
                    "breakdown",
                    "--by",
                    "endpoint",
                    "--csv",
                    "--from",
                    from,
                    "--to",
                    to,
                    "--url",
                    url)
                .out()
                .lines())
        .hasSize(7)
        .anyMatch(line -> line.startsWith("'=d," + count(having("endpoint", "=d")) + ","))
        .anyMatch(line -> line.startsWith("\"'/b,c\",,"));
    assertThat(
            Cli.ok(
                    "verify",
                    "--by",
                    "endpoint",
                    "--where",
                    "status=402",
                    "--from",
                    from,
                    "--to",
                    to,
                    "--url",
                    url)
                .out())
        .contains("3 rows from the view declines ok", "3 rows from the events ok");
  }
}
