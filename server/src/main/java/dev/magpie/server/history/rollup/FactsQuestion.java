package dev.magpie.server.history.rollup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * The facts of a range and its steps, for one merchant or for all. It merges nothing.
 *
 * @param first the first window that they speak of
 */
record FactsQuestion(
    WindowRuns span, long first, Step leastStep, String merchant, Set<String> sources)
    implements Question {
  @Override
  public CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later) {
    Grid grid = Grid.of(span, leastStep, Hours.of(context));
    RangeDoubt doubt = new RangeDoubt(context, span, grid, Set.of(merchant), first, sources);
    byte[] name = merchant.getBytes(UTF_8);
    int column = context.layout().columnOf(name, 0, name.length);
    long[] counted = new long[doubt.steps().size()];
    return doubt
        .read(
            walk,
            later,
            (part, step) ->
                counted[step] += name.length == 0 ? 0 : part.countOf(name, column).lower())
        .thenApply(done -> name.length == 0 ? doubt.facts() : doubt.factsOf(merchant, counted))
        .thenApply(facts -> Answer.of(facts, facts.lacks()));
  }
}
