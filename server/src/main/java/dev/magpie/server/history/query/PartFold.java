package dev.magpie.server.history.query;

import com.google.common.util.concurrent.MoreExecutors;
import dev.magpie.server.Context;
import dev.magpie.summary.Stage;
import dev.magpie.summary.view.Scanned;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;

/** Collects the parts of one query, and folds them in bounded memory. Thread-safe. */
final class PartFold {

  private record Held(int group, long window, Scanned summary) {}

  private final Context context;
  private final Executor inTurn;
  private final QueryMemory memory;
  private final LongConsumer room;

  // These belong to that executor.
  private final List<Held> parts = new ArrayList<>();
  private final QueryMemory.Charge charge;
  private boolean closed;

  /** {@code room} is told what the views will take once they are decoded, and may refuse. */
  PartFold(Context context, Executor threads, QueryMemory memory, LongConsumer room) {
    this.room = room;
    this.memory = memory;
    this.context = context;
    this.inTurn = MoreExecutors.newSequentialExecutor(threads);
    this.charge = memory.newCharge();
  }

  /** Gives false if too much waits to be folded. The part must then be asked for again. */
  CompletableFuture<Boolean> offer(int group, Scans.Part part) {
    if (!memory.tryQueue(part.size())) {
      return CompletableFuture.completedFuture(false);
    }
    return CompletableFuture.supplyAsync(
        () -> {
          memory.dequeue(part.size());
          if (!closed) {
            take(new Held(group, part.to(), Scanned.fromBytes(part.summary(), part.view())));
          }
          return true;
        },
        inTurn);
  }

  CompletableFuture<Scanned> root() {
    return CompletableFuture.supplyAsync(() -> fold(Stage.ROOT), inTurn);
  }

  void close() {
    inTurn.execute(
        () -> {
          closed = true;
          parts.clear();
          recharge();
        });
  }

  private void take(Held part) {
    parts.add(part);
    recharge();
    if (charge.isTight()) {
      parts.add(new Held(-1, 0, fold(Stage.NODE)));
      recharge();
    }
    charge.check();
  }

  /** In a fixed order, so that the answer does not depend on which part came first. */
  private Scanned fold(Stage stage) {
    parts.sort(Comparator.comparingInt(Held::group).thenComparingLong(Held::window));
    List<Scanned> all = parts.stream().map(Held::summary).toList();
    room.accept(ViewSummaries.bytesToMerge(all.stream().map(Scanned::view).toList()));
    parts.clear();
    return Scanned.fold(all, context.foldSettings(), stage);
  }

  private void recharge() {
    charge.set(parts.stream().mapToLong(part -> part.summary().heapBytes()).sum());
  }
}
