package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.StoredDirectory.MEMBERS;
import static dev.magpie.server.engine.metadata.StoredDirectory.OWNERS;
import static dev.magpie.server.engine.metadata.StoredDirectory.PRESENT;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.runtime.Threads;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's view up to date, at a cost to the store that does not follow the number of
 * changes. When a machine with a hundred nodes dies, each other node reads one list.
 *
 * <p>A watch only marks what is stale, and one thread reads all that is marked in a few requests.
 * Owners are read at once, since takeovers wait for them. Who is a member and who is present can
 * wait a little, and in a crowd it does.
 */
final class ViewWatcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ViewWatcher.class);
  private static final long RETRY_MS = 50;
  private static final long IDLE_MS = 60_000;

  // These two grow with the crowd, from nothing in a small cluster.
  private static final long ROLL_CALL_PAUSE_MS = 60;
  private static final long RECHECK_WITHIN_MS = 1000;

  private final Store store;
  private final StoredDirectory directory;
  private final Map<String, Consumer<Document>> entries;
  private final Thread thread = Threads.daemon("metadata-view", this::run);
  private final Semaphore news = new Semaphore(0);
  private final Set<String> stale = ConcurrentHashMap.newKeySet();
  private final Store.Watch watch;
  private final CompletableFuture<Void> loaded = new CompletableFuture<>();
  private volatile boolean reconnected = true;

  // These belong to the thread.
  private long rollCallMs = nowMs();
  private long recheckMs = Long.MAX_VALUE;

  /** {@code entries} has the single entries to follow besides the folders, and whom to tell. */
  ViewWatcher(Store store, StoredDirectory directory, Map<String, Consumer<Document>> entries) {
    this.store = store;
    this.directory = directory;
    this.entries = entries;
    this.watch = store.newWatch(this::mark);
  }

  /** Completes once all has been read. */
  CompletableFuture<Void> start() {
    store
        .session()
        .whenConnected(
            () -> {
              reconnected = true;
              news.release();
            });
    thread.start();
    return loaded;
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private void mark(String path) {
    stale.add(path);
    news.release();
  }

  private void run() {
    try {
      while (true) {
        news.drainPermits();
        try {
          catchUp();
          loaded.complete(null);
          long dueMs = Math.min(recheckMs, stale.isEmpty() ? nowMs() + IDLE_MS : rollCallMs);
          boolean unused = news.tryAcquire(dueMs - nowMs(), MILLISECONDS);
        } catch (ExecutionException failed) {
          LOG.debug("Cannot read the view yet", failed);
          Thread.sleep(RETRY_MS);
        }
      }
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  private void catchUp() throws ExecutionException, InterruptedException {
    if (reconnected) {
      reconnected = false;
      try {
        watchAgain();
      } catch (ExecutionException failed) {
        reconnected = true;
        throw failed;
      }
    }
    if (nowMs() >= recheckMs) {
      directory.view().members().keySet().forEach(id -> stale.add(MEMBERS + "/" + id));
      markChildren(MEMBERS);
      recheckMs = Long.MAX_VALUE;
    }
    boolean rollCall = nowMs() >= rollCallMs;
    Set<String> due = new HashSet<>(stale);
    due.removeIf(path -> !rollCall && canWait(path));
    stale.removeAll(due);
    try {
      read(due);
    } catch (ExecutionException failed) {
      stale.addAll(due);
      throw failed;
    }
    if (due.stream().anyMatch(ViewWatcher::canWait)) {
      rollCallMs = nowMs() + crowded(ROLL_CALL_PAUSE_MS);
    }
  }

  /**
   * What changed while the connection was away was told to nobody. After an election that is so for
   * all nodes at once, so each picks its own moment to read all the members again.
   */
  private void watchAgain() throws ExecutionException, InterruptedException {
    for (String path : List.of(MEMBERS, OWNERS)) {
      watch.forEver(path).get();
    }
    for (String path : entries.keySet()) {
      watch.forEver(path).get();
      stale.add(path);
    }
    directory.view().owners().keySet().forEach(log -> stale.add(OWNERS + "/" + log));
    markChildren(OWNERS);
    stale.add(PRESENT);
    long delayMs = ThreadLocalRandom.current().nextLong(crowded(RECHECK_WITHIN_MS) + 1);
    recheckMs = Math.min(recheckMs, nowMs() + delayMs);
  }

  private void markChildren(String folder) throws ExecutionException, InterruptedException {
    store.children(folder).get().forEach(name -> stale.add(folder + "/" + name));
  }

  private void read(Set<String> paths) throws ExecutionException, InterruptedException {
    // Members come first: an owner or a present node that is not among them is of no use.
    List<String> members = within(MEMBERS, paths);
    if (!members.isEmpty()) {
      directory.heardOfMembers(store.readAll(MEMBERS, members).get());
    }
    List<String> logs = within(OWNERS, paths);
    if (!logs.isEmpty()) {
      directory.heardOfOwners(store.readAll(OWNERS, logs).get());
    }
    for (Map.Entry<String, Consumer<Document>> entry : entries.entrySet()) {
      if (paths.contains(entry.getKey())) {
        entry.getValue().accept(store.read(entry.getKey()).get());
      }
    }
    if (paths.contains(PRESENT)) {
      directory.heardOfPresent(watch.childrenUntilChange(PRESENT).get());
    }
  }

  private static boolean canWait(String path) {
    return path.startsWith(MEMBERS) || path.equals(PRESENT);
  }

  private static List<String> within(String folder, Set<String> paths) {
    return paths.stream()
        .filter(path -> path.startsWith(folder + "/"))
        .map(path -> path.substring(folder.length() + 1))
        .toList();
  }

  private long crowded(long ms) {
    return ms * (Crowd.stretch(directory.view()) - 1);
  }

  private static long nowMs() {
    return System.nanoTime() / 1_000_000;
  }
}
