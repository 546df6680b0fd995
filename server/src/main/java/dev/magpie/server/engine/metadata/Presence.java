package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Release;
import dev.magpie.protocol.Version;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/**
 * Holds the entry that says that this node is up.
 *
 * <p>A restarted node finds the entry of its last run, whose session has seconds to live. A twin
 * finds the same. They are told apart by asking the entry's writer whether it still runs.
 *
 * <p>Only a starting run takes the entry from a silent writer. If a running one did too, twins that
 * cannot reach each other would take it in turns for ever. It waits instead: the entry of a dead
 * twin ends with its session, so one that stays has a living writer.
 *
 * <p>In a copy of a running cluster, the writer runs on in the original, and the entry ends with
 * the copy of its session. So a run whose data folder may be such a copy waits for that too.
 *
 * <p>The entry of a paused replacement ends too. So each run also signs a record that stays, and a
 * run that finds a later signature there has been replaced for good.
 */
final class Presence {
  static final String STARTS = "starts";

  private static final long ASK_MS = 1000;
  private static final long LOOK_MS = 250;
  // An election among the voters gives a dead session one more term.
  private static final long ALIVE_NANOS = MILLISECONDS.toNanos(3L * StoreSession.SESSION_MS);

  // A twin that is stopped so soon was a mistake, and replaces nobody.
  private static final long MISTAKE_NANOS = MILLISECONDS.toNanos(60_000);

  /** One run of a node, and the session with which it wrote this. */
  record Run(String token, String peerAddress, long session, Release release) {}

  @Peers.Named("metadata.is-running")
  record IsRunning(String token) implements Peers.Request<Running> {}

  record Running(boolean yes) {}

  private final Store store;
  private final Peers peers;
  private final Endpoint self;
  private final String token = UUID.randomUUID().toString();
  private final long startNanos = System.nanoTime();
  // The version of the record that this run signed.
  private volatile int signed = Documents.ABSENT;

  Presence(Store store, Peers peers, Endpoint self) {
    this.store = store;
    this.peers = peers;
    this.self = self;
    peers.serve(
        IsRunning.class,
        asked -> CompletableFuture.completedFuture(new Running(asked.token().equals(token))));
  }

  /**
   * Makes the entry ours. False if it had to be written, and so may have been another's.
   *
   * @param mayBeCopied this run starts from a data folder that has joined before
   */
  boolean hold(boolean mayBeCopied) throws JoinRefused, ExecutionException, InterruptedException {
    String path = StoredDirectory.PRESENT + "/" + self.id();
    Run rival = null;
    long rivalSeenNanos = 0;
    boolean rivalRuns = false;
    for (boolean untouched = true; ; untouched = false) {
      long askedNanos = System.nanoTime();
      Document entry = store.read(path).get();
      Run ours = new Run(token, self.peerAddress(), store.session().sessionId(), Version.RELEASE);
      if (entry.exists()) {
        Run holder = Json.read(entry.bytes(), Run.class);
        if (holder.equals(ours)) {
          if (!hasHeld()) {
            sign();
          }
          return untouched;
        }
        if (!holder.token().equals(token)) {
          if (!holder.equals(rival)) {
            rival = holder;
            rivalSeenNanos = System.nanoTime();
            rivalRuns = false;
          }
          rivalRuns = rivalRuns || stillRuns(holder, holder.peerAddress());
          if (askedNanos - rivalSeenNanos > ALIVE_NANOS || (rivalRuns && !mayBeCopied)) {
            throw new JoinRefused(
                "another node with the id " + self.id() + " is running at " + holder.peerAddress());
          }
          if (hasHeld() || rivalRuns) {
            Thread.sleep(LOOK_MS);
            continue;
          }
        }
      }
      if (hasHeld() && isReplaced().get()) {
        throw new JoinRefused("another node has started with the id " + self.id() + " since");
      }
      store.occupy(path, Json.toBytes(ours), entry.version()).get();
    }
  }

  /**
   * Call before a clean stop.
   *
   * @param endEpochs must succeed before an earlier run may count as current again, since this one
   *     may have written under the epochs of their id
   */
  void leave(Supplier<CompletableFuture<?>> endEpochs) {
    if (hasHeld()
        && System.nanoTime() - startNanos < MISTAKE_NANOS
        && store.session().connected()) {
      isReplaced()
          .thenCompose(
              replaced ->
                  replaced
                      ? CompletableFuture.completedFuture(false)
                      : endEpochs
                          .get()
                          .thenCompose(ended -> store.write(recordPath(), new byte[0], signed)))
          .exceptionally(failure -> false)
          .completeOnTimeout(false, ASK_MS, MILLISECONDS)
          .join();
    }
  }

  /** The number of this run's start, which is higher than those of the node's earlier ones. */
  int start() {
    return signed;
  }

  private boolean hasHeld() {
    return signed != Documents.ABSENT;
  }

  private void sign() throws ExecutionException, InterruptedException {
    store.makeFolder(STARTS).get();
    int version;
    do {
      version = store.read(recordPath()).get().version();
    } while (!store.write(recordPath(), token.getBytes(UTF_8), version).get());
    signed = version + 1;
  }

  /** Whether a later run has signed. It does so before it writes or serves anything. */
  CompletableFuture<Boolean> isReplaced() {
    return store.readLatest(recordPath()).thenApply(this::isOfALaterRun);
  }

  /** The same, as far as this session has heard. */
  CompletableFuture<Boolean> isKnownToBeReplaced() {
    return store.readCached(recordPath()).thenApply(this::isOfALaterRun);
  }

  /**
   * Changes an entry, but never after a later run has signed. False if it should be read and tried
   * again.
   */
  CompletableFuture<Boolean> writeUnlessReplaced(String path, byte[] bytes, int version) {
    return store
        .readLatest(recordPath())
        .thenCompose(
            record -> {
              if (isOfALaterRun(record)) {
                return CompletableFuture.completedFuture(true);
              }
              return record.exists()
                  ? store.writeIf(Map.of(recordPath(), record.version()), path, bytes, version)
                  : store.write(path, bytes, version);
            });
  }

  private boolean isOfALaterRun(Document record) {
    return record.version() > signed && record.bytes().length > 0;
  }

  private String recordPath() {
    return STARTS + "/" + self.id();
  }

  /** Whether that node is up under the one address, and the very same run answers at the other. */
  boolean isAlsoAt(String node, String ownAddress, String otherAddress)
      throws ExecutionException, InterruptedException {
    Document entry = store.readLatest(StoredDirectory.PRESENT + "/" + node).get();
    if (!entry.exists()) {
      return false;
    }
    Run run = Json.read(entry.bytes(), Run.class);
    return run.peerAddress().equals(ownAddress) && stillRuns(run, otherAddress);
  }

  private boolean stillRuns(Run run, String address) {
    return answers(run, address).join();
  }

  /** Whether that very run answers there. Never fails. */
  CompletableFuture<Boolean> answers(Run run, String address) {
    return peers
        .ask(address, new IsRunning(run.token()), ASK_MS)
        .thenApply(Running::yes)
        .exceptionally(silent -> false);
  }
}
