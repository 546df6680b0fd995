package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.security.HandshakeLimiter;
import dev.magpie.server.security.InnerPorts;
import dev.magpie.server.security.NodeTls;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.UnifiedServerSocket.UnifiedSocket;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Mutual TLS on a voter's ports.
 *
 * <p>ZooKeeper has its own for the quorum and election ports, and is given our keys. But it shakes
 * hands on the one thread that accepts votes, and gives each of the leader's callers a thread for
 * as long as it trickles. So it is shown only sockets whose handshake has succeeded.
 */
public final class VoterTls implements Supplier<SSLContext> {
  private static final Logger LOG = LoggerFactory.getLogger(VoterTls.class);
  private static final int MAX_STRANGERS = 128;
  private static final HandshakeLimiter STRANGERS = new HandshakeLimiter(MAX_STRANGERS);
  private static final Executor THREADS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("voter-handshake", true));

  private static final Map<String, String> SETTINGS =
      Map.of(
          "zookeeper.ssl.quorum.context.supplier.class", VoterTls.class.getName(),
          "zookeeper.ssl.quorum.enabledProtocols", NodeTls.PROTOCOL,
          "zookeeper.ssl.quorum.clientAuth", "need",
          "zookeeper.ssl.quorum.hostnameVerification", "false",
          "zookeeper.ssl.quorum.clientHostnameVerification", "false",
          // Closing a TLS socket waits for its writer, who may be waiting for a paused leader.
          "zookeeper.learner.closeSocketAsync", "true");

  /** ZooKeeper makes one by name, to ask for the keys. */
  @Override
  public SSLContext get() {
    return Objects.requireNonNull(InnerPorts.tls()).forSockets();
  }

  /** The port for sessions gets its TLS from {@link InnerPorts}. */
  static void turnOn(QuorumPeer peer) {
    SETTINGS.forEach(System::setProperty);
    peer.setSslQuorum(true);
  }

  static Elections elections(QuorumPeer peer, LongPredicate ignored) {
    return new Elections(peer, ignored) {
      private volatile boolean halted;

      @Override
      public void halt() {
        halted = true;
        super.halt();
      }

      @Override
      public void receiveConnection(Socket socket) {
        screen(socket, this::receiveProved);
      }

      private void receiveProved(Socket socket) {
        super.receiveConnection(socket);
        if (halted) {
          // The handshake outlasted the election, and nobody would read this voter's votes.
          close(socket);
        }
      }
    };
  }

  private static void screen(Socket socket, Consumer<Socket> proved) {
    Runnable leave = STRANGERS.enter(() -> THREADS.execute(() -> close(socket)));
    THREADS.execute(
        () -> {
          try {
            socket.setTcpNoDelay(true);
            // So that closing never waits for a writer that waits for a paused voter.
            socket.setSoLinger(true, 0);
            ((UnifiedSocket) socket).getSslSocket().startHandshake();
          } catch (IOException e) {
            LOG.debug("Turned away {}: {}", socket.getRemoteSocketAddress(), e.toString());
            close(socket);
            return;
          } finally {
            leave.run();
          }
          proved.accept(socket);
        });
  }

  /** For a connection that ZooKeeper has not made. The follower is the client, whoever dialled. */
  static Socket shakeHands(Socket plain, boolean following) throws IOException {
    // So that closing never waits for a writer that waits for a paused voter.
    plain.setSoLinger(true, 0);
    SSLSocket secure =
        (SSLSocket)
            new VoterTls()
                .get()
                .getSocketFactory()
                .createSocket(
                    plain, plain.getInetAddress().getHostAddress(), plain.getPort(), true);
    secure.setEnabledProtocols(new String[] {NodeTls.PROTOCOL});
    secure.setUseClientMode(following);
    secure.setNeedClientAuth(true);
    secure.startHandshake();
    return secure;
  }

  static void close(Socket socket) {
    try {
      socket.close();
    } catch (IOException e) {
      LOG.debug("Could not close {}", socket, e);
    }
  }

  /** Accepts those of another listener's callers that prove to be nodes. */
  static final class Screened implements VoterPorts.Callers {
    private final ServerSocket listener;
    private final Queue<Socket> proved = new ArrayDeque<>();
    private @Nullable IOException end;

    Screened(ServerSocket listener) {
      this.listener = listener;
      THREADS.execute(this::screenAll);
    }

    private void screenAll() {
      try {
        while (true) {
          screen(listener.accept(), this::offer);
        }
      } catch (IOException e) {
        end(e);
      }
    }

    private synchronized void offer(Socket socket) {
      if (end == null) {
        proved.add(socket);
        notifyAll();
      } else {
        VoterTls.close(socket);
      }
    }

    private synchronized void end(IOException reason) {
      end = reason;
      proved.forEach(VoterTls::close);
      notifyAll();
    }

    @Override
    public synchronized Socket next() throws IOException {
      try {
        while (end == null && proved.isEmpty()) {
          wait();
        }
      } catch (InterruptedException stop) {
        Thread.currentThread().interrupt();
        throw new SocketException("the leader is stopping");
      }
      if (end != null) {
        throw end;
      }
      return proved.remove();
    }
  }
}
