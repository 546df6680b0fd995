package dev.magpie.server.engine.metadata.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import java.lang.reflect.Field;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.junit.jupiter.api.Test;

class ElectionsTest {
  private Map<Long, Object> connections = new HashMap<>();

  @Test
  void aConnectionThatClosesAsAVoteIsSentDoesNotEndTheSender() throws Exception {
    QuorumPeer peer =
        new QuorumPeer() {
          /** ZooKeeper asks this between its two looks at a connection. */
          @Override
          public boolean isMultiAddressReachabilityCheckEnabled() {
            connections.clear();
            return true;
          }
        };
    peer.setQuorumVerifier(new QuorumMaj(Map.of()), false);

    // If the stock code stops failing, ours can go.
    assertThatNullPointerException().isThrownBy(() -> sendAVote(peer.createCnxnManager()));
    sendAVote(new Elections(peer, voter -> false));
    assertThat(connections).isEmpty();
  }

  /** The other voter accepts connections and never answers, like one behind a split. */
  @Test
  void anElectionThatGoesOnConnectsAnew() throws Exception {
    try (ServerSocket silent = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      silent.setSoTimeout(20_000);
      InetSocketAddress address = (InetSocketAddress) silent.getLocalSocketAddress();
      QuorumPeer peer = new QuorumPeer();
      peer.setMyid(2);
      peer.setQuorumVerifier(
          new QuorumMaj(
              Map.of(
                  1L,
                  new QuorumServer(1, address, address),
                  2L,
                  new QuorumServer(2, address, address))),
          false);
      Elections elections = new Elections(peer, voter -> false);
      vote(elections);
      try (Socket first = silent.accept()) {
        elections.redialIfStuck(true, 0);
        elections.redialIfStuck(false, 1);
        elections.redialIfStuck(true, 2);
        elections.redialIfStuck(true, Elections.REDIAL_MS);
        assertThat(elections.connectedToPeer(1)).as("a new election keeps it").isTrue();

        elections.redialIfStuck(true, Elections.REDIAL_MS + 2);
        assertThat(elections.connectedToPeer(1)).isFalse();
        first.setSoTimeout(20_000);
        assertThat(first.getInputStream().readAllBytes()).isNotEmpty();
        vote(elections);
        silent.accept().close();
      } finally {
        elections.halt();
      }
    }
  }

  /** Repeats the vote until it is connected, as an election does. */
  private static void vote(Elections elections) throws InterruptedException {
    for (int tries = 0; !elections.connectedToPeer(1); tries++) {
      assertThat(tries).isLessThan(400);
      elections.toSend(1L, ByteBuffer.allocate(8));
      Thread.sleep(50);
    }
  }

  @SuppressWarnings("unchecked")
  private void sendAVote(QuorumCnxManager elections) throws ReflectiveOperationException {
    Field field = QuorumCnxManager.class.getDeclaredField("senderWorkerMap");
    field.setAccessible(true);
    connections = (Map<Long, Object>) field.get(elections);
    connections.put(2L, new Object());
    elections.toSend(2L, ByteBuffer.allocate(8));
  }
}
