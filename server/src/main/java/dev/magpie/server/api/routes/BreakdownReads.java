package dev.magpie.server.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Ints;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Series;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.routes.RangeReads.Scanner;
import dev.magpie.server.api.routes.WindowParameters.Range;
import dev.magpie.server.history.query.ViewAnswers;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.SeriesQuestion;
import dev.magpie.server.history.rollup.Step;
import dev.magpie.server.history.views.ViewCatalog.Defined;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Breakdowns, and series with conditions. A view answers if one fits, and else a scan of the saved
 * events, for a token that may read those. A scan also answers if the range began before the view,
 * and its events are all still there.
 */
final class BreakdownReads {
  private static final String BUILT_IN = "(labels)";

  /** The view that has the most of a range, and its answer. */
  private record Viewed(View view, BreakdownAnswer answer) {}

  private final Backend backend;
  private final RangeReads ranges;
  private final Executor workers;

  BreakdownReads(Backend backend, RangeReads ranges, Executor workers) {
    this.backend = backend;
    this.ranges = ranges;
    this.workers = workers;
  }

  CompletableFuture<Response> breakdown(Request request) {
    Read read = new Read(request, Step.WHOLE);
    return ranges.scanning(
        request,
        workers,
        scans ->
            read.choose(
                viewed -> completedFuture(viewed.answer),
                () ->
                    scans.run(
                        () ->
                            backend.split(
                                read.range.from(),
                                read.range.to(),
                                read.question,
                                read.latencies))),
        BreakdownAnswer::lacks);
  }

  CompletableFuture<Response> series(Request request) {
    Read read = new Read(request, RangeReads.stepOf(request));
    return ranges.scanning(
        request,
        workers,
        scans -> read.choose(read::seriesOf, () -> read.seriesOf(scans)),
        series -> new Lacks(series.missing(), series.cutShort()));
  }

  CompletableFuture<Response> keys(Request request) {
    Range range = new WindowParameters(backend).range(request);
    return backend
        .views()
        .summaryOf(range.from(), range.to(), List.of(View.LABELS))
        .thenApplyAsync(kept -> Response.json(Map.of("keys", kept.labelKeys())), workers);
  }

  private final class Read {
    final Request request;
    final Range range;
    final Step step;
    final BreakdownQuestion question;
    final LatencyQuestion latencies;

    Read(Request request, Step step) {
      this.request = request;
      this.step = step;
      range = new WindowParameters(backend).range(request);
      latencies = LatencyParameters.of(request);
      String top = request.parameter("top");
      question =
          new BreakdownQuestion(
              LatencyParameters.listOf(request, "by").toList(),
              FilterParameters.of(request),
              top == null
                  ? BreakdownQuestion.MAX_ROWS
                  : Ints.saturatedCast(Request.number("top", top)),
              request.flag("from_events") || latencies.underUs() != null);
    }

    <T> CompletableFuture<T> choose(
        Function<Viewed, CompletableFuture<T>> fromView, Supplier<CompletableFuture<T>> scan) {
      boolean mayScan = request.grant().mayReplay();
      return ranges
          .fairly(request, this::view)
          .thenCompose(
              viewed -> {
                if (viewed.isEmpty() && !mayScan) {
                  throw new Refusal(
                      Refusal.FORBIDDEN,
                      null,
                      "the token lacks the scope replay, which a scan needs, and "
                          + question.advice());
                }
                if (viewed.isEmpty()) {
                  return scan.get();
                }
                return mayScan && lacksKeptEvents(viewed.get().answer)
                    ? completedFuture(null)
                        .thenCompose(now -> scan.get())
                        .exceptionallyCompose(tooMany -> fromView.apply(viewed.get()))
                    : fromView.apply(viewed.get());
              });
    }

    /**
     * Whether the view began later than the range, and the events have all that it has and more.
     */
    private boolean lacksKeptEvents(BreakdownAnswer answer) {
      long kept = backend.oldestEvents();
      return answer.missing().stream()
          .filter(run -> !run.reason().equals(Missing.BEFORE_FIRST))
          .limit(1)
          .anyMatch(
              run ->
                  run.reason().equals(Missing.NOT_STORED)
                      && run.from() <= Math.max(range.from(), backend.firstWindow())
                      && (run.to() >= kept || answer.windows() == 0));
    }

