package dev.magpie.server.pipeline.shard.session;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Each sender is like an exporter, whose batches have no numbers. It has 100 events a second. */
class RosterTest {
  private static final Layout LAYOUT = new Layout(10_000, 1, 1, 1);
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000);

  private Sessions sessions = new Sessions(SETTINGS, 1 << 20);
  private long window = 1000;
  private long nowMs;

  @Test
  void aSenderThatStopsOwesOnlyInDoubt() {
    warmUp("api");
    send("api", 0, 4000);
    assertThat(owed()).isZero();
    doubt();
    assertThat(owed()).isCloseTo(600, withinPercentage(5));
  }

  @Test
  void aFreshBatchDoesNotHideOneThatIsStillBeingRetried() {
    warmUp("api");
    doubt();
    send("api", 0, 4000);
    send("api", 4500, 10_000);
    assertThat(owed()).isCloseTo(50, withinPercentage(5));
    send("api", 4000, 4500);
    assertThat(owed()).isZero();
  }

  @Test
  void oneWhoseNextBatchIsNotDueOwesNothing() {
    for (int i = 0; i < 5; i++) {
      send("api", -2000, 3000);
      send("api", 3000, 8000);
      doubt();
      assertThat(owed()).isZero();
      seal();
    }
  }

  @Test
  void sendersThatShareANameOweWhatTheirSumLacks() {
    String[] twenty = "otlp-1 ".repeat(20).trim().split(" ", -1);
    warmUp(twenty);
    doubt();
    for (int i = 0; i < 20; i++) {
      send("otlp-1", 0, i == 0 ? 7000 : 10_000);
    }
    assertThat(owed()).isCloseTo(300, withinPercentage(5));
  }

  @Test
  void soDoThoseForWhichThereIsNoRoom() {
    sessions.setBudget(1);
    warmUp("a", "b", "c");
    doubt();
    send("a", 0, 10_000);
    assertThat(owed()).isCloseTo(2000, withinPercentage(5));
  }

  @Test
  void aSenderThatEndedInClearTimeIsForgotten() {
    warmUp("api");
    seal();
    seal();
    doubt();
    assertThat(owed()).isZero();
  }

  @Test
  void noSilenceCountsForOverElevenMinutes() {
    warmUp("api");
    int owing = 0;
    for (int i = 0; i < 100; i++) {
      doubt();
      owing += owed() > 0 ? 1 : 0;
      seal();
    }
    assertThat(owing).isEqualTo(1 + 66);
  }

  @Test
  void theNextOwnerKnowsTheSameButNoCheckpointOfFormat9HoldsIt() {
    warmUp("api");
    doubt();
    send("api", 0, 2000);
    send("api", 2500, 9500);
    double owed = owed();
    Sessions old = new Sessions(SETTINGS, 1 << 20);
    sessions.checkpoint(9).forEach(old::load);
    List<byte[]> checkpoint = sessions.checkpoint();
    sessions = new Sessions(SETTINGS, 1 << 20);
    checkpoint.forEach(sessions::load);

    assertThat(owed()).isPositive().isEqualTo(owed);
    assertThat(old.roster().isEmpty()).isTrue();
  }

  private void warmUp(String... sources) {
    for (int i = 0; i < 4; i++) {
      for (long ms = 0; ms < 10_000; ms += 1000) {
        for (String source : sources) {
          send(source, ms, ms + 1000);
        }
      }
      seal();
    }
  }

  /** The times count from the open window's start. */
  private void send(String source, long fromMs, long endMs) {
    long startMs = LAYOUT.startOf(window);
    List<Event> events =
        LongStream.range(fromMs / 10, endMs / 10)
            .mapToObj(i -> new Event(startMs + 10 * i, "m", "eu", 1))
            .toList();
    Batch batch = Batch.of(new BatchId(source, "s", 0), events);
    nowMs = Math.max(nowMs, startMs + endMs);
    sessions.roster().noteSaved(batch, false, Coverage.Order.UNKNOWN, window, nowMs);
  }

  private void doubt() {
    sessions.roster().doubt(source -> LAYOUT.endOf(window) + Roster.BACK_OFF_MS);
  }

  private double owed() {
    return sessions
        .roster()
        .owedTo(window, List.of(), window, LAYOUT.endOf(window) + 500)
        .values()
        .stream()
        .mapToDouble(events -> events)
        .sum();
  }

  private void seal() {
    sessions.roster().noteSeal(window, window + 1, LAYOUT.endOf(window) + 500);
    window++;
  }
}
