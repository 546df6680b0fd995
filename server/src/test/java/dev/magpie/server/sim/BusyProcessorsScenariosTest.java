package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.resultsWithin;
import static dev.magpie.server.sim.Scenario.settled;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** On busy processors, the threads of the groups stand still for a moment again and again. */
@Tag("slow")
class BusyProcessorsScenariosTest {
  private static final long WINDOW_MS = 2000;
  private static final long PAUSE_MS = 300;

  private final Simulation world = settled(1, Plan.of(3, WINDOW_MS, 8000));
  private final AtomicBoolean sending = new AtomicBoolean(true);

  @Test
  void shortPausesAloneLeaveMostResultsPrompt() {
    addSenderWhoseWatermarksLagBy(100);
    beginPauses();
    assertMostResultsArePromptAfter90Seconds();
  }

  @Test
  void aSenderThatLeavesWhileThereAreNoPausesLeavesMostResultsPrompt() {
    addSenderWhoseWatermarksLagBy(100);
    sending.set(false);
    assertMostResultsArePromptAfter90Seconds();
  }

  @Test
  void aSenderWhoseWatermarksLagWhileThereAreNoPausesLeavesMostResultsPrompt() {
    addSenderWhoseWatermarksLagBy(2 * WINDOW_MS);
    assertMostResultsArePromptAfter90Seconds();
  }

  @Test
  void aSenderThatHasLeftIsNotAwaitedForAsLongAsThePausesGoOn() {
    addSenderWhoseWatermarksLagBy(100);
    beginPauses();
    sending.set(false);
    assertMostResultsArePromptAfter90Seconds();
  }

  @Test
  void aSenderWhoseWatermarksHaveAlwaysLaggedIsNotAwaitedWhileThePausesGoOn() {
    addSenderWhoseWatermarksLagBy(2 * WINDOW_MS);
    beginPauses();
    assertMostResultsArePromptAfter90Seconds();
  }

  /** Its events are always punctual. */
  private void addSenderWhoseWatermarksLagBy(long lagMs) {
    Source sender = new Source(world, "shop", "shop", 0);
    sender.sendWatermarks(lagMs);
    world.scheduler.every(
        100,
        () -> {
          if (sending.get()) {
            sender.send(8, 20);
          }
        });
    world.scheduler.runFor(3 * WINDOW_MS);
  }

  private void beginPauses() {
    world.scheduler.every(
        WINDOW_MS, () -> world.hosts.forEach(host -> host.groupsHang.lastFor(PAUSE_MS)));
    world.scheduler.runFor(2 * WINDOW_MS);
  }

  /** Some meet a pause and wait for the clients' next tries. Of only ten, half may by chance. */
  private void assertMostResultsArePromptAfter90Seconds() {
    world.scheduler.runFor(90_000);
    assertThat(resultsWithin(world, 50 * WINDOW_MS))
        .extracting(Model.Published::lateMs)
        .filteredOn(ms -> ms <= PROMPT_MS)
        .hasSizeGreaterThanOrEqualTo(30);
  }
}
