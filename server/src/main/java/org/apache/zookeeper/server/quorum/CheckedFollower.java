package org.apache.zookeeper.server.quorum;

import dev.magpie.server.engine.net.CheckedSocket;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.net.Socket;
import org.apache.jute.BinaryInputArchive;
import org.apache.jute.BinaryOutputArchive;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.jspecify.annotations.Nullable;

/**
 * Talks to its leader through a {@link CheckedSocket}. ZooKeeper lets only its own package extend
 * its follower.
 */
public final class CheckedFollower extends Follower {
  /** Runs on the server's thread. */
  public interface OtherWay {
    /** Gives a connection to the leader that was not dialled, if any. */
    @Nullable Socket connect() throws IOException;
  }

  private final OtherWay beforeDialling;
  private final OtherWay ifUnreached;

  public CheckedFollower(
      QuorumPeer self,
      FileTxnSnapLog files,
      ZKDatabase database,
      OtherWay beforeDialling,
      OtherWay ifUnreached)
      throws IOException {
    super(self, new FollowerZooKeeperServer(files, self, database));
    this.beforeDialling = beforeDialling;
    this.ifUnreached = ifUnreached;
  }

  private boolean connectsBy(OtherWay way) throws IOException {
    Socket other = way.connect();
    if (other == null) {
      return false;
    }
    sock = other;
    sockBeingClosed.set(false);
    sock.setSoTimeout(self.getTickTime() * self.getInitLimit());
    return true;
  }

  @Override
  protected void connectToLeader(MultipleAddresses address, String host) throws IOException {
    if (!connectsBy(beforeDialling)) {
      try {
        super.connectToLeader(address, host);
      } catch (IOException e) {
        if (!connectsBy(ifUnreached)) {
          throw e;
        }
      }
    }
    Socket checked = new CheckedSocket(sock);
    leaderIs = BinaryInputArchive.getArchive(checked.getInputStream());
    bufferedOutput = new BufferedOutputStream(checked.getOutputStream());
    leaderOs = BinaryOutputArchive.getArchive(bufferedOutput);
  }
}
