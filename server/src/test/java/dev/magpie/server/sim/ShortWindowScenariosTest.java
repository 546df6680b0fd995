package dev.magpie.server.sim;

import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.sim.CutShortJudge.Verdict;
import dev.magpie.server.sim.SteadySender.Habits;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Steady senders meet a fault, and the {@link CutShortJudge} looks at every window. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class ShortWindowScenariosTest {
  /** From the end of a fault until all nodes serve again. */
  private static final long RECOVERY_MS = 5000;

  private enum Fault {
    NONE,
    CRASH,
    CRASH_OF_ALL,
    CLEAN_STOP,
    PAUSE,
    PAUSE_OF_ALL,
    ISOLATION,
    CUT_LINK,
    LOGS_DOWN,
    DISKS_FULL
  }

  /**
   * @param leadMs the fault begins so long before a window's end
   */
  private record Run(
      long windowMs, int senders, Habits habits, Fault fault, long leadMs, long faultMs) {}

  @ParameterizedTest
  @CsvSource({"true, true", "true, false", "false, false"})
  void sendersWithoutWatermarksBackOffFromANodeThatIsKilled(boolean inOrder, boolean oneAddress) {
    Habits habits = new Habits(false, inOrder, oneAddress, 5000, false);
    assertThat(judge(1, new Run(10_000, 6, habits, Fault.CRASH, 4000, 30_000)))
        .containsKey(Verdict.SHORT_AND_MARKED);
  }

  @Test
  void sendersWithWatermarksWaitForANodeThatHangs() {
    Habits habits = new Habits(true, true, true, 1000, false);
    assertThat(judge(1, new Run(10_000, 6, habits, Fault.PAUSE, 4000, 55_000)))
        .containsKey(Verdict.SHORT_AND_MARKED);
  }

  @Test
  void aRestartOfAllMarksNothingForTheGroupsThatHaveNoSender() {
    Habits habits = new Habits(true, true, false, 300, false);
    assertThat(judge(1, new Run(10_000, 1, habits, Fault.CRASH_OF_ALL, 4000, 20_000)))
        .containsOnlyKeys(Verdict.WHOLE);
  }

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    // Each of these once showed a wrong mark, or a missing one.
    LongStream finds = LongStream.of(7085, 7163, 9088, 10027);
    return LongStream.concat(LongStream.range(first, first + Long.getLong("seeds", 40)), finds);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anySendersMeetAnyFault(long seed) {
    Scheduler dice = new Scheduler(seed, line -> {});
    Habits habits =
        new Habits(
            dice.chance(0.4),
            dice.chance(0.5),
            dice.chance(0.5),
            dice.pick(List.of(300L, 1000L, 5000L, 20_000L)),
            dice.chance(0.5));
    Run run =
        new Run(
            dice.pick(List.of(2000L, 10_000L, 10_000L)),
            dice.pick(List.of(2, 6, 9)),
            habits,
            dice.pick(List.of(Fault.values())),
            dice.between(0, 10_000),
            dice.pick(List.of(500L, 2000L, 8000L, 30_000L)));
    System.out.println("seed " + seed + ": " + judge(seed, run));
  }

  /** Returns how many windows got each verdict. */
  private static Map<Verdict, Integer> judge(long seed, Run run) {
    Seeds.silenceNodes();
    // A source's batches go to one group, or with odd seeds to two.
    Layout layout = new Layout(run.windowMs, 8, seed % 2 == 0 ? 4 : 2, 4);
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 500, 8000, Scenario.HOUR_MS);
    Scheduler scheduler = new Scheduler(seed, line -> {});
    Simulation world = new Simulation(scheduler, new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    world.calls.mute();
    List<SteadySender> senders =
        IntStream.range(0, run.senders)
            .mapToObj(index -> new SteadySender(world, index, run.habits))
            .toList();
    CutShortJudge judge =
        new CutShortJudge(
            world, senders.stream().collect(toMap(one -> one.name, one -> one.recorded)));
    scheduler.runFor(2 * run.windowMs);
    scheduler.runFor(Math.floorMod(-run.leadMs - scheduler.timeOfDayMs(), run.windowMs));
    strike(world, run.fault, run.faultMs);
    boolean mayBackOff = run.fault != Fault.NONE && !run.habits.watermarks();
    // A batch that is repeated after the back-off is the last fault that the cluster records.
    long doubtMs = mayBackOff ? run.habits.backOffMs() * 6 / 5 + CutShortJudge.BACK_OFF_MS : 0;
    if (run.fault == Fault.DISKS_FULL || mayBackOff) {
      judge.excuseFor(run.faultMs + RECOVERY_MS + doubtMs);
    }
    scheduler.runFor(run.faultMs + run.habits.backOffMs() + 2 * RECOVERY_MS + 3 * run.windowMs);
    scheduler.runFor(doubtMs);

    return judge.demandTrueMarks(run);
  }

  private static void strike(Simulation world, Fault fault, long ms) {
    Host host = world.hosts.get(1);
    Runnable startLater = () -> world.scheduler.after(ms, () -> world.hosts.forEach(world::start));
    switch (fault) {
      case NONE -> {}
      case CRASH, CRASH_OF_ALL -> {
        (fault == Fault.CRASH ? List.of(host) : world.hosts).forEach(Host::crash);
        startLater.run();
      }
      case CLEAN_STOP -> world.stop(host, startLater);
      case PAUSE -> host.paused.lastFor(ms);
      case PAUSE_OF_ALL -> world.hosts.forEach(each -> each.paused.lastFor(ms));
      case ISOLATION -> {
        world.cutFromPeers(host, ms);
        host.noLogs.lastFor(ms);
        host.noDirectory.lastFor(ms);
      }
      case CUT_LINK -> world.network.link(host, world.hosts.get(0)).cut.lastFor(ms);
      case LOGS_DOWN -> world.logs.down.lastFor(ms);
      case DISKS_FULL -> world.logs.machines.forEach(machine -> machine.disk.noRoom.lastFor(ms));
    }
  }
}
