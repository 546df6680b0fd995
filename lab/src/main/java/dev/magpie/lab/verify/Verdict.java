package dev.magpie.lab.verify;

import java.util.List;
import java.util.stream.Stream;

/**
 * What checking one result found: whether its claims hold, and how much they say.
 *
 * @param violations each false claim, in plain words
 * @param certain how many merchants are marked as certain
 * @param widestCount the largest {@code (upper - lower) / true count} of a listed merchant
 * @param widestLatency the largest {@code (upper - lower) / true value} of a percentile
 */
public record Verdict(
    long window,
    boolean complete,
    long events,
    List<String> violations,
    int certain,
    double widestCount,
    double widestLatency) {
  public Verdict {
    violations = List.copyOf(violations);
  }

  public boolean holds() {
    return violations.isEmpty();
  }

  Verdict with(List<String> moreViolations) {
    List<String> all = Stream.concat(violations.stream(), moreViolations.stream()).toList();
    return new Verdict(window, complete, events, all, certain, widestCount, widestLatency);
  }
}
