package dev.magpie.server.engine.storage.bookie;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.ThreadLoop;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.engine.storage.LedgerLogStore;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Manifest;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds this node's copies of logs: runs its bookie, restarts it when it fails, and repairs it. */
public final class StorageNode implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(StorageNode.class);
  private static final String RESTORE_SIGNAL = "restore-metadata";
  private static final long MARK_MS = 1000;
  private static final long WATCH_MS = 100;
  private static final long PROBE_ALL_PAUSE_MS = 1000;
  private static final long FILES_A_WATCH = 50;
  private static final long MAX_BACK_OFF_MS = 3000;

  private final LedgerLogStore store;
  private final OwnFleet fleet;
  private final StorageSettings settings;
  private final StorageFolder folder;
  private final Disk disk;
  private final MetadataGuard metadata;
  private final Thread supervisor = Threads.daemon("storage", this::supervise);
  private final CountDownLatch closing = new CountDownLatch(1);
  private volatile @Nullable Repair repair;
  private volatile String problem = "is starting";
  private volatile boolean outOfTouch;
  private long marksDue;
  // When it last probed all bookies in vain. That is too costly to repeat at once.
  private long missedAllNanos = System.nanoTime();
  private boolean hasRun;

  private StorageNode(LedgerLogStore store, OwnFleet fleet, StorageFolder folder)
      throws IOException {
    this.store = store;
    this.fleet = fleet;
    this.folder = folder;
    this.settings = folder.settings();
    this.disk = folder.open(fleet.clusterId());
    this.metadata =
        new MetadataGuard(
            fleet, store.manifests(), disk, settings.directory().resolve(RESTORE_SIGNAL));
  }

  /**
   * Returns at once, and starts in the background. Close it before the store.
   *
   * @throws IOException if the directory belongs to another cluster, or is in use
   */
  public static StorageNode start(LedgerLogStore store, StorageFolder folder) throws IOException {
    StorageNode node = new StorageNode(store, store.own(), folder);
    node.supervisor.start();
    return node;
  }

  public long storedBytes() {
    return disk.storedBytes();
  }

  /** What more it can hold before it refuses events. */
  public long roomBytes() {
    return disk.roomBytes();
  }

  /**
   * The segments of which it should hold a whole copy, and has not made sure that it does. Until it
   * knows, this is 1.
   */
  public int shortSegments() {
    Repair running = repair;
    return running == null ? 1 : running.shortSegments();
  }

  /** The same, and also its segments that are not served by as many machines as they should be. */
  public int underReplicatedSegments() {
    Repair running = repair;
    return running == null ? 1 : running.shortSegments() + running.underReplicated();
  }

  /** Every whole copy here has been written, or read and checked, within this time. */
  public long uncheckedMs() {
    Repair running = repair;
    return running == null ? 0 : running.uncheckedMs();
  }

  /** Whether it has started, and takes and gives copies. */
  public boolean isRunning() {
    return repair != null;
  }

  /** What holds this node's storage up, in plain words. Empty when all is well. */
  public List<String> waitingFor() {
    Repair running = repair;
    List<String> reasons = new ArrayList<>(running == null ? List.of(problem) : running.problems());
    if (outOfTouch) {
      reasons.add("was out of touch for long, and takes no entries until it reaches the voters");
    }
    if (disk.hasLostSegments()) {
      reasons.add(
          "holds a segment with acknowledged entries that its log has gone on without"
              + "; see \"When the metadata does not fit a disk\" in docs/reference/recovery.md");
    }
    if (!disk.hasRoom()) {
      reasons.add("has no room for new events");
    }
    if (disk.isSpent()) {
      reasons.add("has spent its reserve, so results that need it come ever more rarely");
    }
    return reasons.stream().map(reason -> "storage on " + fleet.self() + " " + reason).toList();
  }

  @Override
  public void close() {
    closing.countDown();
    try {
      supervisor.join();
      disk.close();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } catch (IOException e) {
      LOG.warn("Could not unlock {}", settings.directory(), e);
    }
  }

  private void supervise() {
    folder.awaitReplay();
    long backOffMs = WATCH_MS;
    try {
      do {
        long began = System.nanoTime();
        try {
          runOnce();
        } catch (IOException | RuntimeException e) {
          report("cannot run: " + Futures.messageOf(e));
          makeRoomWhileStopped();
        }
        backOffMs = Futures.millisSince(began) > 30_000 ? WATCH_MS : 2 * backOffMs;
        backOffMs = Math.min(backOffMs, MAX_BACK_OFF_MS);
      } while (!closing.await(backOffMs, MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /**
   * A store needs room to open, and repair, which deletes what has expired, needs the store. Free
   * bytes are no proof of room, since the disk may be out of inodes or over a quota.
   */
  private void makeRoomWhileStopped() throws InterruptedException {
    disk.measure();
    if (closing.getCount() == 0) {
      return;
    }
    try {
      List<Manifest> manifests = new ArrayList<>();
      for (String log : fleet.ids().read(false).get().logs()) {
        manifests.add(store.manifests().read(log).get().manifest());
      }
      for (long ledger :
          Garbage.among(LedgerFiles.ledgersIn(disk.ledgers()), manifests, metadata::check)) {
        // The tails, which tell a lost segment from an abandoned ledger, are in the store.
        if (!manifests.get(LedgerIds.logNumberOf(ledger)).hasSkipped(ledger)) {
          disk.discard(ledger);
        }
      }
      SharedFiles.deleteUnusedOn(disk);
    } catch (IOException | ExecutionException | RuntimeException e) {
      LOG.debug("Could not delete what has expired", e);
    }
  }

  private void runOnce() throws IOException, InterruptedException {
    disk.measure();
    if (disk.isNearlyFull()) {
      tendBallast();
    }
    try (BookieRun run = new BookieRun(settings, disk, fleet.incarnationOf(fleet.self()))) {
      run.bookie().tails().load();
      metadata.beginRun(run.bookie());
      run.bookie().heed(metadata);
      long above =
          Math.max(run.bookie().newestLedger(), hasRun ? 0 : fleet.ids().randomIdAhead().join());
      // An earlier run, dead or alive, is sent no ledger above this boundary.
      run.bookie().guard().begin(fleet.ids().beginRun(fleet.self(), above).join());
      hasRun = true;
      run.listen();
      LOG.info("Storage takes and gives copies");
      problem = "is stopping";
      repairWhileRunning(run);
    }
  }

  private void repairWhileRunning(BookieRun run) throws IOException, InterruptedException {
    GuardedBookie bookie = run.bookie();
    ExecutorService workers =
        Executors.newFixedThreadPool(
            OwnCopies.SEGMENTS_AT_ONCE, new DefaultThreadFactory("storage-copy", true));
    // Apart, since it waits for the metadata store and for the disk.
    ScheduledExecutorService marker = Threads.scheduler("storage-marks");
    try (ThreadLoop loop = new ThreadLoop("storage-repair", ThreadLoop.HALT)) {
      fleet.bookies().setLocal(fleet.self(), run.service());
      repair =
          new Repair(store, fleet, bookie.guard(), bookie, settings.replaceAfter(), loop, workers);
      marker.scheduleWithFixedDelay(() -> mark(bookie), MARK_MS, MARK_MS, MILLISECONDS);
      marker.scheduleWithFixedDelay(
          () -> keepContact(bookie.contact()), WATCH_MS, WATCH_MS, MILLISECONDS);
      watch(run);
    } finally {
      repair = null;
      marker.shutdownNow();
      marker.awaitTermination(Long.MAX_VALUE, MILLISECONDS);
      metadata.endRun(bookie.synced());
      fleet.bookies().setLocal(fleet.self(), null);
      if (metadata.wasPutBack()) {
        store.closeWriters();
      }
      // They are not interrupted, which would close the files that they are reading.
      workers.shutdown();
      workers.awaitTermination(Long.MAX_VALUE, MILLISECONDS);
    }
  }

  /** Each mark costs a vote, so they are rarer in a crowd. */
  private void mark(GuardedBookie bookie) {
    if (++marksDue % (1 + fleet.sites().size() / Crowd.SMALL) == 0) {
      metadata.advance(bookie.synced());
    }
  }

  private void keepContact(Contact contact) {
    try {
      outOfTouch = contact.isLost();
      if (outOfTouch) {
        contact.regain(fleet.ids().boundary().get());
        outOfTouch = false;
        LOG.info("Storage was out of touch, so it takes appends only for new segments");
      } else if (contact.isFading()
          && (store.alwaysOutvotesAResume() || reachesMetadata() || reachesHalfOfTheMachines())) {
        contact.note();
      }
    } catch (ExecutionException e) {
      LOG.debug("Could not reach the metadata store", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean reachesMetadata() throws InterruptedException {
    try {
      fleet.ids().read(false).get();
      return true;
    } catch (ExecutionException e) {
      return false;
    }
  }

  /** Logs must go on while the voters have no quorum, however long their windows are. */
  private boolean reachesHalfOfTheMachines() throws ExecutionException, InterruptedException {
    if (Futures.millisSince(missedAllNanos) < PROBE_ALL_PAUSE_MS) {
      return false;
    }
    boolean reached = store.health().reachesHalfOfTheMachines().get();
    if (!reached) {
      missedAllNanos = System.nanoTime();
    }
    return reached;
  }

  private void watch(BookieRun run) throws IOException, InterruptedException {
    for (int round = 1; !closing.await(WATCH_MS, MILLISECONDS); round++) {
      run.checkRunning();
      metadata.checkRunning();
      // Walking the store is costly. In between, the disk adds up the entries that it admits.
      if (round % (10 + disk.files() / FILES_A_WATCH) == 0) {
        disk.measure();
      } else {
        disk.measureFree();
      }
      if (round % 10 == 0) {
        tendBallast();
      }
    }
  }

  private void tendBallast() {
    try {
      disk.tendBallast();
    } catch (IOException e) {
      LOG.debug("Could not set space aside", e);
    }
  }

  private void report(String now) {
    if (!now.equals(problem) && closing.getCount() > 0) {
      LOG.warn("Storage {}; trying again", now);
    }
    problem = now;
  }
}
