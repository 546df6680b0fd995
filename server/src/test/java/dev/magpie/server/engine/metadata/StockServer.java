package dev.magpie.server.engine.metadata;

import dev.magpie.server.config.Endpoint;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;

/** ZooKeeper as it comes, in the place of one of a rig's voters. */
final class StockServer implements AutoCloseable {
  private final QuorumPeer peer;

  StockServer(Rig rig, int index) throws IOException {
    System.setProperty("zookeeper.admin.enableServer", "false");
    Map<Long, QuorumServer> servers = new HashMap<>();
    for (Endpoint voter : rig.voters) {
      long number = servers.size() + 1L;
      servers.put(
          number,
          new QuorumServer(
              number,
              new InetSocketAddress(voter.host(), voter.ports().quorum()),
              new InetSocketAddress(voter.host(), voter.ports().election())));
    }
    Endpoint self = rig.voters.get(index);
    File dir = rig.dataDir(index).resolve("voter").toFile();
    ServerCnxnFactory clients =
        ServerCnxnFactory.createFactory(
            new InetSocketAddress(self.host(), self.ports().metadata()), 0);
    peer = new QuorumPeer(servers, dir, dir, 3, index + 1L, 500, 10, 10, 10, clients);
    peer.start();
  }

  boolean serves() {
    return peer.getZabState() == QuorumPeer.ZabState.BROADCAST;
  }

  @Override
  public void close() throws InterruptedException {
    if (peer.isRunning()) {
      peer.shutdown();
      peer.join();
    }
  }
}
