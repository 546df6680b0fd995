package dev.magpie.server.pipeline.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.pipeline.shard.RefusalReports.Refusals;
import dev.magpie.server.pipeline.shard.RefusalReports.Sender;
import dev.magpie.server.pipeline.shard.session.Senders;
import dev.magpie.server.pipeline.shard.session.Sessions;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A node has refused two batches of a sender with watermarks, and another has saved both. */
class RefusedEventsTest {
  private static final Layout LAYOUT = new Layout(2000, 1, 1, 1);

  private final Sessions sessions =
      new Sessions(new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000), 1 << 20);
  private final RefusedEvents refused = new RefusedEvents();
  private long window = 1000;
  private long sequence;

  @BeforeEach
  void refuseTwoBatchesThatAreThenSaved() {
    BatchId first = new BatchId("api", "s", 0);
    refused.note("n1", new Refusals(new Sender("", "api"), first, false, LAYOUT.endOf(window), 2));
    for (int i = 0; i < 2; i++) {
      send(LAYOUT.endOf(window));
      seal();
    }
  }

  @Test
  void noWindowLacksThemWhileTheSenderGoesOn() {
    for (int i = 0; i < 10; i++) {
      send(LAYOUT.endOf(window));
      assertThat(lacked()).isEmpty();
      seal();
    }
  }

  @Test
  @ExpectedToFail(
      value = "Only a live session settles a refusal of several batches",
      withExceptions = AssertionError.class)
  void noWindowLacksThemAfterTheSenderHasLeft() {
    send(Long.MAX_VALUE);
    for (int i = 0; i < 10; i++) {
      assertThat(lacked()).as("%s windows after it left", i).isEmpty();
      seal();
    }
  }

  private void send(long watermarkMs) {
    Event event = new Event(LAYOUT.endOf(window) - 1, "m", "eu", 1);
    Batch batch =
        Batch.of(new BatchId("api", "s", sequence++), List.of(event)).withWatermark(watermarkMs);
    OpenWindows open = new OpenWindows(window, window + 1);
    sessions.add(batch, open);
    sessions.senders().noteSaved(batch, open, LAYOUT.endOf(window));
  }

  private Map<String, Double> lacked() {
    return refused.lackedFrom(LAYOUT.startOf(window), sessions, Set.of());
  }

  private void seal() {
    Senders senders = sessions.senders();
    senders.roster().enter(senders.laggardsAt(window), window);
    senders.roster().noteSeal(window, window + 1, LAYOUT.endOf(window) + 500);
    sessions.age(++window);
  }
}
