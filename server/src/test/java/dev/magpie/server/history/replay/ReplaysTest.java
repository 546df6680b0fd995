package dev.magpie.server.history.replay;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.Version;
import dev.magpie.server.group.entry.Entries;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LiveList;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.retention.Stamp;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongConsumer;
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
            new FilteredBatches(null, false, bytes -> {}),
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

  @Test
  void theBatchesOfOneEntryAreMadeOneByOneAndEachAfterItsMemoryIsGranted() {
    List<Labels> tuples =
        IntStream.range(0, 380)
            .mapToObj(
                i ->
                    Labels.of(
                        Map.of(
                            "a",
                            "%0120d".formatted(i),
                            "b",
                            "b".repeat(128),
                            "c",
                            "c".repeat(128),
                            "d",
                            "d".repeat(100))))
            .toList();
    NameList list = NameList.of(1, List.of(), List.of(), tuples);
    List<Event> events =
        tuples.stream().map(tuple -> new Event(0, "m", "r", 1).describedBy(tuple, null)).toList();
    List<Batch> batches =
        IntStream.range(0, 100)
            .mapToObj(i -> Batch.of(new BatchId("s", "t", i), events).encodedAgainst(list))
            .toList();
    LiveLists lists = new LiveLists(List.of(new LiveList("", list)));
    Queue<List<GroupEntry>> reads =
        new ArrayDeque<>(
            List.of(
                List.of(
                    Entries.stating(OpenWindows.ALL, lists),
                    Entries.of(Version.FORMAT, OpenWindows.ALL, batches, lists)),
                List.of()));
    List<Long> asked = new ArrayList<>();
    LongConsumer refusingOnce =
        bytes -> {
          asked.add(bytes);
          if (asked.size() == 4) {
            throw Refusal.overloaded("no room");
          }
        };
    Replays.Reading steps =
        new Replays.Reading(
            () -> completedFuture(reads.remove()),
            new FilteredBatches(null, true, refusingOnce),
            Runnable::run);

    List<SavedBatch> all = new ArrayList<>(steps.next().join());
    assertThat(all).hasSize(2);
    assertThat(steps.next()).isCompletedExceptionally();
    for (List<SavedBatch> step = steps.next().join(); !step.isEmpty(); step = steps.next().join()) {
      all.addAll(step);
      assertThat(step).hasSizeLessThan(4);
    }

    assertThat(all)
        .map(saved -> saved.batch().id())
        .isEqualTo(batches.stream().map(Batch::id).toList());
    assertThat(all).allMatch(saved -> saved.batch().events().equals(events));
  }
}
