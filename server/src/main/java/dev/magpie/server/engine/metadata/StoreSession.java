package dev.magpie.server.engine.metadata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.security.InnerPorts;
import dev.magpie.server.security.NodeTls;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryNTimes;
import org.apache.zookeeper.CheckedClientSocket;
import org.apache.zookeeper.ClientCnxn;
import org.apache.zookeeper.KeeperException.Code;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.client.ZKClientConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A session with ZooKeeper that Curator renews for ever. It leaves a silent server long before
 * ZooKeeper's own client would.
 */
final class StoreSession implements AutoCloseable {
  /** The root in the store that the voters run. */
  static final String OWN_ROOT = "/magpie";

  private static final Logger LOG = LoggerFactory.getLogger(Store.class);

  // Only presence hangs on the session, so it can be long enough to outlast any election.
  static final int SESSION_MS = 6000;
  private static final long OPERATION_MS = 5000;
  private static final long HEARTBEAT_MS = 100;
  private static final int LATE_MS = 200;
  private static final int SUSPECT_MS = 40;
  private static final int MAX_LATE_MS = 3000;
  private static final int DELAY_MARGIN = 4;
  // At each beat; a delay is half forgotten after five seconds.
  private static final double DELAY_FADING = 0.986;

  /** One of ZooKeeper's handles, which lives as long as its session. */
  private record Handle(ZooKeeper zk, ServerPicker picker, SessionGate gate) {}

  private final Supplier<List<InetSocketAddress>> servers;
  private final Supplier<List<Endpoint>> voters;
  private final InetSocketAddress ownServer;
  private final @Nullable NodeTls tls;
  private final CuratorFramework curator;
  private final ScheduledExecutorService watchdog = Threads.scheduler("metadata-watchdog");
  private volatile @Nullable Handle handle;
  private final AtomicLong requests = new AtomicLong();
  private final AtomicInteger unanswered = new AtomicInteger();
  private volatile IntSupplier stretch;
  private volatile BooleanSupplier urgent = () -> false;
  private volatile @Nullable Function<ZooKeeper, CompletableFuture<Boolean>> admission;
  private volatile long seenEarlier;
  private long beats;
  // The longest that an answer took lately.
  private double delayMs;

  StoreSession(NodeConfig config, Supplier<List<Endpoint>> voters) {
    // Until it has joined, a node cannot know how many others are waiting for the same voters.
    long beganNanos = System.nanoTime();
    delayMs = config.has(Role.VOTER) ? 0 : LATE_MS;
    stretch =
        () ->
            config.has(Role.VOTER)
                ? 1
                : Crowd.stretchAfterWaiting((System.nanoTime() - beganNanos) / 1_000_000);
    this.voters = voters;
    tls = InnerPorts.tls();
    ownServer = addressOf(config.self());
    servers = () -> addressesOf(voters.get(), config.id());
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
        .map(StoreSession::addressOf)
        .toList();
  }

  private static InetSocketAddress addressOf(Endpoint voter) {
    return InetSocketAddress.createUnresolved(voter.host(), voter.ports().metadata());
  }

  /** Every later session carries no request until this test of its server has passed. */
  void admitBy(Function<ZooKeeper, CompletableFuture<Boolean>> test) {
    admission = test;
  }

  boolean connected() {
    Handle now = handle();
    return now.gate().isOpen() && now.picker().connected() && now.zk().getState().isConnected();
  }

  long sessionId() {
    return handle().zk().getSessionId();
  }

