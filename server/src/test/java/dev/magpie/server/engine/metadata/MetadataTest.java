package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.cluster.RegionRegistry;
import dev.magpie.server.contracts.cluster.RegionRegistry.Listing;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(120)
@Tag("slow")
class MetadataTest {
  private Rig rig;
  private TestNode voter;
  private Metadata first;

  @BeforeEach
  void found(@TempDir Path dir) throws Exception {
    rig = new Rig(dir, 1).onOneMachine();
    voter = rig.startVoter(0);
    first = voter.join();
  }

  @AfterEach
  void stop() throws Exception {
    rig.close();
  }

  /** A bare quorum relies on that when it asks the nodes without a vote. */
  @Test
  void aNodeRemembersHowFarItHasSeenTheVotersCommit(@TempDir Path folder) throws Exception {
    try (Rig single = new Rig(folder, 1)) {
      TestNode voter = single.startVoter(0);
      Metadata reader = single.startOther("n").join();
      voter.join().documents().write("news", new byte[0], Documents.ABSENT).get();
      long written = voter.join().lastSeenWrite();
      assertThat(written).isPositive();

      Rig.await("it has seen the write", () -> reader.lastSeenWrite() >= written);
      voter.close();
      Rig.await("it has lost the voter", () -> !reader.connected());

      assertThat(reader.lastSeenWrite()).isGreaterThanOrEqualTo(written);
    }
  }

  @Test
  void laterNodesGetTheFoundersDefinitionAndAreSeen() throws Exception {
    TestNode node = rig.startOther("n");
    Metadata second =
        rig.closeLater(
            Metadata.join(node.config, node.peers, node.config::voters, List::of, () -> 99));

    assertThat(second.clusterId()).isEqualTo(first.clusterId());
    assertThat(second.firstWindow()).isEqualTo(TestNode.FIRST_WINDOW);
    assertThat(second.directory().view().present()).containsExactlyInAnyOrder("v0", "n");

    Member leaving = node.config.member().with(Availability.LEAVING, null);
    second.directory().announce(Availability.LEAVING).get();
    await("it leaves", () -> leaving.equals(first.directory().view().members().get("n")));
    second.close();
    await("it is gone", () -> !first.directory().view().present().contains("n"));
    assertThat(first.directory().view().members()).containsKey("n");
  }

  @Test
  void eachEpochHasOneWinner() throws Exception {
    Directory a = first.directory();
    Directory b = rig.startOther("n").join().directory();
    for (long epoch = 0; epoch < 30; epoch++) {
      assertThat(a.isCurrent("log", epoch).get()).isTrue();
      CompletableFuture<Boolean> byA = a.claim("log", epoch);
      CompletableFuture<Boolean> byB = b.claim("log", epoch);

      assertThat(byA.get()).isNotEqualTo(byB.get());
      Ownership won = new Ownership(byA.get() ? "v0" : "n", epoch + 1);
      assertThat((byA.get() ? a : b).view().owners()).containsEntry("log", won);
      assertThat(b.isCurrent("log", epoch).get()).isFalse();
      await("both know", () -> a.view().owners().equals(b.view().owners()));
    }
    assertThat(a.claim("never", 3).get()).isFalse();
  }

  @Test
  void documentsChangeOnlyFromTheVersionThatWasRead() throws Exception {
    Documents documents = first.documents();

    assertThat(documents.read("logs/a b").get().version()).isEqualTo(Documents.ABSENT);
    assertThat(documents.write("logs/a b", bytes("x"), 0).get()).isFalse();
    assertThat(documents.write("logs/a b", bytes("one"), Documents.ABSENT).get()).isTrue();
    assertThat(documents.write("logs/a b", bytes("x"), Documents.ABSENT).get()).isFalse();
    assertThat(documents.write("logs/a b", bytes("two"), 0).get()).isTrue();
    assertThat(documents.write("logs/a b", bytes("x"), 0).get()).isFalse();
    assertThat(documents.write("logsx/c", new byte[0], Documents.ABSENT).get()).isTrue();

    assertThat(documents.readLatest("logs/a b").get().bytes()).isEqualTo(bytes("two"));
    assertThat(documents.read("logsx/c").get().bytes()).isEmpty();
    assertThat(documents.list("logs").get()).containsExactly("a b");
    assertThat(documents.list("none").get()).isEmpty();
  }

