package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A segment is short until three machines serve it, whatever has become of its members. */
@Tag("slow")
class ReplicasTest extends StorageFixture {
  private final Written written = Written.mixed(LOG, 2000);

  @BeforeEach
  void startThreeOfFour() throws Exception {
    cluster.add("d");
    cluster.start("a", "b", "c");
  }

  @Test
  void aMemberThatReturnsOnAnothersMachineIsReplaced() throws Exception {
    Client client = cluster.client();
    written.append(writeOnTheFirstThree(client), 50);

    cluster.stop("c");
    describe("c", "b", Role.STORAGE);
    cluster.start("c");

    assertShortUntilTheFourthJoins(client);
  }

  @Test
  void aWriterLeavesMembersThatItFindsToShareAMachine() throws Exception {
    Client client = cluster.client();
    written.append(writeOnTheFirstThree(client), 50);
    cluster.start("d");

    describe("c", "b", Role.STORAGE);

    await(
        () ->
            segmentsOf(client).stream().allMatch(s -> s.members().containsAll(List.of("a", "d"))));
    written.check(client.store, 0);
  }

  @Test
  void aFullMemberIsReplacedOnlyWhereItLacksEntries() throws Exception {
    Client client = cluster.client();
    written.append(writeOnTheFirstThree(client), 50);
    LogWriter writer = writeToThree(client, 2);
    long first = segmentsOf(client).get(0).ledger();
    await(() -> client.store.own().bookies().read("c", first, 0, 51).join().size() == 51);
    cluster.stop("c");
    cluster.start("c");
    cluster.node("c").awaitRepair();
    cluster.stop("c");
    written.append(writer, 50);

    cluster.node("c").maxStoredBytes = 1;
    cluster.start("c", "d");

    cluster.node("c").awaitRepair();
    assertThat(segmentsOf(client).get(0).members()).contains("c");
    cluster.stop("a", "b");
    written.check(cluster.client().store, 0);
  }

  @Test
  void aMemberThatDropsTheRoleStorageIsReplacedAtOnce() throws Exception {
    Client client = cluster.client();
    written.append(writeOnTheFirstThree(client), 50);

    cluster.stop("c");
    describe("c", "c", Role.API);

    assertShortUntilTheFourthJoins(client);
  }

  @Test
  void aSegmentWithOneMemberGetsTwoMore() throws Exception {
    LogSettings three = cluster.settings;
    cluster.settings = new LogSettings(1, three.segmentBytes(), three.segmentAge());
    Client single = cluster.client();
    written.append(single.takeOver(LOG, 1), 50);
    cluster.settings = three;

    Client client = cluster.client();
    writeToThree(client, 2);

    await(() -> segmentsOf(client).get(0).members().size() == 3);
    for (String node : List.of("a", "b", "c")) {
      checkHeldBy(node, written);
    }
  }

  private LogWriter writeOnTheFirstThree(Client client) throws Exception {
    LogWriter writer = writeToThree(client, 1);
    await(() -> shortSegmentsOn("a", "b", "c") == 0);
    return writer;
  }

  private void assertShortUntilTheFourthJoins(Client client) throws Exception {
    await(() -> shortSegmentsOn("a") > 0, () -> "a to count the segment as short");

    cluster.start("d");
    await(() -> shortSegmentsOn("a", "b", "d") == 0 && segmentsOf(client).size() > 1);

    assertThat(segmentsOf(client).get(0).members()).containsExactlyInAnyOrder("a", "b", "d");
    checkHeldBy("d", written);
  }

  private void describe(String node, String machine, Role role) {
    cluster.changes.put(
        node,
        old ->
            new Member(
                node,
                machine,
                null,
                Set.of(role),
                "",
                "",
                old.storageAddress(),
                old.availability()));
  }

  private int shortSegmentsOn(String... nodes) {
    return Stream.of(nodes)
        .mapToInt(node -> cluster.node(node).storage().underReplicatedSegments())
        .sum();
  }

  private static List<Segment> segmentsOf(Client client) {
    return client.manifest(LOG).segments();
  }
}