  /** The position of the last answer's server, also if that was in an earlier session. */
  long lastSeenWrite() {
    Handle now = handle;
    long seen =
        now == null
            ? 0
            : ((ClientCnxn) Internals.get(ZooKeeper.class, "cnxn", now.zk())).getLastZxid();
    return seen > 0 ? seen : seenEarlier;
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

  @Override
  public void close() {
    watchdog.shutdownNow();
    handle().picker().close();
    curator.close();
  }

  CompletableFuture<Boolean> exists(String absolutePath) {
    return call(
        (zk, result) ->
            zk.exists(
                absolutePath,
                false,
                (code, p, context, stat) -> settle(result, code, Code.NONODE, () -> stat != null),
                null));
  }

  <T> CompletableFuture<T> call(BiConsumer<ZooKeeper, CompletableFuture<T>> operation) {
    return call(1, operation);
  }

  /** For an operation that sends so many requests. */
  <T> CompletableFuture<T> call(int count, BiConsumer<ZooKeeper, CompletableFuture<T>> operation) {
    CompletableFuture<T> result = new CompletableFuture<>();
    Handle now = handle();
    now.gate().pass(result, () -> operation.accept(now.zk(), result));
    requests.addAndGet(count);
    unanswered.incrementAndGet();
    long beganNanos = System.nanoTime();
    result.whenComplete(
        (value, failure) -> {
          unanswered.decrementAndGet();
          if (failure == null) {
            now.picker().noteAnswer();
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

  /** Ends a call by the code that ZooKeeper gave it. */
  static <T> void settle(CompletableFuture<T> result, int code, Code alsoFine, Supplier<T> value) {
    if (code == Code.OK.intValue() || code == alsoFine.intValue()) {
      result.complete(value.get());
    } else {
      result.completeExceptionally(
          Refusal.unavailable("the metadata store failed: " + Code.get(code)));
    }
  }

  private Handle handle() {
    return Objects.requireNonNull(handle);
  }

  private ZooKeeper open(String names, Watcher watcher) throws IOException {
    ServerPicker picker = new ServerPicker(() -> stretch.getAsInt(), servers, tls);
    picker.setOwn(ownServer);
    ZKClientConfig settings = new ZKClientConfig();
    // Not ZooKeeper's own TLS: InnerPorts gives ours to every channel of Netty.
    settings.setProperty(
        ZKClientConfig.ZOOKEEPER_CLIENT_CNXN_SOCKET, CheckedClientSocket.class.getName());
    // SASL would do nothing but look up the server's name, which can hang.
    settings.setProperty(ZKClientConfig.ENABLE_CLIENT_SASL_KEY, "false");
    ZooKeeper zk = new ZooKeeper(names, SESSION_MS, watcher, false, picker, settings);
    WriteAccess.claim(zk);
    Function<ZooKeeper, CompletableFuture<Boolean>> test = admission;
    seenEarlier = lastSeenWrite();
    handle = new Handle(zk, picker, new SessionGate(test == null ? null : () -> test.apply(zk)));
    return zk;
  }

  /**
   * A late heartbeat proves little, as it queues behind writes that wait for a disk. So the server
   * is asked on a second connection before we drop the first, and with it the writes under way.
   */
  private void leaveSilentServer() {
    Handle now = handle();
    now.gate().tryToOpen();
    int lateMs = lateMs();
    boolean eager = lateMs == LATE_MS && (unanswered.get() > 0 || urgent.getAsBoolean());
    boolean due = ++beats % stretch.getAsInt() == 0 || eager;
    if (!due
        || now.picker().usesOwn()
        || !connected()
        || answersWithin(lateMs)
        || !now.picker().shouldMove(lateMs)) {
      return;
    }
    hangUp(now);
  }

  /** Others have missed that node already, so one short probe of its server is evidence enough. */
  void suspect(String node) {
    Handle now = handle();
    Runnable check =
        () -> {
          if (now.picker().shouldMove(SUSPECT_MS)) {
            hangUp(now);
          }
        };
    voters.get().stream()
        .filter(voter -> voter.id().equals(node))
        .forEach(voter -> now.picker().ifUsing(addressOf(voter), check));
  }

  private static void hangUp(Handle now) {
    try {
      now.zk().getTestable().closeSocket();
    } catch (IOException e) {
      LOG.debug("Could not close the connection to a silent server", e);
    }
  }

  private boolean answersWithin(int ms) {
    return exists("/").copy().orTimeout(ms, MILLISECONDS).exceptionally(late -> false).join();
  }
}
