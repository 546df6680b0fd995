package dev.magpie.server.engine.storage;

import static dev.magpie.server.FreePorts.freePort;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.engine.metadata.Metadata;
import dev.magpie.server.engine.metadata.voter.Voter;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.engine.net.NettyPeers;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;

/** The real metadata store, with one voter. */
final class MetadataServer implements AutoCloseable {
  private final EventLoops loops = new EventLoops();
  private final Endpoint self =
      new Endpoint(
          "voter",
          "127.0.0.1",
          new Ports(freePort(), freePort(), freePort(), freePort(), freePort(), freePort()));
  private final NettyPeers peers;
  private final Voter voter;
  private final Metadata metadata;

  MetadataServer(Path folder) throws Exception {
    ClusterSettings settings =
        new ClusterSettings(Layout.of(10_000, 256, 16), "auto", "auto", 500, 8000, 3_600_000);
    NodeConfig config = NodeConfig.local(self, folder, List.of(self), 1, settings);
    peers =
        new NettyPeers(
            loops, new InetSocketAddress(self.host(), self.ports().peer()), self.peerAddress());
    voter = Voter.start(config, peers, () -> System.nanoTime() / 1_000_000);
    metadata = Metadata.join(config, peers, config::voters, List::of, () -> 0);
  }

  Documents documents() {
    return metadata.documents();
  }

  String zooKeeperAddress() {
    return self.address(self.ports().metadata());
  }

  @Override
  public void close() {
    metadata.close();
    voter.close();
    peers.close();
    loops.close();
  }
}
