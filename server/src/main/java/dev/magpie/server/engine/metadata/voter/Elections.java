package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.engine.metadata.Internals;
import java.nio.ByteBuffer;
import java.util.function.LongPredicate;
import org.apache.zookeeper.server.quorum.QuorumCnxManager;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthLearner;
import org.apache.zookeeper.server.quorum.auth.NullQuorumAuthServer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The connections that carry votes. */
class Elections extends QuorumCnxManager {
  private static final Logger LOG = LoggerFactory.getLogger(Elections.class);
  private static final int DIALLING_THREADS = 20;

  /** An election takes well under a second, so this disturbs none that can end. */
  static final long REDIAL_MS = 5000;

  private final LongPredicate ignored;
  // Since when this voter has been electing over the same connections.
  private @Nullable Long electingSinceMs;

  /** {@code ignored} tells whose votes are to be dropped just now, as if the link were cut. */
  Elections(QuorumPeer peer, LongPredicate ignored) {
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
    this.ignored = ignored;
  }

  @Override
  public void addToRecvQueue(Message vote) {
    if (!ignored.test((Long) Internals.get(Message.class, "sid", vote))) {
      super.addToRecvQueue(vote);
    }
  }

  /**
   * Call now and then, on one thread. These connections have no timeout, and TCP repeats what was
   * sent into a split of the network ever more rarely, in the end every two minutes. So an election
   * that goes on closes them. Its next votes connect anew, which also replaces the other end.
   */
  void redialIfStuck(boolean electing, long nowMs) {
    if (!electing) {
      electingSinceMs = null;
    } else if (electingSinceMs == null) {
      electingSinceMs = nowMs;
    } else if (nowMs - electingSinceMs >= REDIAL_MS) {
      electingSinceMs = nowMs;
      softHalt();
    }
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
