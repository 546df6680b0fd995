package dev.magpie.server.engine.net;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.server.contracts.runtime.Threads;
import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.SelectStrategyFactory;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;

/** Daemon threads for sockets to share. Close it after everything that uses it. */
public final class EventLoops implements AutoCloseable {
  private static final int MAX_THREADS = 8;
  private static final int ACCEPTS_PER_ROUND = 4096;
  private static final boolean EPOLL = Epoll.isAvailable();

  private final EventLoopGroup group;

  /** For the few messages between nodes, which should not wait. */
  public EventLoops() {
    this("magpie-io", Runtime.getRuntime().availableProcessors(), () -> new Pacing(2));
  }

  private EventLoops(String name, int threads, SelectStrategyFactory strategy) {
    group =
        new MultiThreadIoEventLoopGroup(
            Math.min(MAX_THREADS, threads),
            new DefaultThreadFactory(name, true),
            EPOLL ? EpollIoHandler.newFactory(0, strategy) : NioIoHandler.newFactory());
    Threads.watch(group);
  }

  /** For thousands of small batches, which are cheaper the more of them one wake-up finds. */
  public static EventLoops forClients() {
    return new EventLoops(
        "magpie-io", (Runtime.getRuntime().availableProcessors() + 1) / 2, () -> new Pacing(8));
  }

  /** For entries and their acknowledgements, which come in bursts anyway. */
  public static EventLoops unpaced(String name, int threads) {
    return new EventLoops(name, threads, DefaultSelectStrategyFactory.INSTANCE);
  }

  public EventLoopGroup group() {
    return group;
  }

  /** Listens, and passes each new connection to {@code setUp} on that connection's own loop. */
  public Channel listen(InetSocketAddress address, Consumer<Channel> setUp) throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(EPOLL ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.RECVBUF_ALLOCATOR, acceptingMany())
            .childHandler(initializer(setUp))
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      String where = address.getHostString() + ":" + address.getPort();
      throw new IOException(
          "cannot listen on " + where + ": " + bound.cause().getMessage(), bound.cause());
    }
    return bound.channel();
  }

  /**
   * By default Netty accepts one connection in each round of its loop. A busy node would then reach
   * each caller in the queue only after that caller had given up and queued again. So it takes all
   * of the usual queue, and decides itself whom to serve first.
   */
  private static RecvByteBufAllocator acceptingMany() {
    return new ServerChannelRecvByteBufAllocator()
        .respectMaybeMoreData(false)
        .maxMessagesPerRead(ACCEPTS_PER_ROUND);
  }

  public static Bootstrap dialer(EventLoop loop, Consumer<Channel> setUp) {
    return new Bootstrap()
        .group(loop)
        .channel(EPOLL ? EpollSocketChannel.class : NioSocketChannel.class)
        .handler(initializer(setUp));
  }

  private static ChannelInitializer<Channel> initializer(Consumer<Channel> setUp) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        setUp.accept(channel);
      }
    };
  }

  @Override
  public void close() {
    group.shutdownGracefully(0, 1, SECONDS).awaitUninterruptibly(5, SECONDS);
  }
}
