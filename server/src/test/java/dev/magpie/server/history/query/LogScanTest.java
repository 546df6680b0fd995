package dev.magpie.server.history.query;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Version;
import dev.magpie.server.group.entry.Entries;
import dev.magpie.server.group.entry.LiveList;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.history.replay.WindowEntries;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.QuerySummary;
import dev.magpie.summary.Stage;
import dev.magpie.summary.counter.TopKeys;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scans of a log with far more merchants than a summary keeps, against many lists of names. */
class LogScanTest {
  private static final Layout LAYOUT = Layout.of(1000, 1, 1);
  private static final FoldSettings SETTINGS = FoldSettings.of(1, 1);
  private static final int WINDOWS = 6;
  private static final int BATCHES_PER_WINDOW = 5;
  private static final int ENTRIES_PER_WINDOW = BATCHES_PER_WINDOW + 2;
  private static final List<byte[]> LOG = new ArrayList<>();
  private static final List<Event> EVENTS = new ArrayList<>();

  private int reads;

  @BeforeAll
  static void writeLog() {
    Random random = new Random(1);
    LiveLists lists = LiveLists.NONE;
    for (int index = 0; index < WINDOWS * BATCHES_PER_WINDOW; index++) {
      long window = index / BATCHES_PER_WINDOW;
      OpenWindows open = new OpenWindows(window, window);
      if (index % BATCHES_PER_WINDOW % 3 == 0) {
        lists = listFrom(index);
        LOG.add(Entries.stating(open, lists).toBytes());
      }
      List<Event> events = Stream.generate(() -> eventIn(window, random)).limit(5000).toList();
      EVENTS.addAll(events);
      Batch batch = Batch.of(new BatchId("api", "s", index), events);
      LOG.add(Entries.of(Version.FORMAT, open, List.of(batch), lists).toBytes());
    }
  }

  /** Each such list gives the merchants other ranks, and leaves other busy ones out. */
  private static LiveLists listFrom(int first) {
    List<String> names = IntStream.range(first, first + 1000).mapToObj(i -> "m" + i).toList();
    NameList list = NameList.of(1 + first, List.of("r1", "r2"), names, List.of());
    return new LiveLists(List.of(new LiveList("", list)));
  }

  private static Event eventIn(long window, Random random) {
    return new Event(
        LAYOUT.startOf(window),
        "m" + (long) Math.exp(16 * random.nextDouble()),
        "r" + random.nextInt(40),
        random.nextInt(1_000_000));
  }

  @Test
  void scansThatEndEarlyForMemoryAddUpToTrueBounds() {
    List<QuerySummary> parts = new ArrayList<>();
    for (long from = 0; from < WINDOWS; ) {
      Scans.Part part = scan(from, EventFilter.ALL, 1 << 20, () -> true).join();
      parts.add(QuerySummary.fromBytes(part.summary()));
      from = part.to() + 1;
    }
    QuerySummary root = QuerySummary.fold(parts, SETTINGS, Stage.ROOT);

    assertThat(parts).hasSizeGreaterThan(1);
    assertThat(root.events()).isEqualTo(EVENTS.size());
    Map<String, Long> counts = new HashMap<>();
    EVENTS.forEach(event -> counts.merge(event.merchant(), 1L, Long::sum));
    TopKeys top = root.topMerchants(3000);
    assertThat(top.entries())
        .anyMatch(line -> line.lower() < line.upper())
        .allSatisfy(
            line -> assertThat(counts.remove(line.name())).isBetween(line.lower(), line.upper()));
    assertThat(Collections.max(counts.values())).isLessThanOrEqualTo(top.unlistedUpper());
    long[] sorted = EVENTS.stream().mapToLong(Event::latencyUs).sorted().toArray();
    var p99 = root.visitRegions((name, region) -> {}).quantile(0.99);
    assertThat(sorted[sorted.length / 100 * 99 - 1]).isBetween(p99.lower(), p99.upper());
  }

  @ParameterizedTest
  @ValueSource(strings = {"m1", "m11", "m900", "m"})
  void aMerchantIsFoundWhetherItIsListedOrSpelt(String merchant) {
    EventFilter filter = new EventFilter(null, merchant, null, null, null);

    Scans.Part part = scan(0, filter, Long.MAX_VALUE, () -> true).join();

    assertThat(QuerySummary.fromBytes(part.summary()).events())
        .isEqualTo(EVENTS.stream().filter(event -> event.merchant().equals(merchant)).count());
  }

  @Test
  void aScanThatNobodyWantsReadsNoFurther() {
    assertThat(scan(0, EventFilter.ALL, Long.MAX_VALUE, () -> reads < 3))
        .isCompletedExceptionally();
    assertThat(reads).isEqualTo(3);
  }

  private CompletableFuture<Scans.Part> scan(
      long from, EventFilter filter, long heapBytes, BooleanSupplier isWanted) {
    return new LogScan(
            new WindowEntries(0, from, WINDOWS - 1, from * ENTRIES_PER_WINDOW, LOG.size()),
            index -> {
              reads++;
              return completedFuture(List.of(LOG.get((int) index)));
            },
            new EntryTally(
                filter,
                LAYOUT,
                SETTINGS,
                new Windows(from, WINDOWS - 1),
                new Windows(from, WINDOWS - 1)),
            Runnable::run,
            new QueryMemory(heapBytes).newCharge(),
            isWanted)
        .run();
  }
}
