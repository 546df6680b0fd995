package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.HOUR_MS;
import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.view.Breakdown;
import dev.magpie.summary.view.EventColumns;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import dev.magpie.summary.view.ViewSummaries;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Views over days, in the history and through a backup. */
class ViewHistoryTest {
  private static final int HOUR = 12;
  private static final long START = 500_000L * HOUR;
  private static final Selection BY_VERSION = Selection.of("version");
  private static final View DECLARED = View.of(Selection.of("version", "region"));

  private final List<MemoryCluster> clusters = new ArrayList<>();
  @TempDir Path folder;

  @AfterEach
  void close() {
    clusters.forEach(MemoryCluster::close);
  }

  @Test
  void wholeHoursOutliveTheirWindowsAndSurviveNewPublishers() throws Exception {
    MemoryCluster cluster = labelledFrom(START + 5);
    for (int i = 0; i < 6; i++) {
      publish(cluster, 9 * HOUR + 1);
      cluster.restart();
    }
    long last = cluster.next() - 1;

    assertExact(cluster, START, last, START + 5);
    assertExact(cluster, START + 2 * HOUR, last - 7, START + 5);
    assertExact(cluster, last - 20 * HOUR - 3, last - 1, START + 5);
    // Only a part of an hour whose windows have expired.
    Breakdown cut = cluster.breakdown(BY_VERSION, START + HOUR + 3, START + 3 * HOUR - 1);
    assertThat(cut.gaps())
        .containsExactly(new Gap(START + HOUR + 3, START + 2 * HOUR - 1, ShardSet.of()));
    assertThat(cut.events().lower()).isEqualTo(eventsOf(START + 2 * HOUR, START + 3 * HOUR - 1));
    assertThat(cluster.stores.logs.firstIndex("views").join()).isGreaterThan(24 * HOUR);
  }

  @Test
  void aRestoreBringsBackTheViewsAndTheirDefinitions() throws Exception {
    MemoryCluster old = labelledFrom(START + HOUR + 5);
    ViewDefinition pair = define(old, "pair");
    publish(old, 30 * HOUR);
    old.backUpTo(folder);
    long last = old.next() - 1;
    MemoryCluster heir = found(last + 1);
    publish(heir, 2);

    heir.restoreFrom(folder);

    assertExact(heir, START, last, START + HOUR + 5);
    assertExact(heir, last - 3 * HOUR - 1, last - 2, START + HOUR + 5);
    assertThat(definitionsOf(heir)).containsExactly(pair);
  }

  /** As after an upgrade, the first hours have the declared view in the old logs. */
  @Test
  void aDeclaredViewIsWholeAcrossTheStartOfItsLaneAndThroughARestore() throws Exception {
    MemoryCluster old = labelledFrom(START);
    publish(old, 2 * HOUR + 5);
    old.lanes = List.of(View.LABELS, DECLARED);
    for (int i = 0; i < 3; i++) {
      publish(old, 11 * HOUR + 1);
      old.restart();
    }
    old.backUpTo(folder);
    long last = old.next() - 1;
    MemoryCluster heir = found(last + 1);
    publish(heir, 2);
    heir.restoreFrom(folder);

    assertThat(old.stores.logs.firstIndex("views-declared").join()).isGreaterThan(5 * HOUR);
    for (MemoryCluster cluster : List.of(old, heir)) {
      assertExact(cluster, START, last, START);
      assertDeclaredIsExact(cluster, START, last);
      assertDeclaredIsExact(cluster, START + 2 * HOUR, START + 3 * HOUR - 1);
      assertDeclaredIsExact(cluster, last - 3 * HOUR - 1, last - 2);
    }
  }

  /**
   * A deposed publisher's write may land after its heir has stored more windows in the old logs.
   */
  @Test
  void aLaneThatBeginsAmongStoredWindowsCountsNoneTwice() throws Exception {
    MemoryCluster cluster = labelledFrom(START);
    publish(cluster, HOUR);
    byte[] late = Json.toBytes(Map.of("from_window", START + 3));
    cluster.stores.documents.write("declared-views", late, Documents.ABSENT).join();
    cluster.lanes = List.of(View.LABELS, DECLARED);
    cluster.restart();
    publish(cluster, 2 * HOUR);

    assertDeclaredIsExact(cluster, START, cluster.next() - 1);
    assertDeclaredIsExact(cluster, START + 4, START + 5);
  }

  private static void assertDeclaredIsExact(MemoryCluster cluster, long from, long to) {
    Breakdown answer = cluster.breakdown(DECLARED, DECLARED.selection(), from, to);
    assertThat(answer.gaps()).isEmpty();
    assertThat(answer.events()).isEqualTo(new CountBounds(eventsOf(from, to), eventsOf(from, to)));
  }

