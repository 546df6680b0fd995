package dev.magpie.server.history.rollup;

import dev.magpie.server.Context;
import dev.magpie.server.history.rollup.Rollups.Answer;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Implemented by records, and equal questions with equal {@link Lookahead}s have equal answers for
 * ever, unless entries are lost.
 */
interface Question {
  WindowRuns span();

  /** If there are any, the answer takes only their events. */
  default Set<String> sources() {
    return Set.of();
  }

  CompletableFuture<Answer> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later);
}
