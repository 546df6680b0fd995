package dev.magpie.server.history.restore;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Restore.Piece;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.result.publish.ResultFeed;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Checks the steps of a restore on any node, and takes them to the publisher. Thread-safe. */
public final class Restores {
  @Peers.Named("restore.show")
  record Show() implements Peers.BulkyRequest<Restore> {}

  @Peers.Named("restore.begin")
  record Begin(Plan plan) implements Peers.BulkyRequest<Restore> {}

  @Peers.Named("restore.add")
  record Add(String backup, long index, PieceEntry entry) implements Peers.BulkyRequest<Restore> {}

  private static final long TIMEOUT_MS = 5000;

  private final Context context;
  private final Documents documents;
  private final ResultFeed feed;
  private volatile @Nullable RestoreWriter writer;

  public Restores(Context context, Documents documents, ResultFeed feed) {
    this.context = context;
    this.documents = documents;
    this.feed = feed;
    Peers peers = context.peers();
    peers.serve(Show.class, show -> asPublisher(RestoreWriter::progress));
    peers.serve(Begin.class, begin -> asPublisher(own -> own.begin(begin.plan())));
    peers.serve(
        Add.class, add -> asPublisher(own -> own.add(add.backup(), add.index(), add.entry())));
  }

  /** Stores restores for as long as this node is the publisher. */
  public void accompany(OwnerTerm publisher, BooleanSupplier historyExpired) {
    RestoreWriter next = new RestoreWriter(context, documents, publisher, feed, historyExpired);
    writer = next;
    next.start();
  }

  public CompletableFuture<Restore> show() {
    return ask(new Show());
  }

  public CompletableFuture<Restore> begin(Plan plan) {
    long windowMs = context.layout().windowMs();
    if (plan.windowMs() != windowMs) {
      throw Refusal.conflict(
          "the backup has windows of %d ms, and this cluster of %d ms"
              .formatted(plan.windowMs(), windowMs));
    }
    Run before = plan.runs().get(0);
    for (Run run : plan.runs()) {
      if (run.end() > context.firstWindow()) {
        throw Refusal.conflict(
            "only windows before this cluster's first, %d, can be restored"
                .formatted(context.firstWindow()));
      }
      if (run.kind().compareTo(before.kind()) < 0) {
        throw Refusal.invalid("runs", "must list summaries, then results, and then history");
      }
      before = run;
    }
    if (plan.lostFrom() != null && context.format() < Version.RESTORED_PAST_SINCE) {
      throw Refusal.conflict(
          "the backup's first windows are lost, which only a finalized cluster can record; run magpie upgrade --finalize first");
    }
    if (feed.latest() < context.firstWindow()) {
      throw Refusal.unavailable("this cluster has not published its first result yet");
    }
    return ask(new Begin(plan));
  }

  /** It checks and compresses the piece on the caller's thread. */
  public CompletableFuture<Restore> add(Piece piece) {
    return ask(
        new Add(String.valueOf(piece.backup()), piece.index(), PieceEntry.of(piece, context)));
  }

  private CompletableFuture<Restore> ask(Peers.Request<Restore> request) {
    return Retry.refusing(context.askOwner(Context.RESULTS_LOG, request, TIMEOUT_MS));
  }

  private CompletableFuture<Restore> asPublisher(
      Function<RestoreWriter, CompletableFuture<Restore>> step) {
    RestoreWriter own = writer;
    return own == null
        ? CompletableFuture.failedFuture(Refusal.unavailable("the publisher is changing"))
        : own.call(() -> step.apply(own));
  }
}
