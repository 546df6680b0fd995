package dev.magpie.server.metadata;

import java.util.concurrent.CompletableFuture;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.ZooKeeper;

/**
 * Tells the runs of an external BookKeeper's bookies apart. Each registers in ZooKeeper before it
 * listens, so the transaction that made its entry names its run. Thread-safe.
 */
public final class BookieRegistrations {
  public static final long UNKNOWN = -1;

  private final ZooKeeper zooKeeper;
  private final String root;

  public BookieRegistrations(ZooKeeper zooKeeper, String ledgersRoot) {
    this.zooKeeper = zooKeeper;
    this.root = ledgersRoot;
  }

  /** Once it has completed, reads through this session see all that was written before the call. */
  public CompletableFuture<Void> sync() {
    CompletableFuture<Void> synced = new CompletableFuture<>();
    zooKeeper.sync(
        root,
        (code, path, context) -> {
          if (code == Code.OK.intValue()) {
            synced.complete(null);
          } else {
            synced.completeExceptionally(KeeperException.create(Code.get(code)));
          }
        },
        null);
    return synced;
  }

  /** The run that was registered at some moment after the call, or {@link #UNKNOWN}. */
  public CompletableFuture<Long> runOf(String bookie) {
    CompletableFuture<Long> run = new CompletableFuture<>();
    String path = root + "/available/" + bookie;
    zooKeeper.sync(
        path,
        (synced, p, context) ->
            zooKeeper.exists(
                path,
                false,
                (code, q, unused, stat) ->
                    run.complete(synced != 0 || stat == null ? UNKNOWN : stat.getCzxid()),
                null),
        null);
    return run;
  }

  /** Whether the bookie's cookie is gone, which only an operator's command brings about. */
  public CompletableFuture<Boolean> isDecommissioned(String bookie) {
    CompletableFuture<Boolean> gone = new CompletableFuture<>();
    zooKeeper.exists(
        root + "/cookies/" + bookie,
        false,
        (code, path, context, stat) -> gone.complete(code == Code.NONODE.intValue()),
        null);
    return gone;
  }
}
