package dev.magpie.server.failover.placement;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.cluster.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final List<String> LOGS =
      IntStream.range(0, 17).mapToObj(i -> "log-" + i).toList();

  private final SortedMap<String, Member> members = new TreeMap<>();
  private final SortedMap<String, Ownership> owners = new TreeMap<>();

  private Guidance guidance = Guidance.NONE;

  @Test
  void aJoiningNodeGetsItsShareAndNothingElseMoves() {
    join("a", "b", "c");
    settle();
    join("d");

    assertThat(settle()).isEqualTo(4);
    assertThat(loads().values()).containsExactlyInAnyOrder(5L, 4L, 4L, 4L);
    assertThat(settle()).isZero();
  }

  @Test
  void aLeavingNodeGivesUpExactlyItsOwn() {
    join("a", "b", "c", "d", "e");
    settle();
    members.computeIfPresent("a", (id, node) -> node.with(Availability.LEAVING, null));

    assertThat(settle()).isEqualTo(4);
    assertThat(loads()).doesNotContainKey("a");
  }

  @Test
  void aNodesLogsHaveDifferentFirstStandbys() {
    join("a", "b", "c", "d", "e");
    settle();

    assertThat(LOGS.stream().filter(log -> ownerOf(log).equals("a")))
        .extracting(log -> placement().standbysOf(log).get(0).id())
        .containsExactlyInAnyOrder("b", "c", "d", "e");
  }

  @Test
  void furtherMachinesStandInForPartnersWithALimit() {
    join("a", "b", "c", "d", "e", "f", "g", "h", "i", "j");
    settle();
    LOGS.subList(0, 8).forEach(log -> owners.put(log, new Ownership("a", 2)));
    List<String> slow = placement().partnersOf("a").stream().map(Member::id).limit(2).toList();
    slow.forEach(id -> limit(id, 1));

    List<String> heirs =
        LOGS.stream()
            .filter(log -> ownerOf(log).equals("a"))
            .map(log -> placement().standbysOf(log).get(0).id())
            .distinct()
            .toList();
    assertThat(heirs).hasSize(7).doesNotContainAnyElementsOf(slow);
  }

  @Test
  void theIdleLeaderInheritsWhatWouldBeTheThirdLogsOfTheOnlyTwoReadyNodes() {
    join("a", "b", "c", "d", "e");
    members.computeIfPresent("e", (id, node) -> node.with(Availability.LEADING, null));
    limit("d", 0);
    settle();

    assertThat(LOGS.stream().filter(log -> ownerOf(log).equals("a")))
        .extracting(log -> placement().standbysOf(log).get(0).id())
        .containsExactlyInAnyOrder("b", "b", "c", "c", "e", "e");
  }

  /** It would otherwise follow most logs of all its neighbours, just before the close. */
  @Test
  void aNodeThatAwaitsItsShareIsFirstInLineForNoMoreLogsThanOthers() {
    join("a", "b", "c", "d", "e");
    settle();
    join("f");

    assertThat(LOGS.stream().filter(log -> ownerOf(log).equals("b")))
        .extracting(log -> placement().standbysOf(log).get(0).id())
        .containsOnlyOnce("f");
  }

  @Test
  void standbysAreSpreadWhicheverLogsANodeHas() {
    join("a", "b", "c", "d", "e");
    for (int i = 0; i < LOGS.size(); i++) {
      owners.put(
          LOGS.get(i), new Ownership(i % 4 == 1 ? "a" : "bcde".substring(i / 5, i / 5 + 1), 1));
    }

    assertThat(LOGS.stream().filter(log -> ownerOf(log).equals("a")))
        .extracting(log -> placement().standbysOf(log).get(0).id())
        .containsExactlyInAnyOrder("b", "c", "d", "e");
  }

  @Test
  void theFirstStandbyIsOnAnotherMachine() {
    join("a1", "a2", "a3", "a4", "b1");
    settle();

    for (String log : LOGS) {
      assertThat(ownerOf(log)).doesNotStartWith(placement().standbysOf(log).get(0).machine());
    }
  }

  @Test
  void aDrainingNodeGivesUpExactlyItsOwnUnlessNoOtherIsUp() {
    join("a", "b", "c", "d", "e");
    settle();
    guidance = guidance.withDrainOf("a");

    assertThat(settle()).isEqualTo(4);
    assertThat(loads()).doesNotContainKey("a");
    members.keySet().retainAll(Set.of("a"));
    settle();
    assertThat(loads()).containsOnlyKeys("a");
  }

  @Test
  void aNodeWithALimitGetsNoMoreAndStandsByLast() {
    join("a", "b", "c", "d", "e");
    limit("a", 1);
    settle();

    assertThat(loads()).isEqualTo(Map.of("a", 1L, "b", 4L, "c", 4L, "d", 4L, "e", 4L));
    assertThat(LOGS.stream().flatMap(log -> placement().standbysOf(log).stream()))
        .noneMatch(standby -> standby.id().equals("a"));
  }

  /** As when it has just started, and has inherited them. */
  @Test
  void aLimitTakesNoLogFromANode() {
    join("a", "b", "c");
    settle();
    limit("a", 1);

    assertThat(settle()).isZero();
  }

  @Test
  void limitsThatLeaveNoRoomAreExceededEvenly() {
    join("a", "b", "c");
    List.of("a", "b", "c").forEach(id -> limit(id, id.equals("a") ? 0 : 4));
    settle();

    assertThat(loads()).isEqualTo(Map.of("a", 3L, "b", 7L, "c", 7L));
  }

  @Test
  void logsLeaveAMachineWhoseManyNodesStartedFirst() {
    IntStream.range(0, 20).forEach(i -> join("a" + i));
    settle();
    IntStream.range(0, 20).forEach(i -> join("b" + i, "c" + i, "d" + i));
    settle();

    assertThat(
            LOGS.stream().collect(groupingBy(log -> ownerOf(log).charAt(0), counting())).values())
        .hasSize(4)
        .allMatch(logs -> logs >= 3 && logs <= 5);
  }

  @Test
  void aMachineWithManyNodesGetsNoMoreThanOneWithASingleNode() {
    IntStream.range(0, 14).forEach(i -> joinSmall("a" + i));
    settle();
    join("b", "c", "d");
    settle();

    assertThat(loadsOfMachines()).containsExactlyInAnyOrder(5L, 4L, 4L, 4L);
    assertThat(loads()).as("owners").hasSize(5 + 3);
    assertThat(settle()).isZero();
  }

  @Test
  void aSmallNodeGetsMoreThanTwoLogsOnlyIfNoOtherHasRoom() {
    joinSmall("a");
    joinSmall("b1");
    joinSmall("b2");
    settle();
    assertThat(loads().values()).containsExactlyInAnyOrder(6L, 6L, 5L);

    join("c");
    settle();
    assertThat(loads()).isEqualTo(Map.of("a", 2L, "b1", 2L, "b2", 2L, "c", 11L));
  }

  @Test
  void aBusyMachineWithSeveralNodesGetsFewerLogsAsAWhole() {
    join("a1", "a2", "a3", "b", "c");
    limit("a1", 2);
    limit("a2", 1);
    limit("a3", 1);
    settle();

    assertThat(loadsOfMachines()).startsWith(4L).containsExactlyInAnyOrder(4L, 6L, 7L);
  }

  @Test
  void theLogsOfAMachineWithManyNodesHaveFirstStandbysOnDifferentMachines() {
    join("a1", "a2", "a3", "a4", "b", "c", "d", "e");
    settle();

    assertThat(LOGS.stream().filter(log -> ownerOf(log).startsWith("a")))
        .extracting(log -> placement().standbysOf(log).get(0).id())
        .containsExactlyInAnyOrder("b", "c", "d", "e");
  }

  @Test
  @Tag("slow")
  void movesThatAreMadeInAnyOrderComeToRestWithinTheLimits() {
    for (int seed = 0; seed < 2000; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      members.clear();
      IntStream.range(0, random.nextInt(2, 12))
          .forEach(i -> join("abcd".charAt(random.nextInt(4)) + "" + i));
      List<String> ids = List.copyOf(members.keySet());
      for (String log : LOGS) {
        owners.put(log, new Ownership(ids.get(random.nextInt(1 + random.nextInt(ids.size()))), 1));
      }
      ids.stream()
          .skip(1)
          .filter(id -> random.nextInt(3) == 0)
          .forEach(id -> limit(id, random.nextInt(5)));
      Map<String, Long> before = loads();
      int moves = 0;
      for (List<String> due = misplaced(); !due.isEmpty(); due = misplaced()) {
        String log = due.get(random.nextInt(due.size()));
        owners.put(log, new Ownership(placement().targetOf(log).orElseThrow().id(), 1));
        assertThat(++moves).as("moves with seed %d", seed).isLessThanOrEqualTo(2 * LOGS.size());
      }
      loads()
          .forEach(
              (id, logs) -> {
                Integer most = requireNonNull(members.get(id)).mostLogs();
                assertThat(logs)
                    .isLessThanOrEqualTo(
                        most == null ? LOGS.size() : Math.max(most, before.getOrDefault(id, 0L)));
              });
    }
  }

  @Test
  void amongAThousandNodesStandbysAreOnThreeOtherMachinesAndNoneHasManyLogs() {
    IntStream.range(0, 1000).forEach(i -> join((char) ('A' + i / 25) + "" + i));
    List<String> logs = IntStream.range(0, 257).mapToObj(i -> "log-" + i).toList();
    List<String> ids = List.copyOf(members.keySet());
    IntStream.range(0, 257).forEach(i -> owners.put(logs.get(i), new Ownership(ids.get(i), 1)));
    Placement placement =
        new Placement(
            new ClusterView(members, members.keySet(), owners, guidance), logs, Version.FORMAT);

    for (String log : logs) {
      assertThat(placement.standbysOf(log))
          .map(Member::machine)
          .hasSize(3)
          .doesNotHaveDuplicates()
          .doesNotContain(ownerOf(log).substring(0, 1));
    }
    assertThat(
            logs.stream()
                .flatMap(log -> placement.standbysOf(log).stream())
                .collect(groupingBy(Member::id, counting()))
                .values())
        .allMatch(wards -> wards <= 10);
  }

  private List<String> misplaced() {
    Placement placement = placement();
    return LOGS.stream()
        .filter(log -> !placement.targetOf(log).orElseThrow().id().equals(ownerOf(log)))
        .toList();
  }

  /** A node's machine is the first letter of its id. */
  private void join(String... ids) {
    for (String id : ids) {
      members.put(
          id,
          new Member(
              id, id.substring(0, 1), null, Set.of(Role.SHARD), "", "", "", Availability.READY));
    }
  }

  private void limit(String id, int most) {
    members.computeIfPresent(id, (same, node) -> node.with(node.availability(), most));
  }

  private void joinSmall(String id) {
    String machine = id.substring(0, 1);
    Set<Role> roles = Set.of(Role.SHARD);
    members.put(
        id, new Member(id, machine, null, roles, "", "", "", Availability.READY, true, null, null));
  }

  /** In the order of the machines' names. */
  private List<Long> loadsOfMachines() {
    return List.copyOf(
        LOGS.stream()
            .collect(groupingBy(log -> ownerOf(log).charAt(0), TreeMap::new, counting()))
            .values());
  }

  /** Moves every log to its target, and returns how many moved. */
  private int settle() {
    Placement placement = placement();
    int moves = 0;
    for (String log : LOGS) {
      Ownership target = new Ownership(placement.targetOf(log).orElseThrow().id(), 1);
      moves += target.equals(owners.put(log, target)) ? 0 : 1;
    }
    return moves;
  }

  private Placement placement() {
    return new Placement(
        new ClusterView(members, members.keySet(), owners, guidance), LOGS, Version.FORMAT);
  }

  private String ownerOf(String log) {
    return owners.getOrDefault(log, new Ownership("", 0)).owner();
  }

  private Map<String, Long> loads() {
    return owners.values().stream().collect(groupingBy(Ownership::owner, counting()));
  }
}
