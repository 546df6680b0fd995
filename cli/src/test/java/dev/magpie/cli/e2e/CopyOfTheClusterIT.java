package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Reply;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.engine.metadata.Identity;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.engine.net.NettyPeers;
import dev.magpie.server.group.owner.GroupRequests;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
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
              assertThatThrownBy(
                      () -> copy.ask(address, new GroupRequests.SealedQuery(0), 5000).get())
                  .hasMessageContaining("knows no member at elsewhere:7501"));
    }
  }

  /** The copy has left n4 out, and has inherited its session. */
  @Test
  void itNamesNoRealNodeToItsClients() throws Exception {
    try (Rig real = new Rig(4, 16);
        Rig copy = new Rig(3, 16)) {
      real.cluster.start();
      String leftOut = real.node(4).url().toString();
      eventually(() -> assertThat(namedBy(real.node(4))).hasSize(4));
      eventually(() -> assertThat(namedBy(real.node(1))).contains(leftOut));
      for (int number = 1; number <= 3; number++) {
        real.node(number).kill();
        copy.node(number).wipe();
        copyFolder(real.node(number).dataDir(), copy.node(number).dataDir());
      }
      for (LocalNode node : copy.cluster.nodes()) {
        node.start();
      }

      Set<String> named = new HashSet<>();
      eventually(
          () -> {
            named.addAll(namedBy(copy.node(1)));
            assertThat(named).containsAll(copy.cluster.urls().stream().map(URI::toString).toList());
          });
      assertThat(named).doesNotContain(leftOut);
      assertThat(ClusterApi.discover(List.of(copy.node(1).url()), "ingest").urls())
          .doesNotContain(real.node(4).url());
    }
  }

  /** Without its voters, the real n4 leaves no mark that the copy's metadata lacks. */
  @Test
  void itSendsNothingToRealStorageWhileTheRealVotersAreStopped() throws Exception {
    try (Rig real = Rig.withThreeVoters(4, 16);
        Rig copy = new Rig(3, 16)) {
      real.cluster.start();
      real.awaitWhole();
      for (int number = 1; number <= 3; number++) {
        real.node(number).kill();
        copy.node(number).wipe();
        copyFolder(real.node(number).dataDir(), copy.node(number).dataDir());
      }
      copy.cluster.start();
      try (Senders rehearsal = new Senders(copy)) {
        rehearsal.awaitProgress();
        // Fences, too, would need a connection. Its own node reaches it without one.
        assertThat(connectionsTo(real.node(4).config().ports().storage())).isEmpty();
        rehearsal.finishAndAudit();
      }

      real.cluster.start();
      real.awaitWhole();
      assertThat(real.replaySince(copy.receipts.firstWindow())).isEmpty();
    }
  }

  /** The kernel's lines for the established connections that this port has accepted. */
  private static List<String> connectionsTo(int port) throws IOException {
    List<String> lines = new ArrayList<>();
    for (Path table : List.of(Path.of("/proc/net/tcp"), Path.of("/proc/net/tcp6"))) {
      if (Files.exists(table)) {
        lines.addAll(Files.readAllLines(table));
      }
    }
    lines.removeIf(line -> !line.matches(" *\\d+: \\w+:%04X \\S+ 01 .*".formatted(port)));
    return lines;
  }

  static void copyFolder(Path from, Path to) throws IOException {
    try (Stream<Path> files = Files.walk(from)) {
      for (Path file : files.toList()) {
        Files.copy(file, to.resolve(from.relativize(file)));
      }
    }
  }

  private static List<String> namedBy(LocalNode node) {
    try (BinaryCaller caller = new BinaryCaller(node.url())) {
      return caller.greeting instanceof Reply.Greeting greeting ? greeting.nodes() : List.of();
    } catch (IOException notUpYet) {
      return List.of();
    }
  }
}
