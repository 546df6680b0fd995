package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.security.NodeTls;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.zookeeper.client.HostProvider;
import org.jspecify.annotations.Nullable;

/**
 * Sends a ZooKeeper client only to a server that has just said that it has a quorum. Left to itself
 * the client tries one after another, sleeps between them, and waits seconds for a silent one.
 *
 * <p>A server can pass that small probe and yet leave a session without answers, as when its large
 * packets are lost. Once the client has given up on such a one, it is asked last for a while.
 */
final class ServerPicker implements HostProvider {
  private static final int PROBE_MS = 1000;

  private static final int HEAD_START_MS = 20;
  private static final int MAX_PAUSE_MS = 250;
  // After an election the followers begin to serve just after their leader.
  private static final int WAIT_FOR_OWN_MS = 200;
  private static final long GIVE_UP_MS = 2000;

  // The client itself gives up on a connection after four seconds of silence.
  private static final long STALL_MS = 3000;
  private static final long STALL_REMEMBERED_MS = 60_000;
  private static final long HANDICAP_MS = 500;

  // The client fails to connect to this at once, fails what it has queued, and asks again.
  private static final InetSocketAddress NOWHERE =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);

  private static final Executor PROBERS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("metadata-probe", true));

  private enum Health {
    SERVING,
    NO_QUORUM,
    SILENT
  }

  private record Stall(InetSocketAddress server, long endedMs) {}

  private final IntSupplier stretch;
  private final LongSupplier elapsedMs;
  private final Supplier<List<InetSocketAddress>> source;
  private volatile List<InetSocketAddress> servers;
  private final @Nullable NodeTls tls;
  private volatile CompletableFuture<InetSocketAddress> choice = new CompletableFuture<>();
  private volatile InetSocketAddress own = NOWHERE;
  private volatile boolean connected;
  private volatile boolean closed;
  private volatile long answeredMs;
  private volatile @Nullable Stall lastStall;

  /**
   * The first is preferred. After an election all nodes ask at once, so a crowd asks less often.
   */
  ServerPicker(
      IntSupplier stretch, Supplier<List<InetSocketAddress>> source, @Nullable NodeTls tls) {
    this(stretch, source, tls, () -> System.nanoTime() / 1_000_000);
  }

  ServerPicker(
      IntSupplier stretch,
      Supplier<List<InetSocketAddress>> source,
      @Nullable NodeTls tls,
      LongSupplier elapsedMs) {
    this.stretch = stretch;
    this.elapsedMs = elapsedMs;
    this.tls = tls;
    this.source = source;
    this.servers = source.get();
  }

  /** The server at this address, if there is one, runs in this process and fails only with it. */
  void setOwn(InetSocketAddress server) {
    own = server;
  }

  boolean usesOwn() {
    return connected && isSame(own, choice.getNow(NOWHERE));
  }

  /** Runs the task off the caller's thread, if that server is in use and is another node's. */
  void ifUsing(InetSocketAddress server, Runnable task) {
    if (connected && !usesOwn() && isSame(server, choice.getNow(NOWHERE))) {
      PROBERS.execute(task);
    }
  }

  boolean connected() {
    return connected;
  }

  /** The server in use has answered a request. */
  void noteAnswer() {
    answeredMs = elapsedMs.getAsLong();
  }

  /** Whether the server in use has stopped answering, while another would answer. Blocks. */
  boolean shouldMove(int timeoutMs) {
    InetSocketAddress current = choice.getNow(NOWHERE);
    // A crowd that troubled all the servers whenever one is slow would soon make all slow.
    if (stretch.getAsInt() > 1) {
      return probe(current, timeoutMs) == Health.SILENT
          && servers.stream()
              .anyMatch(other -> !other.equals(current) && probe(other, timeoutMs) != Health.SILENT)
          && isStill(current);
    }
    CompletableFuture<Boolean> anyAnswers = new CompletableFuture<>();
    forEachServer(
        server -> {
          if (probe(server, timeoutMs) != Health.SILENT) {
            anyAnswers.complete(true);
          }
        });
    return probe(current, timeoutMs) == Health.SILENT
        && anyAnswers.completeOnTimeout(false, HEAD_START_MS, MILLISECONDS).join()
        && isStill(current);
  }

  private boolean isStill(InetSocketAddress server) {
    return connected && server.equals(choice.getNow(NOWHERE));
  }

  void close() {
    closed = true;
    choice.complete(NOWHERE);
  }

  /** Runs on the client's own connecting thread. */
  @Override
  public InetSocketAddress next(long ignoredSpinDelayMs) {
    long nowMs = elapsedMs.getAsLong();
    if (connected && nowMs - answeredMs > STALL_MS) {
      lastStall = new Stall(choice.getNow(NOWHERE), nowMs);
    }
    connected = false;
    CompletableFuture<InetSocketAddress> round = new CompletableFuture<>();
    choice = round;
    if (closed) {
      return NOWHERE;
    }
    forEachServer(server -> offerOnceServing(server, round));
    skipReconnectSleep(Thread.currentThread());
    return round.completeOnTimeout(NOWHERE, GIVE_UP_MS, MILLISECONDS).join();
  }

  @Override
  public void onConnected() {
    noteAnswer();
    connected = true;
  }

  /** The client only divides its session's timeout by this, to limit one attempt to connect. */
  @Override
  public int size() {
    return 3;
  }

  @Override
  public boolean updateServerList(Collection<InetSocketAddress> all, InetSocketAddress current) {
    return false;
  }

  private void forEachServer(Consumer<InetSocketAddress> task) {
    servers = source.get();
    servers.forEach(server -> PROBERS.execute(() -> task.accept(server)));
  }

  /** In a crowd the servers are asked in turns, which also spreads the sessions over them. */
  long firstProbeAfterMs(InetSocketAddress server) {
    long turnMs = (long) HEAD_START_MS * stretch.getAsInt();
    int place = Math.max(0, servers.indexOf(server));
    long usualMs = turnMs * (turnMs > HEAD_START_MS ? place : Math.min(1, place));
    return hasStalledLately(server) ? Math.max(usualMs, HANDICAP_MS) : usualMs;
  }

  private boolean hasStalledLately(InetSocketAddress server) {
    Stall stall = lastStall;
    return stall != null
        && elapsedMs.getAsLong() - stall.endedMs() < STALL_REMEMBERED_MS
        && isSame(stall.server(), server);
  }

  /** Whether or not their names have been looked up. */
  private static boolean isSame(InetSocketAddress one, InetSocketAddress other) {
    return one.getPort() == other.getPort() && one.getHostString().equals(other.getHostString());
  }

  private void offerOnceServing(
      InetSocketAddress server, CompletableFuture<InetSocketAddress> round) {
    try {
      int turnMs = HEAD_START_MS * stretch.getAsInt();
      boolean inTurns = turnMs > HEAD_START_MS;
      List<InetSocketAddress> all = servers;
      Thread.sleep(firstProbeAfterMs(server));
      for (int pauseMs = HEAD_START_MS; !round.isDone(); pauseMs += pauseMs / 8) {
        if (probe(server, PROBE_MS) == Health.SERVING) {
          round.complete(resolve(!server.equals(own) && ownServesSoon(round) ? own : server));
          return;
        }
        Thread.sleep(inTurns ? (long) turnMs * all.size() : Math.min(pauseMs, MAX_PAUSE_MS));
      }
    } catch (InterruptedException stop) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean ownServesSoon(CompletableFuture<?> round) throws InterruptedException {
    if (!servers.contains(own) || hasStalledLately(own)) {
      return false;
    }
    long endNanos = System.nanoTime() + MILLISECONDS.toNanos(WAIT_FOR_OWN_MS);
    while (!round.isDone() && System.nanoTime() - endNanos < 0) {
      if (probe(own, WAIT_FOR_OWN_MS) == Health.SERVING) {
        return true;
      }
      Thread.sleep(HEAD_START_MS);
    }
    return false;
  }

  /** Every ZooKeeper allows {@code srvr}, and answers it without its disk or its leader. */
  private Health probe(InetSocketAddress server, int timeoutMs) {
    try (Socket socket = new Socket()) {
      socket.connect(server.isUnresolved() ? resolve(server) : server, timeoutMs);
      socket.setSoTimeout(timeoutMs);
      socket.setTcpNoDelay(true);
      // Closing the socket below is enough, and cannot wait for a silent server.
      Socket link =
          tls == null
              ? socket
              : tls.forSockets()
                  .getSocketFactory()
                  .createSocket(socket, server.getHostString(), server.getPort(), true);
      link.getOutputStream().write("srvr".getBytes(US_ASCII));
      String answer = new String(link.getInputStream().readNBytes(4096), US_ASCII);
      return answer.isEmpty() || answer.contains("not currently serving")
          ? Health.NO_QUORUM
          : Health.SERVING;
    } catch (IOException unreachable) {
      return Health.SILENT;
    }
  }

  /** Anew each time: a replaced machine keeps its name, not its address. */
  private static InetSocketAddress resolve(InetSocketAddress server) {
    return new InetSocketAddress(server.getHostString(), server.getPort());
  }

  /**
   * Before each connection but its first, the client sleeps for up to a second. No setting changes
   * that, so we tell it that every one is its first.
   */
  private static void skipReconnectSleep(Thread sendThread) {
    Internals.set(sendThread.getClass(), "isFirstConnect", sendThread, true);
  }
}
