package dev.magpie.server.engine.storage.bookie;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.contracts.runtime.DiskCalls;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.fleet.Witnesses;
import dev.magpie.server.engine.storage.manifest.Histories;
import dev.magpie.server.engine.storage.manifest.Histories.Objection;
import dev.magpie.server.engine.storage.manifest.Histories.Versioned;
import dev.magpie.server.engine.storage.manifest.History;
import dev.magpie.server.engine.storage.manifest.History.Mark;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import dev.magpie.server.engine.storage.manifest.Manifests;
import dev.magpie.server.engine.storage.manifest.Progress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a storage node from serving or deleting by metadata that is older than its disk, or from
 * another branch of the cluster. docs/design/storage.md has the argument.
 *
 * <p>Its calls block. Those that write are made one at a time, and the others from any thread.
 */
final class MetadataGuard {
  private static final Logger LOG = LoggerFactory.getLogger(MetadataGuard.class);
  private static final long LAST_RECORD_MS = 500;

  private final OwnFleet fleet;
  private final Witnesses witnesses;
  private final Histories histories;
  private final Manifests manifests;
  private final Disk disk;
  private final MetadataCopy copy;
  private final Path restoreSignal;
  // Only a process that starts with the signal heeds it. An older one remembers lost manifests.
  private boolean restoreWanted;

  // Invariant: the metadata has once held all of it.
  private volatile History history;
  private volatile @Nullable Mark mark;
  private volatile @Nullable IOException failure;
  // The highest count of this run that may have been written.
  private long attempted;
  private boolean putBack;

  MetadataGuard(OwnFleet fleet, Manifests manifests, Disk disk, Path restoreSignal) {
    this.fleet = fleet;
    this.witnesses = requireNonNull(fleet.witnesses());
    this.histories = witnesses.histories();
    this.manifests = manifests;
    this.disk = disk;
    this.copy = new MetadataCopy(disk.metadataCopy());
    this.restoreSignal = restoreSignal;
    this.restoreWanted = Files.exists(restoreSignal);
    this.history = copy.head().history();
  }

  /** The last mark of this run that is known to be committed. */
  @Nullable Mark mark() {
    return mark;
  }

  /** Throws unless the metadata fits this disk. It vouches for whatever was read before. */
  void check() throws IOException {
    readFitting();
  }

  /** Comes before the bookie listens, and before anything else is written to the metadata. */
  void beginRun(GuardedBookie bookie) throws IOException {
    putBack = false;
    if (restoreWanted) {
      restore(bookie.tails().all());
      Files.deleteIfExists(restoreSignal);
      restoreWanted = false;
    }
    failure = null;
    Versioned read;
    do {
      read = readFitting();
    } while (!commit(read, firstMarkAfter(read.history()), checkedAgainst(bookie, read.history())));
    histories.amendObjections(objections -> objections.remove(fleet.self())).join();
    save(List.of(), Map.of());
  }

  /**
   * A copy of the cluster starts processes of its own, so only a new process needs a new token. A
   * bookie that fails again and again therefore adds nothing to the history.
   */
  private Mark firstMarkAfter(History recorded) {
    Mark next = recorded.nextRun(new SecureRandom().nextLong());
    Mark own = mark == null ? null : recorded.latestOf(requireNonNull(mark));
    if (own != null && own.run() + 1 == next.run() && own.count() <= attempted) {
      return own.next();
    }
    attempted = 0;
    return next;
  }

  /** Whether the run that has just ended had been resumed from a snapshot of its memory. */
  boolean wasPutBack() {
    return putBack;
  }

  /** Throws once {@link #advance} has found that this run must end. */
  void checkRunning() throws IOException {
    IOException found = failure;
    if (found != null) {
      throw found;
    }
  }

