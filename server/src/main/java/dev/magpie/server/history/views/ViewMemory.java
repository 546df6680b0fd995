package dev.magpie.server.history.views;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.summary.view.ViewSummaries;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Borrows the memory for each step of a lane's work, before the step takes it. A step that gets no
 * loan fails, and is tried again. The context's executor is the lane's.
 */
record ViewMemory(Context context, Loans loans) {
  /** A recorder and the tallies that are made of it take at most so many times its bytes. */
  static final int SUMMARIZING = 8;

  /** Likewise for encoded views. A row's 20 bytes may decode to a histogram of 5 KB. */
  private static final int DECODING = 256;

  /** A thread may hold so much during one step without a loan, so small views always get on. */
  private static final long OWN_BYTES = 2 << 20;

  /** For a recorder or a sum of tallies. A step holds two of those at most. */
  long roomBytes() {
    return context.heap().roomForViews();
  }

  /** For a step that waits, and must look out for the recall. */
  <T> CompletableFuture<T> withAllRoom(Function<Loans.Loan, CompletableFuture<T>> work) {
    return loans.line(2 * roomBytes(), context.compute()).during(work);
  }

  /** For a step that needs at most so many bytes, and keeps to its room. */
  <T> CompletableFuture<T> compute(long bytes, Supplier<T> work) {
    return bytes <= OWN_BYTES
        ? CompletableFuture.supplyAsync(work, context.compute())
        : loans
            .line(Math.min(bytes, 2 * roomBytes()), context.compute())
            .during(loan -> CompletableFuture.supplyAsync(work, context.compute()));
  }

  /** The outcome fits a reply, and an entry of the log. */
  CompletableFuture<ViewSummaries> merge(List<ViewSummaries> parts) {
    long bytes = parts.stream().mapToLong(ViewSummaries::encodedRowBytes).sum();
    long maxBytes = LargeSummaries.maxBytes(context.heap());
    return compute(
        parts.size() == 1 && bytes < maxBytes / 2 ? 0 : DECODING * bytes,
        () -> ViewSummaries.merge(parts, roomBytes()).within(maxBytes));
  }
}
