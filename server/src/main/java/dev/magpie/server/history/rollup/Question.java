package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Lacks;
import dev.magpie.server.Context;
import java.util.concurrent.CompletableFuture;

/**
 * Implemented by records, and equal questions with equal {@link Lookahead}s have equal answers for
 * ever, unless entries are lost.
 */
interface Question<A> {
  WindowRuns span();

  CompletableFuture<A> answer(
      Context context, ArchiveWalk walk, CompletableFuture<Lookahead> later);

  Lacks lacksIn(A answer);

  default byte[] encode(A answer) {
    return Json.toBytes(answer);
  }
}
