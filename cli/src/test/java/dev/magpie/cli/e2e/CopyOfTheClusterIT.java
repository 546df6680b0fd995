package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.metadata.Identity;
import dev.magpie.server.net.EventLoops;
import dev.magpie.server.net.NettyPeers;
import dev.magpie.server.shard.Groups;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

/** A copy of the cluster runs at other addresses, with the same id and the same list of members. */
@EndToEnd
class CopyOfTheClusterIT {
  @Test
  void aRealNodeDoesNothingForIt() throws Exception {
    InetSocketAddress anyPort = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    try (Rig rig = new Rig(1, 16);
        EventLoops loops = new EventLoops();
        NettyPeers copy = new NettyPeers(loops, anyPort, "elsewhere:7501")) {
      rig.cluster.start();
      NodeConfig real = rig.node(1).config();
      copy.belongTo(Identity.of(real.dataDir()).orElseThrow().clusterId());
      String address = real.member().peerAddress();

      eventually(
          () ->
              assertThatThrownBy(() -> copy.ask(address, new Groups.SealedQuery(0), 5000).get())
                  .hasMessageContaining("knows no member at elsewhere:7501"));
    }
  }
}
