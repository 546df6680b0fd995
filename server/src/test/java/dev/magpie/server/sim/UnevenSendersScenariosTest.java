package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Spans;
import dev.magpie.server.sim.CutShortJudge.Verdict;
import dev.magpie.server.sim.UnevenSender.Pace;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The {@link CutShortJudge} looks at senders that are sparse, come in bursts or drop events. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("slow")
class UnevenSendersScenariosTest {
  private static final long WINDOW_MS = 10_000;

  /** From the end of a fault until all nodes serve again. */
  private static final long RECOVERY_MS = 5000;

  private final Map<String, List<Event>> recorded = new HashMap<>();

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    // In these, sparse senders pause by chance across a fault.
    LongStream finds = LongStream.of(14016, 14022, 14026, 14056, 14066, 14076);
    return LongStream.concat(LongStream.range(first, first + Long.getLong("seeds", 10)), finds);
  }

  /** Once both nodes are back, the marks must end within a minute. */
  @ParameterizedTest
  @MethodSource("seeds")
  void aNodeThatNobodyUsesIsLostAndThenAnotherFails(long seed) {
    Simulation world = cluster(seed, WINDOW_MS);
    Scheduler scheduler = world.scheduler;
    Pace pace = List.of(Pace.values()).get((int) (seed % Pace.values().length));
    boolean exports = seed % 2 == 0;
    CutShortJudge judge = new CutShortJudge(world, recorded);
    for (int i = 0; i < pace.senders; i++) {
      UnevenSender sender = new UnevenSender(world, i, world.hosts.get(i % 2), pace, exports);
      recorded.put(sender.name, sender.recorded);
    }
    scheduler.runFor((pace == Pace.JOB ? 90_000 : 30_000) + scheduler.between(0, WINDOW_MS));
    world.hosts.get(3).crash();
    judge.excuseFor(70_000 + WINDOW_MS);
    scheduler.runFor(70_000 + scheduler.between(0, WINDOW_MS));
    long faultMs = scheduler.pick(List.of(8000L, 45_000L));
    Host used = world.hosts.get(1);
    if (scheduler.chance(0.5)) {
      used.paused.lastFor(faultMs);
    } else {
      used.crash();
      scheduler.after(faultMs, () -> world.start(used));
    }
    judge.excuseFor(faultMs + 4 * WINDOW_MS);
    scheduler.runFor(faultMs + 4 * WINDOW_MS);
    world.start(world.hosts.get(3));
    judge.excuseFor(RECOVERY_MS + CutShortJudge.BACK_OFF_MS);
    scheduler.runFor(RECOVERY_MS + CutShortJudge.BACK_OFF_MS + 3 * WINDOW_MS);

    String run = pace + (exports ? " exporters" : " sessions");
    System.out.println("seed " + seed + ", " + run + ": " + judge.demandTrueMarks(run));
  }

  @ParameterizedTest
  @CsvSource({"1, 44000", "15, 44000", "1, 5000"})
  void aWindowIsMarkedForWhatAClientDroppedAtAPausedNode(int others, long pauseMs) {
    Simulation world = cluster(1, WINDOW_MS);
    CutShortJudge judge = new CutShortJudge(world, recorded);
    addClient(world, "stranded", world.hosts.get(3));
    for (int i = 0; i < others; i++) {
      addClient(world, "other-" + i, world.hosts.get(0));
    }
    runIntoWindow(world, 2000);
    world.hosts.get(3).paused.lastFor(pauseMs);
    world.scheduler.runFor(pauseMs + 3 * WINDOW_MS);

    assertThat(judge.demandTrueMarks("overflow")).containsKey(Verdict.SHORT_AND_MARKED);
  }

  /**
   * It sends one batch at a time, keeps its last second, and leaves numbers unused for the rest.
   */
  private void addClient(Simulation world, String name, Host node) {
    Source source = new Source(world, name, "s", 0);
    source.waitWhileHeldAt(node);
    source.backOffFor(200);
    source.sendWatermarks(0);
    List<Event> all = new ArrayList<>();
    List<Event> buffer = new ArrayList<>();
    recorded.put(name, all);
    world.scheduler.every(
        200,
        () -> {
          List<Event> events = eventsAt(source.clockMs() - 1, 20);
          all.addAll(events);
          buffer.addAll(events);
          if (buffer.removeIf(event -> event.timeMs() < source.clockMs() - 1000)) {
            source.skip(1);
          }
          if (source.isAnsweredUpTo(world.scheduler.nowMs())) {
            source.send(List.copyOf(buffer));
            buffer.clear();
          }
        });
  }

  @Test
  void oneLateSpanPutsNoOtherSenderInDoubt() {
    Simulation world = cluster(1, WINDOW_MS);
    Scheduler scheduler = world.scheduler;
    UnevenSender exporter = new UnevenSender(world, 0, world.hosts.get(0), Pace.DENSE, true);
    runIntoWindow(world, 2000);
    Source job = new Source(world, "job", "once", 0);
    // A job that repeated its batch would put itself in doubt.
    job.waitWhileHeldAt(world.hosts.get(0));
    job.send(eventsAt(scheduler.timeOfDayMs(), 100));
    scheduler.runFor(WINDOW_MS - 2000 + 200);
    Batch late = Spans.batchOf(exporter.name, 1, eventsAt(scheduler.timeOfDayMs() - 15_000, 1));
    world.model.sendSpans(late);
    world.calls.ask(world.hosts.get(0), core -> core.ingest().save(late), saved -> {}, no -> {});

    assertThat(Scenario.resultsWithin(world, 5000))
        .singleElement()
        .matches(one -> !one.result().cutShort());
  }

  /** It hears nothing, and tries again only when its request has timed out. */
  @Test
  void shortWindowsAreMarkedUntilASenderWhoseAnswerWasLostTriesAgain() {
    Simulation world = cluster(1, 2000);
    Fleet fleet = new Fleet(world);
    fleet.add(20, true);
    Fleet.Sender deaf = fleet.add(20, true);
    runIntoWindow(world, 1000);
    deaf.dead = true;
    world.scheduler.after(10_000, deaf.source::repeatTheLastBatch);

    assertThat(Scenario.resultsWithin(world, 14_000)).allMatch(one -> one.result().cutShort());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSenderThatSeemedToHaveEndedOwesAgainOnceItRepeatsABatch(boolean watermarks) {
    Simulation world = cluster(1, WINDOW_MS);
    Fleet fleet = new Fleet(world);
    fleet.add(20, watermarks);
    Fleet.Sender deaf = fleet.add(20, watermarks);
    runIntoWindow(world, 1000);
    deaf.dead = true;
    world.scheduler.runFor(3 * WINDOW_MS);
    deaf.source.repeatTheLastBatch();

    assertThat(Scenario.resultsWithin(world, 3 * WINDOW_MS))
        .hasSize(3)
        .allMatch(one -> one.result().cutShort());
  }

  private static List<Event> eventsAt(long timeMs, int count) {
    return Collections.nCopies(count, new Event(timeMs, "m", "eu", 1));
  }

  /** So far into a window, once the senders have been through some. */
  private static void runIntoWindow(Simulation world, long offsetMs) {
    world.scheduler.runFor(
        4 * WINDOW_MS + Math.floorMod(offsetMs - world.scheduler.timeOfDayMs(), WINDOW_MS));
  }

  /** Its last two nodes own no shards. */
  private static Simulation cluster(long seed, long windowMs) {
    Seeds.silenceNodes();
    Layout layout = new Layout(windowMs, 8, seed % 3 == 0 ? 2 : 4, 4);
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 500, 8000, Scenario.HOUR_MS);
    Simulation world =
        new Simulation(
            new Scheduler(seed, line -> {}),
            new Plan(5, 3, settings, Scenario.HOUR_MS).withAMachineEach());
    world.hosts.forEach(world::start);
    world.demandRecovery();
    world.calls.mute();
    return world;
  }
}
