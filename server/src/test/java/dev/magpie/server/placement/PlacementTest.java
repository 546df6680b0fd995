package dev.magpie.server.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Ownership;
import dev.magpie.server.cluster.Role;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlacementTest {
  private static final List<String> LOGS =
      IntStream.range(0, 17).mapToObj(i -> "log-" + i).toList();

  private final SortedMap<String, Member> members = new TreeMap<>();
  private final SortedMap<String, Ownership> owners = new TreeMap<>();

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
    members.computeIfPresent("a", (id, node) -> node.asLeaving());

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

  /** A node's machine is the first letter of its id. */
  private void join(String... ids) {
    for (String id : ids) {
      members.put(id, new Member(id, id.substring(0, 1), Set.of(Role.SHARD), "", "", "", false));
    }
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
    return new Placement(new ClusterView(members, members.keySet(), owners), LOGS);
  }

  private String ownerOf(String log) {
    return owners.getOrDefault(log, new Ownership("", 0)).owner();
  }

  private Map<String, Long> loads() {
    return owners.values().stream().collect(groupingBy(Ownership::owner, counting()));
  }
}
