package dev.magpie.server.group.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.entry.BatchItems;
import dev.magpie.server.group.entry.Entries;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.GroupFold;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.counter.CountQueue;
import java.lang.ref.WeakReference;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WindowRecorderTest {
  /** A group is one row, several rows, and a part of a row. */
  @ParameterizedTest
  @CsvSource({"4, 4, 34", "8, 2, 34", "1, 3, 34", "4, 4, 24", "1, 3, 24"})
  void theOwnerAndAReplayPutEachEventWhereTheLayoutSays(int spread, int groups, int latencyBits) {
    Layout layout = new Layout(1000, 16, spread, groups);
    FoldSettings settings = FoldSettings.of(16, spread);
    OpenWindows open = new OpenWindows(5, 6);
    WindowRecorder owner = new WindowRecorder(layout, settings, 1, 5);
    WindowRecorder replay = new WindowRecorder(layout, settings, 1, 5);
    List<ShardRecorder> oneByOne =
        IntStream.range(layout.firstShardOf(1), layout.firstShardOf(2))
            .mapToObj(shard -> new ShardRecorder(settings, shard))
            .toList();
    GroupFold group = new GroupFold(oneByOne, settings);
    List<CountQueue> counts = oneByOne.stream().map(ShardRecorder::newCountQueue).toList();
    Random random = new Random(1);
    long redated = 0;
    for (int entry = 0; entry < 30; entry++) {
      List<Batch> batches = new ArrayList<>();
      for (int sender = 0; sender < 40; sender++) {
        String source = "s" + sender;
        List<Event> events = new ArrayList<>();
        long fromMs = random.nextLong(4700, 7200);
        for (int left = random.nextInt(1000); left > 0; left--) {
          String merchant = "m" + random.nextInt(1 << random.nextInt(11));
          String region = "r" + random.nextInt(1 << random.nextInt(3));
          long latencyUs = random.nextLong(1L << random.nextInt(latencyBits));
          long timeMs = fromMs + random.nextInt(300);
          int shard = layout.shardOf(source, merchant);
          if (layout.groupOf(shard) == 1) {
            events.add(new Event(timeMs, merchant, region, latencyUs));
            if (layout.windowOf(timeMs) != 6) {
              counts
                  .get(shard - layout.firstShardOf(1))
                  .add(merchant.getBytes(StandardCharsets.UTF_8), 0, merchant.length(), 1);
              group.region(region).add(latencyUs);
              redated += layout.windowOf(timeMs) == 5 ? 0 : 1;
            }
          }
        }
        batches.add(Batch.of(new BatchId(source, "t", entry), events));
      }
      add(batches, open, owner, replay);
    }

    counts.forEach(CountQueue::release);
    byte[] expected = group.seal(5, region -> {}).toBytes();
    for (WindowPart part : List.of(owner.seal(), replay.seal())) {
      assertThat(part.summaries().toBytes()).isEqualTo(expected);
      assertThat(part.counts().redated()).isEqualTo(redated);
    }
  }

  /** The tables overflow, so the order in which counts reach them shows in the part. */
  @Test
  void anOwnerThatIsMeasuredAtAnyTimeMakesTheSamePartAsAReplay() {
    Layout layout = new Layout(10_000, 2, 1, 1);
    WindowRecorder owner = new WindowRecorder(layout, FoldSettings.of(2, 1), 0, 0);
    WindowRecorder replay = new WindowRecorder(layout, FoldSettings.of(2, 1), 0, 0);
    OpenWindows open = new OpenWindows(0, 1);
    Random random = new Random(2);
    for (int entry = 0; entry < 100; entry++) {
      List<Event> events =
          IntStream.range(0, 2000)
              .mapToObj(i -> new Event(0, "m" + random.nextInt(1 << random.nextInt(24)), "r", i))
              .toList();
      List<Batch> batches = List.of(Batch.of(new BatchId("s", "t", entry), events));
      add(batches, open, owner, replay);
      if (random.nextBoolean()) {
        owner.measure();
      }
    }

    assertThat(owner.seal().toBytes()).isEqualTo(replay.seal().toBytes());
  }

  @Test
  void entriesThatListManyRegionsForOneEventDoNotPileUp() {
    ByteSink bytes = new ByteSink(0).unsigned(1).text("s").text("t").unsigned(0).unsigned(0);
    bytes.unsigned(1000);
    for (int region = 0; region < 1000; region++) {
      bytes.text("%0128d".formatted(region));
    }
    bytes.unsigned(1).text("m").unsigned(0).signed(0).unsigned(5);
    Batch batch = Batch.parse(bytes.toBytes());
    WindowRecorder recorder =
        new WindowRecorder(new Layout(10_000, 1, 1, 1), FoldSettings.of(1, 1), 0, 0);

    List<WeakReference<List<String>>> entries = new ArrayList<>();
    for (int i = 0; i < 400; i++) {
      GroupEntry entry = Entries.of(new OpenWindows(0, 1), List.of(batch));
      List<LoggedBatch> logged = Entries.batchesOf(entry);
      entries.add(new WeakReference<>(logged.get(0).regions()));
      recorder.add(entry, logged);
    }
    System.gc();

    assertThat(entries.stream().filter(entry -> entry.get() != null).count()).isLessThan(50);
    assertThat(recorder.seal().summaries().events()).isEqualTo(400);
  }

  private static void add(
      List<Batch> batches, OpenWindows open, WindowRecorder owner, WindowRecorder replay) {
    GroupEntry entry = Entries.of(open, batches);
    List<LoggedBatch> logged = new ArrayList<>();
    BatchItems.of(batches, LiveLists.NONE, List.of(), logged);
    owner.add(entry, logged);
    replay.add(entry, Entries.batchesOf(GroupEntry.parse(entry.toBytes())));
  }
}
