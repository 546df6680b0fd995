package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Spans;
import dev.magpie.server.sim.Model.Sent;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An exporter has caught up with an outage, and then sends more spans of that time. */
class StragglerScenariosTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(new Layout(500, 1, 1, 1), "auto", "auto", 500, 8000, 600_000);

  private final Scheduler dice = new Scheduler(1, line -> {});
  private final Simulation world = new Simulation(dice, new Plan(1, 1, SETTINGS, Scenario.HOUR_MS));
  private final List<Sent> spans = new ArrayList<>();

  @BeforeEach
  void startAPunctualExporter() {
    Seeds.silenceNodes();
    world.hosts.forEach(world::start);
    world.demandRecovery();
    dice.every(50, () -> send(newSpan(100 + spans.size(), eventOfNow())));
    dice.runFor(16_000);
  }

  @Test
  void aSpanOfAClosedWindowHoldsNoLaterWindow() {
    Batch straggler = newSpan(0, eventOfNow());
    Sent span = spans.get(spans.size() - 1);
    getOverAnOutage();

    send(straggler);

    assertCompleteFor(world, 5000, PROMPT_MS);
    assertThat(span.isSaved()).isTrue();
  }

  @Test
  void aSavedSpanThatComesAgainBesideANewOneHoldsNoWindow() {
    Event old = eventOfNow();
    send(newSpan(0, old));
    getOverAnOutage();

    Event fresh = eventOfNow();
    newSpan(1, fresh);
    Sent span = spans.get(spans.size() - 1);
    send(Spans.batchOf("api", 0, List.of(old, fresh)));

    assertCompleteFor(world, 5000, PROMPT_MS);
    assertThat(span.isSaved()).isTrue();
  }

  @Test
  void anExporterThatMissesAClosedWindowHoldsNoneWithSpansThatItHasPassed() {
    sendSpansOfAnOutageAfterIt();
    send(newSpan(0, new Event(dice.timeOfDayMs() - 10_000, "m", "eu", 1)));

    dice.runFor(5000);

    assertCompleteFor(world, 3000, PROMPT_MS);
  }

  /** As a Collector does, whose retries come behind its new exports. */
  @Test
  void oneThatHasMissedNoneDoesHoldThem() {
    long window = sendSpansOfAnOutageAfterIt();

    dice.runFor(8000);

    assertThat(world.model.latest()).isLessThan(window);
  }

  /** Returns at the outage's end, and gives the window of those spans. They come for ever. */
  private long sendSpansOfAnOutageAfterIt() {
    dice.runFor(Math.floorMod(250 - dice.timeOfDayMs(), 500));
    // It is of the oldest open window, so no seal comes first and ends the exporter's punctuality.
    Event old = new Event(dice.timeOfDayMs() - 500, "m", "eu", 1);
    world.hosts.get(0).groupsHang.lastFor(3000);
    dice.runFor(3000);
    dice.every(200, () -> send(newSpan(100 + spans.size(), old)));
    return SETTINGS.layout().windowOf(old.timeMs());
  }

  /** Returns just before a window is due. */
  private void getOverAnOutage() {
    world.hosts.get(0).groupsHang.lastFor(3000);
    dice.runFor(3000 + 3000);
    assertCompleteFor(world, 1000, PROMPT_MS);
    dice.runFor(Math.floorMod(-200 - dice.timeOfDayMs(), 500));
  }

  private Event eventOfNow() {
    return new Event(dice.timeOfDayMs(), "m", "eu", 1);
  }

  private Batch newSpan(long id, Event event) {
    Batch batch = Spans.batchOf("api", id, List.of(event));
    spans.addAll(world.model.sendSpans(batch));
    return batch;
  }

  private void send(Batch batch) {
    world.calls.askAny(core -> core.ingest().save(batch), receipt -> {}, refusal -> {});
  }
}