  /** Raises this run's mark, and copies what was seen before the metadata was found to fit. */
  void advance(SyncedAppends synced) {
    List<String> logs = fleet.ids().knownLogs();
    Map<String, Manifest> seen = knownManifests(logs);
    try {
      Versioned read = readFitting();
      Mark recorded = read.history().latestOf(requireNonNull(mark));
      if (recorded == null || recorded.count() > attempted) {
        putBack = recorded != null;
        throw new IOException("its machine has been put back to an earlier state while it ran");
      }
      mark = recorded;
      commit(read, recorded.next(), progressOf(read.history(), synced));
      save(logs, seen);
      // It may be a twin's, or from a restore during this run. This disk fits, and must be awaited.
      if (await(histories.objections(false)).containsKey(fleet.self())) {
        await(histories.amendObjections(all -> all.remove(fleet.self())));
      }
    } catch (IOException e) {
      failure = e;
    } catch (CompletionException e) {
      LOG.debug("Could not leave a mark in the metadata", e);
    }
  }

  /**
   * Ends the run's appends, and records how far they came. It comes after the last {@link
   * #advance}, and gives up soon, since the voters may have stopped first.
   */
  void endRun(SyncedAppends synced) {
    synced.stop();
    if (failure != null) {
      return;
    }
    CompletableFuture<Boolean> recorded =
        recordLastProgress(synced)
            .thenCompose(written -> written ? completedFuture(true) : recordLastProgress(synced));
    try {
      await(recorded.orTimeout(LAST_RECORD_MS, MILLISECONDS));
    } catch (CompletionException e) {
      LOG.debug("Could not record how far this run has come", e);
    }
  }

  private CompletableFuture<Boolean> recordLastProgress(SyncedAppends synced) {
    Mark last = requireNonNull(mark);
    long highest = attempted;
    return histories
        .read(fleet.self(), false)
        .thenCompose(
            read -> {
              History old = read.history();
              Mark recorded = old.latestOf(last);
              return recorded == null
                      || recorded.count() < last.count()
                      || recorded.count() > highest
                  ? completedFuture(false)
                  : histories.replace(
                      fleet.self(), read, old.withProgress(progressOf(old, synced)));
            });
  }

  /** What earlier runs have recorded, with a note on whatever this disk no longer has. */
  private Map<Long, Progress> checkedAgainst(GuardedBookie bookie, History recorded)
      throws IOException {
    Map<Long, Progress> checked = new HashMap<>();
    for (Map.Entry<Long, Progress> ledger : recorded.progress().entrySet()) {
      Progress old = ledger.getValue();
      boolean lost = !bookie.stillHas(ledger.getKey(), old);
      checked.put(ledger.getKey(), new Progress(old.entries(), old.stopped(), lost));
    }
    return checked;
  }

  /** Leaves out the ledgers that are closed, or will never be listed. */
  private Map<Long, Progress> progressOf(History recorded, SyncedAppends synced) {
    Map<Long, Progress> progress = new HashMap<>(recorded.progress());
    synced
        .progress()
        .forEach(
            (ledger, now) ->
                progress.merge(ledger, now, (a, b) -> a.entries() > b.entries() ? a : b));
    List<String> logs = fleet.ids().knownLogs();
    for (long ledger : List.copyOf(progress.keySet())) {
      int log = LedgerIds.logNumberOf(ledger);
      Manifest known = log < logs.size() ? manifests.known(logs.get(log)) : null;
      if (known != null && ledger != known.openLedger() && !known.mayYetList(ledger)) {
        progress.remove(ledger);
        synced.forget(ledger);
      }
    }
    return progress;
  }

  private Map<String, Manifest> knownManifests(List<String> logs) {
    Map<String, Manifest> known = new HashMap<>();
    logs.forEach(log -> known.put(log, manifests.known(log)));
    return known;
  }

  private boolean commit(Versioned old, Mark next, Map<Long, Progress> progress) {
    History raised = old.history().with(next).withProgress(progress);
    attempted = Math.max(attempted, next.count());
    boolean written = await(histories.replace(fleet.self(), old, raised));
    if (written) {
      history = raised.upTo(next);
      mark = next;
    }
    return written;
  }

