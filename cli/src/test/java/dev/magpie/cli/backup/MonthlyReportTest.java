package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.HOUR_MS;
import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Bounds;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Slo;
import dev.magpie.protocol.SloStatus;
import dev.magpie.protocol.Timestamps;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.view.EventColumns;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewRecorder;
import dev.magpie.summary.view.ViewSummaries;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** An objective for 10,000 merchants, over a month of generated history. */
class MonthlyReportTest {
  private static final long WINDOW_MS = HOUR_MS / 2;
  private static final int DAY = 48;
  private static final long NEW_YEAR = Timestamps.parseMs("2027-01-01T00:00:00Z") / WINDOW_MS;
  private static final String JANUARY = "from=2027-01-01T00:00:00Z&to=2027-01-31T23:59:59Z&step=1d";
  private static final long UNDER_US = 300_000;
  private static final Set<String> LISTED =
      IntStream.rangeClosed(1, 10_000).mapToObj(rank -> "m" + rank).collect(toSet());
  private static final Slo SLO =
      new Slo(Map.of(), LISTED, UNDER_US, new BigDecimal("0.99"), MONTH_MS);
  private static final List<View> VIEWS =
      List.of(View.objective(Map.of(), UNDER_US), View.objective(Map.of(), UNDER_US, LISTED));

  private record Request(String merchant, long latencyUs, boolean failed) {
    boolean isBad() {
      return failed || latencyUs > UNDER_US;
    }
  }

  @Test
  @Tag("slow")
  void eachDayAndTheMonthMatchAnExactCount() throws Exception {
    try (MemoryCluster cluster = publishedFor(34 * DAY, Long.MIN_VALUE)) {
      List<String> verdicts = new ArrayList<>();
      for (String merchant : new @Nullable String[] {null, "m1", "m2", "m700", "m10000"}) {
        SloStatus month = cluster.api.slo("contracts", merchant, JANUARY);
        assertExact(month, merchant, NEW_YEAR, 31 * DAY);
        assertThat(month.points()).hasSize(31);
        for (int day = 0; day < 31; day++) {
          assertExact(
              requireNonNull(month.points()).get(day), merchant, NEW_YEAR + (long) day * DAY, DAY);
        }
        verdicts.add(month.verdict());
      }
      assertThat(verdicts).startsWith("met", "met", "missed");

      SloStatus period = cluster.api.slo("contracts", "m1", "");
      assertThat(period.to()).isEqualTo(cluster.next() - 1);
      assertThat(period.windows()).isBetween(30L * DAY, 30L * DAY + 1);
      assertExact(period, "m1", period.from(), period.windows());
    }
  }

  @Test
  void aWindowWithoutItsViewsLeavesItsDayAndTheWholeUnproven() throws Exception {
    long lost = NEW_YEAR + DAY + 7;
    try (MemoryCluster cluster = publishedFor(5 * DAY, lost)) {
      SloStatus days =
          cluster.api.slo(
              "contracts",
              "m1",
              "from=%d&to=%d&step=1d".formatted(NEW_YEAR, NEW_YEAR + 3 * DAY - 1));
      assertThat(days.missing())
          .containsExactly(new Missing(lost, lost, Missing.NOT_STORED, List.of()));
      assertThat(days.verdict()).isEqualTo("unproven");
      assertThat(days.points())
          .extracting(SloStatus::verdict)
          .containsExactly("met", "unproven", "met");
    }
  }

  @Test
  void anEventThatCountsAfterTheRangeRaisesOnlyItsOwnMerchantsUpperBound() throws Exception {
    try (MemoryCluster cluster = publishedFor(DAY, Long.MIN_VALUE)) {
      long last = cluster.next() - 1;
      cluster.late = List.of(new LateEvents.Key(last, "m1"));
      publish(cluster);
      String range = "from=%d&to=%d".formatted(NEW_YEAR, last);
      for (String merchant : new @Nullable String[] {null, "m1", "m2"}) {
        Bounds bad = cluster.api.slo("contracts", merchant, range).badEvents();
        assertThat(bad.upper() - bad.lower()).as(merchant).isEqualTo("m2".equals(merchant) ? 0 : 1);
      }
    }
  }

  private static MemoryCluster publishedFor(int windows, long withoutViews) throws Exception {
    MemoryCluster cluster = new MemoryCluster(WINDOW_MS, NEW_YEAR - 5, MONTH_MS);
    cluster.api.setSlo("contracts", SLO);
    cluster.fold = window -> window == withoutViews ? ViewSummaries.NONE : viewsOf(window);
    cluster.publisher.beginViews();
    IntStream.range(0, windows).forEach(i -> publish(cluster));
    return cluster;
  }

  private static void publish(MemoryCluster cluster) {
    List<Request> requests = requestsOf(cluster.next());
    cluster.publish(
        "", shard -> requests.forEach(one -> shard.add(one.merchant, "eu", one.latencyUs)));
  }

  private static void assertExact(
      SloStatus status, @Nullable String merchant, long from, long windows) {
    List<Request> all =
        LongStream.range(from, from + windows)
            .mapToObj(MonthlyReportTest::requestsOf)
            .flatMap(List::stream)
            .filter(one -> merchant == null || one.merchant.equals(merchant))
            .toList();
    long bad = all.stream().filter(Request::isBad).count();
    assertThat(List.of(status.from(), status.windows())).containsExactly(from, windows);
    assertThat(status.events()).isEqualTo(new Bounds(all.size(), all.size()));
    assertThat(status.badEvents()).isEqualTo(new Bounds(bad, bad));
    assertThat(status.failedEvents()).isEqualTo(all.stream().filter(Request::failed).count());
    assertThat(status.verdict()).isEqualTo(100 * bad <= all.size() ? "met" : "missed");
  }

  /** Of 20,000 merchants. Some take exactly the limit, and the second largest fails more often. */
  private static List<Request> requestsOf(long window) {
    SplittableRandom dice = new SplittableRandom(window);
    return Stream.generate(
            () -> {
              int rank = (int) Math.pow(20_001, dice.nextDouble());
              long latencyUs = dice.nextInt(200) == 0 ? UNDER_US + dice.nextInt(2) : 1000;
              return new Request("m" + rank, latencyUs, dice.nextInt(rank == 2 ? 50 : 2000) == 0);
            })
        .limit(300)
        .toList();
  }

  private static ViewSummaries viewsOf(long window) {
    ViewRecorder recorder = new ViewRecorder(VIEWS);
    recorder.add(new Columns(requestsOf(window)));
    return recorder.summarize(window, ShardSet.of(0), 1);
  }

  private record Columns(List<Request> requests) implements EventColumns {
    @Override
    public int size() {
      return requests.size();
    }

    @Override
    public String source() {
      return "api";
    }

    @Override
    public long latencyUs(int event) {
      return requests.get(event).latencyUs;
    }

    @Override
    public BitSet failed() {
      BitSet failed = new BitSet();
      IntStream.range(0, size()).filter(i -> requests.get(i).failed).forEach(failed::set);
      return failed;
    }

    @Override
    public BitSet leftOut() {
      return new BitSet();
    }

    @Override
    public @Nullable Column<byte[]> labels() {
      return null;
    }

    @Override
    public Column<String> regions() {
      return Column.of(new int[size()], any -> "eu");
    }

    @Override
    public Column<String> merchants() {
      return Column.of(IntStream.range(0, size()).toArray(), i -> requests.get(i).merchant);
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
