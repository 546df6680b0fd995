package dev.magpie.server.history.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Bytes;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.result.publish.ResultFeed;
import dev.magpie.server.result.publish.SideLog;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores a restore's pieces, for one term of the results log. Belongs to the term's loop.
 *
 * <p>Invariant: the log's entries from {@link StoredRestore#base} on are the recorded plan's first
 * ones. A writer fences the log, then rewrites that record, and only then appends pieces. To record
 * a plan, it must have storage confirm the log's end between reading the record and replacing it.
 * So a deposed writer fails at the one or the other.
 */
final class RestoreWriter {
  private static final long RETRY_MS = 500;

  /** The name of a plan whose pieces were dropped. No digest has it, so no piece is taken. */
  private static final String DROPPED = "dropped-for-room";

  private final Context context;
  private final Documents documents;
  private final OwnerTerm term;
  private final ResultFeed feed;
  private final BooleanSupplier historyExpired;

  // Most clusters never restore anything, and have no such log.
  private final SideLog log;
  private @Nullable StoredRestore stored;
  private int version = Documents.ABSENT;
  // While the record is being read or written, it is not known.
  private boolean recordKnown;
  // Whether this term wrote the record as it stands, with the log fenced.
  private boolean recordOwned;

  RestoreWriter(
      Context context,
      Documents documents,
      OwnerTerm term,
      ResultFeed feed,
      BooleanSupplier historyExpired) {
    this.context = context;
    this.documents = documents;
    this.term = term;
    this.feed = feed;
    this.historyExpired = historyExpired;
    this.log = SideLog.onDemand(context, term, Context.RESTORED_LOG, lost -> lost + 1);
  }

  void start() {
    readRecordSoon();
    term.schedule(RETRY_MS, () -> term.repeat(feed.expiryPauseMs(), this::trim));
    term.schedule(RETRY_MS, () -> term.repeat(RETRY_MS, this::makeRoom));
  }

  private void readRecordSoon() {
    term.schedule(RETRY_MS, this::readRecord);
  }

  /** Thread-safe. */
  CompletableFuture<Restore> call(Supplier<CompletableFuture<Restore>> step) {
    return completedFuture(step)
        .thenComposeAsync(
            same -> {
              if (term.hasEnded() || !recordKnown) {
                throw Refusal.unavailable("the publisher is not ready for a restore yet");
              }
              return step.get();
            },
            term.loop());
  }

  /** Also ends the restore if all its pieces are durable, and have left room. */
  CompletableFuture<Restore> progress() {
    StoredRestore now = stored;
    if (now == null) {
      return completedFuture(new Restore(context.firstWindow(), null, 0, false));
    }
    long all = now.plan().entries();
    long durable = now.done() ? all : openLog().end() - now.base();
    if (durable >= all && !now.done()) {
      readyLog();
      return replaceBy(new StoredRestore(now.plan(), now.base(), true));
    }
    return completedFuture(new Restore(context.firstWindow(), now.plan(), durable, now.done()));
  }

  private CompletableFuture<Restore> replaceBy(StoredRestore next) {
    return save(next).thenCompose(saved -> progress());
  }

  private CompletableFuture<Restore> ifUnchanged(
      int read, Supplier<CompletableFuture<Restore>> step) {
    return call(
        () -> {
          if (version != read) {
            throw Refusal.unavailable("another request has changed the restore meanwhile");
          }
          return step.get();
        });
  }

  /** The same plan goes on where it was. Another takes the place of one that is not done. */
  CompletableFuture<Restore> begin(Plan plan) {
    if (stored != null && stored.plan().equals(plan)) {
      return progress();
    }
    if (stored != null && stored.done()) {
      throw Refusal.conflict(
          "another backup was restored into this cluster, and its windows cannot be replaced");
    }
    if (feed.oldestKept() > context.firstWindow()) {
      throw Refusal.conflict(
          "this cluster's own first results have expired, so it would not keep older ones");
    }
    int read = version;
    return readyLog().confirmEnd().thenCompose(end -> ifUnchanged(read, () -> beginAt(end, plan)));
  }

  private CompletableFuture<Restore> beginAt(long confirmedEnd, Plan plan) {
    if (openLog().end() != confirmedEnd) {
      throw Refusal.unavailable("another restore is storing its pieces");
    }
    return replaceBy(new StoredRestore(plan, confirmedEnd, false));
  }

