package dev.magpie.cli.lab;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.traffic.Incident;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Slo;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;

/** What goes wrong in the demo, and when. The nodes are told none of it. */
final class DemoStory {
  private static final Incident DEPLOY = Incident.parse("bad-deploy=/refunds@30s+70s");
  private static final Incident SURGE = Incident.parse("surge=flash-tickets@50s+60s");
  private static final Incident SLOW = Incident.parse("slow-server=api-17@65s+50s");
  private static final Incident FAILING = Incident.parse("failing-merchant=corner-deli@80s+40s");

  static final List<Incident> INCIDENTS = List.of(DEPLOY, SURGE, SLOW, FAILING);

  /** The deploy spends the first one's budget. One of the merchants misses the second. */
  static final Map<String, Slo> OBJECTIVES =
      Map.of(
          "refunds",
          objective(Map.of("endpoint", Set.of(DEPLOY.name())), Set.of(), 300_000),
          "contracts",
          objective(Map.of(), Set.of("amber-market", "birch-rides", FAILING.name()), 1_000_000));

  private interface Action {
    void run() throws IOException, InterruptedException;
  }

  private record Chapter(long afterMs, String caption, Action action) {
    Chapter(long afterMs, String caption) {
      this(afterMs, caption, () -> {});
    }
  }

  private final Queue<Chapter> ahead;
  private String caption = "Ordinary traffic. Magpie learns what is usual, and names nobody.";

  DemoStory(LocalNode victim) {
    ahead =
        new ArrayDeque<>(
            List.of(
                new Chapter(
                    DEPLOY.afterMs(),
                    "Version v42 is deployed, in which " + DEPLOY.name() + " is slow."),
                new Chapter(SURGE.afterMs(), "A sale begins at " + SURGE.name() + "."),
                new Chapter(SLOW.afterMs(), "The server " + SLOW.name() + " turns slow."),
                new Chapter(
                    FAILING.afterMs(), "Every request of tiny " + FAILING.name() + " fails."),
                new Chapter(
                    95_000,
                    "Node " + victim.id() + " is killed. Watch the answers go on.",
                    victim::kill),
                new Chapter(
                    125_000,
                    "The incidents are over, and " + victim.id() + " starts again.",
                    victim::start),
                new Chapter(
                    150_000, "The end. The dashboard still has each incident, under Ended.")));
  }

  private static Slo objective(
      Map<String, Set<String>> where, Set<String> merchants, long underUs) {
    return new Slo(where, merchants, underUs, new BigDecimal("0.99"), Durations.parseMs("30d"));
  }

  /** Does what is due so long after the load's start, and says what is happening. */
  String advanceTo(long elapsedMs) throws IOException, InterruptedException {
    while (!ahead.isEmpty() && ahead.element().afterMs() <= elapsedMs) {
      Chapter chapter = ahead.remove();
      chapter.action().run();
      caption = chapter.caption();
    }
    return caption;
  }
}
