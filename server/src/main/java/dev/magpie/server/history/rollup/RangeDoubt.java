package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.server.Context;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.WindowTally;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ObjIntConsumer;

/**
 * Reads the summaries of a range, and works out the {@link RangeFacts} of the whole and of each
 * step. Every answer from summaries is made through it. Not thread-safe.
 */
final class RangeDoubt {
  /** A part whose windows may still get late events from later parts. */
  private static final class Open {
    final Run run;
    final RunDoubt step;
    final LateEvents own;
    WindowTally late;

    Open(Run run, RunDoubt step, LateEvents own) {
      this.run = run;
      this.step = step;
      this.own = own;
      this.late = own.late().within(run.from(), run.to());
    }
  }

  private final WindowRuns span;
  private final Grid grid;

  private final long horizon;
  private final Set<String> sources;
  private final RunDoubt whole;
  private final List<RunDoubt> steps = new ArrayList<>();

  private final Queue<Open> open = new ArrayDeque<>();
  private final List<Gap> gaps = new ArrayList<>();
  private final List<Drift> drifts = new ArrayList<>();
  // The parts whose children may tell on which side of an edge their drifts lie.
  private final List<FixedRange> blurred = new ArrayList<>();
  private int partsRead;
  private int step;

  /** Only the wanted merchants' facts may be asked for. */
  RangeDoubt(Context context, WindowRuns span, Grid grid, Set<String> wanted) {
    this(context, span, grid, wanted, span.from(), Set.of());
  }

  /**
   * The facts leave out the span's windows before the first. Those may share a summary with later
   * ones, so the redated events that count in them are in doubt.
   *
   * @param sources if there are any, the facts are for an answer that takes only their events
   */
  RangeDoubt(
      Context context,
      WindowRuns span,
      Grid grid,
      Set<String> wanted,
      long first,
      Set<String> sources) {
    this.sources = sources;
    Layout layout = context.layout();
    this.span = span;
    this.grid = grid;

    this.horizon = LateEvents.horizonOf(layout.windowMs());
    this.whole = new RunDoubt(layout, new Run(first, span.to()), wanted);
    RangeSummary.within(grid.points(Hours.of(context)), first, span.to())
        .forEach(run -> steps.add(new RunDoubt(layout, run, wanted)));
  }

  /** The sink sees each part in order, with the index of its step. */
  CompletableFuture<RangeDoubt> read(
      ArchiveWalk walk, CompletableFuture<Lookahead> later, ObjIntConsumer<RangeSummary> sink) {
    return walk.forEach(grid.parts(), part -> add(part, sink))
        .thenCompose(done -> walk.redatedIn(blurred, sources, this::blursAnEdge))
        .thenAccept(parts -> parts.forEach(part -> drifts.addAll(part.drifts())))
        .thenCompose(done -> later)
        .thenApply(this::finish);
  }

  private void add(RangeSummary part, ObjIntConsumer<RangeSummary> sink) {
    FixedRange stored = grid.parts().get(partsRead++);
    Redated redated = Redated.of(part, horizon).concerning(sources);
    RangeSummary.extend(gaps, part.gaps());
    if (blursAnEdge(redated)) {
      // The range's own edges matter most, and there may not be reads enough for all.
      blurred.add(redated.blursEdgeOf(whole.run()) ? 0 : blurred.size(), stored);
    } else {
      drifts.addAll(redated.drifts());
    }
    addSampling(redated);
    if (part.to() < whole.run().from()) {
      return;
    }

    while (steps.get(step).run().to() < part.to()) {
      step++;
    }
    LateEvents held = redated.spares(sources) ? part.lateEvents().onlyOnTime() : part.lateEvents();
    judgeBefore(part.from() - horizon);
    credit(held.late());
    for (int i = step - 1; i >= 0 && held.late().total() > 0; i--) {
      steps.get(i).addLater(held.late(), held.named());
    }
    whole.add(part, held, sources);
    steps.get(step).add(part, held, sources);
    open.add(new Open(redated.windows(), steps.get(step), held));
    sink.accept(part, step);
  }

  private void addSampling(Redated part) {
    if (part.sampled() > 0) {
      whole.addSampling(part, sources);
      steps.forEach(one -> one.addSampling(part, sources));
    }
  }

  private boolean blursAnEdge(Redated part) {
    return part.blursEdgeOf(whole.run())
        || (!part.drifts().isEmpty()
            && steps.stream().anyMatch(one -> part.blursEdgeOf(one.run())));
  }

  private void credit(WindowTally held) {
    for (Open part : held.total() > 0 ? open : List.<Open>of()) {
      part.late = part.late.plus(held.within(part.run.from(), part.run.to()));
    }
  }

  private void judgeBefore(long window) {
    while (!open.isEmpty() && open.element().run.to() < window) {
      Open part = open.remove();
      List<Run> cutShort = new ArrayList<>(part.own.settledShort());
      cutShort.addAll(LateEvents.cutShort(part.late, part.own.onTime()));
      long slack = LateEvents.slackOf(part.late, part.own.onTime(), part.run);
      part.step.addJudged(cutShort, slack);
      whole.addJudged(cutShort, slack);
    }
  }

  private RangeDoubt finish(Lookahead around) {
    credit(around.late());
    around.sampling().forEach(this::addSampling);
    judgeBefore(Long.MAX_VALUE);
    List<Missing> missing = span.missing(gaps);
    gaps.addAll(around.gaps());
    drifts.addAll(around.drifts());
    drifts.addAll(around.blind().drifts());
    List<Gap> blind = around.blind().unexamined(gaps);
    List<RunDoubt> all = new ArrayList<>(steps);
    all.add(whole);
    for (RunDoubt one : all) {
      one.addLater(around.late(), around.named());
      one.finish(new Run(span.keptFrom(), span.keptEnd() - 1), missing, drifts, blind, around);
    }
    return this;
  }

  RunDoubt whole() {
    return whole;
  }

  List<RunDoubt> steps() {
    return steps;
  }

  /** For all events. */
  RangeFacts.Stepped facts() {
    return new RangeFacts.Stepped(
        whole.facts(), grid.step(), steps.stream().map(RunDoubt::facts).toList());
  }

  /** For one merchant, of whose events at least so many count in each step. */
  RangeFacts.Stepped factsOf(String merchant, long[] counted) {
    List<RangeFacts> points = new ArrayList<>();
    List<Run> cutShort = new ArrayList<>();
    for (int i = 0; i < steps.size(); i++) {
      List<Run> marks = steps.get(i).cutShortFor(merchant, counted[i]);
      cutShort.addAll(marks);
      points.add(steps.get(i).factsOf(merchant, marks));
    }
    return new RangeFacts.Stepped(
        whole.factsOf(merchant, RangeSummary.union(cutShort)), grid.step(), points);
  }
}
