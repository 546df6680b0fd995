package dev.magpie.server.sim;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.server.Context;
import dev.magpie.server.api.metrics.Page;
import dev.magpie.server.api.metrics.SloCounters;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.history.rollup.ViewLane;
import dev.magpie.server.history.views.Views;
import dev.magpie.server.node.Core;
import dev.magpie.server.result.publish.LargeSummaries;
import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Views may be late or wide, but lack nothing whose events are saved. */
@Tag("slow")
class ViewLagScenariosTest {
  @Test
  void noWaitIsSoLongThatAWindowIsGivenUp() {
    Simulation world = Scenario.settled(1, Plan.keepingEvents(3, 2000));
    ViewJudge judge = withViews(world);

    dropFolds(world, ask -> true);
    world.scheduler.runFor(130_000);
    assertThat(lagMs(world, ViewLane.PROMPT)).isBetween(125_000L, 132_000L);
    dropFolds(world, ask -> false);

    judge.demandAll();
    assertThat(lagMs(world, ViewLane.DECLARED)).isLessThan(4000);
  }

  @Test
  void aLongPauseOfAllNodesInTheMidstOfAFoldCostsNoWindow() {
    Simulation world = Scenario.settled(1, Plan.keepingEvents(3, 2000));
    ViewJudge judge = withViews(world);

    dropFolds(world, ask -> true);
    world.scheduler.runFor(3000);
    world.hosts.forEach(host -> host.paused.lastFor(65_000));
    world.scheduler.runFor(80_000);
    dropFolds(world, ask -> false);

    judge.demandAll();
  }

  @Test
  void objectivesAndLabelsDoNotWaitForADeclaredView() {
    Simulation world = Scenario.settled(1, Plan.keepingEvents(3, 1000));
    ViewJudge judge = withViews(world);
    View declared = judge.asked(View::isDeclared).get(0).view();

    dropFolds(world, ask -> ask.contains(String.valueOf(declared.id())));
    long stuckBy = world.model.latest() + 2;
    world.scheduler.runFor(20_000);
    Scenario.crashPauseOrCutOff(world, world.ownerOf(Context.RESULTS_LOG), 0);
    world.scheduler.runFor(10_000);

    long latest = world.model.latest();
    for (ViewJudge.Asked one : judge.asked(view -> !view.isDeclared())) {
      judge.demand(one, world.model.firstWindow, latest, answer -> {});
    }
    List<ViewSummaries> read = new ArrayList<>();
    publisher(world).views().summaryOf(stuckBy, latest, List.of(declared)).thenAccept(read::add);
    world.scheduler.runFor(4000);
    assertThat(read.get(0).unfoldedFrom(declared)).isBetween(stuckBy - 3, stuckBy);
    assertThat(lagMs(world, ViewLane.PROMPT)).isLessThan(2000);
    assertThat(lagMs(world, ViewLane.DECLARED)).isGreaterThan(30_000);

    dropFolds(world, ask -> false);
    judge.demandAll();
  }

  @Test
  @ExpectedToFail(
      value = "all declared views of a window are one entry",
      withExceptions = AssertionError.class)
  void aNarrowViewDoesNotWaitForAnotherDeclaredView() {
    Simulation world = Scenario.settled(1, Plan.keepingEvents(3, 1000));
    ViewJudge judge = withViews(world);
    ViewJudge.Asked narrow = judge.asked(View::isDeclared).get(0);
    View wide = View.of(Selection.of("merchant", "endpoint"));

    dropFolds(world, ask -> ask.contains(String.valueOf(wide.id())));
    judge.define(ViewJudge.viewBy("merchant", "endpoint"));
    world.scheduler.runFor(5000);

    judge.demand(narrow, world.model.firstWindow, world.model.latest(), answer -> {});
  }

  @Test
  void laterWindowsDoNotWaitForAGroupThatStaysAway() {
    Simulation world = Scenario.settled(1, Plan.keepingEvents(3, 1000));
    withViews(world);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);
    String away =
        Context.logsOf(world.plan.layout()).stream()
            .filter(log -> !world.ownerOf(log).equals(publisher))
            .findFirst()
            .orElseThrow();

