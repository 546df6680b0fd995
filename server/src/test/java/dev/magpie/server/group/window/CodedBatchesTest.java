package dev.magpie.server.group.window;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.CodedEvents;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.retention.Stamp;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.GroupFold;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.ShardRecorder;
import dev.magpie.summary.ShardTable;
import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.suspect.Outcomes;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SuspectRecorder;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.openjdk.jol.info.GraphLayout;

/** Batches that are coded against lists, or against none, on their way into a window's part. */
class CodedBatchesTest {
  private static final long WINDOW = 5;
  private static final long SLOW_US = 30_000;
  private static final GroupEntry ENTRY =
      new GroupEntry(
          GroupEntry.Kind.BATCHES,
          new OpenWindows(WINDOW, WINDOW + 1),
          WINDOW + 1,
          0,
          Stamp.NONE,
          0,
          SourcesBehind.NONE,
          List.of());

  static {
    // Without this, the fields of records cannot be measured.
    System.setProperty("jol.magicFieldOffset", "true");
  }

  /** The same events, one at a time and by name. */
  private static final class OneByOne {
    final Layout layout;
    final int group;
    final GroupFold fold;
    final List<CountQueue> counts;
    final SuspectRecorder suspects = new SuspectRecorder();
    final LateEvents.Recorder late;
    final Map<String, Long> failures = new TreeMap<>();
    long redated;

    OneByOne(Layout layout, FoldSettings settings, int group) {
      this.layout = layout;
      this.group = group;
      List<ShardRecorder> shards =
          IntStream.range(layout.firstShardOf(group), layout.firstShardOf(group + 1))
              .mapToObj(shard -> new ShardRecorder(settings, shard))
              .toList();
      fold = new GroupFold(shards, settings);
      counts = shards.stream().map(ShardRecorder::newCountQueue).toList();
      late = new LateEvents.Recorder(WINDOW, layout.windowMs());
    }

    void add(String source, Event event) {
      byte[] name = event.merchant().getBytes(UTF_8);
      int shard = layout.shardOf(source, event.merchant()) - layout.firstShardOf(group);
      counts.get(shard).add(name, 0, name.length, 1);
      fold.region(event.region()).add(event.latencyUs());
      if (suspects.limitOf(event.region()) == SuspectRecorder.UNSET) {
        suspects.setLimit(event.region(), slowUsIn(event.region()));
      }
      boolean slow = event.latencyUs() > slowUsIn(event.region());
      if (slow) {
        suspects.addMerchant(Kind.SLOW, name, 0, name.length);
      }
      if (event.failed()) {
        suspects.addMerchant(Kind.FAILED, name, 0, name.length);
        failures.merge(event.region(), 1L, Long::sum);
      }
      suspects.addSource(
          source,
          !layout.spansGroups(layout.rowStartOf(source)),
          new Outcomes(1, slow ? 1 : 0, event.failed() ? 1 : 0));
      long own = layout.windowOf(event.timeMs());
      redated += own == WINDOW ? 0 : 1;
      if (own != WINDOW && late.add(own)) {
        late.name(own, event.merchant());
      }
    }
  }

  /** A group is one row, two rows, too many rows to pin a list, and a part of a row. */
  @ParameterizedTest
  @CsvSource({"4, 4, 3", "4, 2, 3", "16, 2, 3", "1, 3, 3", "4, 4, 40"})
  void thePartIsThatOfTheSameEventsOneByOne(int spread, int groups, int listCount) {
    Layout layout = new Layout(1000, 16, spread, groups);
    FoldSettings settings = FoldSettings.of(16, spread);
    WindowRecorder recorder = new WindowRecorder(layout, settings, 1, WINDOW);
    OneByOne oracle = new OneByOne(layout, settings, 1);
    Random random = new Random(spread + groups);
    List<NameList> lists = new ArrayList<>(List.of(NameList.NONE));
    for (int sequence = 0; sequence < 1200; sequence++) {
      if (sequence > 20 && lists.size() <= listCount && random.nextInt(10) == 0) {
        lists.add(listOf(lists.size(), 1 << random.nextInt(10), 1000, random));
      }
      String source = "s" + random.nextInt(40);
      long fromMs = random.nextLong(4700, 7200);
      int longestBits = random.nextInt(20) == 0 ? 41 : 20;
      List<Event> events = new ArrayList<>();
      int counted = 0;
      for (int left = random.nextInt(1000); left > 0; left--) {
        Event event =
            new Event(
                fromMs + random.nextInt(300),
                "m" + random.nextInt(1 << random.nextInt(11)),
                "r" + random.nextInt(1 << random.nextInt(3)),
                random.nextInt(30) == 0
                    ? random.nextLong(1L << random.nextInt(longestBits))
                    : (long) (9000 * Math.exp(random.nextGaussian())),
                random.nextInt(50) == 0);
        if (layout.groupOf(layout.shardOf(source, event.merchant())) == 1) {
          events.add(event);
          if (layout.windowOf(event.timeMs()) != WINDOW + 1) {
            oracle.add(source, event);
            counted++;
          }
        }
      }
      Batch batch = Batch.of(new BatchId(source, "t", sequence), events);
      assertThat(add(recorder, batch, lists.get(random.nextInt(lists.size())))).isEqualTo(counted);
    }

    oracle.counts.forEach(CountQueue::release);
    WindowPart part = recorder.seal();
    assertThat(part.summaries().toBytes())
        .isEqualTo(oracle.fold.seal(WINDOW, region -> {}).toBytes());
    assertThat(part.suspects().toBytes()).isEqualTo(oracle.suspects.summarize().toBytes());
    assertThat(part.counts().failures().byRegion()).isEqualTo(oracle.failures);
    assertThat(part.counts().redated()).isEqualTo(oracle.redated).isPositive();
    assertThat(part.late()).usingRecursiveComparison().isEqualTo(oracle.late.summarize());
  }

