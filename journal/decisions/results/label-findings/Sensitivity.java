package dev.magpie.server.result.baseline;

import java.util.List;
import java.util.function.Consumer;

/** Compile it beside the server's tests. Counts, of 30 seeds, those in which one window shows an incident. */
public final class Sensitivity {
  public static void main(String[] args) {
    for (int perWindow : List.of(10, 15, 20, 30, 50, 100)) {
      System.out.printf(
          "%d a window: six times %d, 300 ms more %d, 5 to 40%% failed %d%n",
          perWindow,
          found(perWindow, one -> one.latencyUs *= 6),
          found(perWindow, one -> one.latencyUs += 300_000),
          found(perWindow, one -> one.failed = one.amount % 20 < 8));
    }
  }

  private static int found(int perWindow, Consumer<LabelledTraffic.Payment> incident) {
    int found = 0;
    for (int seed = 0; seed < 30; seed++) {
      LabelledTraffic traffic = new LabelledTraffic(seed);
      traffic.mediansUs[1] = 60_000;
      // The second endpoint has a seventh of the events.
      Consumer<LabelledTraffic.Payment> usual = one -> one.failed = one.amount % 20 == 0;
      traffic.run(12, 7 * perWindow, usual);
      found +=
          traffic.next(7 * perWindow, usual.andThen(one -> { if (one.endpoint == 1) incident.accept(one); }))
                  .stream().anyMatch(change -> change.name().equals("endpoint=/e1")) ? 1 : 0;
    }
    return found;
  }
}
