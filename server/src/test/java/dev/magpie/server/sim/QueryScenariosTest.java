package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.RedatedWindows;
import dev.magpie.server.node.Core;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Queries and filtered replays, judged by the events that the model saw saved. */
class QueryScenariosTest {
  private static final LatencyQuestion ASKED =
      new LatencyQuestion(List.of(0.07, 1.0), ExactAnswer.UNDER_US);

  private Simulation world = keepingEventsFor(Durations.FOREVER_MS);

  private static Simulation keepingEventsFor(long ms) {
    ClusterSettings settings =
        new ClusterSettings(new Layout(1000, 16, 2, 8), "auto", "auto", 500, 8000, ms);
    return Scenario.settled(1, new Plan(3, 3, settings, Scenario.HOUR_MS));
  }

  @Test
  @Tag("slow")
  void everyFilterGivesTheExactEventsAlsoOfSendersWithWrongClocks() {
    world.addSource(200, -4000);
    world.addSource(200, 900);
    world.addSource(200, 60_000);
    world.scheduler.runFor(6000);
    long to = world.model.latest();
    QueryAnswer all = askAndCheck(to - 4, to, EventFilter.ALL);
    assertThat(all.redatedEvents()).isPositive();
    assertThat(all.failedEvents()).isPositive();

    for (int conditions = 1; conditions < 64; conditions++) {
      long from = to - conditions % 5;
      EventFilter filter = filterOf(conditions, world.scheduler.pick(world.model.savedIn(to)));
      assertThat(askAndCheck(from, to, filter).missing()).isEmpty();
      assertThat(replay(from, to, filter))
          .containsExactlyInAnyOrderElementsOf(
              matching(from, to, List.of(), filter).stream().map(Model.Saved::event).toList());
    }
    assertThat(askAndCheck(to, to, new EventFilter("none", null, null, null, null)).events())
        .isZero();
  }

  @Test
  void lateAndEarlyEventsAreCountedAndFoundByTheirOwnTime() {
    world.addSource(200, -4000);
    world.addSource(200, 9000);
    world.scheduler.runFor(25_000);
    Windows range = new Windows(world.model.latest() - 9, world.model.latest() - 7);
    LateJudge judge = new LateJudge(world.scheduler, world.model, world.plan.layout());
    long known = reader().feed().latest();

    QueryAnswer all = askAndCheck(range.from(), range.to(), EventFilter.ALL);
    assertThat(all.lateEventsExact()).isTrue();
    assertThat(all.lateEvents()).isPositive();
    judge.check(claimOf(all), known);
    QueryAnswer failed =
        askAndCheck(range.from(), range.to(), new EventFilter(null, null, null, true, null));
    assertThat(failed.lateEventsExact()).isTrue();
    judge.checkCount(claimOf(failed), known, saved -> saved.event().failed());

    EventFilter byEvent = new EventFilter(null, null, null, null, null, true);
    QueryAnswer dated = await(reader().queries().ask(range.from(), range.to(), byEvent, ASKED));
    List<Model.Saved> events =
        RangeReaders.eventsOf(world.model, world.model.firstWindow, world.model.latest(), List.of())
            .stream()
            .filter(saved -> range.contains(world.plan.layout().windowOf(saved.event().timeMs())))
            .toList();
    assertThat(dated.redatedEvents()).isGreaterThan(dated.lateEvents());
    ExactAnswer.check(world.scheduler, dated, events);
  }

  @Test
  void lateEventsInTooManyWindowsToScanAreInTheUpperBounds() {
    for (int lateS = 3; lateS < 30; lateS++) {
      world.addSource(500, -1000L * lateS);
    }
    world.scheduler.runFor(36_000);
    long window = world.model.latest() - 32;
    long rolledUp =
        Json.read(await(reader().rollups().rollup(window, window, ASKED)).json(), Rollup.class)
            .lateEvents();

    QueryAnswer answer = await(reader().queries().ask(window, window, EventFilter.ALL, ASKED));

    assertThat(answer.lateEventsExact()).isFalse();
    assertThat(answer.lateEvents()).isBetween(1L, rolledUp - 1);
    assertThat(answer.cutShort()).containsExactly(new Windows(window, window));
    assertThat(answer.topSources())
        .isNotEmpty()
        .allMatch(source -> source.upper() - source.lower() == rolledUp - answer.lateEvents());
  }

