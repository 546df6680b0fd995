package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.verify.RollupChecker;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.contracts.cluster.Role;
import java.net.URI;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Ranges of a running cluster, held against the senders' receipts. */
@EndToEnd
class RollupIT {
  private static final String HOSTILE = "a/b ?&=+%";

  private final Map<String, String> answersSeen = new HashMap<>();

  @Test
  void aRangeKeepsItsAnswerThroughThePublishersDeathAndACrashOfAll() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      long first;
      long beforeDeath;
      try (Senders senders = new Senders(rig, 4000)) {
        senders.awaitProgress();
        first = rig.receipts.firstWindow();
        rig.save(
            rig.node(1), new BatchId("odd", "s", 0), List.of(new Event(1000, HOSTILE, "eu", 7)));
        // Sixteen windows hold a whole block, wherever they begin.
        beforeDeath = first + 15;
        rig.awaitPublished(beforeDeath);
        sameOnEveryNode(rig, "/v1/rollup" + range(first, beforeDeath));
        LocalNode publisher = rig.cluster.node(requireNonNull(rig.status().publisher()));
        publisher.kill();
        senders.awaitProgress();
        senders.awaitProgress();
        senders.finishAndAudit();
      }
      long last = rig.receipts.lastWindow();
      auditRanges(rig, first, beforeDeath, last);