    private CompletableFuture<RangeFacts.Stepped> facts(Step least) {
      return backend.rollups().facts(range.from(), range.to(), least, "");
    }

    private CompletableFuture<Optional<Viewed>> view() {
      return question.mayUseView()
          ? backend.views().catalog().list().thenCompose(this::viewAmong)
          : completedFuture(Optional.empty());
    }

    private CompletableFuture<Optional<Viewed>> viewAmong(List<Defined> all) {
      Selection asked = ViewAnswers.selectionOf(question);
      Map<View, String> names = new LinkedHashMap<>(Map.of(View.LABELS, BUILT_IN));
      all.forEach(one -> names.putIfAbsent(one.views().get(0), one.definition().name()));
      names.keySet().removeIf(view -> view.isObjective() || !view.fits(asked));
      List<View> fitting = List.copyOf(names.keySet());
      if (fitting.isEmpty()) {
        return completedFuture(Optional.empty());
      }
      CompletableFuture<RangeFacts.Stepped> facts = facts(Step.WHOLE);
      return facts
          .thenCompose(found -> summaryOf(found.points(), fitting))
          .thenCombineAsync(
              facts,
              (kept, found) -> {
                View view = kept.bestFor(asked, fitting).orElseThrow();
                String name = Objects.requireNonNull(names.get(view));
                return Optional.of(
                    new Viewed(
                        view,
                        ViewAnswers.ofView(found.whole(), question, name, view, kept, latencies)));
              },
              workers);
    }

    /** Only of these windows. One that is published meanwhile is already listed as missing. */
    private CompletableFuture<ViewSummaries> summaryOf(List<RangeFacts> points, List<View> views) {
      return points.isEmpty()
          ? completedFuture(ViewSummaries.NONE)
          : backend
              .views()
              .summaryOf(points.get(0).from(), points.get(points.size() - 1).to(), views);
    }

    /** It has regions only if the view keeps them apart. */
    CompletableFuture<Series> seriesOf(Viewed viewed) {
      String name = Objects.requireNonNull(viewed.answer.view());
      BreakdownQuestion regions =
          new BreakdownQuestion(List.of(Conditions.REGION), question.filter());
      boolean hasRegions = viewed.view.fits(ViewAnswers.selectionOf(regions));
      return ranges.fairly(
          request,
          () ->
              seriesOf(
                  name,
                  point ->
                      summaryOf(List.of(point), List.of(viewed.view))
                          .thenApplyAsync(
                              kept -> {
                                Function<BreakdownQuestion, BreakdownAnswer> answer =
                                    asked ->
                                        ViewAnswers.ofView(
                                            point, asked, name, viewed.view, kept, latencies);
                                return Series.Piece.of(
                                    answer.apply(question),
                                    hasRegions ? answer.apply(regions).rows() : List.of());
                              },
                              workers)));
    }

    CompletableFuture<Series> seriesOf(Scanner scans) {
      return seriesOf(
              null,
              point ->
                  scans
                      .run(
                          () ->
                              backend.query(point.from(), point.to(), question.filter(), latencies))
                      .thenApply(Series.Piece::of))
          .thenApply(
              series -> {
                question.refuseIfExpired(series.windows(), series.missing());
                return series;
              });
    }

    private CompletableFuture<Series> seriesOf(
        @Nullable String view, Function<RangeFacts, CompletableFuture<Series.Piece>> pieceOf) {
      return facts(step)
          .thenCompose(
              facts ->
                  inTurn(facts.points(), pieceOf)
                      .thenApply(
                          pieces ->
                              Series.of(
                                  facts,
                                  pieces,
                                  SeriesQuestion.regionEventsOf(
                                      pieces.stream().map(Series.Piece::point).toList()),
                                  view)));
    }
  }

  /** One point after another, so that a request holds one place and one point's summaries. */
  static <T> CompletableFuture<List<T>> inTurn(
      List<RangeFacts> points, Function<RangeFacts, CompletableFuture<T>> read) {
    List<T> found = new ArrayList<>();
    CompletableFuture<?> done = completedFuture(null);
    for (RangeFacts point : points) {
      done = done.thenCompose(before -> read.apply(point)).thenAccept(found::add);
    }
    return done.thenApply(last -> found);
  }
}
