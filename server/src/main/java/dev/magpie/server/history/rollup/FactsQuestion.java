package dev.magpie.server.history.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The gaps and late events of a range and its steps, for one merchant or for all. It merges
 * nothing.
 */
record FactsQuestion(WindowRuns span, Step leastStep, String merchant) implements Question {
  /** {@code own} is a lower bound on the merchant's events. */
  private record Part(LateTally.Part late, long own, long sampled, long doubtful) {}

  @Override
  public CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    Layout layout = context.layout();
    Grid grid = Grid.of(span, leastStep, Hours.of(context));
    byte[] name = merchant.getBytes(UTF_8);
    Map<Long, List<Part>> points = new TreeMap<>();
    LateTally late = new LateTally(span, layout.windowMs(), merchant::equals);
    return late.addAll(
            walk,
            grid,
            later,
            (part, itsLate) -> {
              long own =
                  merchant.isEmpty()
                      ? 0
                      : part.countOf(name, layout.columnOf(name, 0, name.length)).lower();
              points
                  .computeIfAbsent(grid.pointAt(part.from()), first -> new ArrayList<>())
                  .add(new Part(itsLate, own, part.sampled(), part.doubts().total()));
            })
        .thenCombine(
            later,
            (missing, after) -> {
              boolean exact = merchant.isEmpty() ? late.isExact() : late.isExactForEachMerchant();
              List<RangeFacts> steps =
                  points.values().stream().map(parts -> factsOf(parts, layout, exact)).toList();
              RangeFacts whole = wholeOf(steps, layout, missing, late, exact, after);
              return Answer.of(
                  new RangeFacts.Stepped(
                      whole,
                      grid.step(),
                      steps.stream().map(step -> step.lacking(missing)).toList()),
                  missing,
                  whole.cutShort());
            });
  }

  private RangeFacts factsOf(List<Part> parts, Layout layout, boolean exact) {
    long from = parts.get(0).late.run().from();
    long to = parts.get(parts.size() - 1).late.run().to();
    List<LateTally.Share> shares =
        parts.stream()
            .map(
                part ->
                    merchant.isEmpty()
                        ? part.late.shareOfAll()
                        : part.late.shareOf(merchant, part.own))
            .toList();
    return new RangeFacts(
        from,
        to,
        layout.startOf(from),
        layout.endOf(to),
        List.of(),
        Rollup.Windows.joined(
            WindowRuns.windowsOf(
                shares.stream().flatMap(share -> share.cutShort().stream()).toList())),
        shares.stream().mapToLong(LateTally.Share::events).sum(),
        exact,
        shares.stream().mapToLong(LateTally.Share::uncounted).sum(),
        parts.stream().mapToLong(Part::sampled).sum(),
        parts.stream().mapToLong(Part::doubtful).sum());
  }

  private RangeFacts wholeOf(
      List<RangeFacts> steps,
      Layout layout,
      List<Missing> missing,
      LateTally late,
      boolean exact,
      Lookahead after) {
    long ofOthers =
        after.named().entrySet().stream()
            .filter(one -> !merchant.isEmpty() && !one.getKey().merchant().equals(merchant))
            .mapToLong(Map.Entry::getValue)
            .sum();
    return new RangeFacts(
        span.from(),
        span.to(),
        layout.startOf(span.from()),
        layout.endOf(span.to()),
        missing,
        Rollup.Windows.joined(steps.stream().flatMap(step -> step.cutShort().stream()).toList()),
        merchant.isEmpty() ? late.events() : late.eventsOf(merchant),
        exact,
        after.late().total() - ofOthers,
        steps.stream().mapToLong(RangeFacts::sampledEvents).sum(),
        steps.stream().mapToLong(RangeFacts::doubtfulEvents).sum());
  }
}
