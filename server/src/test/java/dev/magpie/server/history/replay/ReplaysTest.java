package dev.magpie.server.history.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.entry.Entries;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.retention.Stamp;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplaysTest {
  @Test
  void entriesThatAreSmallOnlyAsColumnsBecomeBatchesOneByOne() {
    GroupEntry checkpoint =
        new GroupEntry(
            GroupEntry.Kind.CHECKPOINT_END,
            OpenWindows.ALL,
            0,
            0,
            Stamp.NONE,
            0,
            SourcesBehind.NONE,
            List.of());
    List<GroupEntry> entries = IntStream.range(0, 20).mapToObj(ReplaysTest::ofOneLongName).toList();
    Queue<List<GroupEntry>> reads =
        new ArrayDeque<>(List.of(List.of(checkpoint), entries, List.of()));
    Replays.Reading steps =
        new Replays.Reading(
            () -> completedFuture(reads.remove()),
            FilteredBatches.unfiltered(false),
            Runnable::run);

    for (long sequence = 0; sequence < 20; sequence++) {
      assertThat(steps.next().join())
          .map(saved -> saved.batch().id().sequence())
          .containsExactly(sequence);
    }
    assertThat(steps.next().join()).isEmpty();
  }

  private static GroupEntry ofOneLongName(int sequence) {
    List<Event> events = Collections.nCopies(10_000, new Event(0, "m".repeat(128), "r", 1));
    Batch batch = Batch.of(new BatchId("s", "t", sequence), events);
    return Entries.of(OpenWindows.ALL, List.of(batch));
  }
}
