package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.StoreSession.settle;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Documents.Document;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.jspecify.annotations.Nullable;

/**
 * The reads and writes that a node makes in ZooKeeper. Paths start at the cluster's root.
 *
 * <p>Operations bypass Curator's retries: a write that is sent twice can conflict with itself, and
 * "false means that it did not take effect" would no longer hold.
 */
final class Store {
  // Their answers must stay well below ZooKeeper's limit of 1 MB.
  private static final int READS_AT_ONCE = 250;

  private final StoreSession session;
  private final CompletableFuture<Void> wentBack = new CompletableFuture<>();
  private final Map<String, Document> cached = new ConcurrentHashMap<>();
  private final Watcher evictor = this::evict;

  Store(StoreSession session) {
    this.session = session;
  }

  StoreSession session() {
    return session;
  }

  static <T> CompletableFuture<T> outOfReach() {
    return CompletableFuture.failedFuture(
        Refusal.unavailable("the metadata store is out of reach"));
  }

  Watch newWatch(Consumer<String> onChange) {
    return new Watch(onChange);
  }

  /** Tells the paths that change, but only while there is a connection. */
  final class Watch implements Watcher {
    private final Consumer<String> onChange;

    private Watch(Consumer<String> onChange) {
      this.onChange = onChange;
    }

    /** Covers all below the path too, until the session ends. */
    CompletableFuture<Boolean> forEver(String path) {
      return session.call(
          (zk, result) ->
              zk.addWatch(
                  absolute(path),
                  this,
                  AddWatchMode.PERSISTENT_RECURSIVE,
                  (code, p, context) -> settle(result, code, Code.OK, () -> true),
                  null));
    }

    /** The folder's path is told once, at the next change to this list. */
    CompletableFuture<List<String>> childrenUntilChange(String path) {
      return children(path, this);
    }

    @Override
    public void process(WatchedEvent event) {
      if (event.getPath() != null) {
        onChange.accept(event.getPath().substring(StoreSession.OWN_ROOT.length() + 1));
      }
    }
  }

  /** Reads many small entries of one folder, by their names. */
  CompletableFuture<Map<String, Document>> readAll(String folder, List<String> names) {
    Map<String, Document> all = new HashMap<>();
    CompletableFuture<?> done = CompletableFuture.completedFuture(null);
    for (int from = 0; from < names.size(); from += READS_AT_ONCE) {
      List<String> some = names.subList(from, Math.min(names.size(), from + READS_AT_ONCE));
      List<Op> reads =
          some.stream().map(name -> Op.getData(absolute(folder + "/" + name))).toList();
      done =
          done.thenCompose(
                  earlier ->
                      session.<List<OpResult>>call(
                          (zk, result) ->
                              zk.multi(
                                  reads,
                                  (code, p, context, results) ->
                                      settle(result, code, Code.NONODE, () -> results),
                                  null)))
              .thenAccept(
                  results -> {
                    for (int i = 0; i < some.size(); i++) {
                      all.put(some.get(i), documentOf(results.get(i)));
                    }
                  });
    }
    return done.thenApply(unused -> all);
  }

  private static Document documentOf(OpResult result) {
    return result instanceof OpResult.GetDataResult found
        ? new Document(found.getData(), found.getStat().getVersion())
        : Document.NONE;
  }

  CompletableFuture<Document> read(String path) {
    return session.call((zk, result) -> read(zk, path, null, result));
  }

  /**
   * Keeps the answer until the entry or the connection changes. ZooKeeper tells of a change before
   * any answer that reflects it, so this is never older than what the session has seen otherwise.
   */
  CompletableFuture<Document> readCached(String path) {
    Document known = cached.get(absolute(path));
    if (known != null) {
      return CompletableFuture.completedFuture(known);
    }
    return session.call(
        (zk, result) -> {
          // It is stored on the thread that also runs the watcher, and so in the right order.
          CompletableFuture<Document> answer = new CompletableFuture<>();
          answer.whenComplete(
              (entry, failure) -> {
                if (failure != null) {
                  result.completeExceptionally(failure);
                  return;
                }
                if (entry.exists()) {
                  cached.put(absolute(path), entry);
                } else {
                  cacheAbsence(zk, path);
                }
                result.complete(entry);
              });
          read(zk, path, evictor, answer);
        });
  }

  /** A read of an absent entry leaves no watch, but this question does. */
  private void cacheAbsence(ZooKeeper zk, String path) {
    zk.exists(
        absolute(path),
        evictor,
        (code, p, context, stat) -> {
          if (code == Code.NONODE.intValue()) {
            cached.put(absolute(path), Document.NONE);
          }
        },
        null);
  }

  private void evict(WatchedEvent event) {
    if (event.getPath() == null) {
      cached.clear();
    } else {
      cached.remove(event.getPath());
    }
  }

  /** A new session is used only once this entry, as that session reads it, has passed the test. */
  void admitSessionsBy(String path, Predicate<Document> test) {
    session.admitBy(
        zk -> {
          CompletableFuture<Document> entry = new CompletableFuture<>();
          read(zk, path, null, entry);
          return entry.thenApply(test::test);
        });
  }

