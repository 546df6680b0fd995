package dev.magpie.server.engine.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Fleet.Report;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Where a writer on a1 puts three copies. A machine's letter is its zone. */
@SuppressWarnings("NullAway")
class FailingZoneTest {
  private static final Report WELL = new Report(0, true, Long.MAX_VALUE);

  private static final class SteppedLoop implements Loop {
    private final TreeMap<Long, List<Runnable>> due = new TreeMap<>();
    private long nowMs;

    @Override
    public long nowMs() {
      return nowMs;
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      due.computeIfAbsent(nowMs + delayMs, at -> new ArrayList<>()).add(task);
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    void pass(long ms) {
      long until = nowMs + ms;
      while (!due.isEmpty() && due.firstKey() <= until) {
        Map.Entry<Long, List<Runnable>> next = due.pollFirstEntry();
        nowMs = next.getKey();
        next.getValue().forEach(Runnable::run);
      }
      nowMs = until;
    }
  }

  private final SteppedLoop loop = new SteppedLoop();
  private Set<String> late = Set.of();
  private Health health;

  @BeforeEach
  void probeFiveMachines() {
    SortedMap<String, Member> members = new TreeMap<>();
    for (String id : List.of("a1", "a2", "b1", "b2", "c1")) {
      String zone = id.substring(0, 1);
      members.put(
          id, new Member(id, id, zone, Set.of(Role.STORAGE), "", "", "", Availability.READY));
    }
    ClusterView view = new ClusterView(members, members.keySet(), new TreeMap<>(), Guidance.NONE);
    Bookies bookies =
        Reflection.newProxy(
            Bookies.class,
            (proxy, probe, node) ->
                late.contains((String) node[0])
                    ? Futures.after(loop, 250).thenApply(due -> WELL)
                    : completedFuture(WELL));
    OwnFleet fleet = new OwnFleet("a1", "", () -> view, null, null, bookies, loop);
    health = new Health(fleet, loop, new Random(1));
    loop.pass(500);
  }

  @Test
  void aWriterWithPoorLinksToBothOtherZonesKeepsACopyInEach() {
    delayForASecond("b1", "c1");

    markSlow("b1", "b2");
    assertThat(chosenZones()).containsExactly("a", "b", "c");
    markSlow("c1");
    assertThat(chosenZones()).containsExactly("a", "b", "c");
    assertThat(health.canSpread(List.of("a1", "a2", "c1"))).isTrue();
  }

  @Test
  void itStillPrefersTheFasterMachineOfAZone() {
    delayForASecond("b1", "b2", "c1");

    markSlow("b1");

    assertThat(health.of("b1").isFit()).isFalse();
    assertThat(health.choose(3)).containsExactlyInAnyOrder("a1", "b2", "c1");
  }

  @Test
  void andLeavesAZoneThatSyncsNothing() {
    delayForASecond("b1", "c1");

    markSlow("c1");
    loop.pass(3500);
    markSlow("c1");

    assertThat(health.choose(3)).doesNotContain("c1");
  }

  @Test
  void itReturnsToAZoneThatItLeftBeforeTheOtherWasLate() {
    markSlow("c1");
    loop.pass(3500);

    delayForASecond("b1", "c1");

    assertThat(chosenZones()).containsExactly("a", "b", "c");
  }

  @Test
  void aWriterWithPoorLinksToOneZoneLeavesIt() {
    delayForASecond("b1", "b2");

    markSlow("b1", "b2");

    assertThat(chosenZones()).containsExactly("a", "a", "c");
  }

  @Test
  void aSlowDiskBehindAGoodLinkIsLeft() {
    delayForASecond("b1", "b2");

    markSlow("c1");

    assertThat(health.choose(3)).doesNotContain("c1");
  }

  @Test
  @ExpectedToFail(
      value = "Only late probes show that the links are at fault, and not the disks",
      withExceptions = AssertionError.class)
  void aWriterKeepsACopyInEachZoneThoughBothOthersSeemSlowAndNoProbeWasLate() {
    markSlow("b1", "b2", "c1");

    assertThat(chosenZones()).containsExactly("a", "b", "c");
  }

  private void delayForASecond(String... nodes) {
    late = Set.of(nodes);
    loop.pass(1000);
    late = Set.of();
    loop.pass(500);
  }

  private void markSlow(String... nodes) {
    for (String node : nodes) {
      health.of(node).markSlow();
    }
  }

  private List<String> chosenZones() {
    return health.choose(3).stream().map(node -> node.substring(0, 1)).sorted().toList();
  }
}
