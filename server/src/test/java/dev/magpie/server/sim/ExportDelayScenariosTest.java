package dev.magpie.server.sim;

import static dev.magpie.server.sim.Scenario.PROMPT_MS;
import static dev.magpie.server.sim.Scenario.assertCompleteFor;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Receipt;
import dev.magpie.server.Spans;
import dev.magpie.server.api.otlp.AttributeDecider;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A service exports its spans after five seconds, as OpenTelemetry's SDKs do by default. The other
 * senders of its group use watermarks, which alone would close each window at its end.
 */
@Tag("slow")
class ExportDelayScenariosTest {
  private static final long EXPORT_DELAY_MS = 5000;

  private final Scheduler dice = new Scheduler(1, line -> {});
  private final Simulation world = new Simulation(dice, Plan.of(3, 10_000, 8000));
  private final List<Receipt> receipts = new ArrayList<>();

  @BeforeEach
  void start() {
    Seeds.silenceNodes();
    world.hosts.forEach(host -> host.tell(world.plan));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    for (int i = 0; i < 4; i++) {
      new SteadySender(world, i, new SteadySender.Habits(true, true, false, 100, false));
    }
    dice.runFor(20_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {700, 41_000})
  void everySpanCountsInItsOwnWindow(long gapMs) {
    export(0, new Event(dice.timeOfDayMs(), "m", "eu", 1));
    int spans = 12;
    for (int id = 1; id < spans; id++) {
      assertCompleteFor(world, gapMs, 6000 + PROMPT_MS);
      Event event = new Event(dice.timeOfDayMs(), "m", "eu", 1);
      int spanId = id;
      dice.after(EXPORT_DELAY_MS, () -> export(spanId, event));
    }
    assertCompleteFor(world, 20_000, 6000 + PROMPT_MS);

    assertThat(receipts).hasSize(spans);
    assertThat(world.model.published()).allMatch(one -> one.result().redatedEvents() == 0);
  }

  @Test
  void aSpanAfterHoursWithoutAnyCountsInItsOwnWindow() {
    pretendTheLastSpanCame(23 * Scenario.HOUR_MS);
    dice.runFor(Math.floorMod(-1000 - dice.timeOfDayMs(), 10_000));

    Event event = new Event(dice.timeOfDayMs(), "m", "eu", 1);
    dice.after(EXPORT_DELAY_MS, () -> export(0, event));
    assertCompleteFor(world, 30_000, 6000 + PROMPT_MS);

    assertThat(receipts).hasSize(1);
    assertThat(world.model.published()).allMatch(one -> one.result().redatedEvents() == 0);
  }

  @Test
  void resultsArePromptAgainADayAfterTheLastSpan() {
    pretendTheLastSpanCame(24 * Scenario.HOUR_MS - 20_000);
    dice.runFor(30_000);

    assertCompleteFor(world, 20_000, PROMPT_MS);
  }

  private void pretendTheLastSpanCame(long agoMs) {
    AttributeSchedule schedule =
        AttributeSchedule.NONE.extended(dice.timeOfDayMs() - agoMs, SpanAttributes.DEFAULT.keys());
    world.metadata.amend(guidance -> guidance.withSpanAttributes(schedule));
    dice.runFor(1000);
  }

  /** As the route does it. */
  private void export(long id, Event event) {
    Batch batch = Spans.batchOf("quiet", id, List.of(event));
    world.model.sendSpans(batch);
    world.calls.askAny(
        core -> {
          AttributeDecider attributes = core.spanAttributes();
          return attributes
              .confirm(attributes.proposal(), batch.latestMs())
              .thenCompose(confirmed -> core.ingest().save(batch));
        },
        receipts::add,
        refusal -> {});
  }
}
