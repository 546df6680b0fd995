package dev.magpie.protocol;

import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** All that keeps an answer from being whole, and so makes {@code complete_only} refuse it. */
public record Lacks(List<Rollup.Missing> missing, List<Rollup.Windows> cutShort) {
  /** One line for each run of windows, such as {@code windows 7 to 9: cut short}. */
  public List<String> describe(Function<Rollup.Missing, String> ofMissing) {
    return Stream.concat(
            missing.stream().map(ofMissing),
            cutShort.stream().map(run -> run.describe() + ": cut short"))
        .toList();
  }

  public boolean isEmpty() {
    return missing.isEmpty() && cutShort.isEmpty();
  }
}