  @Test
  @Tag("slow")
  void earlyEventsThatHaveExpiredCutTheirOwnWindowsShort() {
    world = keepingEventsFor(10_000);
    world.addSource(200, 60_000);
    world.scheduler.runFor(75_000);
    long window = world.model.latest() - 2;
    EventFilter byEvent = new EventFilter(null, null, null, null, null, true);

    QueryAnswer answer = await(reader().queries().ask(window, window, byEvent, ASKED));

    long saved =
        RangeReaders.eventsOf(world.model, world.model.firstWindow, world.model.latest(), List.of())
            .stream()
            .filter(one -> world.plan.layout().windowOf(one.event().timeMs()) == window)
            .count();
    assertThat(answer.events()).isLessThan(saved);
    assertThat(answer.events() + answer.unlistedSourceUpper()).isGreaterThanOrEqualTo(saved);
    assertThat(answer.cutShort()).containsExactly(new Windows(window, window));
    RedatedWindows around = await(reader().rollups().findRedated(window, window, true));
    CompletableFuture<Integer> replay =
        reader()
            .replays()
            .open(0, new Windows(window, window), around, byEvent, true, bytes -> {})
            .handle((steps, failure) -> failure == null ? 200 : Retry.asRefusal(failure).status());
    assertThat(await(replay)).isEqualTo(Refusal.EXPIRED);
  }

