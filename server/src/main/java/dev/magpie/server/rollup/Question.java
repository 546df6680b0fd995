package dev.magpie.server.rollup;

import dev.magpie.server.Context;
import java.util.concurrent.CompletableFuture;

/** Implemented by records, and equal questions have equal answers for ever. */
interface Question<A> {
  Class<A> answerType();

  CompletableFuture<A> answer(Context context, ArchiveWalk walk);

  /** About what the answer holds on the heap. */
  long bytesOf(A answer);
}