  /** The tables overflow, so the order in which counts reach them shows in the part. */
  @Test
  void listedMerchantsStayExactInAFloodAndAReplayMakesTheSamePart() {
    Layout layout = new Layout(1000, 2, 1, 1);
    WindowRecorder owner = new WindowRecorder(layout, FoldSettings.of(2, 1), 0, WINDOW);
    WindowRecorder replay = new WindowRecorder(layout, FoldSettings.of(2, 1), 0, WINDOW);
    Random random = new Random(2);
    List<NameList> lists =
        List.of(NameList.NONE, listOf(1, 3000, 4000, random), listOf(2, 3000, 4000, random));
    Map<String, Long> truth = new HashMap<>();
    for (int sequence = 0; sequence < 150; sequence++) {
      List<Event> events = new ArrayList<>();
      for (int i = 0; i < 2000; i++) {
        // The listed merchants come only when the tables have long been full.
        boolean isNew = sequence < 30 || random.nextInt(10) < 7;
        String merchant = isNew ? "new-" + sequence + "-" + i : "m" + random.nextInt(4000);
        events.add(new Event(5000, merchant, "r0", random.nextInt(100_000), i % 9 == 0));
        truth.merge(merchant, 1L, Long::sum);
      }
      Batch batch = Batch.of(new BatchId("s", "t", sequence), events);
      NameList list = lists.get(sequence % 3);
      add(owner, batch, list);
      add(replay, batch, list.id() == 0 ? list : NameList.parse(list.toBytes()));
      if (random.nextBoolean()) {
        owner.measure();
      }
      if (sequence == 100) {
        owner.growthOf(batch, ENTRY.open());
        owner.preview();
      }
      if (sequence % 70 == 2) {
        assertThat(sizeOf(owner)).isLessThanOrEqualTo(owner.heapBytes());
        assertThat(sizeOf(replay)).isLessThanOrEqualTo(replay.heapBytes());
      }
    }

    owner.measure();
    WindowPart part = owner.seal();
    assertThat(replay.seal().toBytes()).isEqualTo(part.toBytes());
    assertThat(sizeOf(List.of(part, owner))).isLessThanOrEqualTo(owner.heapBytes());
    assertThat(sizeOf(owner.tables()))
        .isLessThanOrEqualTo(owner.tables().stream().mapToLong(ShardTable::heapBytes).sum());
    int listed = 0;
    for (KeyCount line : part.summaries().answer(100).top()) {
      long count = truth.getOrDefault(new String(line.key(), UTF_8), 0L);
      assertThat(count).isBetween(line.lower(), line.upper());
      if (lists.stream().anyMatch(list -> list.find(line.key(), 0, line.key().length) >= 0)) {
        assertThat(line.lower()).isEqualTo(line.upper());
        listed++;
      }
    }
    assertThat(listed).isGreaterThan(80);
  }

  private static long slowUsIn(String region) {
    return region.equals("r1") ? 1L << 35 : SLOW_US;
  }

  private static NameList listOf(long id, int size, int merchants, Random random) {
    List<String> names = new ArrayList<>();
    IntStream.range(0, merchants).forEach(i -> names.add("m" + i));
    Collections.shuffle(names, random);
    return NameList.of(id, List.of("r2", "r0"), names.subList(0, size), List.of());
  }

  private static int add(WindowRecorder recorder, Batch batch, NameList list) {
    CodedEvents coded = CodedEvents.of(batch, list);
    return recorder.add(ENTRY, LoggedBatch.of(batch, coded, list), CodedBatchesTest::slowUsIn);
  }

  private static long sizeOf(Object root) {
    return GraphLayout.parseInstance(root).totalSize();
  }
}
