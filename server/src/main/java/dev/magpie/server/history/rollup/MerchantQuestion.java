package dev.magpie.server.history.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Streams;
import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.MerchantHistory.Point;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
import dev.magpie.summary.counter.KeyCount;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One merchant's count over time. Bounds of disjoint windows add, so no summaries are merged here.
 */
record MerchantQuestion(WindowRuns span, String merchant, Step leastStep) implements Question {
  /** What counts in some windows: all events, and the merchant's with their bounds. */
  private record Counted(long events, long count, long lower, long upper) {
    static final Counted NONE = new Counted(0, 0, 0, 0);

    Counted plus(Counted other) {
      return new Counted(
          events + other.events, count + other.count, lower + other.lower, upper + other.upper);
    }

    Bounds within(RangeFacts range) {
      return range.withLate(new Bounds(lower, upper));
    }
  }

  @Override
  public CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    Grid grid = Grid.of(span, leastStep, Hours.of(context));
    RangeDoubt doubt = new RangeDoubt(context, span, grid, Set.of(merchant));
    byte[] name = merchant.getBytes(UTF_8);
    int column = context.layout().columnOf(name, 0, name.length);
    List<Counted> steps = new ArrayList<>(Collections.nCopies(doubt.steps().size(), Counted.NONE));
    return doubt
        .read(
            walk,
            later,
            (part, step) -> {
              KeyCount own = part.countOf(name, column);
              steps.set(
                  step,
                  steps
                      .get(step)
                      .plus(new Counted(part.events(), own.count(), own.lower(), own.upper())));
            })
        .thenApply(
            done -> doubt.factsOf(merchant, steps.stream().mapToLong(Counted::lower).toArray()))
        .thenApply(facts -> historyOf(facts, steps))
        .thenApply(history -> Answer.of(history, history.lacks()));
  }

  private static Point pointOf(RangeFacts step, Counted counted) {
    Bounds bounds = counted.within(step);
    return new Point(
        step.from(),
        step.to(),
        step.startMs(),
        step.endMs(),
        step.status(),
        !step.cutShort().isEmpty(),
        counted.events,
        step.sampledEvents(),
        step.lateEvents(),
        counted.count,
        bounds.lower(),
        bounds.upper());
  }

  private MerchantHistory historyOf(RangeFacts.Stepped facts, List<Counted> steps) {
    RangeFacts whole = facts.whole();
    Counted all = steps.stream().reduce(Counted.NONE, Counted::plus);
    Bounds bounds = all.within(whole);
    return new MerchantHistory(
        merchant,
        whole.from(),
        whole.to(),
        whole.startMs(),
        whole.endMs(),
        whole.status(),
        whole.windows(),
        whole.missing(),
        whole.cutShort(),
        facts.lacks().lateHiddenIn(),
        whole.lateEvents(),
        whole.lateEventsExact(),
        Math.min(all.upper, whole.foreignEvents()),
        facts.step(),
        all.count,
        bounds.lower(),
        bounds.upper(),
        Streams.zip(facts.points().stream(), steps.stream(), MerchantQuestion::pointOf).toList());
  }
}
