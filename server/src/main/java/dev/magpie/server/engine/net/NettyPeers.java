package dev.magpie.server.engine.net;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import io.netty.channel.Channel;
import io.netty.channel.EventLoop;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@link Peers} over TCP, with two connections to each node that is asked: one for bulky requests
 * and one for the rest. A future fails with the handler's {@link Refusal}, or with {@link
 * NoAnswer}. Handlers and callbacks mostly run on event loops.
 */
public final class NettyPeers implements Peers, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(NettyPeers.class);

  /** For this long after a link breaks, requests fail without dialling. */
  private static final long REDIAL_PAUSE_MS = 50;

  private static final long LOOKUP_PAUSE_MS = 1000;

  private static final int MAX_INCOMING = 8192;

  /** Longer than an asker keeps an idle link, so that it closes only those of vanished nodes. */
  private static final int INCOMING_IDLE_SECONDS = 120;

  /** {@code admits} is given the peer address of the node that asks. */
  record Service<R, Q>(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler, Predicate<String> admits) {
    CompletableFuture<R> handle(Object request) {
      try {
        return handler.apply(type.cast(request));
      } catch (RuntimeException failure) {
        if (!(failure instanceof Refusal)) {
          LOG.warn("The handler of {} failed", type.getSimpleName(), failure);
        }
        return CompletableFuture.failedFuture(failure);
      }
    }
  }

  private record Lane(String address, boolean bulky) {}

  private final EventLoops loops;
  private final String ownAddress;
  private final @Nullable InetSocketAddress dialFrom;
  private final Map<String, Service<?, ?>> services = new ConcurrentHashMap<>();
  private final Map<Lane, PeerLink> links = new ConcurrentHashMap<>();
  private final LongAdder requests = new LongAdder();
  private final FrameBudget unsent;
  private final FrameBudget arriving;
  private final ChannelGroup incoming;
  private final Channel listener;
  // Looking up a name blocks, so it is kept off the event loops.
  private final ExecutorService resolver =
      Executors.newCachedThreadPool(new DefaultThreadFactory("magpie-resolve", true));
  private volatile @Nullable String clusterId;
  private volatile IntSupplier format = Version.RELEASE::oldestFormat;
  private volatile boolean closed;

  /** Starts listening. {@code ownAddress} is the {@code host:port} by which this node is known. */
  public NettyPeers(EventLoops loops, InetSocketAddress listen, String ownAddress)
      throws IOException {
    this(loops, listen, ownAddress, DirectShares.ofThisProcess());
  }

  NettyPeers(EventLoops loops, InetSocketAddress listen, String ownAddress, DirectShares memory)
      throws IOException {
    unsent = new FrameBudget(memory.messages());
    arriving = new FrameBudget(memory.messages());
    this.loops = loops;
    this.ownAddress = ownAddress;
    incoming = new DefaultChannelGroup(loops.group().next(), true);
    listener = loops.listen(listen, this::accept);
    dialFrom =
        listen.getAddress().isAnyLocalAddress()
            ? null
            : new InetSocketAddress(listen.getAddress(), 0);
  }

  /**
   * From now on this node neither serves nor is served by the nodes of other clusters. Until then
   * it must ask and serve only what joining needs.
   */
  public void belongTo(String cluster) {
    clusterId = cluster;
  }

  /** Sets the format of this node's requests. It serves those of every format that it knows. */
  public void speak(IntSupplier inForce) {
    format = inForce;
  }

  @Override
  public int format() {
    return format.getAsInt();
  }

  /** Null until this node or its data directory has joined one. */
  public @Nullable String clusterId() {
    return clusterId;
  }

  @Override
  public boolean hasCluster() {
    return clusterId != null;
  }

  @Override
  public CompletableFuture<Long> ownDelayMs() {
    long beganNanos = System.nanoTime();
    List<CompletableFuture<Void>> turns = new ArrayList<>();
    loops
        .group()
        .forEach(
            loop ->
                turns.add(CompletableFuture.completedFuture(null).thenRunAsync(() -> {}, loop)));
    return Futures.all(turns).handle((turned, closing) -> Futures.millisSince(beganNanos));
  }

  /** Those that this node has dialled, and those that it has accepted. */
  public int connections() {
    return links.size() + incoming.size();
  }

  /** How many it has sent to other nodes and received from them. */
  public long requests() {
    return requests.sum();
  }

  private void accept(Channel channel) {
    if (incoming.size() >= MAX_INCOMING) {
      channel.close();
      return;
    }
    incoming.add(channel);
    channel
        .pipeline()
        .addLast(new IdleStateHandler(INCOMING_IDLE_SECONDS, 0, 0))
        .addLast(PeerFrames.codec(arriving))
        .addLast(
            new PeerResponder(ownAddress, requests, services, this::clusterId, unsent.newShare()));
  }

  @Override
  public <R, Q extends Request<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    add(new Service<>(type, handler, asker -> true));
  }

  /**
   * The same peers, but what is served through them is served only to the nodes at these peer
   * addresses. A copy of the cluster, as in a restore drill, has its id and knows where its nodes
   * are, but asks from other addresses.
   */
  public Peers servingOnly(Predicate<String> members) {
    return new Peers() {
      @Override
      public int format() {
        return NettyPeers.this.format();
      }

      @Override
      public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
        return NettyPeers.this.ask(address, request, timeoutMs);
      }

      @Override
      public <R, Q extends Request<R>> void serve(
          Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        add(new Service<>(type, handler, members));
      }
    };
  }

  private void add(Service<?, ?> service) {
    Class<?> type = service.type();
    Service<?, ?> earlier = services.put(PeerFrames.typeOf(type), service);
    if (earlier != null && earlier.type() != type) {
      throw new IllegalStateException(
          type + " and " + earlier.type() + " share a name on the wire");
    }
  }

  @Override
  public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    try {
      if (closed) {
        throw new NoAnswer(address, "this node is shutting down");
      }
      EventLoop timer;
      if (address.equals(ownAddress)) {
        askSelf(request, reply);
        timer = listener.eventLoop();
      } else {
        PeerLink link = link(new Lane(address, request.bulky()));
        link.send(format(), clusterId, ownAddress, request, reply);
        requests.increment();
        timer = link.loop();
      }
      if (!reply.isDone()) {
        Runnable expire =
            () -> reply.completeExceptionally(new NoAnswer(address, timeoutMs + " ms passed"));
        Future<?> timeout = timer.schedule(expire, timeoutMs, MILLISECONDS);
        reply.whenComplete((value, failure) -> timeout.cancel(false));
      }
    } catch (RuntimeException failure) {
      reply.completeExceptionally(failure);
    } catch (OutOfMemoryError noRoom) {
      // This is direct memory. A full heap has ended the process before it gets here.
      reply.completeExceptionally(new NoAnswer(address, "this node has no memory for the request"));
    }
    return reply;
  }

  private <R> void askSelf(Request<R> request, CompletableFuture<R> reply) {
    Service<?, ?> service = services.get(PeerFrames.typeOf(request.getClass()));
    if (service == null) {
      throw new NoAnswer(ownAddress, "it does not serve " + request.getClass().getName());
    }
    service
        .handle(request)
        .whenComplete(
            (value, failure) -> {
              if (failure == null) {
                reply.complete(request.replyType().cast(value));
              } else {
                Throwable cause = Loop.cause(failure);
                reply.completeExceptionally(
                    cause instanceof Refusal ? cause : new NoAnswer(ownAddress, cause.toString()));
              }
            });
  }

  private PeerLink link(Lane lane) {
    PeerLink link = links.get(lane);
    return link != null ? link : links.computeIfAbsent(lane, this::dial);
  }

  private PeerLink dial(Lane lane) {
    int colon = lane.address.lastIndexOf(':');
    String host = lane.address.substring(0, colon);
    int port = Integer.parseInt(lane.address.substring(colon + 1));
    // Small requests go to several nodes at a time, and one thread wakes once for all of them.
    EventLoop loop = lane.bulky ? loops.group().next() : listener.eventLoop();
    PeerLink link = new PeerLink(lane.address, loop, unsent.newShare(), arriving);
    link.broken()
        .thenRun(
            () -> loop.schedule(() -> links.remove(lane, link), REDIAL_PAUSE_MS, MILLISECONDS));
    CompletableFuture.supplyAsync(() -> new InetSocketAddress(host, port), resolver)
        .thenAcceptAsync(
            remote -> {
              link.misnamed().thenRun(() -> watchName(link, host, remote.getAddress()));
              link.dial(remote, dialFrom);
            },
            loop)
        .whenCompleteAsync(
            (done, failure) -> {
              if (failure != null || closed) {
                link.breakOff("it cannot be dialled");
              }
            },
            loop);
    return link;
  }

  /**
   * The node that answers may only have another name for its host. But it may also have been given
   * the IP address of the one that we mean. So the link lasts only while the name leads there.
   */
  private void watchName(PeerLink link, String host, InetAddress dialled) {
    if (closed || link.broken().isDone()) {
      return;
    }
    CompletableFuture.supplyAsync(() -> leadsElsewhere(host, dialled), resolver)
        .thenAcceptAsync(
            moved -> {
              if (moved) {
                link.breakOff("another node has taken its IP address");
              } else {
                link.loop()
                    .schedule(() -> watchName(link, host, dialled), LOOKUP_PAUSE_MS, MILLISECONDS);
              }
            },
            link.loop());
  }

  private static boolean leadsElsewhere(String host, InetAddress dialled) {
    try {
      return !List.of(InetAddress.getAllByName(host)).contains(dialled);
    } catch (UnknownHostException leadsNowhere) {
      return false;
    }
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    listener.close().awaitUninterruptibly();
    incoming.close().awaitUninterruptibly();
    for (PeerLink link : links.values()) {
      link.loop().execute(() -> link.breakOff("this node is shutting down"));
    }
    resolver.shutdown();
  }
}
