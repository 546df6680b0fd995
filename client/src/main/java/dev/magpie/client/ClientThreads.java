package dev.magpie.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.TimeUnit;

/** Daemon threads that many clients can share. Close the clients first. */
public final class ClientThreads implements AutoCloseable {
  private final EventLoopGroup loops;

  public ClientThreads(int count) {
    if (count < 1) {
      throw new IllegalArgumentException("clients need at least one thread");
    }
    loops =
        new MultiThreadIoEventLoopGroup(
            count, new DefaultThreadFactory("magpie-client", true), NioIoHandler.newFactory());
  }

  EventLoop next() {
    return loops.next();
  }

  @Override
  public void close() {
    loops.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }
}
