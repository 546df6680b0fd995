package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Version;
import dev.magpie.server.Spans;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Logs that hold several forms and formats. The model decodes each entry, and judges all reads. */
@Tag("slow")
@Execution(ExecutionMode.CONCURRENT)
class LoggedFormatScenariosTest {
  private static final long WINDOW_MS = 1000;

  private static Simulation started(long seed, Layout layout, int format) {
    Seeds.silenceNodes();
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 500, 8000, Scenario.HOUR_MS);
    Simulation world =
        new Simulation(new Scheduler(seed, line -> {}), new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(host -> host.format = format);
    world.hosts.forEach(world::start);
    world.demandRecovery();
    return world;
  }

  /**
   * Nodes learn of the finalizing one by one, amid random faults. The sources retry their batches
   * in other forms.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void everyBatchCountsOnceThoughTheFormatRisesAmidFaults(long seed) {
    boolean rowsSpanGroups = seed % 2 == 0;
    Simulation world =
        started(seed, new Layout(WINDOW_MS, 4, 2, rowsSpanGroups ? 4 : 2), Version.PREVIOUS_FORMAT);
    for (int i = 0; i < 4; i++) {
      world.addSource(100, 0);
    }
    long finalizedMs = world.scheduler.between(2000, 6000);
    for (Host host : world.hosts) {
      world.scheduler.after(
          finalizedMs + world.scheduler.between(0, 300), () -> host.format = Version.FORMAT);
    }
    new Nemesis(world).rage(8000);
    world.demandRecovery();

    assertThat(world.model.lastWindowOfFormat11)
        .isBetween(world.model.firstWindow, world.model.latest() - 1);
  }

  /** Among the faults are full disks, on which lists lapse. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void batchesThatUseListsCountOnceThroughRandomFaults(long seed) {
    Simulation world = started(seed, new Layout(WINDOW_MS, 4, 2, 2), Version.FORMAT);
    world.addSource(100, 0);
    List<ListedSender> senders =
        List.of(new ListedSender(world, "a", 0), new ListedSender(world, "a", 1));
    world.scheduler.runFor(6 * WINDOW_MS);
    assertThat(senders).allMatch(sender -> sender.savedWithList > 0);

    world.scheduler.after(3000, () -> senders.forEach(sender -> sender.shiftTo(100)));
    new Nemesis(world).rage(10_000);
    senders.forEach(sender -> sender.eventsInBatch = 0);
    world.demandRecovery();
    world.scheduler.runFor(2 * WINDOW_MS);
    assertThat(senders).allMatch(ListedSender::isAnswered);
  }

  /**
   * Such spans begin a run, so the lists are logged again just before them. A retry is looked for
   * in the entry that the owner has noted, once its cache has let that go.
   */
  @Test
  void spansThatAreDatedAheadAreFoundAgainInALogWithLists() {
    Simulation world = started(1, new Layout(WINDOW_MS, 1, 1, 1), Version.FORMAT);
    List.of(0, 1).forEach(number -> new ListedSender(world, "a", number));
    world.scheduler.runFor(5 * WINDOW_MS);
    assertThat(world.model.listsFor(ListedSender.SOURCE)).isNotEmpty();
    List<Batch> exports = new ArrayList<>();
    List<Receipt> receipts = new ArrayList<>();
    for (int i = 0; i < 20; i++) {
      Event event = new Event(world.scheduler.timeOfDayMs() + WINDOW_MS, "m", "eu", 1);
      Batch export = Spans.batchOf("otlp", 10L * i, Collections.nCopies(10, event));
      world.model.sendSpans(export);
      exports.add(export);
      world.calls.askAny(core -> core.ingest().save(export), receipts::add, refusal -> {});
      world.scheduler.runFor(WINDOW_MS / 5);
    }
    world.scheduler.runFor(11_000);

    for (Batch export : exports) {
      world.calls.askAny(core -> core.ingest().save(export), receipts::add, refusal -> {});
    }
    world.scheduler.runFor(WINDOW_MS);
    assertThat(receipts).hasSize(2 * exports.size());
    assertThat(world.model.listsEver).hasSize(1);
  }
}
