package dev.magpie.cli.lab;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.traffic.Incident;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;

/** What goes wrong in the demo, and when. The nodes are told none of it. */
final class DemoStory {
  private static final Incident SURGE = Incident.parse("surge=flash-tickets@30s+70s");
  private static final Incident SLOW = Incident.parse("slow-server=api-17@50s+60s");
  private static final Incident FAILING = Incident.parse("failing-merchant=corner-deli@70s+50s");

  static final List<Incident> INCIDENTS = List.of(SURGE, SLOW, FAILING);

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
