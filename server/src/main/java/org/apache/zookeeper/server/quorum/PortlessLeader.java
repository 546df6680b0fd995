package org.apache.zookeeper.server.quorum;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Optional;

/**
 * A leader that begins even if it cannot have its port, since it may still call its followers.
 * ZooKeeper lets only its own package decide that.
 */
public abstract class PortlessLeader extends Leader {
  protected PortlessLeader(QuorumPeer self, LeaderZooKeeperServer server) throws IOException {
    super(self, server);
  }

  /** Stands in for the port. It is called before the subclass's constructor has run. */
  protected abstract ServerSocket silentListener();

  @Override
  Optional<ServerSocket> createServerSocket(
      InetSocketAddress address, boolean portUnification, boolean tls) {
    return super.createServerSocket(address, portUnification, tls)
        .or(() -> Optional.of(silentListener()));
  }
}