  @Test
  void aWindowWithoutViewsStaysAGapThroughARestore() throws Exception {
    MemoryCluster old = labelledFrom(START);
    old.fold = window -> window == START + 3 ? ViewSummaries.NONE : viewsOf(window);
    publish(old, 2 * HOUR);
    old.backUpTo(folder);
    MemoryCluster heir = found(START + 2 * HOUR);
    publish(heir, 1);

    heir.restoreFrom(folder);

    for (MemoryCluster cluster : List.of(old, heir)) {
      assertThat(cluster.breakdown(BY_VERSION, START, START + 2 * HOUR - 1).gaps())
          .containsExactly(new Gap(START + 3, START + 3, ShardSet.of()));
    }
  }

  @Test
  void aDefinitionBeyondTheLimitIsRefusedAndTheOthersStay() throws Exception {
    MemoryCluster cluster = found(START);
    for (int i = 0; i < ViewDefinition.MAX_COUNT; i++) {
      define(cluster, "view-" + i);
    }

    assertThatThrownBy(() -> define(cluster, "one-more"))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(409));
    publish(cluster, 3);
    assertThat(define(cluster, "view-0").fromWindow()).isEqualTo(START);
    assertThat(definitionsOf(cluster)).hasSize(ViewDefinition.MAX_COUNT);
  }

  private static ViewDefinition define(MemoryCluster cluster, String name) throws IOException {
    ViewDefinition view = new ViewDefinition(name, List.of("a", "b"), Map.of(), List.of(), null, 0);
    byte[] all = cluster.api.send("PUT", "/v1/views/" + name, Json.toBytes(view));
    return Json.read(all, ViewDefinition.All.class).views().stream()
        .filter(one -> one.name().equals(name))
        .findAny()
        .orElseThrow();
  }

  private static List<ViewDefinition> definitionsOf(MemoryCluster cluster) throws IOException {
    return Json.read(cluster.api.get("/v1/views"), ViewDefinition.All.class).views();
  }

  private static void assertExact(MemoryCluster cluster, long from, long to, long labelledFrom) {
    Breakdown answer = cluster.breakdown(BY_VERSION, from, to);
    long events = eventsOf(Math.max(from, labelledFrom), to);
    assertThat(answer.gaps()).isEmpty();
    assertThat(answer.rows()).hasSize(1);
    assertThat(answer.rows().get(0).events().lower()).isEqualTo(events);
    assertThat(answer.rows().get(0).events().upper()).isEqualTo(events);
  }

  private static long eventsOf(long from, long to) {
    return LongStream.rangeClosed(from, to).map(window -> 1 + window % 101).sum();
  }

  private MemoryCluster found(long firstWindow) throws IOException {
    clusters.add(new MemoryCluster(HOUR_MS / HOUR, firstWindow, MONTH_MS));
    return clusters.get(clusters.size() - 1);
  }

  private MemoryCluster labelledFrom(long window) throws IOException {
    MemoryCluster cluster = found(START);
    publish(cluster, (int) (window - START));
    cluster.fold = ViewHistoryTest::viewsOf;
    cluster.publisher.beginViews();
    return cluster;
  }

  private static void publish(MemoryCluster cluster, int windows) {
    IntStream.range(0, windows).forEach(i -> cluster.publish(1));
  }

  private static ViewSummaries viewsOf(long window) {
    ViewRecorder recorder = new ViewRecorder(List.of(View.LABELS, DECLARED));
    recorder.add(new Alike((int) eventsOf(window, window)));
    return recorder.summarize(window, ShardSet.of(0), 1);
  }

  private record Alike(int size) implements EventColumns {
    @Override
    public String source() {
      return "api";
    }

    @Override
    public long latencyUs(int event) {
      return 1000;
    }

    @Override
    public BitSet failed() {
      return new BitSet();
    }

    @Override
    public BitSet leftOut() {
      return new BitSet();
    }

    @Override
    public Column<byte[]> labels() {
      return Column.of(new int[size], any -> Labels.of(Map.of("version", "v1")).toBytes());
    }

    @Override
    public Column<String> regions() {
      return Column.of(new int[size], any -> "eu");
    }

    @Override
    public Column<String> merchants() {
      return Column.of(new int[size], any -> "shop");
    }

    @Override
    public @Nullable Column<String> units() {
      return null;
    }

    @Override
    public long amount(int event) {
      return 0;
    }
  }
}