  @Test
  void aCachedReadAsksOnlyAfterAChangeAndIsNeverOlderThanAConflict() throws Exception {
    Documents ours = first.documents();
    Documents theirs = rig.startOther("n").join().documents();
    assertThat(ours.readCached("a").get().exists()).isFalse();

    for (int version = 0; version < 20; version++) {
      assertThat(theirs.write("a", bytes("x"), version - 1).get()).isTrue();
      assertThat(ours.write("a", bytes("y"), version - 1).get()).isFalse();
      Documents.Document read = ours.readCached("a").get();
      assertThat(read.version()).isEqualTo(version);
      await("it is cached", () -> ours.readCached("a").get().equals(ours.readCached("a").get()));
    }

    ours.delete("a").get();
    assertThat(ours.readCached("a").get().exists()).isFalse();
  }

  @Test
  void anAbsenceIsCachedAndNeverOutlastsALatestReadOfALaterWrite() throws Exception {
    Documents ours = first.documents();
    Documents theirs = rig.startOther("n").join().documents();

    for (int i = 0; i < 20; i++) {
      String name = "absent-" + i;
      await("it is cached", () -> isCached(ours, name));
      assertThat(theirs.write(name, bytes("x"), Documents.ABSENT).get()).isTrue();
      assertThat(theirs.write("later", bytes("y"), i - 1).get()).isTrue();

      assertThat(ours.readLatest("later").get().version()).isEqualTo(i);
      assertThat(ours.readCached(name).get().exists()).isTrue();
    }
  }

  private boolean isCached(Documents documents, String name) {
    long before = first.requests();
    documents.readCached(name).join();
    return first.requests() == before;
  }

  @Test
  void racingNodesNeverPassTheRegionLimit() throws Exception {
    List<RegionRegistry> nodes = List.of(first.regions(), rig.startOther("n").join().regions());
    first.regions().replace(List.of(), 21, false).get();
    List<CompletableFuture<List<String>>> tries = new ArrayList<>();
    for (int i = 0; i < 200; i++) {
      List<String> pair = List.of("a" + i, "b" + i);
      tries.add(
          nodes
              .get(i % 2)
              .register(pair, "", Integer.MAX_VALUE)
              .handle((ok, no) -> no == null ? pair : List.of()));
    }
    List<String> accepted = tries.stream().flatMap(each -> each.join().stream()).toList();

    assertThat(accepted).hasSize(20);
    assertThat(first.regions().list().get().regions())
        .containsExactlyInAnyOrderElementsOf(accepted);
    await("both know", () -> nodes.stream().allMatch(node -> node.knowsAll(accepted)));
  }

  @Test
  void oneNodesFileDoesNotDecideTheRegionLimit() throws Exception {
    rig.startOther("n").join();
    String toml = rig.config(Rig.endpoint("a")).toToml();
    try (TestNode odd = start(toml.replace("region_limit = 1024", "region_limit = 2000"))) {
      RegionRegistry regions = odd.join().regions();
      List<String> names = IntStream.range(0, 1025).mapToObj(i -> "r" + i).toList();

      assertRefused(regions.register(names, "", Integer.MAX_VALUE), Refusal.INVALID);
      assertThat(regions.list().get().limit()).isEqualTo(1024);
    }
  }

