package dev.magpie.server.result.publish;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.failover.takeover.OwnerTerm;
import java.util.concurrent.CompletableFuture;

/**
 * The windows that the publisher may publish, as the metadata records them. If the end of the
 * results log is lost, they tell the next publisher which windows to skip. Belongs to the term's
 * loop.
 *
 * <p>Invariant: no publisher has appended a result for a window that is not reserved. The
 * reservation only grows, and only the publisher with the highest epoch can extend it. It reaches a
 * minute ahead, so results go on for that long while the voters have no quorum.
 */
final class Reservation {
  /** A window is reserved at least this long before it ends, if the voters answer. */
  static final long AHEAD_MS = 60_000;

  /** It is extended by this much at a time, so short windows need no write each. */
  private static final long STEP_MS = 5000;

  private static final long RETRY_MS = 250;
  private static final String NAME = "reserved-windows";

  /** The windows below {@code belowWindow} are reserved. */
  private record Stored(long epoch, long belowWindow) {}

  private final Context context;
  private final Documents documents;
  private final OwnerTerm term;
  private long belowWindow;
  private boolean extending;

  private Reservation(Context context, Documents documents, OwnerTerm term, long belowWindow) {
    this.context = context;
    this.documents = documents;
    this.term = term;
    this.belowWindow = belowWindow;
  }

  /**
   * Keeps earlier publishers from extending the reservation, and leaves it as wide as it is. Fails
   * if a later publisher has begun.
   */
  static CompletableFuture<Reservation> takeOver(
      Context context, Documents documents, OwnerTerm term) {
    return update(context, documents, term.epoch(), Long.MIN_VALUE)
        .thenCompose(
            stored ->
                stored.epoch() == term.epoch()
                    ? completedFuture(
                        new Reservation(context, documents, term, stored.belowWindow()))
                    : LogException.failed("a later publisher has begun"));
  }

  /** The first window that is not reserved. */
  long belowWindow() {
    return belowWindow;
  }

  boolean covers(long window) {
    return window < belowWindow;
  }

  /** Extends the reservation if that is due. It may be called often, and does not wait. */
  void keepAhead() {
    long aheadMs = context.timeMs() + AHEAD_MS;
    if (extending || context.layout().windowOf(aheadMs) <= belowWindow) {
      return;
    }
    extending = true;
    long wanted = context.layout().windowOf(aheadMs + STEP_MS);
    term.loop()
        .after(
            update(context, documents, term.epoch(), wanted),
            stored -> {
              if (stored.epoch() == term.epoch()) {
                belowWindow = stored.belowWindow();
                extending = false;
              } else {
                term.end("a later publisher has begun");
              }
            },
            failure -> term.schedule(RETRY_MS, () -> extending = false));
  }

  /** Changes nothing if a higher epoch is stored. Gives what is stored afterwards. */
  private static CompletableFuture<Stored> update(
      Context context, Documents documents, long epoch, long belowWindow) {
    // Version 0.3 reserved nothing, and may have published any window that has ended.
    Stored unreserved = new Stored(epoch, context.currentWindow() + 1);
    return documents
        .read(NAME)
        .thenCompose(
            document -> {
              Stored found = document.parse(Stored.class, unreserved);
              if (found.epoch() > epoch) {
                return completedFuture(found);
              }
              Stored next = new Stored(epoch, Math.max(found.belowWindow(), belowWindow));
              return documents
                  .write(NAME, Json.toBytes(next), document.version())
                  .thenCompose(
                      won ->
                          won
                              ? completedFuture(next)
                              : update(context, documents, epoch, belowWindow));
            });
  }
}
