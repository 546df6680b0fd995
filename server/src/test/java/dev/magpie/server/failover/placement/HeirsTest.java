package dev.magpie.server.failover.placement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.MachineRing;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.cluster.Role;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who gets the logs of a dead or late owner, among forty machines that have six or seven each. */
class HeirsTest {
  private static final List<String> LOGS =
      IntStream.range(0, 257).mapToObj(i -> "log-" + i).toList();

  private final SortedMap<String, Member> members = new TreeMap<>();
  private final SortedMap<String, Ownership> owners = new TreeMap<>();
  private final Set<String> present = new HashSet<>();
  private int format = Version.FORMAT;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void eachHeirGetsOneLogInAnotherZoneWhileFourNeighboursDieInTurn(int zones) {
    found(zones);
    for (String dead : ring().subList(0, 4)) {
      List<Member> heirs = heirsOf(dead);
      assertThat(heirs).doesNotHaveDuplicates();
      assertThat(heirs).allMatch(heir -> zones == 1 || !zoneOf(heir.id()).equals(zoneOf(dead)));
      kill(dead);
      assertThat(loads().entrySet()).allMatch(node -> node.getCount() <= 8);
    }
  }

  /** Each costs a snapshot, a greeting to all of the group's clients, and the heir's copy. */
  @Test
  void aLateNodeThatGivesThreeLogsAwayChangesFewFirstPlaces() {
    int changes = 0;
    for (int late = 0; late < 17; late++) {
      found(1);
      Placement before = placement();
      String id = "n" + late;
      members.put(id, member(id).with(Availability.UNREADY, 4));
      for (int gift = 0; gift < 3; gift++) {
        owners.put(logsOf(id).get(0), new Ownership("n" + (17 + late + 3 * gift), 2));
      }
      Placement after = placement();
      changes +=
          (int)
              LOGS.stream()
                  .filter(log -> !before.nextOwnerOf(log).equals(after.nextOwnerOf(log)))
                  .count();
    }
    assertThat(changes / 17).isLessThanOrEqualTo(30);
  }

  @Test
  void aMachineWatchesAtMostEightOwners() {
    found(1);
    Placement plan = placement();
    assertThat(members.keySet()).allMatch(node -> plan.partnersOf(node).size() <= 8);
  }

  /** A node of 0.6.0 must find itself in the place in which the others count on it. */
  @Test
  void untilAnUpgradeIsFinalizedTheFourPartnersInheritInTurn() {
    format = Version.PREVIOUS_FORMAT;
    found(1);
    List<String> ring = ring();
    for (int place = 2; place < 38; place++) {
      List<String> heirs = heirsOf(ring.get(place)).stream().map(Member::id).toList();
      assertThat(heirs).isSubsetOf(ring.subList(place - 2, place + 3));
      assertThat(heirs.subList(0, 4)).doesNotHaveDuplicates();
      assertThat(heirs).startsWith(heirs.subList(4, heirs.size()).toArray(String[]::new));
    }
  }

  @Test
  void aNodeRelievesALateOneUntilItHasOneLogAboveTheMean() {
    found(1);
    assertThat(placement().mostOfAnHeir()).isEqualTo(8);
  }

  private void found(int zones) {
    for (int i = 0; i < 40; i++) {
      String id = "n" + i;
      members.put(
          id,
          new Member(id, id, "z" + i % zones, Set.of(Role.SHARD), "", "", "", Availability.READY));
      present.add(id);
    }
    for (int i = 0; i < LOGS.size(); i++) {
      owners.put(LOGS.get(i), new Ownership("n" + i % 40, 1));
    }
  }

  private void kill(String node) {
    Placement plan = placement();
    logsOf(node)
        .forEach(
            log -> owners.put(log, new Ownership(plan.nextOwnerOf(log).orElseThrow().id(), 2)));
    present.remove(node);
  }

  private List<Member> heirsOf(String node) {
    Placement plan = placement();
    return logsOf(node).stream().map(log -> plan.nextOwnerOf(log).orElseThrow()).toList();
  }

  private List<String> logsOf(String node) {
    return LOGS.stream()
        .filter(log -> requireNonNull(owners.get(log)).owner().equals(node))
        .toList();
  }

  private Multiset<String> loads() {
    return HashMultiset.create(owners.values().stream().map(Ownership::owner).toList());
  }

  private List<String> ring() {
    return new MachineRing(view()).machines().stream().map(MachineRing.Machine::name).toList();
  }

  private Member member(String id) {
    return requireNonNull(members.get(id));
  }

  private String zoneOf(String id) {
    return requireNonNull(member(id).zone());
  }

  private ClusterView view() {
    return new ClusterView(members, present, owners, Guidance.NONE);
  }

  private Placement placement() {
    return new Placement(view(), LOGS, format);
  }
}
