package dev.magpie.server.sim;

import static dev.magpie.server.sim.ViewLagScenariosTest.dropFolds;
import static dev.magpie.server.sim.ViewLagScenariosTest.lagMs;
import static dev.magpie.server.sim.ViewLagScenariosTest.publisher;
import static dev.magpie.server.sim.ViewLagScenariosTest.withViews;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.api.metrics.Page;
import dev.magpie.server.api.metrics.SloCounters;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.history.rollup.ViewLane;
import dev.magpie.server.node.Core;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A group that is away holds up no other group's views, and its parts come once it is back. */
@Tag("slow")
class ViewArrearsScenariosTest {
  private final Simulation world = Scenario.settled(1, Plan.keepingEvents(3, 1000));
  private final Layout layout = world.plan.layout();
  private final ViewJudge judge = withViews(world);

  @Test
  void anAbsentGroupsPartsAreAddedToTheStoredBlocksByALaterPublisher() {
    int group = sendAGroupAway();
    world.scheduler.runFor(40_000);

    assertOnlyOwes(group);
    Scenario.crashPauseOrCutOff(world, world.ownerOf(Context.RESULTS_LOG), 0);
    world.scheduler.runFor(15_000);
    assertOnlyOwes(group);

    world.hosts.forEach(host -> host.cannotOpen = any -> false);
    world.scheduler.runFor(15_000);
    judge.demandAll();
    assertThat(publisher(world).views().owedMs()).hasValue(0);
  }

  @Test
  void entriesThatCannotBeReadHoldUpNoLaterWindow() {
    int group = aBusyGroup();
    String log = Context.groupLog(group);

    // Until the owners have forgotten what they recorded.
    dropFolds(world, ask -> true);
    world.scheduler.runFor(16_000);
    world.logs.unreadable = log::equals;
    dropFolds(world, ask -> false);
    world.scheduler.runFor(40_000);
    assertOnlyOwes(group);

    world.logs.unreadable = any -> false;
    judge.demandAll();
  }

  @Test
  void anObjectivesCountersGoOnAndTakeTheLatePartsOnce() {
    Core core = publisher(world);
    SloCounters counters = new SloCounters(core::views);
    long first = core.feed().latest();
    counters.catchUp(world.model.firstWindow, first);
    world.scheduler.runFor(1000);

    sendAGroupAway();
    for (int scrape = 0; scrape < 20; scrape++) {
      counters.catchUp(world.model.firstWindow, core.feed().latest());
      world.scheduler.runFor(3000);
      if (scrape == 12) {
        assertThat(core.views().owedMs().orElseThrow()).isPositive();
        assertThat(eventsIn(counters)).isGreaterThan(countedIn(first, first + 20));
        world.hosts.forEach(host -> host.cannotOpen = any -> false);
      }
    }
    long last = core.feed().latest() - 1;
    counters.catchUp(world.model.firstWindow, last);
    world.scheduler.runFor(3000);

    assertThat(eventsIn(counters)).isEqualTo(countedIn(first, last));
  }

  /** As a publisher leaves it that is deposed between its debt and its window. */
  @Test
  void aFalseDebtCountsNothingTwice() {
    long window = world.model.latest() - 3;
    String record =
        """
        {"owed": [{"lane": "PROMPT", "from": %d, "to": %d, "groups": [%d]}], "paid": []}"""
            .formatted(window, window + 1, aBusyGroup());
    Host first = world.ownerOf(Context.RESULTS_LOG);
    documents().write("view-arrears", record.getBytes(UTF_8), Documents.ABSENT);
    world.scheduler.runFor(1000);

    Scenario.crashPauseOrCutOff(world, first, 0);
    world.scheduler.runFor(15_000);

    judge.demandAll();
    List<String> left = new ArrayList<>();
    documents()
        .readLatest("view-arrears")
        .thenAccept(it -> left.add(new String(it.bytes(), UTF_8)));
    world.await("the voters answer", 5000, () -> !left.isEmpty());
    assertThat(left).containsExactly("{\"owed\":[],\"paid\":[]}");
  }

  private Documents documents() {
    return world.logs.documentsOf(Objects.requireNonNull(world.ownerOf(Context.RESULTS_LOG).life));
  }

  /** One of another node than the publisher. */
  private int aBusyGroup() {
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    return world.model.savedIn(world.model.latest()).stream()
        .map(saved -> layout.groupOf(saved.shard()))
        .filter(group -> !world.ownerOf(Context.groupLog(group)).equals(publisher))
        .findFirst()
        .orElseThrow();
  }

  /** Between some results and their views. */
  private int sendAGroupAway() {
    int group = aBusyGroup();
    String log = Context.groupLog(group);
    Host owner = world.ownerOf(log);
    dropFolds(world, ask -> true);
    world.scheduler.runFor(3000);
    world.hosts.forEach(host -> host.cannotOpen = log::equals);
    owner.crash();
    dropFolds(world, ask -> false);
    world.scheduler.runFor(1000);
    world.start(owner);
    return group;
  }

  /** Each view has all else, up to a recent window. */
  private void assertOnlyOwes(int group) {
    assertThat(publisher(world).views().owedMs().orElseThrow()).isGreaterThan(30_000);
    List<Integer> shards =
        IntStream.range(layout.firstShardOf(group), layout.firstShardOf(group + 1))
            .boxed()
            .toList();
    for (ViewLane lane : ViewLane.values()) {
      assertThat(lagMs(world, lane)).isLessThan(15_000);
    }
    long to = world.model.latest() - 15;
    for (ViewJudge.Asked one : judge.asked(any -> true)) {
      View view = one.view();
      List<ViewSummaries> read = new ArrayList<>();
      publisher(world).views().summaryOf(one.from(), to, List.of(view)).thenAccept(read::add);
      world.await("the publisher answers", 5000, () -> !read.isEmpty());
      List<Gap> gaps = read.get(0).breakdown(view, one.question(), one.from(), to).gaps();

      assertThat(read.get(0).owed()).isNotEmpty();
      assertThat(gaps).isNotEmpty();
      assertThat(gaps.get(0).shards().stream()).containsExactlyElementsOf(shards);
      assertThat(gaps).noneMatch(Gap::whole);
    }
  }

  private double countedIn(long from, long to) {
    return LongStream.rangeClosed(from, to)
        .map(
            w -> world.model.published().get((int) (w - world.model.firstWindow)).result().events())
        .sum();
  }

  private static double eventsIn(SloCounters counters) {
    Page page = new Page();
    counters.writeTo(page);
    String name = "magpie_slo_events_total{name=\"quick\"} ";
    return new String(page.toBytes(), UTF_8)
        .lines()
        .filter(line -> line.startsWith(name))
        .mapToDouble(line -> Double.parseDouble(line.substring(name.length())))
        .sum();
  }
}
