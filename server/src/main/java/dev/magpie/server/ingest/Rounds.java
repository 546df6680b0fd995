package dev.magpie.server.ingest;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.runtime.Backlog;
import dev.magpie.server.contracts.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Saves the batches of one export a few at a time. All at once they could exceed one sender's share
 * of a queue, and every retry would then be refused at the same batch. One round begins only after
 * the last has ended, so no two threads use this at once.
 */
public final class Rounds {
  /** No more than the least that a group lets wait. A larger batch has a round to itself. */
  private static final long ROUND_BYTES = 512 << 10;

  private final Layout layout;
  private final Deque<Batch> waiting;
  private final Function<Batch, CompletableFuture<?>> save;

  public Rounds(Layout layout, List<Batch> batches, Function<Batch, CompletableFuture<?>> save) {
    this.layout = layout;
    this.waiting = new ArrayDeque<>(batches);
    this.save = save;
  }

  /** About the most that the batches take at once: those that wait, and one round in pieces. */
  public long heapBytes() {
    long inPieces = waiting.stream().mapToLong(this::weightOf).sum();
    long whole = waiting.stream().mapToLong(Batch::heapBytes).sum();
    return Math.min(inPieces, whole + ROUND_BYTES);
  }

  /** After a round in which a batch has failed, the rest are not tried. */
  public CompletableFuture<Void> run() {
    List<CompletableFuture<?>> round = new ArrayList<>();
    long bytes = 0;
    while (!waiting.isEmpty()) {
      bytes += weightOf(waiting.element());
      if (bytes > ROUND_BYTES && !round.isEmpty()) {
        return Futures.all(round).thenCompose(saved -> run());
      }
      round.add(save.apply(waiting.remove()));
    }
    return Futures.all(round);
  }

  /** A small batch weighs far more in pieces than whole. */
  private long weightOf(Batch batch) {
    return Backlog.weightOf(Ingest.weightOf(batch, layout), batch.size());
  }
}