  private void read(
      ZooKeeper zk, String path, @Nullable Watcher watcher, CompletableFuture<Document> result) {
    zk.getData(
        absolute(path),
        watcher,
        (code, p, context, bytes, stat) ->
            settle(
                result,
                code,
                Code.NONODE,
                () -> stat == null ? Document.NONE : new Document(bytes, stat.getVersion())),
        null);
  }

  /**
   * ZooKeeper's {@code sync} is not enough: a deposed leader answers it alone. An empty transaction
   * needs a quorum, and the read that follows it on this session sees all that came before. A
   * session's requests are carried out in their order, so the read sets out with the transaction,
   * and counts only if that has won its vote.
   */
  CompletableFuture<Document> readLatest(String path) {
    CompletableFuture<Boolean> voted = new CompletableFuture<>();
    return session
        .<Document>call(
            2,
            (zk, result) -> {
              transact(zk, List.of(Op.check("/", -1)), voted);
              read(zk, path, null, result);
            })
        .thenCompose(entry -> voted.thenApply(won -> entry));
  }

  /** Completes if the store has lost a version that this process has seen, and cannot unlearn. */
  CompletableFuture<Void> wentBack() {
    return wentBack;
  }

  /**
   * Call it once the store has disagreed with a version that was seen of an entry which is never
   * deleted. Nearly always the store is ahead then, or the answer was older than a write of ours.
   */
  void checkStillHas(String path, long seenVersion) {
    read(path)
        .thenCompose(
            entry ->
                entry.version() < seenVersion
                    ? readLatest(path)
                    : CompletableFuture.completedFuture(entry))
        .thenAccept(
            latest -> {
              if (latest.version() < seenVersion) {
                wentBack.complete(null);
              }
            });
  }

  CompletableFuture<Boolean> write(String path, byte[] bytes, int version) {
    return transact(
        version == Documents.ABSENT
            ? create(absolute(path), bytes, CreateMode.PERSISTENT)
            : Op.setData(absolute(path), bytes, version));
  }

  /** Changes an entry only while the others still have those versions too. */
  CompletableFuture<Boolean> writeIf(
      Map<String, Integer> others, String path, byte[] bytes, int version) {
    List<Op> steps = new ArrayList<>();
    others.forEach((other, itsVersion) -> steps.add(Op.check(absolute(other), itsVersion)));
    steps.add(Op.setData(absolute(path), bytes, version));
    return transact(steps.toArray(Op[]::new));
  }

  CompletableFuture<Boolean> overwrite(String path, byte[] bytes) {
    return transact(Op.setData(absolute(path), bytes, -1))
        .thenCompose(
            done ->
                done
                    ? CompletableFuture.completedFuture(true)
                    : write(path, bytes, Documents.ABSENT));
  }

  /**
   * Writes a value that ends with this session, in one step with removing the one that was read.
   */
  CompletableFuture<Boolean> occupy(String path, byte[] bytes, int version) {
    Op create = create(absolute(path), bytes, CreateMode.EPHEMERAL);
    return version == Documents.ABSENT
        ? transact(create)
        : transact(Op.delete(absolute(path), version), create);
  }

  /** False if it was not there. */
  CompletableFuture<Boolean> delete(String path) {
    return transact(Op.delete(absolute(path), -1));
  }

  CompletableFuture<List<String>> children(String path) {
    return children(path, null);
  }

  private CompletableFuture<List<String>> children(String path, @Nullable Watcher watcher) {
    return session.call(
        (zk, result) ->
            zk.getChildren(
                absolute(path),
                watcher,
                (code, p, context, names) -> settle(result, code, Code.OK, () -> names),
                null));
  }

  /** Makes the folder, and the root and those above it, unless they exist. */
  CompletableFuture<Boolean> makeFolder(String path) {
    String folders = absolute(path) + "/";
    CompletableFuture<Boolean> made = CompletableFuture.completedFuture(true);
    for (int end = folders.indexOf('/', 1); end > 0; end = folders.indexOf('/', end + 1)) {
      String folder = folders.substring(0, end);
      // Looking first: in a shared ZooKeeper we may have no right to create the upper ones.
      made =
          made.thenCompose(above -> session.exists(folder))
              .thenCompose(
                  there ->
                      there
                          ? CompletableFuture.completedFuture(true)
                          : transact(create(folder, new byte[0], CreateMode.PERSISTENT)));
    }
    return made;
  }

  /** False if a version or an absence was not as expected. */
  private CompletableFuture<Boolean> transact(Op... steps) {
    return session.call((zk, result) -> transact(zk, List.of(steps), result));
  }

  private static void transact(ZooKeeper zk, List<Op> steps, CompletableFuture<Boolean> result) {
    zk.multi(
        steps,
        (code, p, context, results) -> {
          switch (Code.get(code)) {
            case BADVERSION, NODEEXISTS, NONODE -> result.complete(false);
            default -> settle(result, code, Code.OK, () -> true);
          }
        },
        null);
  }

  private static Op create(String absolutePath, byte[] bytes, CreateMode mode) {
    return Op.create(absolutePath, bytes, ZooDefs.Ids.OPEN_ACL_UNSAFE, mode);
  }

  private String absolute(String path) {
    return StoreSession.OWN_ROOT + "/" + path;
  }
}