      // Now no node has anything in memory, and one has missed the last windows.
      rig.cluster.kill();
      rig.cluster.start();
      auditRanges(rig, first, beforeDeath, last);
      auditFurtherFigures(rig, first, first + 1);
      auditRefusals(rig, first, last);
      auditCommands(rig.node(1).url(), first, last);
    }
  }

  private void auditRanges(Rig rig, long first, long middle, long last) throws Exception {
    auditRollup(rig, first, middle);
    auditRollup(rig, middle - 9, last);
    Rollup whole = auditRollup(rig, first, last);
    for (long window = first; window <= last; window++) {
      assertThat(read(rig, "/v1/rollup" + range(window, window), Rollup.class))
          .usingRecursiveComparison()
          .comparingOnlyFields(
              "events", "redatedEvents", "topMerchants", "unlistedUpper", "regions")
          .isEqualTo(rig.sameOnEveryNode(window));
    }
    Series series = read(rig, "/v1/series" + range(first, last) + "&step=5", Series.class);
    assertThat(series.step()).isEqualTo(8);
    assertThat(series.points().stream().mapToLong(Series.Point::events).sum())
        .isEqualTo(whole.events());
    for (Series.Point point : series.points()) {
      assertThat(point.regions()).isEqualTo(auditRollup(rig, point.from(), point.to()).regions());
    }
    String merchant = whole.topMerchants().get(20).merchant();
    MerchantHistory history =
        read(rig, "/v1/merchants/" + merchant + range(first, last), MerchantHistory.class);
    assertThat(history.points()).hasSize((int) (last - first + 1));
    for (MerchantHistory.Point point : history.points()) {
      assertThat(rig.receipts.tallyFor(rig.sameOnEveryNode(point.from())).countOf(merchant))
          .isBetween(point.lower(), point.upper());
    }
  }

  private Rollup auditRollup(Rig rig, long from, long to) throws Exception {
    Rollup rollup = read(rig, "/v1/rollup" + range(from, to), Rollup.class);
    assertThat(rollup.missing()).isEmpty();
    RollupChecker checker = new RollupChecker(rig.layout, rollup);
    for (long window = from; window <= to; window++) {
      WindowResult result = rig.sameOnEveryNode(window);
      checker.add(result, rig.receipts.tallyFor(result));
    }
    assertThat(checker.verdict().violations()).isEmpty();
    return rollup;
  }

  private void auditFurtherFigures(Rig rig, long from, long to) throws Exception {
    LongStream.Builder sent = LongStream.builder();
    for (long window = from; window <= to; window++) {
      for (var region : rig.receipts.tallyFor(rig.sameOnEveryNode(window)).regions().values()) {
        LongStream.rangeClosed(1, region.size()).map(region::smallest).forEach(sent);
      }
    }
    long[] sorted = sent.build().sorted().toArray();
    long limit = sorted[sorted.length / 3];
    Rollup rollup =
        read(
            rig,
            "/v1/rollup" + range(from, to) + "&q=0.95,1&q=0.5&under_us=" + limit,
            Rollup.class);
    List<WindowResult.Percentile> all = rollup.allRegions().percentiles();
    assertThat(all)
        .extracting(WindowResult.Percentile::q)
        .containsExactly(0.5, 0.95, 0.99, 0.999, 1.0);
    assertThat(sorted[(95 * sorted.length + 99) / 100 - 1])
        .isBetween(all.get(1).lowerUs(), all.get(1).upperUs());
    WindowResult.Under under = requireNonNull(rollup.allRegions().under());
    assertThat(Arrays.stream(sorted).filter(value -> value <= limit).count())
        .isBetween(under.lower(), under.upper());
    assertThat(under.upper() - under.lower()).isLessThanOrEqualTo(sorted.length / 25);
    assertThat(rollup.regions())
        .isNotEmpty()
        .allMatch(region -> region.under() != null && region.percentiles().size() == 5);
  }

  private static void auditRefusals(Rig rig, long first, long last) throws Exception {
    ClusterApi readers = rig.readers();
    Rollup wide = readers.read(node -> node.rollup(first - 40_000, last + 40_000));
    assertThat(wide.status()).isEqualTo(WindowResult.PARTIAL);
    assertThat(wide.missing())
        .extracting(Missing::reason)
        .containsExactly(Missing.BEFORE_FIRST, Missing.NOT_PUBLISHED);
    // Whether a sender missed a window around the kill is a matter of timing. Either way the
    // option must agree with the results.
    boolean anyCutShort = false;
    for (long window = first; window <= last; window++) {
      boolean cutShort = rig.sameOnEveryNode(window).cutShort();
      anyCutShort |= cutShort;
      assertRefusedOnlyIf(cutShort, readers, "/v1/windows/" + window + "?");
      assertRefusedOnlyIf(cutShort, readers, "/v1/rollup" + range(window, window) + "&");
    }
    assertRefusedOnlyIf(anyCutShort, readers, "/v1/rollup" + range(first, last) + "&");
    String unfinished = range(first, last + 40_000) + "&complete_only=true";
    assertRefused(readers, "/v1/rollup" + unfinished, 409, "complete_only");
    assertRefused(readers, "/v1/series" + unfinished, 409, "complete_only");
    assertRefused(readers, "/v1/merchants/m" + unfinished, 409, "complete_only");
    assertRefused(
        readers, "/v1/rollup" + range(first, last) + "&complete_only=1", 400, "complete_only");
    assertRefused(readers, "/v1/rollup" + range(first - 401 * 86_400, last), 400, "to");
    assertRefused(readers, "/v1/rollup" + range(Long.MAX_VALUE, Long.MAX_VALUE), 400, "from");
    assertRefused(readers, "/v1/series" + range(first, last) + "&step=0", 400, "step");
    assertRefused(readers, "/v1/merchants" + range(first, last), 400, "name");
    for (String bad : List.of("95", "0.0", "0,95", "NaN", "")) {
      assertRefused(readers, "/v1/series" + range(first, last) + "&q=" + bad, 400, "q");
    }
    assertRefused(readers, "/v1/rollup" + range(first, last) + "&under_us=-1", 400, "under_us");
  }

  private static void auditCommands(URI url, long first, long last) throws Exception {
    assertThat(Cli.ok("verify", "--url", url, "--rollup", "--from", first, "--to", last).out())
        .startsWith("rollup of " + (last - first + 1) + " windows ok: complete");
    assertThat(Cli.ok("rollup", "--url", url, "--last", "24h").out())
        .contains("PARTIAL", "before first", "MERCHANT", "P99.9");
    assertThat(Cli.ok("rollup", "--url", url, "--q", "0.95", "--under", "300ms").out())
        .containsPattern("all regions +p95 ms")
        .containsPattern("all regions +requests within the limit +[1-9]");
    assertThat(Cli.ok("rollup", "--url", url, "--merchant", HOSTILE).out())
        .contains(HOSTILE + " has 1..1 requests");
    assertThat(Cli.run("rollup", "--url", url, "--complete-only").exit()).isOne();
  }

  private static void assertRefusedOnlyIf(boolean cutShort, ClusterApi readers, String query)
      throws Exception {
    if (cutShort) {
      assertRefused(readers, query + "complete_only=true", 409, "complete_only");
    } else {
      readers.read(node -> node.get(query + "complete_only=true"));
    }
  }

  private static void assertRefused(ClusterApi readers, String path, int status, String field) {
    assertThatExceptionOfType(Refusal.class)
        .isThrownBy(() -> readers.read(node -> node.get(path)))
        .extracting(Refusal::status, Refusal::field)
        .containsExactly(status, field);
  }

  private <T> T read(Rig rig, String path, Class<T> type) throws Exception {
    return Json.read(sameOnEveryNode(rig, path).getBytes(UTF_8), type);
  }

  /** And the same as each time before. */
  private String sameOnEveryNode(Rig rig, String path) throws Exception {
    for (LocalNode node : rig.awake(Role.API)) {
      String text =
          new String(new ClusterApi(List.of(node.url())).read(api -> api.get(path)), UTF_8);
      assertThat(text).as(path).isEqualTo(answersSeen.computeIfAbsent(path, unused -> text));
    }
    return requireNonNull(answersSeen.get(path));
  }

  private static String range(long from, long to) {
    return "?from=" + from + "&to=" + to;
  }
}