  /** A piece that is not the next changes nothing, so it may be sent again. */
  CompletableFuture<Restore> add(String backup, long index, PieceEntry entry) {
    StoredRestore now = stored;
    if (now != null && now.plan().backup().equals(DROPPED)) {
      throw Refusal.conflict(
          "the disks filled up, so this restore's pieces were dropped; give the nodes more room, or restore with --results-only");
    }
    if (now == null || !now.plan().backup().equals(backup)) {
      throw Refusal.conflict(
          "the restore of that backup has not begun, or another has replaced it");
    }
    Restore.Entry planned = now.plan().entryAt(index);
    entry.checkAgainst(planned.piece(), planned.slices() > 0);
    long place = now.base() + index;
    if (now.done() || readyLog().end() != place) {
      return briefProgress();
    }
    if (!recordOwned) {
      return save(now).thenCompose(saved -> add(backup, index, entry));
    }
    int read = version;
    return checkWhole(planned, place, entry)
        .thenCompose(sound -> ifUnchanged(read, () -> appendAt(place, entry)));
  }

  /** Before a piece's last slice is stored. */
  private CompletableFuture<Void> checkWhole(Restore.Entry planned, long place, PieceEntry last) {
    if (planned.slice() != planned.slices() - 1) {
      return completedFuture(null);
    }
    Run piece = planned.piece();
    return PieceEntry.readJoined(context.logs(), place - planned.slice(), place)
        .thenAcceptAsync(
            earlier ->
                PieceEntry.ofJoined(piece.kind(), Bytes.concat(earlier, last.bytes()), context)
                    .checkAgainst(piece, false),
            context.compute());
  }

  private CompletableFuture<Restore> appendAt(long place, PieceEntry entry) {
    return readyLog().end() == place
        ? append(entry.bytes()).thenCompose(durable -> call(this::briefProgress))
        : briefProgress();
  }

  /** A plan may be larger than a piece. */
  private CompletableFuture<Restore> briefProgress() {
    return progress()
        .thenApply(
            all -> all.done() ? all : new Restore(all.firstWindow(), null, all.stored(), false));
  }

  private CompletableFuture<Long> append(byte[] entry) {
    CompletableFuture<Long> appended = new CompletableFuture<>();
    Refusal failed = Refusal.unavailable("this step of the restore may not have been stored");
    readyLog().append(entry, appended::complete, () -> appended.completeExceptionally(failed));
    return appended;
  }

  private SideLog readyLog() {
    if (!openLog().isReady()) {
      throw Refusal.unavailable("the disks are full");
    }
    return log;
  }

  private SideLog openLog() {
    log.demand();
    if (!log.isOpen()) {
      throw Refusal.unavailable("the restore's log is being opened or written");
    }
    return log;
  }

  /**
   * The pieces of an unfinished restore never expire, and the backup still has them. So on full
   * disks they make way for events.
   */
  private void makeRoom() {
    StoredRestore now = stored;
    if (now == null || now.done() || !recordKnown || !log.isOpen() || log.isReady()) {
      return;
    }
    if (log.end() == now.base()) {
      trim();
      return;
    }
    int read = version;
    Plan dropped = new Plan(DROPPED, now.plan().windowMs(), null, now.plan().runs().subList(0, 1));
    term.loop()
        .after(
            log.confirmEnd().thenCompose(end -> ifUnchanged(read, () -> beginAt(end, dropped))),
            recorded -> {
              if (log.isOpen()) {
                log.reopen();
              }
            },
            nextTurnMakesUp -> {});
  }

  private void readRecord() {
    term.loop()
        .after(
            documents.readLatest(StoredRestore.NAME),
            document -> {
              version = document.version();
              stored = document.exists() ? StoredRestore.fromBytes(document.bytes()) : null;
              recordKnown = true;
              recordOwned = false;
            },
            failure -> readRecordSoon());
  }

  private CompletableFuture<Void> save(StoredRestore next) {
    recordKnown = false;
    return documents
        .write(StoredRestore.NAME, next.toBytes(), version)
        .exceptionally(unknown -> false)
        .thenAcceptAsync(
            written -> {
              if (!written) {
                readRecordSoon();
                throw Refusal.unavailable("the voters did not confirm this step of the restore");
              }
              stored = next;
              version++;
              recordOwned = true;
              recordKnown = true;
            },
            term.loop());
  }

  /** What was restored is older than the cluster's first window, and expires with it. */
  private void trim() {
    if (stored == null) {
      return;
    }
    long below = stored.base();
    if (stored.done() && historyExpired.getAsBoolean()) {
      below = stored.endOf(Kind.HISTORY);
    } else if (stored.done() && feed.resultsTrimmableBelow() > context.firstWindow()) {
      below = stored.endOf(Kind.RESULTS);
    } else if (stored.done() && feed.summariesTrimmableBelow() > context.firstWindow()) {
      below = stored.endOf(Kind.SUMMARIES);
    }
    context.logs().trim(Context.RESTORED_LOG, below);
  }
}
