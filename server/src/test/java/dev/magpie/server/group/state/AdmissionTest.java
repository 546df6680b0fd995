package dev.magpie.server.group.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.group.NoPeers;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.window.SlowLimits;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One group, with the memory that it gets in clusters of several sizes. */
@Tag("slow")
class AdmissionTest {
  private static final Layout LAYOUT = Layout.of(10_000, 256, 16);

  private static final List<String> SOURCES =
      IntStream.range(0, 8000)
          .mapToObj(i -> "api-" + i)
          .filter(source -> LAYOUT.rowStartOf(source) == 0)
          .toList();

  private final SplittableRandom dice = new SplittableRandom(1);
  private long nowMs;
  private long sequence;

  /** The group has a third more than its even share, and each seal takes a whole second. */
  @ParameterizedTest
  @CsvSource({
    "2048, 3, 16, 16",
    "2048, 3, 16, 1024",
    "2048, 5, 16, 1024",
    "1024, 5, 16, 16",
    "2048, 3, 64, 16",
    "2048, 5, 256, 16",
    "1024, 5, 16, 1024",
    "640, 5, 16, 16",
    "118, 32, 32, 16"
  })
  void theReferenceLoadIsAdmitted(long heapMb, int nodes, int groups, int regions) {
    Group group = new Group(heapMb, nodes, groups);
    long peak = 0;
    for (; nowMs < 11_500; nowMs += 25) {
      List<Batch> batches = new ArrayList<>();
      for (int i = 0; i < 125; i++) {
        BatchId id = new BatchId(SOURCES.get(dice.nextInt(SOURCES.size())), "s", sequence++);
        batches.add(
            Batch.of(
                id,
                Stream.generate(() -> ordinary(regions))
                    .limit(50)
                    .filter(event -> group.holds(event.merchant()))
                    .toList()));
      }
      group.save(batches);
      if (nowMs % 500 == 0) {
        group.state.measure();
        peak = Math.max(peak, group.state.heapBytes());
      }
    }
    System.out.printf(
        "%d MB, %d nodes, %d groups, %d regions: %.1f of %.1f MB%n",
        heapMb, nodes, groups, regions, peak / 1e6, group.memory.allowance() / 1e6);
  }

  /** No region has enough values for cells. Release 0.5.0, which had none, took 2,665,500. */
  @Test
  void oneSourceOverThousandsOfRegionsIsNotChargedForCells() {
    Group group = new Group(2048, 1);
    nowMs = 1000;
    for (int events = 0; events < 2_665_500; events += 500) {
      assertThat(group.trySave(batchOf(SOURCES.get(0), 500, i -> ordinary(4000))))
          .as("after %d", events)
          .isTrue();
    }
  }

  @Test
  void aSourceThatFillsTheGroupIsRefusedAndOthersAreNot() {
    Group group = new Group(512, 3);

    assertThatThrownBy(
            () -> {
              while (sequence < 1000) {
                group.save(List.of(batchOf(SOURCES.get(0), 500, this::hostile)));
              }
            })
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(429))
        .hasMessageContaining("this source");

