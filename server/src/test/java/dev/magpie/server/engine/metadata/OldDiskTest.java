package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.engine.metadata.voter.VoterRequests;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * One story throughout. Some voters lag, and a bare quorum saves 100 writes. All stop. One of that
 * quorum returns with a bad disk, and meets the laggards before the good copies are back.
 */
@Timeout(180)
@Tag("slow")
class OldDiskTest {
  private static final int WRITES = 100;
  // Many times what an election takes.
  private static final long PATIENCE_MS = 2500;

  enum Harm {
    OLD,
    WIPED,
    GARBLED,
    CUT_SHORT
  }

  @TempDir Path dir;
  private final List<Rig> rigs = new ArrayList<>();

  @AfterEach
  void stop() throws Exception {
    for (Rig rig : rigs) {
      rig.close();
    }
  }

  @ParameterizedTest
  @EnumSource(names = {"OLD", "WIPED"})
  void stockZooKeeperLosesAcknowledgedWrites(Harm harm) throws Exception {
    Rig rig = rig(3);
    for (StockServer server : startStock(rig, 0, 1, 2)) {
      server.close();
    }
    Rig.copy(rig.dataDir(0), dir.resolve("backup"));
    List<StockServer> quorum = startStock(rig, 0, 1);
    try (ZooKeeper client = connect(rig, 0)) {
      client.create("/saved", new byte[0], ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
      for (int i = 0; i < WRITES; i++) {
        client.create("/saved/" + i, null, ZooDefs.Ids.OPEN_ACL_UNSAFE, CreateMode.PERSISTENT);
      }
    }
    for (StockServer server : quorum) {
      server.close();
    }
    harm(rig, 0, harm);

    startStock(rig, 0, 2);
    try (ZooKeeper client = connect(rig, 0)) {
      assertThat(client.exists("/saved", false)).isNull();
    }
  }

  /** The highest id wins a tie, so the bad voter is tried both as follower and as leader. */
  @ParameterizedTest
  @CsvSource({"OLD,0,2", "OLD,2,0", "WIPED,0,2", "GARBLED,2,0", "CUT_SHORT,2,0"})
  void votersWaitForTheGoodCopyAndLoseNothing(Harm harm, int bad, int laggard) throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, bad, laggard);
    harm(rig, bad, harm);

    List<TestNode> nodes = start(rig, bad, laggard);
    assertNoneServes(nodes);
    assertThat(nodes).allMatch(node -> node.waitingFor().contains("v1"));

