package dev.magpie.server.engine.metadata.voter;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.engine.metadata.Internals;
import dev.magpie.server.engine.net.CheckedFrames;
import dev.magpie.server.engine.net.CheckedSocket;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.List;
import org.apache.jute.BinaryInputArchive;
import org.apache.zookeeper.common.NettyUtils;
import org.apache.zookeeper.server.NettyServerCnxnFactory;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.quorum.Leader;

/**
 * A voter's ports for sessions and for followers. ZooKeeper matches an answer to its request by a
 * counter, and an acknowledgement to its write by a position. Both go back with a machine that is
 * resumed from a snapshot, so these connections are checked. Votes need no check, since they only
 * suggest a leader.
 */
final class VoterPorts {
  private static final int SESSION_THREADS = 2;

  private VoterPorts() {}

  static ServerCnxnFactory forSessions() throws IOException {
    ServerCnxnFactory sessions = ServerCnxnFactory.createFactory();
    ServerBootstrap port =
        (ServerBootstrap) Internals.get(NettyServerCnxnFactory.class, "bootstrap", sessions);
    // It comes with two threads for each processor.
    port.config().childGroup().shutdownGracefully(0, 0, SECONDS);
    Internals.set(
        ServerBootstrap.class,
        "childGroup",
        port,
        NettyUtils.newNioOrEpollEventLoopGroup(SESSION_THREADS));
    Threads.watch(port.config().group());
    Threads.watch(port.config().childGroup());
    ChannelHandler zooKeepers = port.config().childHandler();
    port.childHandler(
        new ChannelInitializer<>() {
          @Override
          protected void initChannel(Channel channel) {
            channel
                .pipeline()
                .addLast(CheckedFrames.ofAtMost(BinaryInputArchive.maxBuffer), zooKeepers);
          }
        });
    return sessions;
  }

  /** Call before the leader accepts any. */
  static void checkFollowers(Leader leader, boolean tls, ServerSocket calledBack)
      throws IOException {
    @SuppressWarnings("unchecked")
    List<ServerSocket> listeners =
        (List<ServerSocket>) Internals.get(Leader.class, "serverSockets", leader);
    for (int i = 0; i < listeners.size(); i++) {
      listeners.set(i, new FollowersPort(listeners.get(i), tls));
    }
    // Those have shaken hands already.
    listeners.add(new FollowersPort(calledBack, false));
  }

  interface Callers {
    Socket next() throws IOException;
  }

  private static final class FollowersPort extends ServerSocket {
    private final ServerSocket listener;
    private final Callers callers;

    FollowersPort(ServerSocket listener, boolean tls) throws IOException {
      this.listener = listener;
      callers = tls ? new VoterTls.Screened(listener) : listener::accept;
    }

    @Override
    public Socket accept() throws IOException {
      return new CheckedSocket(callers.next());
    }

    @Override
    public SocketAddress getLocalSocketAddress() {
      return listener.getLocalSocketAddress();
    }

    @Override
    public void close() throws IOException {
      listener.close();
      super.close();
    }
  }
}
