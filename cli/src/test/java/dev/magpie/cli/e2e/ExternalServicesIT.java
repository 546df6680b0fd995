package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.local.PortRange;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.bookkeeper.client.BookKeeperAdmin;
import org.apache.bookkeeper.common.component.LifecycleComponent;
import org.apache.bookkeeper.conf.ServerConfiguration;
import org.apache.bookkeeper.server.EmbeddedServer;
import org.apache.bookkeeper.server.conf.BookieConfiguration;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Nodes that embed nothing, on a stock ZooKeeper and three stock bookies in this JVM. */
@EndToEnd
class ExternalServicesIT {
  private static final int BOOKIES = 3;

  private interface Story {
    void play(String zooKeeper, String ledgers) throws Exception;
  }

  @Test
  void nodesRunOnAnExistingZooKeeperAndBookKeeper(@TempDir Path dir) throws Exception {
    withServices(dir, ExternalServicesIT::runCluster);
  }

  @Test
  void dataExpiresWhileMostNodesAreDown(@TempDir Path dir) throws Exception {
    withServices(dir, ExternalServicesIT::loseTwoNodes);
  }

  private static void withServices(Path dir, Story story) throws Exception {
    try (PortRange ports = PortRange.reserve(1 + BOOKIES)) {
      ZooKeeperServer zooKeeper = new ZooKeeperServer(dir.toFile(), dir.toFile(), 500);
      ServerCnxnFactory listener =
          ServerCnxnFactory.createFactory(
              new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.first()), 0);
      String address = "127.0.0.1:" + ports.first();
      String ledgers = "zk+hierarchical://" + address + "/ledgers";
      List<LifecycleComponent> bookies = new ArrayList<>();
      try {
        listener.startup(zooKeeper);
        assertThat(
                BookKeeperAdmin.initNewCluster(
                    new ServerConfiguration().setMetadataServiceUri(ledgers)))
            .isTrue();
        for (int i = 1; i <= BOOKIES; i++) {
          bookies.add(startBookie(ledgers, ports.first() + i, dir.resolve("bookie-" + i)));
        }
        story.play(address + "/magpie", ledgers);
      } finally {
        bookies.forEach(LifecycleComponent::close);
        listener.shutdown();
        zooKeeper.getZKDatabase().close();
      }
    }
  }

  /** With all state outside the nodes, they can all lose their disks at once. */
  private static void runCluster(String zooKeeper, String ledgers) throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      useExternal(rig, zooKeeper, ledgers);
      rig.cluster.start();
      rig.awaitWhole();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        rig.node(1).kill();
        senders.awaitProgress();
        rig.cluster.kill();
        for (LocalNode node : rig.cluster.nodes()) {
          node.wipe();
        }
        rig.cluster.start();
        senders.awaitProgress();
        senders.finishAndAudit();
      }
    }
  }

  /** Those two are most of the nodes that keep the time. */
  private static void loseTwoNodes(String zooKeeper, String ledgers) throws Exception {
    try (Rig rig = new Rig(3, 16, 3000)) {
      useExternal(rig, zooKeeper, ledgers);
      rig.cluster.start();
      rig.awaitWhole();
      rig.node(1).kill();
      rig.node(2).kill();
      long window = rig.now() + 1;

      eventually(
          () ->
              assertThatThrownBy(() -> rig.node(3).api().replay(0, window, window, saved -> {}))
                  .hasMessageContaining("expired"));
    }
  }

  private static void useExternal(Rig rig, String zooKeeper, String ledgers) throws Exception {
    for (LocalNode node : rig.cluster.nodes()) {
      Rig.edit(
          node,
          toml ->
              toml.substring(0, toml.indexOf("[[voters]]"))
                  .replaceFirst("(?m)^roles = .*$", "zookeeper = \"" + zooKeeper + "\"")
                  .replace("[storage]", "[storage]\nbookkeeper = \"" + ledgers + "\""));
    }
  }

  private static LifecycleComponent startBookie(String ledgers, int port, Path dir)
      throws Exception {
    ServerConfiguration conf = new ServerConfiguration();
    conf.setMetadataServiceUri(ledgers);
    conf.setAdvertisedAddress("127.0.0.1").setBookiePort(port);
    conf.setBookieId("bookie-" + port).setAllowLoopback(true);
    conf.setJournalDirName(dir.resolve("journal").toString());
    conf.setLedgerDirNames(new String[] {dir.resolve("ledgers").toString()});
    conf.setDiskUsageThreshold(0.999f).setDiskUsageWarnThreshold(0.999f);
    // This needs --add-opens, and without it trips an assertion that ends the JVM.
    conf.setJournalRemovePagesFromCache(false);
    conf.setServerNumIOThreads(2);
    LifecycleComponent bookie =
        EmbeddedServer.builder(new BookieConfiguration(conf)).build().getLifecycleComponentStack();
    bookie.start();
    return bookie;
  }
}