    nodes.addAll(start(rig, 1));
    assertAllSaved(nodes);
  }

  @Test
  void fiveVotersNeedFourAfterARestartAndNoMore() throws Exception {
    Rig rig = rig(5);
    saveWithout(rig, 4, 0, 1);
    harm(rig, 4, Harm.OLD);

    List<TestNode> nodes = start(rig, 4, 0, 1);
    assertNoneServes(nodes);
    nodes.addAll(start(rig, 2));
    assertAllSaved(nodes);
  }

  /** The laggard trusts itself here, as one does that was only cut off. */
  @Test
  void aProvenLaggardAndAnOldDiskAreNoQuorum() throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, 0, 2);
    harm(rig, 0, Harm.OLD);
    List<TestNode> nodes = start(rig, 2);
    assertThat(VoterRequests.overrule(nodes.get(0).config.voters(), nodes.get(0).peers).get())
        .containsExactly("v2");

    nodes.addAll(start(rig, 0));
    assertNoneServes(nodes);
    nodes.addAll(start(rig, 1));
    assertAllSaved(nodes);
  }

  /** The good copy answers our questions, so the election begins, but it cannot take part. */
  @ParameterizedTest
  @CsvSource({"0,2", "2,0"})
  void anElectionThatMissesTheGoodCopyComesToNothing(int bad, int laggard) throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, bad, laggard);
    harm(rig, bad, Harm.OLD);
    TestNode deaf = rig.start(rig.withElectionsCutOff(1));

    List<TestNode> nodes = start(rig, bad, laggard);
    assertNoneServes(nodes);
    deaf.close();
    nodes.addAll(start(rig, 1));
    assertAllSaved(nodes);
  }

  @Test
  void anOperatorCanOverruleTheWait() throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, 0, 2);
    List<TestNode> nodes = start(rig, 0, 2);
    assertNoneServes(nodes);

    TestNode bystander = rig.startOther("n");
    assertThat(VoterRequests.overrule(bystander.config.voters(), bystander.peers).get())
        .containsExactly("v0", "v2");
    assertAllSaved(nodes);
  }

  @Test
  void aHoleInTheMiddleOfTheLogIsNoticed() throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, 0, 2);
    List<TestNode> nodes = start(rig, 0, 1, 2);
    assertAllSaved(nodes);
    nodes.forEach(TestNode::close);
    cutLogs(rig.dataDir(0));
    // Snapshots are not synced, so a power cut can take the later ones.
    for (Path snapshot : files(rig.dataDir(0), "snapshot.")) {
      if (!snapshot.endsWith("snapshot.0")) {
        Files.delete(snapshot);
      }
    }

    assertAllSaved(start(rig, 0, 1, 2));
    assertThat(files(dir, "voter.damaged")).containsExactly(dir.resolve("v0/voter.damaged-1"));
  }

  /** ZooKeeper sees a gap within an epoch by itself, but not one at an epoch's end. */
  @Test
  void theLostEndOfAnEarlierEpochIsNoticed() throws Exception {
    Rig rig = rig(1);
    saveWithout(rig, 0);
    try (TestNode node = rig.restartSingleVoter()) {
      node.join();
    }
    cutLogs(rig.dataDir(0));
    Files.delete(snapshots(rig).get(1));

    TestNode node = rig.startVoter(0);
    await("it says so", () -> node.waitingFor().contains("holes), and there is no other copy"));
  }

  @Test
  void aBlankNewestLogOnEveryVoterIsNoDamage() throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, 0, 2);
    for (int voter = 0; voter < 3; voter++) {
      Files.write(rig.dataDir(voter).resolve("voter/version-2/log.ff00000001"), new byte[1 << 20]);
    }

    assertAllSaved(start(rig, 0, 1, 2));
  }

  @Test
  void aVoterThatAcceptedAnEpochThatCameToNothingIsLetBackIn() throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, 0, 2);
    List<TestNode> nodes = start(rig, 0, 1, 2);
    assertAllSaved(nodes);
    nodes.remove(2).close();
    Files.writeString(rig.dataDir(2).resolve("voter/version-2/acceptedEpoch"), "50");

    nodes.addAll(start(rig, 2));
    assertAllSaved(nodes);
  }

  @Test
  void purgingLeavesEnoughToStartFromTheOldestSnapshot() throws Exception {
    Rig rig = rig(1);
    saveWithout(rig, 0);
    for (int run = 0; run < 4; run++) {
      try (TestNode node = rig.restartSingleVoter()) {
        node.join();
      }
    }
    try (TestNode node = rig.restartSingleVoter()) {
      await("it purges", () -> node.serves() && snapshots(rig).size() == 3);
    }
    for (Path newer : snapshots(rig).subList(1, 3)) {
      Files.delete(newer);
    }

    assertThat(files(rig.dataDir(0), "log.")).hasSizeLessThan(5);
    assertAllSaved(List.of(rig.restartSingleVoter()));
  }

  @Test
  void damageEverywhereMakesNobodyDropItsFiles() throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, 0, 2);
    for (int voter = 0; voter < 3; voter++) {
      harm(rig, voter, Harm.GARBLED);
    }
    List<TestNode> nodes = start(rig, 0, 1, 2);

    await("all say so", () -> nodes.stream().allMatch(n -> n.waitingFor().contains("cannot use")));
    assertNoneServes(nodes);
    assertThat(files(dir, "voter.damaged")).isEmpty();
  }

  /** A voter that has started again from nothing holds no copy, though it answers. */
  @Test
  void damageThatStrikesOneAfterAnotherMakesNobodyDropItsFiles() throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, 0, 2);
    Rig.delete(rig.dataDir(0).resolve("voter"));
    harm(rig, 1, Harm.GARBLED);
    List<TestNode> nodes = start(rig, 0, 1, 2);

    await(
        "it has decided",
        () ->
            nodes.get(1).waitingFor().contains("waits for a copy from the voters v0")
                || !files(dir, "voter.damaged").isEmpty());
    assertNoneServes(nodes);
    assertThat(files(dir, "voter.damaged")).isEmpty();
  }

  @Test
  void aVoterWhoseDiskTakesNoWritesRetriesByItself() throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, 0, 2);
    List<TestNode> nodes = start(rig, 0, 1, 2);
    assertAllSaved(nodes);
    TestNode leader = nodes.stream().filter(node -> node.voter().leads()).findAny().orElseThrow();
    TestNode sick = nodes.get((nodes.indexOf(leader) + 1) % 3);
    // A folder in a file's place fails writes as a full disk does, even for root.
    Path blocker = sick.config.dataDir().resolve("voter/version-2/acceptedEpoch.tmp");
    Files.createDirectories(blocker.resolve("occupied"));
    leader.close();
    nodes.set(nodes.indexOf(leader), rig.start(leader.config));

    await("it fails", () -> sick.waitingFor().contains("keeps trying"));
    Rig.delete(blocker);
    assertAllSaved(nodes);
    assertThat(files(dir, "voter.damaged")).isEmpty();
  }

  @Test
  void anotherClustersDiskIsKeptOutHoweverFarAheadItIs() throws Exception {
    Rig rig = rig(3);
    saveWithout(rig, 0, 2);
    Rig other = new Rig(dir.resolve("other"), 1);
    rigs.add(other);
    for (int epochs = 0; epochs < 6; epochs++) {
      try (TestNode stranger = other.restartSingleVoter()) {
        stranger.join();
      }
    }
    Rig.copy(other.dataDir(0), rig.dataDir(0));

    List<TestNode> nodes = start(rig, 0, 1, 2);
    assertNoneServes(nodes);
    nodes.remove(0).close();
    Rig.delete(rig.dataDir(0));
    nodes.addAll(start(rig, 0));
    assertAllSaved(nodes);
  }

  private Rig rig(int voters) {
    rigs.add(new Rig(dir, voters));
    return rigs.get(0);
  }

  private void saveWithout(Rig rig, int toBackUp, int... laggards) throws Exception {
    int[] everyone = IntStream.range(0, rig.voters.size()).toArray();
    List<TestNode> nodes = start(rig, everyone);
    for (TestNode node : nodes) {
      node.join();
      await("it serves", node::serves);
    }
    for (int laggard : laggards) {
      nodes.get(laggard).close();
    }
    Documents documents = nodes.get(toBackUp).join().documents();
    await("a quorum", () -> documents.readLatest("x").handle((ok, no) -> no == null).get());
    Rig.copy(rig.dataDir(toBackUp), dir.resolve("backup"));
    for (int i = 0; i < WRITES; i++) {
      String name = "saved/" + i;
      await(
          "it is saved",
          () ->
              documents.write(name, name.getBytes(UTF_8), -1).handle((ok, no) -> no == null).get());
    }
    nodes.forEach(TestNode::close);
  }

  private void harm(Rig rig, int voter, Harm harm) throws IOException {
    Path data = rig.dataDir(voter);
    switch (harm) {
      case OLD -> Rig.copy(dir.resolve("backup"), data);
      case WIPED -> Rig.delete(data);
      case CUT_SHORT -> cutLogs(data);
      case GARBLED -> {
        for (Path file : files(data, "snapshot.")) {
          byte[] bytes = Files.readAllBytes(file);
          bytes[bytes.length / 2] ^= 1;
          Files.write(file, bytes);
        }
      }
    }
  }

  /** Zeroes each log from the 50th write on, which ZooKeeper takes for a clean end. */
  private static void cutLogs(Path data) throws IOException {
    for (Path file : files(data, "log.")) {
      byte[] bytes = Files.readAllBytes(file);
      int write = new String(bytes, ISO_8859_1).indexOf("%2F50");
      if (write >= 0) {
        Arrays.fill(bytes, write, bytes.length, (byte) 0);
        Files.write(file, bytes);
      }
    }
  }

  private static List<Path> snapshots(Rig rig) {
    File folder = rig.dataDir(0).resolve("voter/version-2").toFile();
    return Stream.of(folder.listFiles((in, name) -> name.startsWith("snapshot.")))
        .map(File::toPath)
        .sorted()
        .toList();
  }

  private static List<Path> files(Path under, String prefix) {
    return LiveFolders.walk(under).stream()
        .filter(file -> file.getFileName().toString().startsWith(prefix))
        .toList();
  }

  private static void assertNoneServes(List<TestNode> nodes) throws InterruptedException {
    for (long waited = 0; waited < PATIENCE_MS; waited += 20) {
      assertThat(nodes).noneMatch(TestNode::serves);
      Thread.sleep(20);
    }
  }

  /** Reads each voter's own copy, not just any. */
  private static void assertAllSaved(List<TestNode> nodes) throws Exception {
    await("all serve", () -> nodes.stream().allMatch(TestNode::serves));
    for (TestNode node : nodes) {
      try (ZooKeeper client = connect(node.config.ports().metadata())) {
        assertThat(client.getChildren("/magpie/documents", false)).hasSize(WRITES);
      }
    }
  }

  private static List<TestNode> start(Rig rig, int... voters) throws IOException {
    List<TestNode> nodes = new ArrayList<>();
    for (int voter : voters) {
      nodes.add(rig.startVoter(voter));
    }
    return nodes;
  }

  private static List<StockServer> startStock(Rig rig, int... voters) throws Exception {
    List<StockServer> servers = new ArrayList<>();
    for (int voter : voters) {
      servers.add(rig.closeLater(new StockServer(rig, voter)));
    }
    await("all serve", () -> servers.stream().allMatch(StockServer::serves));
    return servers;
  }

  private static ZooKeeper connect(Rig rig, int voter) throws Exception {
    return connect(rig.voters.get(voter).ports().metadata());
  }

  private static ZooKeeper connect(int port) throws Exception {
    ZooKeeper client = new ZooKeeper("127.0.0.1:" + port, 10_000, event -> {});
    await("it connects", () -> client.getState().isConnected());
    return client;
  }
}
