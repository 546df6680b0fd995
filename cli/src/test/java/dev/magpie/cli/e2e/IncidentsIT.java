package dev.magpie.cli.e2e;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.Changes;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.WindowResult;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Six incidents begin at once on a running cluster, and each is named. */
@EndToEnd
class IncidentsIT {
  private static final List<String> REGIONS = List.of("eu", "us", "sa");
  private static final int SOURCES = 10;
  private static final int PATIENCE_WINDOWS = 60;
  private static final List<String> CAUSES =
      List.of(
          "slow api-7",
          "slow m50",
          "merchant_surged newcomer",
          "merchant_vanished m3",
          "region_silent sa",
          "region_failing us");

  private final SplittableRandom dice = new SplittableRandom(1);
  private final Set<String> findings = new HashSet<>();
  private long sequence;
  private long nextResult;
  private int wholeWindows;

  @Test
  void eachCauseIsNamedOnEveryNodeAndVerifyAgrees() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      for (int node = 1; node <= 3; node++) {
        Rig.edit(
            rig.node(node), toml -> toml.replace("[cluster]", "[cluster]\nslow.eu = \"60ms\""));
      }
      rig.cluster.start();
      nextResult = rig.now();
      sendUntil(rig, false, result -> isWhole(result) && ++wholeWindows == 4);
      long first = nextResult;
      sendUntil(rig, true, this::completesTheCauses);

      WindowResult last = rig.sameOnEveryNode(nextResult - 1);
      assertThat(last.regions().get(0).slowUs()).isEqualTo(60_000);
      for (LocalNode node : List.of(rig.node(1), rig.node(2), rig.node(3))) {
        Changes now = Json.read(requireNonNull(node.api().get("/v1/changes")), Changes.class);
        assertThat(now.changes())
            .isNotEmpty()
            .isEqualTo(rig.sameOnEveryNode(requireNonNull(now.window())).changes());
      }
      Cli.ok("verify", "--url", rig.node(1).url(), "--from", first, "--to", last.window());
    }
  }

  @Test
  void aBacklogMakesNoMerchantSurge() throws Exception {
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.start();
      nextResult = rig.now();
      sendUntil(rig, false, result -> isWhole(result) && ++wholeWindows == 4);

      Event old = new Event(System.currentTimeMillis() - 600_000, "m5", "eu", 20_000);
      Receipt receipt =
          rig.save(rig.node(1), new BatchId("cut-off", "s", 0), Collections.nCopies(20_000, old));
      long window = receipt.redated().get(0).window();
      rig.awaitPublished(window);

      WindowResult result = rig.sameOnEveryNode(window);
      assertThat(result.topMerchants().get(0).lower()).isGreaterThanOrEqualTo(20_000);
      assertThat(result.changes()).extracting(Change::kind).doesNotContain(Change.MERCHANT_SURGED);
    }
  }

  private static boolean isWhole(WindowResult result) {
    return result.complete() && !result.cutShort() && result.events() > 0;
  }

  private boolean completesTheCauses(WindowResult result) {
    result.suspects().forEach(suspect -> findings.add(suspect.kind() + " " + suspect.name()));
    result.changes().forEach(change -> findings.add(change.kind() + " " + change.name()));
    return findings.containsAll(CAUSES) && result.events() > 0;
  }

  /** Each source sends one batch, and then the next result is awaited. */
  private void sendUntil(Rig rig, boolean incidents, Predicate<WindowResult> done)
      throws Exception {
    long lastChance = nextResult + PATIENCE_WINDOWS;
    do {
      assertThat(nextResult).as("found only %s", findings).isLessThan(lastChance);
      // Dated a window ahead, so that slow sending does not scatter them.
      long timeMs = rig.layout.startOf(rig.now() + 1);
      for (int source = 0; source < SOURCES; source++) {
        rig.save(
            rig.node(1 + source % rig.cluster.nodes().size()),
            new BatchId("api-" + source, "s", sequence),
            eventsOf(source, timeMs, incidents));
      }
      sequence++;
      rig.awaitPublished(nextResult);
    } while (!done.test(rig.sameOnEveryNode(nextResult++)));
  }

  private List<Event> eventsOf(int source, long timeMs, boolean incidents) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 900; i++) {
      String region = REGIONS.get(i % 3);
      String merchant = incidents && dice.nextInt(10) == 0 ? "newcomer" : "m" + i % 91;
      long latencyUs = dice.nextLong(10_000, 50_000);
      boolean failed = incidents && region.equals("us") && dice.nextInt(5) == 0;
      if (incidents && (source == 7 || merchant.equals("m50"))) {
        latencyUs *= 20;
      }
      if (!incidents || !(region.equals("sa") || merchant.equals("m3"))) {
        events.add(new Event(timeMs, merchant, region, failed ? 2000 : latencyUs, failed));
      }
    }
    return events;
  }
}