  @Test
  void theConfiguredRegionLimitStillCountsAfterTheListWasReplacedWithoutOne() throws Exception {
    first.regions().replace(List.of("eu"), null, true).get();

    for (String id : List.of("a", "b")) {
      String toml = rig.config(Rig.endpoint(id)).toToml();
      rig.closeLater(start(toml.replace("region_limit = 1024", "region_limit = 2000"))).join();
    }

    await("the limit has risen", () -> first.regions().list().get().limit() == 2000);
    assertThat(first.regions().replace(List.of("us"), 7, null).get())
        .isEqualTo(new Listing(List.of("us"), 7, true));
    assertThat(first.regions().replace(List.of(), null, false).get().limit()).isEqualTo(7);
  }

  @Test
  void aRefusalBarsOnlyRegionsThatWouldBeRefusedAlone() throws Exception {
    RegionRegistry regions = first.regions();
    List<String> sent = List.of("eu", "a", "b");
    regions.replace(List.of("eu"), 2, true).get();
    assertBars(regions.register(sent, "shop", 9), "a", "b");
    regions.replace(List.of("eu"), 1, false).get();
    assertBars(regions.register(sent, "shop", 9), "a", "b");
    regions.replace(List.of("eu"), 2, false).get();
    assertBars(regions.register(sent, "shop", 0), "a", "b");
    assertBars(regions.register(sent, "shop", 9));
  }

