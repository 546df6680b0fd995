package dev.magpie.lab.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Four shards in two groups, and a result for window 7. */
class GroupReplayTest {
  private static final Layout LAYOUT = new Layout(1000, 4, 1, 2);

  @Test
  void countsWhatWasPlacedInTheWindow() {
    GroupReplay replay = replayOfGroupZero();
    replay.accept(
        saved(0, new OpenWindows(7, 8), in(0, 7000), in(0, 8000), in(1, 10), in(1, 9000)));
    replay.accept(saved(1, new OpenWindows(8, 9), in(0, 7999)));
    assertThat(replay.violations()).isEmpty();
    assertThat(replay.tally().events()).isEqualTo(3);
    assertThat(replay.tally().redatedEvents()).isEqualTo(2);
  }

  @Test
  void leavesMissingShardsOut() {
    GroupReplay replay = replayOfGroupZero(1);
    replay.accept(saved(0, OpenWindows.ALL, in(0, 7000), in(1, 7000), in(1, 7001)));
    assertThat(replay.tally().events()).isEqualTo(1);
    assertThat(replay.isIncluded()).isTrue();
    assertThat(replayOfGroupZero(0, 2, 3).isIncluded()).isTrue();
    assertThat(replayOfGroupZero(0, 1).isIncluded()).isFalse();
  }

  @Test
  void namesAnEventInTheWrongGroupAndABatchSavedTwice() {
    GroupReplay replay = replayOfGroupZero();
    replay.accept(saved(0, OpenWindows.ALL, in(2, 7000)));
    replay.accept(saved(0, OpenWindows.ALL, in(0, 7000)));
    assertThat(replay.violations())
        .satisfiesExactly(
            first -> assertThat(first).contains("an event of shard 2"),
            second -> assertThat(second).endsWith("twice"));
  }

  @Test
  void aMendedBatchMayUseTheNumberOfOneThatWasRefused() {
    GroupReplay replay = replayOfGroupZero();
    replay.accept(saved(0, OpenWindows.ALL));
    replay.accept(saved(0, OpenWindows.ALL, in(0, 7000)));
    assertThat(replay.violations()).isEmpty();

    replay.accept(saved(0, OpenWindows.ALL, in(0, 7000)));
    assertThat(replay.violations()).singleElement().asString().endsWith("twice");
  }

  /** The new spans of a regrouped retry are saved under the name of its first span. */
  @Test
  void batchesOfSpansMayShareAName() {
    GroupReplay replay = replayOfGroupZero();
    BatchId name = Fingerprint.toId("api", new byte[Fingerprint.BYTES]);
    replay.accept(new SavedBatch(OpenWindows.ALL, Batch.of(name, List.of(in(0, 7000)))));
    replay.accept(new SavedBatch(OpenWindows.ALL, Batch.of(name, List.of(in(0, 7001)))));
    assertThat(replay.violations()).isEmpty();
    assertThat(replay.tally().events()).isEqualTo(2);
  }

  private static GroupReplay replayOfGroupZero(Integer... missing) {
    WindowResult.Tree tree = new WindowResult.Tree("flat", 1);
    WindowResult.Fold fold = new WindowResult.Fold(tree, tree);
    return new GroupReplay(
        LAYOUT,
        0,
        new WindowResult(
            7,
            7000,
            8000,
            "",
            List.of(missing),
            false,
            0,
            0,
            0,
            0,
            null,
            List.of(),
            0,
            List.of(),
            fold));
  }

  private static SavedBatch saved(long sequence, OpenWindows open, Event... events) {
    return new SavedBatch(open, Batch.of(new BatchId("api", "s", sequence), List.of(events)));
  }

  private static Event in(int shard, long timeMs) {
    return IntStream.range(0, 1000)
        .mapToObj(i -> new Event(timeMs, "m" + i, "eu", 1))
        .filter(event -> LAYOUT.shardOf("api", event.merchant()) == shard)
        .findFirst()
        .orElseThrow();
  }
}
