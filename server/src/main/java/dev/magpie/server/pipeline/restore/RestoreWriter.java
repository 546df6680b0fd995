package dev.magpie.server.pipeline.restore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Restore.Run;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.pipeline.publish.ResultFeed;
import dev.magpie.server.pipeline.publish.SideLog;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stores a restore's pieces, for one term of the results log. Belongs to the term's loop.
 *
 * <p>Invariant: the log's entries from {@link StoredRestore#base} on are the recorded plan's first
 * pieces. A writer rewrites that record before it appends, so an earlier writer can no longer put
 * another plan in its place.
 */
final class RestoreWriter {
  private static final long RETRY_MS = 500;

  private final Context context;
  private final Documents documents;
  private final OwnerTerm term;
  private final ResultFeed feed;
  private final BooleanSupplier historyExpired;

  // Most clusters never restore anything, and have no such log.
  private @Nullable SideLog log;
  private @Nullable StoredRestore stored;
  private int version = Documents.ABSENT;
  // While the record is being read or written, it is not known.
  private boolean recordKnown;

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
  }

  void start() {
    term.schedule(RETRY_MS, this::takeOverRecord);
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

  /** Also ends the restore if all its pieces are durable. */
  CompletableFuture<Restore> progress() {
    StoredRestore now = stored;
    if (now == null) {
      return completedFuture(new Restore(context.firstWindow(), null, 0, false));
    }
    long all = now.plan().pieces();
    long durable = now.done() ? all : readyLog().end() - now.base();
    return durable >= all && !now.done()
        ? finish(now)
        : completedFuture(new Restore(context.firstWindow(), now.plan(), durable, now.done()));
  }

  private CompletableFuture<Restore> finish(StoredRestore whole) {
    Supplier<CompletableFuture<Restore>> markDone =
        () -> {
          if (!whole.equals(stored)) {
            throw Refusal.unavailable("another request has changed the restore meanwhile");
          }
          return save(new StoredRestore(whole.plan(), whole.base(), true))
              .thenCompose(saved -> progress());
        };
    return RestoreNotices.tellAll(context).thenCompose(told -> call(markDone));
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
    return save(new StoredRestore(plan, readyLog().end(), false)).thenCompose(saved -> progress());
  }

  /** A piece that is not the next changes nothing, so it may be sent again. */
  CompletableFuture<Restore> add(String backup, long index, PieceEntry entry) {
    StoredRestore now = stored;
    if (now == null || !now.plan().backup().equals(backup)) {
      throw Refusal.conflict(
          "the restore of that backup has not begun, or another has replaced it");
    }
    Run planned = now.plan().pieceAt(index);
    if (entry.results() != (planned.kind() == Kind.RESULTS)
        || entry.from() != planned.from()
        || entry.windows() != planned.windows()) {
      throw Refusal.invalid("index", "is that of " + planned + ", which this piece does not hold");
    }
    if (now.done() || readyLog().end() != now.base() + index) {
      return progress();
    }
    CompletableFuture<Long> appended = new CompletableFuture<>();
    Refusal failed = Refusal.unavailable("the piece may not have been stored");
    readyLog()
        .append(entry.bytes(), appended::complete, () -> appended.completeExceptionally(failed));
    return appended.thenCompose(durable -> progress());
  }

  private SideLog readyLog() {
    if (!openLog().isReady()) {
      throw Refusal.unavailable("the restore's log is being opened or written, or disks are full");
    }
    return openLog();
  }

  /** It stays open after the restore, since only a log with a writer gets its copies repaired. */
  private SideLog openLog() {
    if (log == null) {
      log = new SideLog(context, term, Context.RESTORED_LOG, lost -> lost + 1);
      term.repeat(feed.expiryPauseMs(), this::trim);
    }
    return Objects.requireNonNull(log);
  }

  private void takeOverRecord() {
    term.loop()
        .after(
            documents.readLatest(StoredRestore.NAME),
            document -> {
              version = document.version();
              stored = document.exists() ? Json.read(document.bytes(), StoredRestore.class) : null;
              recordKnown = true;
              if (stored != null && !term.hasEnded()) {
                openLog();
                if (!stored.done()) {
                  save(stored);
                }
              }
            },
            failure -> start());
  }

  private CompletableFuture<Void> save(StoredRestore next) {
    recordKnown = false;
    return documents
        .write(StoredRestore.NAME, Json.toBytes(next), version)
        .exceptionally(unknown -> false)
        .thenAcceptAsync(
            written -> {
              if (!written) {
                start();
                throw Refusal.unavailable("the voters did not confirm this step of the restore");
              }
              stored = next;
              version++;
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
