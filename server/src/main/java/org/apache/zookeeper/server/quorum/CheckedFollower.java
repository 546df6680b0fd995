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
  public interface Unreached {
    /** Gives a connection to the leader that was made in another way, if any. */
    @Nullable Socket handle() throws IOException;
  }

  private final Unreached unreached;

  public CheckedFollower(
      QuorumPeer self, FileTxnSnapLog files, ZKDatabase database, Unreached unreached)
      throws IOException {
    super(self, new FollowerZooKeeperServer(files, self, database));
    this.unreached = unreached;
  }

  @Override
  protected void connectToLeader(MultipleAddresses address, String host) throws IOException {
    try {
      super.connectToLeader(address, host);
    } catch (IOException e) {
      Socket other = unreached.handle();
      if (other == null) {
        throw e;
      }
      sock = other;
      sockBeingClosed.set(false);
      sock.setSoTimeout(self.getTickTime() * self.getInitLimit());
    }
    Socket checked = new CheckedSocket(sock);
    leaderIs = BinaryInputArchive.getArchive(checked.getInputStream());
    bufferedOutput = new BufferedOutputStream(checked.getOutputStream());
    leaderOs = BinaryOutputArchive.getArchive(bufferedOutput);
  }
}