  @Test
  @Tag("slow")
  void eventsThatOutliveTheirResultsCanBeQueried() {
    world = Scenario.settled(1, new Plan(3, 3, world.plan.settings(), 10_000));
    world.scheduler.runFor(5000);
    long window = world.model.latest();
    world.await("its result has expired", 120_000, () -> reader().feed().oldestKept() > window);

    QueryAnswer answer = askAndCheck(window - 2, window, EventFilter.ALL);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.events()).isPositive();
    assertThat(answer.cutShort()).containsExactly(new Windows(window - 2, window));
  }

  private static LateJudge.Claim claimOf(QueryAnswer answer) {
    return new LateJudge.Claim(
        new Windows(answer.from(), answer.to()),
        answer.lateEvents(),
        answer.lateEventsExact(),
        answer.missing(),
        answer.cutShort());
  }

  @ParameterizedTest
  @CsvSource({"0,0", "0,15", "1,0", "1,15", "2,0", "2,15"})
  void aNodeThatFailsDuringAQueryCostsNoEvent(int fault, long afterMs) {
    world.scheduler.runFor(5000);
    long to = world.model.latest() - 1;
    CompletableFuture<QueryAnswer> answer =
        reader().queries().ask(to - 3, to, EventFilter.ALL, ASKED);
    world.scheduler.runFor(afterMs);
    assertThat(answer).isNotDone();
    Scenario.crashPauseOrCutOff(world, world.hosts.get(1), fault);

    assertThat(check(await(answer), EventFilter.ALL).missing()).isEmpty();
  }

  @Test
  void groupsWithoutAnOwnerAreListedAsMissing() {
    world.scheduler.runFor(5000);
    long to = world.model.latest() - 1;
    world.metadata.down.lastFor(30_000);
    world.hosts.get(1).crash();

    QueryAnswer answer = askAndCheck(to - 3, to, EventFilter.ALL);

    assertThat(answer.missing()).extracting(Missing::reason).containsExactly(Missing.SHARDS);
    assertThat(answer.events()).isPositive();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void theSealsOfAGroupThatAPartialResultLackedSayWhetherItWasCutShort(boolean backsOff) {
    world = new Simulation(new Scheduler(1, line -> {}), world.plan);
    world.hosts.forEach(world::start);
    world.demandRecovery();
    Layout layout = world.plan.layout();
    Fleet fleet = new Fleet(world);
    Source sender = fleet.add(20, true).source;
    IntStream.range(0, 6).forEach(i -> fleet.add(20, true));
    String log = Context.groupLog(layout.groupOf(layout.rowStartOf("fleet-0")));
    world.scheduler.runFor(5000);
    Host owner = world.ownerOf(log);
    List<String> row =
        IntStream.range(0, layout.columns())
            .mapToObj(i -> Context.groupLog(layout.groupOf(layout.rowStartOf("fleet-0") + i)))
            .toList();
    world.hosts.forEach(host -> host.cannotOpen = row::contains);
    row.stream().map(world::ownerOf).forEach(Host::crash);
    world.hosts.forEach(world::start);
    sender.strandAt(owner, backsOff ? 90_000 : 0);
    world.scheduler.runFor(30_000);
    WindowResult partial = Iterables.getLast(world.model.published()).result();
    assertThat(partial.complete() || partial.cutShort()).isFalse();
    world.hosts.forEach(host -> host.cannotOpen = any -> false);
    world.scheduler.runFor(40_000);

    QueryAnswer answer = askAndCheck(partial.window(), partial.window(), EventFilter.ALL);

    assertThat(answer.missing()).isEmpty();
    assertThat(answer.cutShort()).hasSize(backsOff ? 1 : 0);
  }

  @Test
  void aLostEntryCostsOnlyTheWindowsAroundItWhereverTheRangeEnds() {
    String log = Context.groupLog(0);
    world.scheduler.runFor(4000);
    long from = world.model.latest() - 2;
    long first = world.logs.checker.committedIn(log);
    world.scheduler.runFor(1000);
    long end = world.logs.checker.committedIn(log);
    world.scheduler.runFor(6000);
    world.calls.mute();

    for (long hole = first; hole < end; hole++) {
      world.logs.givenUpAt.put(log, hole);
      for (long to = from + 2; to < from + 6; to++) {
        askAndCheck(from, to, EventFilter.ALL);
      }
      assertThat(askAndCheck(from, from + 7, EventFilter.ALL).missing())
          .singleElement()
          .matches(run -> run.shards().equals(List.of(0, 1)) && run.to() - run.from() < 4);
    }
  }

  @Test
  @Tag("slow")
  void windowsPastTheRetentionAreListedAsExpired() {
    world = keepingEventsFor(60_000);
    world.scheduler.runFor(100_000);

    QueryAnswer answer =
        askAndCheck(world.model.firstWindow - 5, world.model.latest() + 60, EventFilter.ALL);

    assertThat(answer.missing())
        .extracting(Missing::reason)
        .startsWith(Missing.BEFORE_FIRST, Missing.EXPIRED)
        .endsWith(Missing.NOT_PUBLISHED);
    assertThat(answer.windows()).isGreaterThanOrEqualTo(world.plan.settings().retentionMs() / 1000);
  }

  @Test
  @Tag("slow")
  void windowsThatExpireDuringAQueryAreListedAsExpiredToo() {
    world = keepingEventsFor(10_000);
    world.scheduler.runFor(15_000);
    long until = world.model.latest() + 15;

    while (world.model.latest() < until) {
      assertThat(
              askAndCheck(world.model.firstWindow, world.model.latest() - 8, EventFilter.ALL)
                  .missing())
          .allMatch(run -> run.reason().equals(Missing.EXPIRED));
    }
  }

  @Test
  void theSeventeenthQueryIsRefusedUntilOneIsCancelled() {
    long to = world.model.latest();
    Supplier<CompletableFuture<QueryAnswer>> ask =
        () -> reader().queries().ask(to, to, EventFilter.ALL, ASKED);
    List<CompletableFuture<QueryAnswer>> running = Stream.generate(ask).limit(16).toList();
    assertThatThrownBy(ask::get).hasMessageContaining("16 queries");

    running.get(0).cancel(false);

    assertThat(await(ask.get())).isEqualTo(await(running.get(1)));
  }

  /** Each bit adds a condition that the event meets. The last turns that about failure around. */
  @Test
  void aReplayAndARangeLeaveTheProcessorsToAResultThatIsDue() {
    world.scheduler.runFor(4000);
    Context context = reader().context();
    long due = context.currentWindow() + 1;
    long earlier = world.model.latest() - 1;
    world.scheduler.runFor(context.layout().endOf(due) - 60 - context.timeMs());

    CompletableFuture<Long> replayed =
        reader()
            .replays()
            .open(0, earlier, earlier, EventFilter.ALL)
            .thenCompose(Supplier::get)
            .thenApply(batches -> context.timeMs());
    CompletableFuture<Long> folded =
        reader().rollups().rollup(earlier - 1, earlier, ASKED).thenApply(all -> context.timeMs());

    assertThat(List.of(await(replayed), await(folded)))
        .allMatch(doneMs -> doneMs > context.layout().endOf(due));
  }

  private static EventFilter filterOf(int conditions, Model.Saved like) {
    return new EventFilter(
        (conditions & 1) == 0 ? null : like.event().region(),
        (conditions & 2) == 0 ? null : like.event().merchant(),
        (conditions & 4) == 0 ? null : like.id().source(),
        (conditions & 8) == 0 ? null : like.event().failed() == ((conditions & 32) == 0),
        (conditions & 16) == 0 && conditions != 32 ? null : like.event().latencyUs());
  }

  private QueryAnswer askAndCheck(long from, long to, EventFilter filter) {
    return check(await(reader().queries().ask(from, to, filter, ASKED)), filter);
  }

  private QueryAnswer check(QueryAnswer answer, EventFilter filter) {
    List<Model.Saved> events = matching(answer.from(), answer.to(), answer.missing(), filter);
    assertThat(answer.events())
        .as("%s lacking %s", filter, answer.missing())
        .isEqualTo(events.size());
    ExactAnswer.check(world.scheduler, answer, events);
    ExactAnswer.checkAllRegions(world.scheduler, answer.allRegions(), events);
    assertThat(answer.topSources()).allMatch(source -> source.lower() == source.upper());
    assertThat(
            answer.topSources().stream()
                .collect(Collectors.toMap(QueryAnswer.Source::source, QueryAnswer.Source::count)))
        .isEqualTo(
            events.stream()
                .collect(
                    Collectors.groupingBy(saved -> saved.id().source(), Collectors.counting())));
    return answer;
  }

  private List<Model.Saved> matching(
      long from, long to, List<Missing> missing, EventFilter filter) {
    return RangeReaders.eventsOf(world.model, from, to, missing).stream()
        .filter(saved -> meets(filter.region(), saved.event().region()))
        .filter(saved -> meets(filter.merchant(), saved.event().merchant()))
        .filter(saved -> meets(filter.source(), saved.id().source()))
        .filter(saved -> meets(filter.failed(), saved.event().failed()))
        .filter(
            saved ->
                saved.event().latencyUs() >= Objects.requireNonNullElse(filter.minLatencyUs(), 0L))
        .toList();
  }

  private static boolean meets(@Nullable Object wanted, Object value) {
    return wanted == null || wanted.equals(value);
  }

  private List<Event> replay(long from, long to, EventFilter filter) {
    List<Event> events = new ArrayList<>();
    await(
        Futures.all(
            IntStream.range(0, world.plan.layout().groups())
                .mapToObj(
                    group ->
                        reader()
                            .replays()
                            .open(group, from, to, filter)
                            .thenCompose(steps -> drain(steps, events)))
                .toList()));
    return events;
  }

  private static CompletableFuture<Void> drain(
      Supplier<CompletableFuture<List<SavedBatch>>> steps, List<Event> events) {
    return steps
        .get()
        .thenCompose(
            batches -> {
              batches.forEach(saved -> events.addAll(saved.batch().events()));
              return batches.isEmpty() ? completedFuture(null) : drain(steps, events);
            });
  }

  private Core reader() {
    return requireNonNull(world.hosts.get(0).core());
  }

  private <T> T await(CompletableFuture<T> answer) {
    world.await("it is answered", 30_000, answer::isDone);
    return answer.join();
  }
}