  private static void assertBars(CompletableFuture<Void> registered, String... barred) {
    assertThat(registered.handle((done, failure) -> failure.getCause()).join())
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.barredRegions()).containsExactly(barred));
  }

  @Test
  void moreRegionsThanAnyClusterAllowsAreRefusedWithoutAskingTheVoters() {
    List<String> names = IntStream.range(0, 50_000).mapToObj(i -> "r" + i).toList();
    CompletableFuture<Void> registered = first.regions().register(names, "", Integer.MAX_VALUE);

    assertThat(registered).isCompletedExceptionally();
    assertRefused(registered, Refusal.INVALID);
  }

  @Test
  void regionsCannotBeReplacedWithoutEndWhileAWindowIsOpen() throws Exception {
    RegionRegistry regions = first.regions();
    IntFunction<List<String>> names =
        list -> IntStream.range(0, 4096).mapToObj(i -> "%064d%064d".formatted(list, i)).toList();
    for (int list = 0; list < 4; list++) {
      regions.replace(names.apply(list), 4096, false).get();
    }

    assertRefused(regions.replace(names.apply(4), 4096, false), Refusal.OVERLOADED);
  }

  @Test
  void operatorsRetireAndFixRegions() throws Exception {
    RegionRegistry regions = first.regions();
    RegionRegistry elsewhere = rig.startOther("n").join().regions();
    regions.register(List.of("eu", "us"), "", Integer.MAX_VALUE).get();
    assertThat(regions.knowsAll(List.of("us", "eu"))).isTrue();

    assertThat(elsewhere.retire("us").get()).isEqualTo(new Listing(List.of("eu"), 1024, false));
    await("it is forgotten", () -> !regions.knowsAll(List.of("us")));
    assertThat(regions.knewAllLately(List.of("us", "eu"))).isTrue();
    assertThat(regions.knewAllLately(List.of("us", "ap"))).isFalse();
    assertRefused(regions.retire("us"), Refusal.NOT_FOUND);
    assertRefused(regions.replace(List.of("a", "b"), 1, false), Refusal.INVALID);
    regions.replace(List.of("eu"), 5, true).get();
    assertRefused(elsewhere.register(List.of("eu", "ap"), "", Integer.MAX_VALUE), Refusal.INVALID);
  }

  @Test
  void everyNodeOfAClusterHasTheSameSecretHash() throws Exception {
    RegionRegistry elsewhere = rig.startOther("n").join().regions();

    assertThat(elsewhere.secretHashOf("eu"))
        .isEqualTo(first.regions().secretHashOf("eu"))
        .isNotEqualTo(first.regions().secretHashOf("us"));
  }

  @Test
  void retiredRegionsCountForAsLongAsAnyMemberMayKeepAWindowOpen() throws Exception {
    first.regions().register(List.of("eu"), "", Integer.MAX_VALUE).get();
    String toml = rig.config(Rig.endpoint("n")).toToml();
    start(toml.replaceFirst("max_wait = .*", "max_wait = \"30m\"")).join();
    await("it is a member", () -> first.directory().view().members().containsKey("n"));
    // The whole allowance was used up five minutes ago, which is longer than the first node waits.
    StoredRegions.Retired retired =
        new StoredRegions.Retired(System.currentTimeMillis() - 300_000, 6_000_000, Map.of());
    byte[] list =
        Json.toBytes(new StoredRegions.Regions(List.of("eu"), null, false, Map.of(), retired));
    try (ZooKeeper client =
        new ZooKeeper("127.0.0.1:" + voter.config.ports().metadata(), 10_000, event -> {})) {
      WriteAccess.claim(client);
      client.setData("/magpie/" + StoredRegions.PATH, list, -1);
    }

    assertRefused(first.regions().retire("eu"), Refusal.OVERLOADED);
  }

  @Test
  void aNodeWithOtherFixedSettingsIsToldWhich() throws Exception {
    String toml = rig.config(Rig.endpoint("n")).toToml();
    TestNode odd =
        start(toml.replace("spread = 16", "spread = 4").replace("= \"10s\"", "= \"5s\""));

    assertThatThrownBy(odd::join)
        .isInstanceOf(JoinRefused.class)
        .hasMessage(
            "cluster.window is 5s here, but 10s in the cluster;"
                + " cluster.spread is 4 here, but 16 in the cluster");
    odd.close();
    assertThat(first.directory().view().members()).containsOnlyKeys("v0");
    start(toml.replace("500ms", "1s")).join();
  }

  @Test
  void aNodeThatWouldStoreLogsOtherwiseIsRefused() throws Exception {
    String toml = rig.config(Rig.endpoint("n")).toToml();
    try (TestNode single = start(toml.replace("copies = 3", "copies = 1"))) {
      assertThatThrownBy(single::join)
          .isInstanceOf(JoinRefused.class)
          .hasMessage("storage.copies is 1 here, but more in the cluster");
    }
    assertThat(first.directory().view().members()).containsOnlyKeys("v0");
  }

  @Test
  void aDataDirectoryStaysWithItsClusterAndItsNode() throws Exception {
    Rig other = rig.closeLater(new Rig(rig.dir.resolve("other"), 1));
    other.startVoter(0).join();
    other.startOther("n").join();
    Rig.copy(other.dir.resolve("n"), rig.dir.resolve("n"));
    Rig.copy(other.dir.resolve("n"), rig.dir.resolve("m"));

    assertThatThrownBy(rig.startOther("n")::join).hasMessageContaining("but this is cluster");
    assertThatThrownBy(rig.startOther("m")::join).hasMessageContaining("holds the data of n");

    Path identity = rig.dir.resolve("n/identity");
    Files.writeString(identity, "x" + Files.readString(identity).substring(1));
    rig.startOther("n").join();
  }

  @Test
  void lostMetadataIsNotQuietlyFoundedAgain() throws Exception {
    voter.close();
    Rig.delete(rig.dataDir(0).resolve("voter"));

    assertThatThrownBy(rig.startVoter(0)::join).hasMessageContaining("holds no cluster");
  }

  @Test
  void aTwinIsRefused() throws Exception {
    Metadata original = rig.startOther("n").join();

    assertThatThrownBy(rig.startOther("n")::join)
        .hasMessageContaining("another node with the id n is running");
    assertThat(original.evicted()).isNotDone();
  }

  @Test
  void aRunThatCannotBeReachedIsReplacedAndLearnsOfIt() throws Exception {
    Metadata old = unreachableRun("n");
    Metadata fresh = rig.startOther("n").join();

    await("the first run gives up", old.evicted()::isDone);
    old.close();
    assertThat(fresh.evicted()).isNotDone();
    assertThat(rig.startOther("m").join().directory().view().present()).contains("n");
  }

  @Test
  void ofTwoRunsThatCannotReachEachOtherTheOlderGivesUp() throws Exception {
    Metadata old = unreachableRun("n");
    Metadata fresh = unreachableRun("n");

    await("the first run gives up", old.evicted()::isDone);
    assertThat(fresh.evicted()).isNotDone();
  }

  @Test
  void aRunOutlivesATwinThatCameAndWent() throws Exception {
    Metadata old = unreachableRun("n");
    Member first = requireNonNull(old.directory().view().members().get("n"));
    Metadata twin = unreachableRun("n");
    await("it is replaced", () -> !first.equals(old.directory().view().members().get("n")));
    Thread.sleep(1000);
    twin.close();

    await(
        "the first run has its place back",
        () -> {
          ClusterView view = old.directory().view();
          return view.present().contains("n") && first.equals(view.members().get("n"));
        });
    assertThat(old.evicted()).isNotDone();
  }

  @Test
  void aRunStopsForAReplacementThatHasMerelyFallenSilent() throws Exception {
    Metadata old = unreachableRun("n");
    // All that is left of a replacement once its session has ended.
    try (ZooKeeper client =
        new ZooKeeper("127.0.0.1:" + voter.config.ports().metadata(), 10_000, event -> {})) {
      WriteAccess.claim(client);
      client.multi(
          List.of(
              Op.setData("/magpie/starts/n", "another run".getBytes(UTF_8), -1),
              Op.delete("/magpie/view/present/n", -1)));
    }

    await("the first run gives up", old.evicted()::isDone);
  }

  @Test
  void aReplacedRunHoldsNoEpochThoughItsIdDoes() throws Exception {
    Metadata old = unreachableRun("n");
    assertThat(old.directory().claim("log", 0).get()).isTrue();
    assertThat(old.directory().isCurrent("log", 1).get()).isTrue();
    Metadata fresh = unreachableRun("n");

    assertThat(old.directory().isCurrent("log", 1).get()).isFalse();
    assertThat(fresh.directory().isCurrent("log", 1).get()).isTrue();
    assertThat(old.directory().isReplaced().get()).isTrue();
    assertThat(fresh.directory().isReplaced().get()).isFalse();
  }

  /** The twin may have taken the log over, and published more, under the same epoch. */
  @Test
  void aRunHoldsNoEpochAfterATwinHasComeAndGone() throws Exception {
    Metadata old = unreachableRun("n");
    assertThat(old.directory().claim("log", 0).get()).isTrue();
    unreachableRun("n").close();

    assertThat(old.directory().isCurrent("log", 1).get()).isFalse();
    // The log is still its own, but it must fence and read it again.
    await("it learns of the new epoch", () -> old.directory().view().epochOf("log") == 2);
    assertThat(old.directory().view().owners()).containsEntry("log", new Ownership("n", 2));
  }

  @Test
  void aRunHoldsNoEpochIfATwinGoesWhileItAsks() throws Exception {
    SplitRun old = new SplitRun();
    assertThat(old.directory.claim("log", 0).get()).isTrue();
    Metadata twin = unreachableRun("n");

    CompletableFuture<Void> woken = old.holdLaterAnswers();
    CompletableFuture<Boolean> current =
        old.directory.isCurrent("log", 1).exceptionally(noProof -> false);
    old.prompt.readLatest(StoredDirectory.OWNERS).get();
    twin.close();
    woken.complete(null);
    assertThat(current.get()).isFalse();
  }

  /** A successor at the same address has nothing to change in the entry that they share. */
  @Test
  void aRunThatIsReplacedWhileItAnnouncesDoesNotMarkItsSuccessorAsLeaving() throws Exception {
    SplitRun old = new SplitRun();
    old.directory.register(old.config.member()).get();

    // The vote for the read of its record is answered, and the read itself is held up.
    CompletableFuture<Void> voted = old.holdLaterAnswers();
    CompletableFuture<Void> announced =
        old.directory.announce(Availability.LEAVING).exceptionally(failure -> null);
    old.prompt.readLatest(StoredDirectory.MEMBERS).get();
    CompletableFuture<Void> woken = old.holdLaterAnswers();
    voted.complete(null);
    rig.closeLater(
        Metadata.join(
            old.config, rig.startOther("n").peers, old.config::voters, List::of, () -> 0));
    woken.complete(null);
    announced.get();

    byte[] entry = old.prompt.readLatest(StoredDirectory.MEMBERS + "/n").get().bytes();
    assertThat(Json.read(entry, Member.class).leaving()).isFalse();
  }

  /** A run of "n" that reads its record through a session of its own, which can be held up. */
  private final class SplitRun {
    final NodeConfig config = rig.config(Rig.endpoint("n"));
    final Store prompt = new Store(rig.closeLater(new StoreSession(config, config::voters)));
    final Store held = new Store(rig.closeLater(new StoreSession(config, config::voters)));
    final StoredDirectory directory;

    SplitRun() throws Exception {
      await("both connect", () -> prompt.session().connected() && held.session().connected());
      Presence presence = new Presence(held, rig.startOther("n").peers, config.self());
      presence.hold(false);
      directory = new StoredDirectory(prompt, "n", presence);
    }

    /** Until the future that it returns is completed. */
    CompletableFuture<Void> holdLaterAnswers() {
      CompletableFuture<Void> woken = new CompletableFuture<>();
      rig.closeLater(() -> woken.complete(null));
      held.session()
          .call(
              (zk, result) -> zk.exists("/", false, (code, path, its, stat) -> woken.join(), null));
      return woken;
    }
  }

  @Test
  void aReplacedRunThatStopsDoesNotMarkItsSuccessorAsLeaving() throws Exception {
    Metadata old = unreachableRun("n");
    Metadata fresh = unreachableRun("n");
    old.directory().announce(Availability.LEAVING).get();

    // A node that is marked as leaving can announce nothing else.
    fresh.directory().announce(Availability.LEADING).get();
    assertThat(unreachableRun("m").directory().view().members().get("n"))
        .extracting(Member::availability)
        .isEqualTo(Availability.LEADING);
  }

  /** It gives an address at which nobody listens. */
  private Metadata unreachableRun(String id) throws Exception {
    NodeConfig wrongAddress = rig.config(Rig.endpoint(id));
    return rig.closeLater(
        Metadata.join(
            wrongAddress, rig.startOther(id).peers, wrongAddress::voters, List::of, () -> 0));
  }

  @Test
  void aNodeCatchesUpAfterAnOutageLongerThanItsSession() throws Exception {
    Metadata node = rig.startOther("n").join();
    voter.close();
    await("it notices", () -> !node.connected());
    assertThat(node.directory().claim("log", 0)).isCompletedExceptionally();
    Thread.sleep(9000);

    Metadata back = rig.restartSingleVoter().join();
    assertThat(back.directory().claim("log", 0).get()).isTrue();
    back.regions().register(List.of("eu"), "", Integer.MAX_VALUE).get();
    await("it sees the claim", () -> node.directory().view().epochOf("log") == 1);
    await("it sees the region", () -> node.regions().knowsAll(List.of("eu")));
    // The restarted server gives the old session a last term; presence must outlive its end.
    Thread.sleep(7000);
    assertThat(back.directory().view().present()).containsExactlyInAnyOrder("v0", "n");
    assertThat(node.directory().claim("log", 1).get()).isTrue();
  }

  private TestNode start(String toml) throws Exception {
    return rig.start(NodeConfig.parse(toml, rig.dir));
  }

  private static void assertRefused(CompletableFuture<?> future, int status) {
    assertThatThrownBy(future::get)
        .cause()
        .isInstanceOfSatisfying(Refusal.class, no -> assertThat(no.status()).isEqualTo(status));
  }

  private static byte[] bytes(String text) {
    return text.getBytes(UTF_8);
  }
}