    for (String source : SOURCES.subList(1, SOURCES.size())) {
      group.save(List.of(batchOf(source, 50, i -> ordinary(16))));
    }
    assertThat(group.memory.usedBytes()).isLessThanOrEqualTo(group.memory.allowance() + 32_768);
  }

  /** The charge for the worst that they could be is many times the allowance. */
  @Test
  void largeBatchesOfFewMerchantsFitASmallNode() {
    Group group = new Group(120, 3);

    for (int i = 0; i < 2; i++) {
      group.save(
          List.of(batchOf(SOURCES.get(i), 40_000, e -> new Event(nowMs, "m" + e % 99, "r", e))));
    }
  }

  /** Such a batch spans the next window, in which none of its events counts. */
  @Test
  void aStrayTimeInEachBatchLeavesNoChargeBehind() {
    Group group = new Group(512, 3);

    for (int i = 0; i < 1000; i++) {
      group.save(
          List.of(
              batchOf(
                  SOURCES.get(0), 500, e -> new Event(e == 0 ? 3_600_000 : 0, "m" + e, "r", e))));
    }

    group.state.measure();
    assertThat(group.state.heapBytes()).isLessThan(group.memory.allowance() / 2);
  }

  /** Until they are recorded, such batches are charged in full to every window that they span. */
  @Test
  void smallBacklogsThatEachSpanManyWindowsMakeNoneOfThoseGiveWay() {
    Group group = new Group(2048, 3);
    nowMs = 180_000;
    OpenWindows open = group.state.openWindows();
    List<Event> events =
        IntStream.range(0, 4500).mapToObj(i -> new Event(40L * i, "m" + i % 50, "eu", 1)).toList();
    List<Batch> step = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              for (String source : SOURCES) {
                step.add(Batch.of(new BatchId(source, "s", 0), events));
                group.admission.admit(step.get(step.size() - 1), open);
              }
            })
        .isInstanceOf(Refusal.class);
    Batch refused = step.remove(step.size() - 1);
    group.state.append(step, open, SlowLimits.NONE, entry -> {});

    assertThat(group.admission.windowsFillHalfWith(refused, open)).isFalse();
    assertThat(group.trySave(refused)).isTrue();
  }

  @Test
  void aTokenThatFillsTheGroupFromManySourcesIsRefusedAndOtherTokensAreNot() {
    Group group = new Group(512, 3);

    assertThatThrownBy(
            () -> {
              while (sequence < 10_000) {
                group.save(List.of(fromAnySource("greedy", this::hostile)));
              }
            })
        .hasMessageContaining("its token");

    for (int i = 0; i < 25; i++) {
      group.save(List.of(fromAnySource("modest", e -> ordinary(16))));
    }
    assertThatThrownBy(
            () -> {
              for (int i = 0; i < 10; i++) {
                group.save(List.of(fromAnySource("greedy", this::hostile)));
              }
            })
        .hasMessageContaining("its token");
  }

  /**
   * The flood always comes first, and fills the next window too. The other token sends 20,000
   * events a second, which needs about half of the allowance, from the flood's first window on or
   * from before it.
   */
  @ParameterizedTest
  @CsvSource({"0, 10000", "10000, 150000"})
  void aTokenThatKeepsTheGroupFullLeavesAnotherItsPart(long floodFromMs, int leastAtFirst) {
    Group group = new Group(512, 3);
    int[] saved = new int[4];
    for (; nowMs < 40_000; nowMs += 25) {
      if (nowMs % 10_000 == 500) {
        group.seal();
      }
      for (boolean room = nowMs >= floodFromMs; room; ) {
        long timeMs = nowMs + 10_000L * dice.nextInt(2);
        room = group.trySave(fromAnySource("greedy", e -> at(timeMs, hostile(e))));
      }
      for (int i = 0; i < 10; i++) {
        saved[(int) (nowMs / 10_000)] +=
            group.trySave(fromAnySource("modest", e -> ordinary(16))) ? 50 : 0;
      }
      assertThat(group.memory.usedBytes()).isLessThanOrEqualTo(group.memory.allowance() + 32_768);
    }

    System.out.println("Of 200,000 events in each window: " + Arrays.toString(saved));
    assertThat(saved[0]).isGreaterThan(leastAtFirst);
    assertThat(Arrays.stream(saved).skip(1).min().orElseThrow()).isGreaterThan(150_000);
  }

  @ParameterizedTest
  @CsvSource({"1", "4", "9"})
  void tokensThatFitTogetherAreNotRefusedHoweverUnevenTheyAre(int tenthsOfFirst) {
    Group group = new Group(512, 3);
    for (; nowMs < 30_000; nowMs += 25) {
      if (nowMs % 10_000 == 500) {
        group.seal();
      }
      for (int i = 0; i < 20; i++) {
        String token = dice.nextInt(10) < tenthsOfFirst ? "first" : "second";
        group.save(List.of(fromAnySource(token, e -> ordinary(16))));
      }
    }
  }

  /** As after a kill: one window is overdue, and the one before it is still being sealed. */
  @Test
  void aSmallNodeHoldsThreeWindowsOfALightLoad() {
    Group group = new Group(118, 16);
    for (; nowMs < 29_000; nowMs += 100) {
      group.save(
          Stream.generate(() -> fromAnySource("fleet", e -> ordinary(16))).limit(25).toList());
    }
  }

  private static Event at(long timeMs, Event event) {
    return new Event(timeMs, event.merchant(), event.region(), event.latencyUs());
  }

  @Test
  void aWindowTakesOnlySoManyRegions() {
    Group group = new Group(2048, 3);
    group.save(List.of(batchOf(SOURCES.get(0), 4096, i -> new Event(0, "m", "r" + i, 1))));

    assertThatThrownBy(
            () -> group.save(List.of(batchOf(SOURCES.get(0), 1, i -> new Event(0, "m", "new", 1)))))
        .hasMessageContaining("4096 regions");
    group.save(List.of(batchOf(SOURCES.get(0), 1, i -> new Event(10_000, "m", "new", 1))));
  }

  private Event ordinary(int regions) {
    long merchant = dice.nextInt(5) == 0 ? 0 : (long) Math.pow(1e6, dice.nextDouble());
    String name = nameOf(merchant);
    long latencyUs = (long) Math.exp(9 + dice.nextGaussian());
    return new Event(nowMs - dice.nextInt(100), name, "region-" + dice.nextInt(regions), latencyUs);
  }

  private static String nameOf(long merchant) {
    return "acct_" + Long.toHexString(merchant * 0x9E3779B97F4A7C15L | Long.MIN_VALUE);
  }

  private Event hostile(int i) {
    return new Event(nowMs, "%0120d-%d".formatted(sequence, i), "r" + dice.nextInt(1024), 1L << 32);
  }

  private Batch fromAnySource(String token, IntFunction<Event> event) {
    return batchOf(SOURCES.get(dice.nextInt(SOURCES.size())), 50, event)
        .sentWith(token, TokenLimits.NONE);
  }

  private Batch batchOf(String source, int size, IntFunction<Event> event) {
    return Batch.of(
        new BatchId(source, "s", sequence++), IntStream.range(0, size).mapToObj(event).toList());
  }

  private static Directory directoryOf(int nodes) {
    TreeMap<String, Member> members = new TreeMap<>();
    for (int i = 0; i < nodes; i++) {
      String id = "n" + i;
      members.put(id, new Member(id, id, null, Set.of(Role.SHARD), id, id, id, Availability.READY));
    }
    ClusterView view = new ClusterView(members, members.keySet(), new TreeMap<>(), Guidance.NONE);
    return Reflection.newProxy(Directory.class, (proxy, method, arguments) -> view);
  }

  private final class Group {
    final GroupMemory memory;
    final GroupState state;
    private final Admission admission;

    private final Layout layout;
    private final int number;

    Group(long heapMb, int nodes) {
      this(heapMb, nodes, 16);
    }

    /** Of the first row's groups, the one with the largest merchant. */
    @SuppressWarnings("NullAway")
    Group(long heapMb, int nodes, int groups) {
      layout = new Layout(10_000, 256, 16, groups);
      number = layout.groupOf(layout.shardOf(SOURCES.get(0), nameOf(0)));
      HeapShares heap = new HeapShares(heapMb << 20, heapMb < 200);
      ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", 500, 8000, 3_600_000);
      Context context =
          new Context(
              "n",
              settings,
              0,
              directoryOf(nodes),
              null,
              NoPeers.OF_NEWEST_FORMAT,
              () -> nowMs,
              Runnable::run,
              heap);
      memory = new GroupMemory(heap.groups(), () -> nowMs, 0);
      memory.planFor(groups, nodes);
      GroupMemory.Lease lease = memory.newLease();
      lease.becomeOwner();
      state = new GroupState(context, number, 0);
      admission = new Admission(memory, lease, state, () -> 0);
      admission.settle();
    }

    boolean holds(String merchant) {
      return layout.groupOf(layout.shardOf(SOURCES.get(0), merchant)) == number;
    }

    boolean trySave(Batch batch) {
      try {
        save(List.of(batch));
        return true;
      } catch (Refusal refusal) {
        assertThat(refusal.status()).isEqualTo(429);
        return false;
      }
    }

    void seal() {
      long window = layout.windowOf(nowMs);
      state.sealBelow(window, 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE);
      state.dropRecordersBelow(window);
      admission.noteSeal();
      admission.settle();
    }

    void save(List<Batch> batches) {
      OpenWindows open = state.openWindows();
      for (Batch batch : batches) {
        admission.admit(batch, open);
        state.sessions().add(batch, open);
      }
      state.append(batches, open, SlowLimits.NONE, entry -> {});
    }
  }
}
