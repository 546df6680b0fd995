package dev.magpie.server.sim;

import static java.util.stream.Collectors.groupingBy;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.server.Context;
import dev.magpie.server.history.views.ViewCatalog;
import dev.magpie.server.node.Core;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.view.Breakdown;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Asks any node for breakdowns from views, and judges them by the saved events. */
final class ViewJudge {
  private static final long UNDER_US = 5000;
  private static final Map<String, List<String>> SOME = Map.of("status", List.of("200", "402"));
  private static final List<ViewDefinition> DEFINITIONS =
      List.of(
          new ViewDefinition("pair", List.of("endpoint", "region"), SOME, List.of(), null, 0),
          new ViewDefinition(
              "quick",
              List.of(),
              Map.of(),
              List.of("m1", "m2", "m3"),
              new ViewDefinition.Objective(UNDER_US, 0.99, 86_400_000),
              0));

  /** The view must have every window from {@code from} on. */
  record Asked(View view, Selection question, long from) {}

  private final Simulation world;
  private final Scheduler scheduler;
  private final Model model;
  private final Layout layout;
  private final List<Asked> asked = new ArrayList<>();

  ViewJudge(Simulation world) {
    this.world = world;
    this.scheduler = world.scheduler;
    this.model = world.model;
    this.layout = world.plan.layout();
    asked.add(new Asked(View.LABELS, Selection.of("endpoint"), model.firstWindow));
    asked.add(new Asked(View.LABELS, Selection.of("status"), model.firstWindow));
    scheduler.every(1500, this::askSomething);
  }

  /** They follow from the event, so they take no draw. One event in five has none. */
  static Event described(Event event) {
    long dice = event.latencyUs() + event.timeMs();
    Map<String, String> labels =
        Map.of(
            "endpoint",
            "/e" + dice % 7,
            "status",
            List.of("200", "402", "500").get((int) (dice % 3)));
    return dice % 5 == 0
        ? event
        : event.describedBy(
            Labels.of(labels), dice % 2 == 0 ? new Amount(event.latencyUs(), "USD") : null);
  }

  /** Keeps trying until a node has confirmed each definition. */
  void defineViews() {
    DEFINITIONS.forEach(this::define);
  }

  void define(ViewDefinition definition) {
    define(definition, new boolean[1]);
  }

  static ViewDefinition viewBy(String... keys) {
    return new ViewDefinition(String.join(".", keys), List.of(keys), Map.of(), List.of(), null, 0);
  }

  /** Those that are confirmed so far, and the built-in view. */
  List<Asked> asked(Predicate<View> which) {
    return asked.stream().filter(one -> which.test(one.view)).toList();
  }

  private void define(ViewDefinition definition, boolean[] done) {
    if (done[0]) {
      return;
    }
    scheduler.after(3000, () -> define(definition, done));
    world.calls.askAny(
        core -> core.views().define(definition),
        all -> {
          done[0] = true;
          for (ViewCatalog.Defined one : all) {
            if (one.definition().name().equals(definition.name())) {
              long from = one.definition().fromWindow();
              one.views().forEach(view -> asked.add(new Asked(view, view.selection(), from)));
            }
          }
        },
        this::checkRefusal);
  }

  private void askSomething() {
    long to = model.latest() + 1 - scheduler.upTo(30);
    long from = to + 1 - scheduler.upTo(150);
    Asked one = scheduler.pick(asked);
    world.calls.askAny(
        core -> core.views().summaryOf(from, to, List.of(one.view)),
        all -> {
          Breakdown answer = breakdown(all, one, from, to);
          checkRows(one, from, to, answer);
          checkLastingGaps(one, answer, all);
        },
        this::checkRefusal);
  }

  /** At any time, whatever is not said to be still unfolded must have a reason. */
  private void checkLastingGaps(Asked one, Breakdown answer, ViewSummaries all) {
    for (Gap gap : answer.gaps()) {
      long last = Math.min(gap.to(), all.unfoldedFrom(one.view) - 1);
      scheduler.check(
          last < gap.from() || isExcused(one, new Gap(gap.from(), last, gap.shards()), all.owed()),
          Promise.VIEWS_CATCH_UP,
          () -> one + " lacks " + gap + " for good");
    }
  }

  private static Breakdown breakdown(ViewSummaries all, Asked one, long from, long to) {
    return all.breakdown(one.view, one.question, from, to, 0.5, 0.99);
  }

  private static CompletableFuture<Breakdown> breakdown(Core core, Asked one, long from, long to) {
    return core.views()
        .summaryOf(from, to, List.of(one.view))
        .thenApply(all -> breakdown(all, one, from, to));
  }

  /** Once the faults are over: the views catch up, and lack only what they could not have. */
  void demandAll() {
    long to = model.latest();
    for (Asked one : List.copyOf(asked)) {
      demand(one, model.firstWindow, to, answer -> {});
    }
  }

  void demand(Asked one, long from, long to, Consumer<Breakdown> then) {
    List<Breakdown> answers = new ArrayList<>();
    long deadlineMs = scheduler.nowMs() + 20_000;
    Predicate<Breakdown> isWhole =
        answer -> answer.gaps().stream().allMatch(gap -> isExcused(one, gap, List.of()));
    while (scheduler.nowMs() < deadlineMs && answers.stream().noneMatch(isWhole)) {
      world.calls.askAny(core -> breakdown(core, one, from, to), answers::add, this::checkRefusal);
      scheduler.runFor(200);
    }
    scheduler.check(
        answers.stream().anyMatch(isWhole),
        Promise.VIEWS_CATCH_UP,
        () -> one + " lacks " + answers.stream().map(Breakdown::gaps).reduce((a, b) -> b));
    answers.forEach(answer -> checkRows(one, from, to, answer));
    answers.stream().filter(isWhole).findFirst().ifPresent(then);
    scheduler.runFor(1);
  }

