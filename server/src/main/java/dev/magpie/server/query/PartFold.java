package dev.magpie.server.query;

import com.google.common.util.concurrent.MoreExecutors;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.summary.QuerySummary;
import dev.magpie.summary.Stage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** Collects the parts of one query, and folds them in bounded memory. Thread-safe. */
final class PartFold {
  /** Parts that take more are folded before more are taken. Those of the reference load do not. */
  private static final long MAX_WAITING_BYTES = 24 << 20;

  private record Held(int group, long window, QuerySummary summary) {}

  private final Context context;
  private final Executor inTurn;
  private final AtomicLong bytesOfAll;

  // These belong to that executor.
  private final List<Held> parts = new ArrayList<>();
  private long bytes;
  private boolean closed;

  /** {@code bytesOfAll} is what all queries of this node hold. */
  PartFold(Context context, Executor threads, AtomicLong bytesOfAll) {
    this.context = context;
    this.inTurn = MoreExecutors.newSequentialExecutor(threads);
    this.bytesOfAll = bytesOfAll;
  }

  CompletableFuture<Void> add(int group, Scans.Part part) {
    return CompletableFuture.runAsync(
        () -> {
          if (!closed) {
            take(new Held(group, part.to(), QuerySummary.fromBytes(part.summary())));
          }
        },
        inTurn);
  }

  CompletableFuture<QuerySummary> root() {
    return CompletableFuture.supplyAsync(() -> fold(Stage.ROOT), inTurn);
  }

  void close() {
    inTurn.execute(
        () -> {
          closed = true;
          parts.clear();
          charge();
        });
  }

  private void take(Held part) {
    long room = context.heap().queries() / 2;
    parts.add(part);
    if (charge() > room / 2 || bytes > MAX_WAITING_BYTES) {
      parts.add(new Held(-1, 0, fold(Stage.NODE)));
    }
    if (charge() > room) {
      throw bytes > room
          ? Queries.tooLarge()
          : Refusal.overloaded("this node's memory for queries is full");
    }
  }

  /** In a fixed order, so that the answer does not depend on which part came first. */
  private QuerySummary fold(Stage stage) {
    parts.sort(Comparator.comparingInt(Held::group).thenComparingLong(Held::window));
    List<QuerySummary> all = parts.stream().map(Held::summary).toList();
    parts.clear();
    return QuerySummary.fold(all, context.foldSettings(), stage);
  }

  /** Returns what all queries hold now. */
  private long charge() {
    long before = bytes;
    bytes = parts.stream().mapToLong(part -> part.summary().heapBytes()).sum();
    return bytesOfAll.addAndGet(bytes - before);
  }
}