  /** A copy that lags is that of an older disk. So a full disk stops no deletion here. */
  private void save(List<String> logs, Map<String, Manifest> seen) {
    DiskCalls.Call call = DiskCalls.begin("storage");
    try {
      copy.save(new MetadataCopy.Head(history, logs.isEmpty() ? copy.head().logs() : logs), seen);
    } catch (IOException e) {
      LOG.debug("Could not save this node's copy of the metadata", e);
    } finally {
      call.end();
    }
  }

  private Versioned readFitting() throws IOException {
    History own = history;
    Versioned read = await(histories.read(fleet.self(), false));
    if (fits(read, own)) {
      return read;
    }
    read = await(histories.read(fleet.self(), true));
    if (fits(read, own)) {
      return read;
    }
    Objection objection = object(read.history());
    String finding =
        switch (objection) {
          case METADATA_IS_OLDER -> "the metadata is older than its disk";
          case OTHER_BRANCH -> "its disk and the metadata are from different copies of the cluster";
          case YET_TO_RESTORE, MISSED_RESTORE ->
              "the metadata has yet to be restored from its disk";
        };
    throw new IOException(
        finding
            + ", so it serves and deletes nothing;"
            + " see \"When the metadata does not fit a disk\" in docs/reference/recovery.md");
  }

  private boolean fits(Versioned read, History own) {
    return await(histories.continues(fleet.self(), read.history(), own));
  }

  /** Tells the cluster, and gives the objection that stands. */
  private Objection object(History recorded) {
    Objection found =
        history.continues(recorded) ? Objection.METADATA_IS_OLDER : Objection.OTHER_BRANCH;
    return await(
        histories
            .amendObjections(
                all ->
                    all.merge(
                        fleet.self(),
                        found,
                        (old, now) ->
                            old == Objection.YET_TO_RESTORE || old == Objection.MISSED_RESTORE
                                ? old
                                : now))
            .thenApply(all -> all.getOrDefault(fleet.self(), found))
            .exceptionally(unheard -> found));
  }

  /** Unlike {@code join}, it does not hold up a node that is stopping. */
  private static <T> T await(CompletableFuture<T> call) {
    try {
      return call.get();
    } catch (ExecutionException e) {
      throw new CompletionException(e.getCause());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CompletionException(e);
    }
  }

  /**
   * The operator's overrule: puts what this disk knows back into the metadata. Manifests of another
   * branch cannot be compared with ours, so one node replaces them before the others add theirs.
   */
  private void restore(List<ManifestTail> tails) throws IOException {
    Versioned read = histories.read(fleet.self(), true).join();
    ManifestRestore restore = new ManifestRestore(fleet, manifests, tails);
    if (fits(read, history)) {
      restore.prepare(List.of(), Map.of(), false);
      restore.apply();
      return;
    }
    Objection objection = object(read.history());
    boolean foreign = objection == Objection.OTHER_BRANCH;
    if (foreign && !witnesses.isFirstOfSeveralObjectors().join()) {
      throw new IOException(
          "its disk and the metadata are from different copies of the cluster. The metadata is"
              + " restored only if two machines object to it, and from the first of them first");
    }
    List<String> first = witnesses.objectorsToTheBranch().join();
    if (!foreign && !first.isEmpty()) {
      throw new IOException(
          "it restores the metadata only after %s, whose disk is from a different copy of the cluster"
              .formatted(first.get(0)));
    }
    MetadataCopy.Head head = copy.head();
    Map<String, Manifest> copies = new HashMap<>();
    head.logs().forEach(log -> copy.manifest(log).ifPresent(saved -> copies.put(log, saved)));
    restore.prepare(head.logs(), copies, foreign);
    disk.keepLedgers();
    restore.apply();
    histories
        .amendObjections(
            all -> {
              all.replaceAll(
                  (node, old) -> old == Objection.MISSED_RESTORE ? old : Objection.YET_TO_RESTORE);
              if (foreign) {
                fleet
                    .sites()
                    .forEach(site -> all.putIfAbsent(site.node(), Objection.MISSED_RESTORE));
              }
            })
        .join();
    if (!histories.replace(fleet.self(), read, history).join()) {
      throw new IOException("another process has started under this node's id");
    }
    LOG.warn("Restored the manifests of {} logs from this node's disk", copies.size());
  }
}
