package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.runtime.Peers;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a follower to a leader whose quorum port it cannot reach: the leader dials the
 * follower's, which is idle. The voter with the latest writes may be the only one that may lead.
 * The connection is then used like any other, so no rule of the {@link Guard} depends on it.
 */
final class CallBacks {
  /** {@code token} begins the call, since other voters may dial that port as followers. */
  @Peers.Named("voter.call-back")
  record Ask(long seat, long token) implements Peers.Request<Answer> {}

  record Answer(boolean calling) {}

  private static final Logger LOG = LoggerFactory.getLogger(CallBacks.class);
  private static final int STEP_MS = 1000;
  private static final int HANDSHAKE_MS = 3000;
  private static final Executor DIALLERS =
      Executors.newCachedThreadPool(new DefaultThreadFactory("voter-call-back", true));

  private final NodeConfig config;
  private final OtherVoters otherVoters;
  private final Peers peers;
  private volatile @Nullable HandedSockets followers;

  CallBacks(NodeConfig config, OtherVoters otherVoters, Peers peers) {
    this.config = config;
    this.otherVoters = otherVoters;
    this.peers = peers;
    peers.serve(Ask.class, ask -> CompletableFuture.completedFuture(answer(ask)));
  }

  /** Gives a new leader the followers that it calls back, until it closes the result. */
  ServerSocket openForLeader() throws IOException {
    HandedSockets opened = new HandedSockets();
    followers = opened;
    return opened;
  }

  /** Returns a connection to the leader in that seat, or null if it does not call. */
  @Nullable Socket request(long seat) {
    Endpoint leader = otherVoters.bySeat().get(seat);
    if (leader == null || otherVoters.needsDetour(seat)) {
      return null;
    }
    Ask ask = new Ask(otherVoters.number(), ThreadLocalRandom.current().nextLong());
    try (ServerSocket port = new ServerSocket()) {
      port.setReuseAddress(true);
      port.bind(new InetSocketAddress(config.listen(), config.ports().quorum()));
      port.setSoTimeout(STEP_MS);
      // A release that does not know the request refuses it.
      if (!peers
          .ask(leader.peerAddress(), ask, STEP_MS / 2)
          .handle((its, silent) -> its != null && its.calling())
          .join()) {
        return null;
      }
      Socket call = takeCall(port.accept(), ask);
      LOG.warn(
          "This voter got no answer at the quorum_port {} of {}, so that one has called it back",
          leader.ports().quorum(),
          leader.id());
      return call;
    } catch (IOException e) {
      LOG.debug("{} has not called back", leader.id(), e);
      return null;
    }
  }

  private Socket takeCall(Socket socket, Ask ask) throws IOException {
    try {
      socket.setSoTimeout(STEP_MS);
      if (new DataInputStream(socket.getInputStream()).readLong() != ask.token()) {
        throw new IOException("somebody else has called");
      }
      return secured(socket, true);
    } catch (IOException e) {
      VoterTls.close(socket);
      throw e;
    }
  }

  /** Dials only where it knows that voter, so that a copy of the cluster gains no way in. */
  private Answer answer(Ask ask) {
    HandedSockets leader = followers;
    Endpoint follower = otherVoters.bySeat().get(ask.seat());
    if (leader == null || leader.isClosed() || follower == null) {
      return new Answer(false);
    }
    DIALLERS.execute(() -> call(follower, ask, leader));
    return new Answer(true);
  }

  private void call(Endpoint follower, Ask ask, HandedSockets leader) {
    Socket socket = new Socket();
    try {
      socket.connect(new InetSocketAddress(follower.host(), follower.ports().quorum()), STEP_MS);
      socket.getOutputStream().write(ByteBuffer.allocate(Long.BYTES).putLong(ask.token()).array());
      leader.hand(secured(socket, false));
    } catch (IOException e) {
      LOG.debug("Cannot call {} back", follower.id(), e);
      VoterTls.close(socket);
    }
  }

  private Socket secured(Socket socket, boolean following) throws IOException {
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(HANDSHAKE_MS);
    return config.security() == null ? socket : VoterTls.shakeHands(socket, following);
  }
}
