package dev.magpie.server.metadata.voter;

import java.nio.ByteBuffer;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections that carry votes. */
class Elections extends QuorumCnxManager {
  private static final Logger LOG = LoggerFactory.getLogger(Elections.class);
  private static final int DIALLING_THREADS = 20;

  Elections(QuorumPeer peer) {
    super(
        peer,
        peer.getMyId(),
        peer.getView(),
        new NullQuorumAuthServer(),
        new NullQuorumAuthLearner(),
        peer.getTickTime() * peer.getSyncLimit(),
        peer.getQuorumListenOnAllIPs(),
        DIALLING_THREADS,
        false);
  }

  /**
   * ZooKeeper looks a connection up twice, and fails if it closes in between. That would end the
   * one thread that sends votes, and this voter would never again help to elect a leader.
   */
  @Override
  public void toSend(Long voter, ByteBuffer vote) {
    try {
      super.toSend(voter, vote);
    } catch (NullPointerException closedJustNow) {
      // An election sends its votes again until it ends, and connects anew to do so.
      LOG.debug("The connection to voter {} closed as a vote was sent", voter, closedJustNow);
    }
  }
}
