package dev.magpie.server.metadata.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNullPointerException;

import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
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
    sendAVote(new Elections(peer));
    assertThat(connections).isEmpty();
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