  private boolean isExcused(Asked one, Gap gap, List<Gap> owed) {
    for (long w = Math.max(one.from, gap.from()); w <= gap.to(); w++) {
      long window = w;
      boolean excused =
          model.hasOutlived(Context.RESULTS_LOG, window, model.summaryRetentionMs())
              || (gap.whole()
                      ? Stream.iterate(0, s -> s + 1).limit(layout.shards())
                      : gap.shards().stream().boxed())
                  .allMatch(
                      shard ->
                          missingIn(window).contains(shard)
                              || hasExpired(shard, window)
                              || owed.stream().anyMatch(run -> has(run, shard, window)));
      if (!excused) {
        return false;
      }
    }
    return true;
  }

  private static boolean has(Gap run, int shard, long window) {
    return run.from() <= window && window <= run.to() && run.shards().contains(shard);
  }

  private boolean hasExpired(int shard, long window) {
    return model.hasOutlived(
        Context.groupLog(layout.groupOf(shard)), window, world.plan.settings().retentionMs());
  }

  private List<Integer> missingIn(long window) {
    return model.published().get((int) (window - model.firstWindow)).result().missingShards();
  }

  private void checkRows(Asked one, long from, long to, Breakdown answer) {
    List<Model.Saved> events = new ArrayList<>();
    for (long w = from; w <= to; w++) {
      long window = w;
      Gap gap =
          answer.gaps().stream()
              .filter(g -> g.from() <= window && window <= g.to())
              .findAny()
              .orElse(null);
      if (gap != null && gap.whole()) {
        continue;
      }
      boolean published = model.firstWindow <= window && window <= model.latest();
      scheduler.check(published, Promise.VIEWS_HOLD, () -> "a view has window " + window);
      if (published) {
        model.savedIn(window).stream()
            .filter(saved -> gap == null || !gap.shards().contains(saved.shard()))
            .filter(saved -> !missingIn(window).contains(saved.shard()))
            .forEach(events::add);
      }
      if (gap != null) {
        scheduler.reach(Rare.VIEW_LACKS_A_SHARD);
      }
    }
    Map<Map<String, String>, List<Model.Saved>> exact =
        events.stream()
            .filter(saved -> passes(one.question, saved))
            .collect(groupingBy(saved -> valuesOf(one.question.by(), saved)));
    if (!one.question.by().isEmpty()) {
      exact.remove(Map.<String, String>of());
    }
    for (Breakdown.Row row : answer.rows()) {
      scheduler.reach(one.view.equals(View.LABELS) ? Rare.BUILT_IN_VIEW : Rare.DEFINED_VIEW);
      List<Event> its =
          Objects.requireNonNullElse(exact.remove(row.labels()), List.<Model.Saved>of()).stream()
              .map(Model.Saved::event)
              .toList();
      scheduler.check(
          isTrue(row, its, one.view),
          Promise.VIEWS_HOLD,
          () -> "%d to %d have %d events, but %s".formatted(from, to, its.size(), row));
    }
    scheduler.check(
        exact.values().stream().allMatch(rest -> rest.size() <= answer.unlistedUpper()),
        Promise.VIEWS_HOLD,
        () -> "%d to %d have no rows for %s".formatted(from, to, exact.keySet()));
  }

  /** No label here has values enough to excuse an inexact row, except for a request's id. */
  private static boolean isTrue(Breakdown.Row row, List<Event> events, View view) {
    long failed = events.stream().filter(Event::failed).count();
    if (row.labels().containsKey("request_id") || view.selection().by().contains("request_id")) {
      return row.events().lower() <= events.size() && events.size() <= row.events().upper();
    }
    if (!row.events().equals(new CountBounds(events.size(), events.size()))
        || !row.failedEvents().equals(new CountBounds(failed, failed))) {
      return false;
    }
    if (view.isObjective()) {
      return row.badEvents()
          == events.stream()
              .filter(event -> event.failed() || event.latencyUs() > UNDER_US)
              .count();
    }
    long[] latencies = events.stream().mapToLong(Event::latencyUs).sorted().toArray();
    long median = latencies[(latencies.length - 1) / 2];
    Percentile stated = row.percentiles().get(0);
    long sum = events.stream().map(Event::amount).filter(Objects::nonNull).mapToLong(a -> a).sum();
    return stated.lower() <= median
        && median <= stated.upper()
        && sum == row.amounts().stream().mapToLong(all -> all.sum().lower().longValueExact()).sum()
        && sum == row.amounts().stream().mapToLong(all -> all.sum().upper().longValueExact()).sum();
  }

  private static boolean passes(Selection question, Model.Saved saved) {
    Map<String, String> values = valuesOf(List.copyOf(question.where().keySet()), saved);
    for (Map.Entry<String, Set<String>> condition : question.where().entrySet()) {
      if (!condition.getValue().contains(values.getOrDefault(condition.getKey(), ""))) {
        return false;
      }
    }
    return true;
  }

  private static Map<String, String> valuesOf(List<String> keys, Model.Saved saved) {
    Map<String, String> values = new HashMap<>(saved.event().labels().asMap());
    values.put(Selection.REGION, saved.event().region());
    values.put(Selection.MERCHANT, saved.event().merchant());
    values.keySet().retainAll(keys);
    return values;
  }

  private void checkRefusal(Refusal refusal) {
    // A window that is merged twice, or lies in the wrong place, would also say "try again".
    String detail = refusal.detail();
    scheduler.check(
        refusal.retryable() && !detail.contains("shard") && !detail.contains("outside the range"),
        Promise.NO_SURPRISE,
        refusal::detail);
  }
}
