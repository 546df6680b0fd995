package dev.magpie.protocol;

import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * All that keeps an answer from being whole, and so makes {@code complete_only} refuse it.
 *
 * @param lateHiddenIn other windows that may hold late or early events of the range, which are not
 *     counted by their own window
 */
public record Lacks(
    List<Rollup.Missing> missing,
    List<Rollup.Windows> cutShort,
    List<Rollup.Windows> lateHiddenIn) {
  public static final Lacks NOTHING = new Lacks(List.of(), List.of(), List.of());

  public Lacks {
    lateHiddenIn = Objects.requireNonNullElse(lateHiddenIn, List.of());
  }

  /** One line for each run of windows, such as {@code windows 7 to 9: cut short}. */
  public List<String> describe(Function<Rollup.Missing, String> ofMissing) {
    return Stream.of(
            missing.stream().map(ofMissing),
            cutShort.stream().map(run -> run.describe() + ": cut short"),
            lateHiddenIn.stream().map(run -> run.describe() + ": may hide events of the range"))
        .flatMap(lines -> lines)
        .toList();
  }

  /** Whether the windows that are included may lack events of their time. */
  public boolean mayBeShort() {
    return !cutShort.isEmpty() || !lateHiddenIn.isEmpty();
  }

  public boolean isEmpty() {
    return missing.isEmpty() && !mayBeShort();
  }

  /** One word for a line of CSV: the worst reason for which there may have been more requests. */
  public String word(long sampledEvents) {
    if (!missing.isEmpty()) {
      return WindowResult.PARTIAL;
    }
    return mayBeShort() ? "cut_short" : sampledEvents > 0 ? "sampled" : WindowResult.COMPLETE;
  }
}
