package dev.magpie.server.rollup;

import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.server.Context;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Implemented by records, and equal questions have equal answers for ever, unless entries are lost.
 */
interface Question<A> {
  CompletableFuture<A> answer(Context context, ArchiveWalk walk);

  List<Missing> missingIn(A answer);
}
