package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Senders that send one batch in each window, to a cluster with one group. */
@Tag("slow")
class QuietSendersScenariosTest {
  private static final long WINDOW_MS = 10_000;
  private static final long GRACE_MS = 500;

  private final Simulation world = newWorld();

  private static Simulation newWorld() {
    Seeds.silenceNodes();
    Layout layout = new Layout(WINDOW_MS, 4, 4, 1);
    ClusterSettings settings = new ClusterSettings(layout, "auto", "auto", GRACE_MS, 8000, 60_000);
    return new Simulation(new Scheduler(1, line -> {}), new Plan(4, 4, settings, 600_000));
  }

  @BeforeEach
  void start() {
    world.hosts.forEach(world::start);
    world.demandRecovery();
  }

  @Test
  void oneThatStaysLiveByEmptyBatchesIsAwaitedWhenItHasEventsAgain() {
    assertThat(resultOfABurstAfterEmptyBatchesBeside(10).events()).isEqualTo(10 + 200);
  }

  @Test
  void soItIsInABusyGroup() {
    assertThat(resultOfABurstAfterEmptyBatchesBeside(5000).events()).isEqualTo(5000 + 200);
  }

  /** The burst has 200 events, and comes within the grace. Another sender has these, on time. */
  private WindowResult resultOfABurstAfterEmptyBatchesBeside(int steadyEvents) {
    Source steady = newSender("steady");
    Source bursty = newSender("bursty");
    for (int window = 0; window < 4; window++) {
      runUntilWindowEnd(1);
      steady.send(eventsOf(steady, steadyEvents, 1000));
      bursty.send(List.of());
    }
    runUntilWindowEnd(0);
    long window = world.plan.layout().windowOf(world.scheduler.timeOfDayMs()) - 1;
    steady.send(eventsOf(steady, steadyEvents, 1000));
    world.scheduler.after(GRACE_MS - 150, () -> bursty.send(eventsOf(bursty, 200, 1000)));
    return resultsWithin(world, 2000).stream()
        .map(Model.Published::result)
        .filter(result -> result.window() == window)
        .findAny()
        .orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(longs = {-2000, -1930, -1860})
  void aCleanStopDoesNotTurnTheirSilenceIntoAnOutage(long stopMs) {
    Source sender = newPunctualSender();
    runUntilWindowEnd(stopMs);
    world.stop(owner(), () -> {});
    world.scheduler.runFor(-stopMs);
    sendABacklogFor(sender, 12_000);

    assertThat(resultsWithin(world, 11_000).get(0).lateMs()).isLessThan(PROMPT_MS + 3000);
  }

  @Test
  void aRetryJustBeforeACleanStopDoesNotTurnTheirSilenceIntoAnOutage() {
    Source sender = newPunctualSender();
    runUntilWindowEnd(-2200);
    sender.repeatTheLastBatch();
    world.scheduler.runFor(200);
    world.stop(owner(), () -> {});
    world.scheduler.runFor(2000);
    sendABacklogFor(sender, 12_000);

    assertThat(resultsWithin(world, 11_000).get(0).lateMs()).isLessThan(PROMPT_MS + 3000);
  }

  @Test
  void aSlowHandOverHoldsAWindowForAtMostFiveTimesItsLength() {
    Source sender = newPunctualSender();
    world.hosts.forEach(host -> host.takeoverDelayMs = 1500);
    runUntilWindowEnd(-2000);
    world.stop(owner(), () -> {});
    world.scheduler.runFor(2000);
    sendABacklogFor(sender, 12_000);

    assertThat(resultsWithin(world, 11_000).get(0).lateMs()).isLessThan(PROMPT_MS + 5 * 1500);
  }

  /** Nobody can take the log meanwhile, and the owner is told to stop while it stands still. */
  @Test
  void theNextOwnerStillWaitsForWhatAPauseBeforeTheStopHeldUp() {
    Source sender = newPunctualSender();
    runUntilWindowEnd(-5000);
    world.hosts.forEach(host -> host.paused.lastFor(4000));
    world.scheduler.runFor(4000);
    // As a client does, it leaves that node. Tries at random could pause for longer than any wait.
    sender.strandAt(owner(), 0);
    world.stop(owner(), () -> {});
    world.scheduler.runFor(1000);
    sendABacklogFor(sender, 6000);

    WindowResult result = resultsWithin(world, 11_000).get(0).result();
    assertThat(result.events()).isEqualTo(1 + 6000 / 250);
  }

  private Host owner() {
    return world.ownerOf(Context.groupLog(0));
  }

  private Source newSender(String name) {
    Source sender = new Source(world, name, name, 0);
    sender.sendWatermarks(0);
    return sender;
  }

  /** It has sent one event at the start of each window, and the last of those has just begun. */
  private Source newPunctualSender() {
    Source sender = newSender("shop");
    for (int window = 0; window < 4; window++) {
      runUntilWindowEnd(1);
      sender.send(eventsOf(sender, 1, 0));
    }
    return sender;
  }

  /** Four events a second of the window that has just ended, with watermarks that stay behind. */
  private void sendABacklogFor(Source sender, long ms) {
    for (long afterMs = 0; afterMs < ms; afterMs += 250) {
      long ageMs = afterMs + 2000;
      world.scheduler.after(
          afterMs,
          () -> {
            sender.sendWatermarks(ageMs);
            sender.send(eventsOf(sender, 1, ageMs));
          });
    }
  }

  private static List<Event> eventsOf(Source sender, int count, long ageMs) {
    return Collections.nCopies(count, new Event(sender.clockMs() - ageMs, "m", "eu", 1));
  }

  private void runUntilWindowEnd(long offsetMs) {
    world.scheduler.runFor(
        1 + Math.floorMod(offsetMs - world.scheduler.timeOfDayMs() - 1, WINDOW_MS));
  }
}
