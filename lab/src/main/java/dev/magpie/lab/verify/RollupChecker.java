package dev.magpie.lab.verify;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.WindowResult;
import java.util.ArrayList;
import java.util.List;

/** Holds a rollup against the results and the events of its windows. Not thread-safe. */
public final class RollupChecker {
  private final Layout layout;
  private final Rollup rollup;
  private final ExactTally truth = new ExactTally();
  private final List<String> violations = new ArrayList<>();
  private long windows;

  public RollupChecker(Layout layout, Rollup rollup) {
    this.layout = layout;
    this.rollup = rollup;
  }

  /** Whether the rollup speaks of this window of its range. Each such must be added. */
  public boolean includes(long window) {
    return runsOf(window).stream().noneMatch(Missing::whole);
  }

  /** {@code events} must hold the window's events from just the shards that its result includes. */
  public void add(WindowResult result, ExactTally events) {
    List<Integer> named =
        runsOf(result.window()).stream().flatMap(run -> run.shards().stream()).toList();
    if (!named.equals(result.missingShards())) {
      violations.add(
          "window "
              + result.window()
              + " lacks shards "
              + result.missingShards()
              + ", not "
              + named);
    }
    truth.addAll(events);
    windows++;
  }

  public Verdict verdict() {
    boolean complete = rollup.missing().isEmpty();
    if (!rollup.status().equals(complete ? WindowResult.COMPLETE : WindowResult.PARTIAL)) {
      violations.add("status is " + rollup.status() + " with " + rollup.missing() + " missing");
    }
    if (rollup.windows() != windows) {
      violations.add("windows is " + rollup.windows() + ", not " + windows);
    }
    return ResultChecker.checkClaims(layout, rollup.from(), rollup.to(), complete, rollup, truth)
        .with(violations);
  }

  private List<Missing> runsOf(long window) {
    return rollup.missing().stream()
        .filter(run -> run.from() <= window && window <= run.to())
        .toList();
  }
}
