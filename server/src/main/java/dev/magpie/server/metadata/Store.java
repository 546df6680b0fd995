package dev.magpie.server.metadata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.cluster.Crowd;
import dev.magpie.server.cluster.Documents;
import dev.magpie.server.cluster.Documents.Document;
import dev.magpie.server.cluster.Role;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.security.InnerPorts;
import dev.magpie.server.security.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.AddWatchMode;
import org.apache.zookeeper.ClientCnxnSocketNetty;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.OpResult;
import org.apache.zookeeper.WatchedEvent;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ConnectStringParser;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session with ZooKeeper that Curator renews for ever. Paths start at the cluster's root.
 *
 * <p>Operations bypass Curator's retries: a write that is sent twice can conflict with itself, and
 * "false means that it did not take effect" would no longer hold.
 */
final class Store implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Store.class);

  // Only presence hangs on the session, so it can be long enough to outlast any election.
  static final int SESSION_MS = 6000;
  private static final long OPERATION_MS = 5000;
  private static final long HEARTBEAT_MS = 100;
  private static final int LATE_MS = 200;
  private static final int MAX_LATE_MS = 3000;
  private static final int DELAY_MARGIN = 4;
  // At each beat; a delay is half forgotten after five seconds.
  private static final double DELAY_FADING = 0.986;
  // Their answers must stay well below ZooKeeper's limit of 1 MB.
  private static final int READS_AT_ONCE = 250;

  /** One of ZooKeeper's handles, which lives as long as its session. */
  private record Session(ZooKeeper zk, ServerPicker picker) {}

  private final Supplier<List<InetSocketAddress>> servers;
  private final @Nullable NodeTls tls;
  private final String root;
  private final CuratorFramework curator;
  private final ScheduledExecutorService watchdog =
      Executors.newSingleThreadScheduledExecutor(task -> daemon("metadata-watchdog", task));
  private volatile @Nullable Session session;
  private final AtomicLong requests = new AtomicLong();
  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile IntSupplier stretch;
  private volatile BooleanSupplier urgent = () -> false;
  private long beats;
  // The longest that an answer took lately.
  private double delayMs;

  Store(NodeConfig config, Supplier<List<Endpoint>> voters) {
    // Until it has joined, a node cannot know how many others are waiting for the same voters.
    long beganNanos = System.nanoTime();
    delayMs = config.has(Role.VOTER) ? 0 : LATE_MS;
    stretch =
        () ->
            config.has(Role.VOTER)
                ? 1
                : Crowd.stretchAfterWaiting((System.nanoTime() - beganNanos) / 1_000_000);
    String external = config.zookeeper();
    tls = external == null ? InnerPorts.tls() : null;
    if (external == null) {
      servers = () -> addressesOf(voters.get(), config.id());
      root = "/magpie";
    } else {
      ConnectStringParser parsed = new ConnectStringParser(external);
      List<InetSocketAddress> listed = new ArrayList<>(parsed.getServerAddresses());
      Collections.shuffle(listed);
      servers = () -> listed;
      root = parsed.getChrootPath();
    }
    curator =
        CuratorFrameworkFactory.builder()
            .connectString("chosen-by-the-picker")
            .ensembleTracker(false)
            .sessionTimeoutMs(SESSION_MS)
            .connectionTimeoutMs(SESSION_MS)
            .retryPolicy(new RetryNTimes(3, 100))
            .zookeeperFactory((names, timeoutMs, watcher, readOnly) -> open(names, watcher))
            .build();
    curator.start();
    watchdog.scheduleWithFixedDelay(this::leaveSilentServer, 0, HEARTBEAT_MS, MILLISECONDS);
  }

  /** This node's own first, and the others at random. */
  private static List<InetSocketAddress> addressesOf(List<Endpoint> voters, String self) {
    List<Endpoint> shuffled = new ArrayList<>(voters);
    Collections.shuffle(shuffled);
    return shuffled.stream()
        .sorted(Comparator.comparing(voter -> !voter.id().equals(self)))
        .map(voter -> InetSocketAddress.createUnresolved(voter.host(), voter.ports().metadata()))
        .toList();
  }

  static Thread daemon(String name, Runnable task) {
    Thread thread = new Thread(task, name);
    thread.setDaemon(true);
    return thread;
  }

  static <T> CompletableFuture<T> outOfReach() {
    return CompletableFuture.failedFuture(
        Refusal.unavailable("the metadata store is out of reach"));
  }

  boolean connected() {
    Session now = session();
    return now.picker().connected() && now.zk().getState().isConnected();
  }

  long sessionId() {
    return session().zk().getSessionId();
  }

  long requests() {
    return requests.get();
  }

  /**
   * Sets by how much the pauses between heartbeats and probes are lengthened.
   *
   * @param urgent whether this node must notice a silent server as quickly as in a small cluster
   */
  void paceBy(IntSupplier stretch, BooleanSupplier urgent) {
    this.stretch = stretch;
    this.urgent = urgent;
  }

  /** Runs the task after each connection, to the same session or a new one. */
  void whenConnected(Runnable task) {
    curator
        .getConnectionStateListenable()
        .addListener(
            (client, state) -> {
              if (state.isConnected()) {
                task.run();
              }
            });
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
      return call(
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
        onChange.accept(event.getPath().substring(root.length() + 1));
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
                      this.<List<OpResult>>call(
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
        : new Document(new byte[0], Documents.ABSENT);
  }

  CompletableFuture<Document> read(String path) {
    return call(
        (zk, result) ->
            zk.getData(
                absolute(path),
                false,
                (code, p, context, bytes, stat) ->
                    settle(
                        result,
                        code,
                        Code.NONODE,
                        () ->
                            stat == null
                                ? new Document(new byte[0], Documents.ABSENT)
                                : new Document(bytes, stat.getVersion())),
                null));
  }

  /**
   * ZooKeeper's {@code sync} is not enough: a deposed leader answers it alone. An empty transaction
   * needs a quorum, and the read that follows it on this session sees all that came before.
   */
  CompletableFuture<Document> readLatest(String path) {
    return transact(Op.check("/", -1)).thenCompose(voted -> read(path));
  }

  CompletableFuture<Boolean> write(String path, byte[] bytes, int version) {
    return transact(
        version == Documents.ABSENT
            ? create(absolute(path), bytes, CreateMode.PERSISTENT)
            : Op.setData(absolute(path), bytes, version));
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
    return call(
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
          made.thenCompose(above -> exists(folder))
              .thenCompose(
                  there ->
                      there
                          ? CompletableFuture.completedFuture(true)
                          : transact(create(folder, new byte[0], CreateMode.PERSISTENT)));
    }
    return made;
  }

  @Override
  public void close() {
    watchdog.shutdownNow();
    session().picker().close();
    curator.close();
  }

  private CompletableFuture<Boolean> exists(String absolutePath) {
    return call(
        (zk, result) ->
            zk.exists(
                absolutePath,
                false,
                (code, p, context, stat) -> settle(result, code, Code.NONODE, () -> stat != null),
                null));
  }

  /** False if a version or an absence was not as expected. */
  private CompletableFuture<Boolean> transact(Op... steps) {
    return call(
        (zk, result) ->
            zk.multi(
                List.of(steps),
                (code, p, context, results) -> {
                  switch (Code.get(code)) {
                    case BADVERSION, NODEEXISTS, NONODE -> result.complete(false);
                    default -> settle(result, code, Code.OK, () -> true);
                  }
                },
                null));
  }

  private <T> CompletableFuture<T> call(BiConsumer<ZooKeeper, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    operation.accept(session().zk(), result);
    requests.incrementAndGet();
    unanswered.incrementAndGet();
    long beganNanos = System.nanoTime();
    result.whenComplete(
        (value, failure) -> {
          unanswered.decrementAndGet();
          if (failure == null) {
            noteDelay((System.nanoTime() - beganNanos) / 1e6);
          }
        });
    return result.orTimeout(OPERATION_MS, MILLISECONDS);
  }

  private synchronized void noteDelay(double tookMs) {
    delayMs = Math.max(delayMs, tookMs);
  }

  /**
   * When an answer is late. In a crowd, a server that was slow is given longer: every node that
   * left it would add to the load. A machine that dies gives no such warning.
   */
  private synchronized int lateMs() {
    delayMs *= DELAY_FADING;
    return stretch.getAsInt() == 1
        ? LATE_MS
        : (int) Math.max(LATE_MS, Math.min(MAX_LATE_MS, DELAY_MARGIN * delayMs));
  }

  private static <T> void settle(
      CompletableFuture<T> result, int code, Code alsoFine, Supplier<T> value) {
    if (code == Code.OK.intValue() || code == alsoFine.intValue()) {
      result.complete(value.get());
    } else {
      result.completeExceptionally(
          Refusal.unavailable("the metadata store failed: " + Code.get(code)));
    }
  }

  private static Op create(String absolutePath, byte[] bytes, CreateMode mode) {
    return Op.create(absolutePath, bytes, ZooDefs.Ids.OPEN_ACL_UNSAFE, mode);
  }

  private String absolute(String path) {
    return root + "/" + path;
  }

  private Session session() {
    return Objects.requireNonNull(session);
  }

  private ZooKeeper open(String names, Watcher watcher) throws IOException {

    ServerPicker picker = new ServerPicker(() -> stretch.getAsInt(), servers, tls);
    ZKClientConfig settings = new ZKClientConfig();
    if (tls != null) {
      // Not ZooKeeper's own TLS: InnerPorts gives ours to every channel of Netty.
      settings.setProperty(
          ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, ClientCnxnSocketNetty.class.getName());
    }
    // Without a login file SASL does nothing but look up the server's name, which can hang.
    if (System.getProperty("java.security.auth.login.config") == null) {
      settings.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    }
    ZooKeeper zk = new ZooKeeper(names, SESSION_MS, watcher, false, picker, settings);
    session = new Session(zk, picker);
    return zk;
  }

  /**
   * A late heartbeat proves little, as it queues behind writes that wait for a disk. So the server
   * is asked on a second connection before we drop the first, and with it the writes under way.
   */
  private void leaveSilentServer() {
    Session now = session();
    int lateMs = lateMs();
    boolean eager = lateMs == LATE_MS && (unanswered.get() > 0 || urgent.getAsBoolean());
    boolean due = ++beats % stretch.getAsInt() == 0 || eager;
    if (!due || !connected() || answersWithin(lateMs) || !now.picker().shouldMove(lateMs)) {
      return;
    }
    try {
      now.zk().getTestable().closeSocket();
      // The client notices only when it has something to send.
      exists("/");
    } catch (IOException e) {
      LOG.debug("Could not close the connection to a silent server", e);
    }
  }

  private boolean answersWithin(int ms) {
    return exists("/").copy().orTimeout(ms, MILLISECONDS).exceptionally(late -> false).join();
  }
}
