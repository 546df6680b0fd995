package dev.magpie.server.failover.placement;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.reflect.Reflection;
import dev.magpie.protocol.Version;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.DirectLoop;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Whom the real choice of members and standbys links, when each owner has four logs. */
@SuppressWarnings("NullAway")
class CopySetsTest {
  private static final int LOGS_EACH = 4;
  private static final int SEGMENTS_EACH = 10;

  private final SortedMap<String, Member> members = new TreeMap<>();
  private final SortedMap<String, Ownership> owners = new TreeMap<>();
  private final Set<String> down = new HashSet<>();
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"5,1,4,4", "20,1,4,8", "40,1,4,8", "40,2,6,12", "40,3,6,10", "120,10,4,8"})
  @Tag("slow")
  void linksAndPairsThatShareALogDoNotGrowWithTheCluster(
      int machines, int zones, int mostLinks, int mostMet) {
    join("n", machines, zones, Role.SHARD, Role.STORAGE);
    ClusterView view = view();
    Placement placement = new Placement(view, List.copyOf(owners.keySet()), Version.FORMAT);
    int copies = Copies.among(members.values(), Copies.AUTO).copies();
    SetMultimap<String, String> links = HashMultimap.create();
    SetMultimap<String, String> met = HashMultimap.create();
    for (String owner : members.keySet()) {
      Health health = healthAt(owner, view);
      Set<String> heirs = new HashSet<>();
      for (int i = 0; i < LOGS_EACH; i++) {
        List<String> line = placement.standbysOf(owner + "/" + i).stream().map(Member::id).toList();
        heirs.add(line.get(0));
        connect(links, List.of(owner), line);
        for (int segment = 0; segment < SEGMENTS_EACH; segment++) {
          List<String> chosen = health.choose(copies, Optional.of(line.get(0)));
          assertThat(chosen).hasSize(copies).startsWith(owner, line.get(0));
          assertThat(zonesOf(chosen)).isEqualTo(Math.min(zones, copies));
          connect(links, List.of(owner), chosen);
          connect(met, chosen, chosen);
        }
      }
      assertThat(heirs).as("those who share the logs of %s", owner).hasSize(LOGS_EACH);
    }

    assertThat(links.asMap().values()).allMatch(others -> others.size() <= mostLinks);
    assertThat(met.asMap().values()).allMatch(others -> others.size() <= mostMet);
  }

  @Test
  void oneFixedMachineStandsInOnceTwoOfASetAreDown() {
    join("n", 20, 1, Role.SHARD, Role.STORAGE);
    Set<String> usual = new HashSet<>(copiesOf("n0"));
    usual.stream().filter(node -> !node.equals("n0")).limit(2).forEach(down::add);

    Set<String> now = new HashSet<>(copiesOf("n0"));

    assertThat(now).hasSize(4).doesNotContainAnyElementsOf(down);
    assertThat(now).filteredOn(usual::contains).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"3,30,1", "30,10,1", "36,12,4"})
  void writersWithoutStorageUseAllStorageMachinesAboutEqually(int writers, int stores, int zones) {
    join("w", writers, zones, Role.SHARD);
    join("s", stores, zones, Role.STORAGE);
    List<String> copies = new ArrayList<>();
    for (int i = 0; i < writers; i++) {
      copies.addAll(copiesOf("w" + i));
    }

    assertThat(copies.stream().collect(groupingBy(node -> node, counting())).values())
        .hasSize(stores)
        .allMatch(held -> held <= 1.5 * copies.size() / stores);
  }

  private List<String> copiesOf(String writer) {
    Health health = healthAt(writer, view());
    List<String> copies = new ArrayList<>();
    for (int segment = 0; segment < 100; segment++) {
      copies.addAll(health.choose(4));
    }
    return copies;
  }

  private static void connect(
      SetMultimap<String, String> pairs, Collection<String> some, Collection<String> others) {
    for (String one : some) {
      for (String other : others) {
        if (!one.equals(other)) {
          pairs.put(one, other);
          pairs.put(other, one);
        }
      }
    }
  }

  private long zonesOf(List<String> nodes) {
    return nodes.stream().map(node -> members.get(node).zone()).distinct().count();
  }

  private void join(String prefix, int machines, int zones, Role... roles) {
    for (int i = 0; i < machines; i++) {
      String id = prefix + i;
      Member node =
          new Member(id, id, "z" + i % zones, Set.of(roles), "", "", "", Availability.READY);
      members.put(id, node);
      for (int log = 0; node.has(Role.SHARD) && log < LOGS_EACH; log++) {
        owners.put(id + "/" + log, new Ownership(id, 1));
      }
    }
  }

  private ClusterView view() {
    return new ClusterView(members, members.keySet(), owners, Guidance.NONE);
  }

  private Health healthAt(String self, ClusterView view) {
    Bookies answering =
        Reflection.newProxy(
            Bookies.class,
            (proxy, probe, node) ->
                down.contains((String) node[0])
                    ? CompletableFuture.failedFuture(new IOException("down"))
                    : CompletableFuture.completedFuture(new Fleet.Report(0, true, Long.MAX_VALUE)));
    Fleet fleet = new OwnFleet(self, "", () -> view, null, null, answering, new DirectLoop());
    return new Health(fleet, new DirectLoop(), random);
  }
}
