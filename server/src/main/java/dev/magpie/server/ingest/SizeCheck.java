package dev.magpie.server.ingest;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.group.owner.GroupRequests;
import dev.magpie.server.group.window.BatchSize;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * Finds a piece that is too large for its group before the batch's other pieces are saved. Owners
 * may have other heaps than this node, so it asks them, and remembers their answers. Thread-safe.
 */
final class SizeCheck {
  /** Taken to be every group's limit until a larger piece comes, so that small ones never wait. */
  private static final long PRESUMED_LIMIT_BYTES = 256 << 10;

  private final Context context;
  private final OwnerRoutes routes;
  private final AtomicLongArray limits;

  SizeCheck(Context context, OwnerRoutes routes) {
    this.context = context;
    this.routes = routes;
    this.limits = new AtomicLongArray(context.layout().groups());
    forgetLimits();
  }

  void forgetLimits() {
    for (int group = 0; group < limits.length(); group++) {
      limits.set(group, PRESUMED_LIMIT_BYTES);
    }
  }

  /** Fails with {@link BatchSize#tooLarge} if any piece is. */
  CompletableFuture<Void> check(List<Piece> pieces) {
    List<CompletableFuture<Void>> checks = new ArrayList<>();
    for (Piece piece : pieces) {
      if (piece.hasEvents() && exceeds(limits.get(piece.group()), piece)) {
        checks.add(askOwner(piece));
      }
    }
    return Futures.all(checks);
  }

  private CompletableFuture<Void> askOwner(Piece piece) {
    int group = piece.group();
    return routes
        .ask(new GroupRequests.LimitQuery(group), Ingest.ASK_TIMEOUT_MS)
        .thenAccept(
            limit -> {
              limits.set(group, limit.batchBytes());
              if (exceeds(limit.batchBytes(), piece)) {
                throw BatchSize.tooLarge(limit.batchBytes());
              }
            });
  }

  private boolean exceeds(long limitBytes, Piece piece) {
    return BatchSize.exceeds(limitBytes, piece.batch(), piece.group(), context.layout());
  }
}