    dropFolds(world, ask -> true);
    world.scheduler.runFor(2000);
    world.hosts.forEach(host -> host.cannotOpen = away::equals);
    world.ownerOf(away).crash();
    dropFolds(world, ask -> false);
    world.scheduler.runFor(40_000);

    assertThat(lagMs(world, ViewLane.PROMPT)).isLessThan(30_000);
  }

  @Test
  void anObjectivesCountersTakeEachWindowOnceHoweverLate() {
    Simulation world = Scenario.settled(1, Plan.keepingEvents(3, 1000));
    withViews(world);
    Core core = publisher(world);
    SloCounters counters = new SloCounters(core::views);
    long first = core.feed().latest();

    dropFolds(world, ask -> true);
    for (int scrape = 0; scrape < 12; scrape++) {
      counters.catchUp(world.model.firstWindow, core.feed().latest());
      world.scheduler.runFor(3000);
      dropFolds(world, scrape < 5 ? ask -> true : ask -> false);
    }
    long last = core.feed().latest() - 1;
    counters.catchUp(world.model.firstWindow, last);
    world.scheduler.runFor(3000);

    Page page = new Page();
    counters.writeTo(page);
    long events = LongStream.rangeClosed(first, last).map(w -> world.model.savedIn(w).size()).sum();
    assertThat(events).isPositive();
    assertThat(new String(page.toBytes(), UTF_8))
        .contains("magpie_slo_events_total{name=\"quick\"} " + (double) events + "\n");
  }

  @Test
  void anObjectiveThatIsWrittenSlowlyHasTheWindowThatItNamesFirst() {
    Simulation world = Scenario.settled(1, Plan.keepingEvents(3, 1000));
    ViewJudge judge = new ViewJudge(world);
    world.sources.forEach(Source::sendLabels);
    world.scheduler.runFor(5000);
    long asked = publisher(world).context().currentWindow();

    world.metadata.flaky.lastFor(8000);
    judge.defineViews();
    world.scheduler.runFor(10_000);

    assertThat(judge.asked(View::isObjective)).isNotEmpty().allMatch(one -> one.from() > asked);
    judge.demandAll();
  }

  @Test
  void aDefinitionThatThePublisherCannotSeeAtTheFirstLabelLosesNoWindow() {
    Simulation world = Scenario.settled(1, Plan.keepingEvents(3, 1000));
    ViewJudge judge = new ViewJudge(world);
    Host publisher = world.ownerOf(Context.RESULTS_LOG);

    publisher.lacksDefinitions = true;
    judge.defineViews();
    world.scheduler.runFor(9000);
    assertThat(judge.asked(View::isObjective)).isNotEmpty();
    world.sources.forEach(Source::sendLabels);
    world.scheduler.runFor(5000);
    publisher.lacksDefinitions = false;

    judge.demandAll();
  }

  @Test
  void manyWideViewsOnASmallHeapCostNoViewAWindow() {
    Seeds.silenceNodes();
    Simulation world = new Simulation(new Scheduler(1, line -> {}), Plan.keepingEvents(1, 10_000));
    world.hosts.get(0).heap = new HeapShares(120 << 20);
    world.hosts.forEach(world::start);
    world.addSource(200, 0);
    world.demandRecovery();
    ViewJudge judge = new ViewJudge(world);
    judge.defineViews();
    for (String other : List.of("endpoint", "status", "region", "merchant", "a", "b")) {
      judge.define(ViewJudge.viewBy("request_id", other));
    }
    world.scheduler.runFor(21_000 - world.scheduler.timeOfDayMs() % 10_000);
    long nowMs = world.scheduler.timeOfDayMs();
    Source source = new Source(world, "ids", "t", 0);
    world.sources.add(source);
    source.backOffFor(60_000);

    for (int batch = 0; batch < 15; batch++) {
      source.send(
          IntStream.range(1000 * batch, 1000 * batch + 1000)
              .mapToObj(id -> withId(id, nowMs))
              .toList());
      world.scheduler.runFor(300);
    }
    Scenario.assertCompleteFor(world, 10_000, Scenario.PROMPT_MS);

    judge.demandAll();
  }

  @Test
  void wideViewsTravelInSlicesAndASmallerNodeReadsANarrowOneBesideThem() {
    Seeds.silenceNodes();
    Plan all = Plan.keepingEvents(3, 10_000);
    Plan plan = new Plan(3, 2, all.settings(), all.resultsRetentionMs());
    Simulation world = new Simulation(new Scheduler(1, line -> {}), plan);
    Host smaller = world.hosts.get(2);
    smaller.heap = new HeapShares(300 << 20);
    world.hosts.forEach(world::start);
    world.demandRecovery();
    ViewJudge judge = new ViewJudge(world);
    judge.define(ViewJudge.viewBy("region"));
    for (String other : List.of("a", "b", "c", "d", "e", "f", "g", "h", "i", "j", "k", "l")) {
      judge.define(ViewJudge.viewBy("request_id", "copy", other));
    }
    world.scheduler.runFor(21_000 - world.scheduler.timeOfDayMs() % 10_000);
    long nowMs = world.scheduler.timeOfDayMs();
    long window = plan.layout().windowOf(nowMs);
    List<String> asked = new ArrayList<>();
    // It drops nothing, and only notes what is sent.
    world.hosts.forEach(host -> host.dropsRequests = ask -> !asked.add(ask.getClass().getName()));
    Source source = new Source(world, "long", "t", 0);
    world.sources.add(source);
    source.backOffFor(60_000);
    for (int batch = 0; batch < 2; batch++) {
      long unit = batch;
      source.send(IntStream.range(0, 1000).mapToObj(id -> large(id, unit, nowMs)).toList());
      world.scheduler.runFor(300);
    }
    world.scheduler.runFor(15_000);
    assertThat(asked).filteredOn(name -> name.endsWith("AskSlice")).hasSizeGreaterThan(5);

    View narrow = View.of(Selection.of("region"));
    List<ViewSummaries> read = new ArrayList<>();
    List<View> wide = judge.asked(View::isDeclared).stream().map(ViewJudge.Asked::view).toList();
    publisher(world).views().summaryOf(window, window, wide).thenAccept(read::add);
    world.await("the publisher answers", 5000, () -> read.size() == 1);
    assertThat(read.get(0).heapBytes()).isGreaterThan(LargeSummaries.maxBytes(smaller.heap));
    Views views = Objects.requireNonNull(smaller.core()).views();
    views.summaryOf(window, window, List.of(narrow)).thenAccept(read::add);
    world.await("the smaller node answers", 5000, () -> read.size() == 2);
    assertThat(read.get(1).breakdown(narrow, narrow.selection(), window, window).events())
        .isEqualTo(new CountBounds(2000, 2000));
  }

  private static Event large(int id, long unit, long timeMs) {
    String text = id + "-".repeat(120);
    return new Event(timeMs, "m" + id, "eu", 1000)
        .describedBy(
            Labels.of(Map.of("request_id", text, "copy", text)),
            new Amount(1, unit + "u".repeat(60)));
  }

  static Event withId(int id, long timeMs) {
    Event event = ViewJudge.described(new Event(timeMs, "m1", "eu", 1000 + id));
    Map<String, String> labels = new HashMap<>(event.labels().asMap());
    labels.put("request_id", "req-" + id);
    return event.describedBy(Labels.of(labels), null);
  }

  static ViewJudge withViews(Simulation world) {
    ViewJudge judge = new ViewJudge(world);
    world.sources.forEach(Source::sendLabels);
    judge.defineViews();
    world.scheduler.runFor(8000);
    return judge;
  }

  /** By the request's text, which has the ids of its views. */
  static void dropFolds(Simulation world, Predicate<String> which) {
    world.hosts.forEach(
        host ->
            host.dropsRequests =
                ask ->
                    ask.getClass().getName().endsWith("ViewFold$Gather")
                        && which.test(ask.toString()));
  }

  static Core publisher(Simulation world) {
    return Objects.requireNonNull(world.ownerOf(Context.RESULTS_LOG).core());
  }

  static long lagMs(Simulation world, ViewLane lane) {
    return publisher(world).views().lagMs(lane).orElseThrow();
  }
}
