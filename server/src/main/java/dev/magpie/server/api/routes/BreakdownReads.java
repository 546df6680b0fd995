package dev.magpie.server.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Ints;
import dev.magpie.protocol.BreakdownAnswer;
import dev.magpie.protocol.BreakdownQuestion;
import dev.magpie.protocol.RangeAnswer;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Series;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.routes.RangeReads.Scanner;
import dev.magpie.server.api.routes.WindowParameters.Range;
import dev.magpie.server.history.query.Share;
import dev.magpie.server.history.query.SourcePlan;
import dev.magpie.server.history.query.SourcePlan.Stretch;
import dev.magpie.server.history.query.ViewAnswers;
import dev.magpie.server.history.query.Viewed;
import dev.magpie.server.history.query.Viewed.Source;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.SeriesQuestion;
import dev.magpie.server.history.rollup.Step;
import dev.magpie.server.history.views.ViewCatalog;
import dev.magpie.server.history.views.ViewCatalog.Defined;
import dev.magpie.summary.view.Selection;
import dev.magpie.summary.view.View;
import dev.magpie.summary.view.ViewSummaries;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Breakdowns, and series with conditions. Of the views that fit, the one with the most windows
 * answers, and among equals the most exact. A scan of the saved events answers if none fits, or if
 * it has all of that view's windows and does better; it needs a token that may read those. A reader
 * may also name the view. Otherwise the windows that the view lacks come from the others, or from a
 * scan, as a {@link SourcePlan} says.
 */
final class BreakdownReads {
  static final String VIEW = "view";

  // Of a series' point, as objects and twice as JSON. A name's character may be escaped there.
  private static final long BYTES_PER_REGION = 500;
  private static final long BYTES_PER_CHAR = 14;
  private static final long BYTES_PER_PERCENTILE = 250;

  /** The merchants and sources of the query that a scanned point keeps. */
  private static final long BYTES_PER_QUERY = 24 << 10;

  private final Backend backend;
  private final RangeReads ranges;
  private final Executor workers;

  BreakdownReads(Backend backend, RangeReads ranges, Executor workers) {
    this.backend = backend;
    this.ranges = ranges;
    this.workers = workers;
  }

  CompletableFuture<Response> breakdown(Request request) {
    Read read = new Read(request, false);
    return ranges.scanning(
        request,
        workers,
        scans ->
            read.choose(
                scans.room,
                choice -> read.answerOf(choice, scans),
                () ->
                    scans.run(
                        () ->
                            backend.split(
                                read.range.from(),
                                read.range.to(),
                                read.question,
                                read.latencies,
                                scans.room))));
  }

  CompletableFuture<Response> series(Request request) {
    Read read = new Read(request, true);
    Step step = RangeReads.stepOf(request);
    return ranges.scanning(
        request,
        workers,
        scans ->
            read.choose(
                scans.room,
                choice -> read.seriesOf(choice, step, scans),
                () -> read.seriesOf(scans, step)));
  }

  CompletableFuture<Response> keys(Request request) {
    Range range = new WindowParameters(backend).range(request);
    return backend
        .views()
        .summaryOf(range.from(), range.to(), List.of(View.LABELS))
        .thenApplyAsync(
            kept -> {
              try (AnswerRoom room = new AnswerRoom(backend::loans, request.grant().token())) {
                room.accept(kept.decodedSize(View.LABELS, 0).ofTallies());
                return Response.json(Map.of("keys", kept.labelKeys()));
              }
            },
            workers);
  }

  /** The best view's own answer to the whole range, and where to get what that lacks. */
  private record Choice(Viewed viewed, RangeFacts.Stepped facts, SourcePlan plan) {}

  private final class Read {
    final Request request;
    final Range range;
    final boolean wantsRegions;
    final @Nullable String named;
    final BreakdownQuestion question;
    final LatencyQuestion latencies;

    Read(Request request, boolean isSeries) {
      this.request = request;
      wantsRegions = isSeries;
      named = request.parameter(VIEW);
      range = new WindowParameters(backend).range(request);
      latencies = LatencyParameters.of(request);
      String top = request.parameter("top");
      question =
          new BreakdownQuestion(
              isSeries ? List.of() : LatencyParameters.listOf(request, "by").toList(),
              FilterParameters.of(request),
              top == null
                  ? BreakdownQuestion.MAX_ROWS
                  : Ints.saturatedCast(Request.number("top", top)),
              request.flag("from_events") || latencies.underUs() != null);
      if (named != null && !question.mayUseView()) {
        throw Refusal.invalid(VIEW, "is given, but " + question.advice());
      }
    }

    <T extends RangeAnswer> CompletableFuture<T> choose(
        AnswerRoom room,
        Function<Choice, CompletableFuture<T>> fromView,
        Supplier<CompletableFuture<T>> scan) {
      boolean mayScan = mayScan();
      return ranges
          .fairly(request, () -> bestView(room))
          .thenCompose(
              best -> {
                if (best.isEmpty() && !mayScan) {
                  throw new Refusal(
                      Refusal.FORBIDDEN,
                      null,
                      "the token lacks the scope replay, which a scan needs, and "
                          + question.advice());
                }
                if (best.isEmpty()) {
                  return scan.get();
                }
                Viewed viewed = best.get().viewed;
                if (!mayScan || !viewed.isWorseThanScan(backend.oldestEvents())) {
                  return fromView.apply(best.get());
                }
                return completedFuture(null)
                    .thenCompose(now -> scan.get())
                    .handle(
                        (found, failure) -> Optional.ofNullable(found).filter(viewed::isCoveredBy))
                    .thenCompose(
                        found ->
                            found
                                .map(CompletableFuture::completedFuture)
                                .orElseGet(() -> fromView.apply(best.get())));
              });
    }

    private boolean mayScan() {
      return request.grant().mayReplay() && named == null;
    }

    private CompletableFuture<RangeFacts.Stepped> facts(Step least, Selection asked) {
      return backend.rollups().publishedFacts(range.from(), range.to(), least, asked.where());
    }

    /** A view's counts are true under any definitions, but a name means the present one. */
    private CompletableFuture<Optional<Choice>> bestView(AnswerRoom room) {
      if (!question.mayUseView()) {
        return completedFuture(Optional.empty());
      }
      ViewCatalog catalog = backend.views().catalog();
      return (named == null ? catalog.list() : catalog.confirmed())
          .thenComposeAsync(all -> bestAmong(all, room), workers);
    }

    private CompletableFuture<Optional<Choice>> bestAmong(List<Defined> all, AnswerRoom room) {
      List<Source> sources = new ArrayList<>(List.of(Source.BUILT_IN));
      all.forEach(
          one ->
              sources.add(
                  new Source(
                      one.definition().name(), one.views().get(0), one.definition().fromWindow())));
      sources.removeIf(
          one -> one.view().isObjective() || (named != null && !named.equals(one.name())));
      Selection asked = named == null ? ViewAnswers.selectionOf(question) : askedOf(sources);
      sources.removeIf(one -> !one.view().fits(asked));
      if (sources.isEmpty()) {
        return completedFuture(Optional.empty());
      }

      return facts(Step.WHOLE, asked).thenCompose(facts -> bestAmong(sources, asked, facts, room));
    }

    /** If the built-in view lacks nothing, no declared view can do better, or hold it up. */
    private CompletableFuture<Optional<Choice>> bestAmong(
        List<Source> sources, Selection asked, RangeFacts.Stepped facts, AnswerRoom room) {
      Function<List<Source>, CompletableFuture<Optional<Choice>>> among =
          some ->
              summaryOf(facts.points(), some.stream().map(Source::view).toList(), asked)
                  .thenApplyAsync(kept -> bestOf(some, asked, facts, kept, room), workers);
      boolean mayLackRegions =
          wantsRegions
              && sources.stream()
                  .anyMatch(one -> one.view().selection().by().contains(Selection.REGION));
      if (sources.size() == 1 || !sources.contains(Source.BUILT_IN) || mayLackRegions) {
        return among.apply(sources);
      }
      return among
          .apply(List.of(Source.BUILT_IN))
          .thenCompose(
              first ->
                  first
                          .map(Choice::viewed)
                          .filter(it -> it.width() == 0)
                          .filter(it -> it.range().missing().equals(facts.whole().missing()))
                          .isPresent()
                      ? completedFuture(first)
                      : among.apply(sources));
    }

    /** The named view's own conditions, but for the keys that the question narrows. */
    private Selection askedOf(List<Source> found) {
      if (found.isEmpty()) {
        throw new Refusal(Refusal.NOT_FOUND, VIEW, "no view has that name");
      }
      View view = found.get(0).view();
      Map<String, Set<String>> where = new HashMap<>(view.selection().where());
      where.putAll(question.filter().conditions());
      if (where.size() > Selection.MAX_CONDITIONS
          || !view.fits(new Selection(question.by(), where))) {
        throw Refusal.invalid(VIEW, "does not keep these keys and conditions apart");
      }
      return new Selection(question.by(), where);
    }

    /** Among equals, the first. */
    private Optional<Choice> bestOf(
        List<Source> sources,
        Selection asked,
        RangeFacts.Stepped stepped,
        ViewSummaries kept,
        AnswerRoom room) {
      RangeFacts facts = stepped.whole();
      ToDoubleFunction<Source> windows =
          one -> kept.windowsOf(one.view(), facts.from(), facts.to());
      Function<Source, List<Share>> whole =
          one -> List.of(Share.ofView(one, kept, facts.from(), facts.to()));
      double most = sources.stream().mapToDouble(windows).max().orElse(0);
      long scanFrom = mayScan() ? backend.oldestEvents() : Long.MAX_VALUE;
      return sources.stream()
          .filter(one -> windows.applyAsDouble(one) == most)
          .map(
              one -> {
                ViewAnswers.makeRoom(room, whole.apply(one), latencies);
                return viewed(facts, one, asked, whole.apply(one));
              })
          .min(
              Comparator.comparingLong(Viewed::width)
                  .thenComparing(one -> regionsOf(one, facts, whole.apply(one.source())).isEmpty()))
          .map(
              best ->
                  new Choice(
                      best,
                      stepped,
                      SourcePlan.of(
                          best.source(),
                          sources,
                          kept,
                          facts,
                          backend.views()::pieceAround,
                          scanFrom)));
    }

    private Viewed viewed(RangeFacts facts, Source source, Selection asked, List<Share> shares) {
      int shards = backend.layout().shards();
      return ViewAnswers.ofShares(facts, shards, source, asked, shares, latencies);
    }

    /** Empty unless they are wanted, and the shares have kept every region's rows. */
    private Optional<List<BreakdownAnswer.Row>> regionsOf(
        Viewed all, RangeFacts facts, List<Share> shares) {
      return Optional.of(all.source())
          .filter(any -> wantsRegions && shares.stream().allMatch(one -> one.fits(all.byRegion())))
          .map(source -> viewed(facts, source, all.byRegion(), shares))
          .filter(regions -> regions.width() == 0)
          .map(regions -> regions.table().rows());
    }

    /** A restored piece may be of no use once it is cut, so the view's own answer may be better. */
    CompletableFuture<BreakdownAnswer> answerOf(Choice choice, Scanner scans) {
      Viewed own = choice.viewed;
      if (choice.plan.isOnly(own.source())) {
        return completedFuture(own.answer(question.top()));
      }
      RangeFacts facts = choice.facts.whole();
      return ranges
          .fairly(request, () -> sharesOf(choice, facts, scans))
          .thenApplyAsync(shares -> viewed(facts, own.source(), own.asked(), shares), workers)
          .thenApply(all -> all.range().windows() < own.range().windows() ? own : all)
          .thenApply(best -> best.answer(question.top()));
    }

    /** It has made room for an answer from them. */
    private CompletableFuture<List<Share>> sharesOf(Choice choice, RangeFacts part, Scanner scans) {
      scans.room.endStep();
      return inTurn(choice.plan.within(part), stretch -> shareOf(choice, stretch, scans))
          .thenApplyAsync(
              shares -> {
                ViewAnswers.makeRoom(scans.room, shares, latencies);
                return shares;
              },
              workers);
    }

    /** If a scan fails, the view says what it lacks. */
    private CompletableFuture<Share> shareOf(Choice choice, Stretch stretch, Scanner scans) {
      long from = stretch.from();
      long to = stretch.to();
      Source source = stretch.source();
      if (source != null) {
        List<RangeFacts> known = choice.facts.points();
        long last = known.isEmpty() ? from - 1 : Math.min(to, known.get(known.size() - 1).to());
        CompletableFuture<ViewSummaries> kept =
            last < from
                ? completedFuture(ViewSummaries.NONE)
                : backend
                    .views()
                    .summaryOf(from, last, List.of(source.view()), choice.viewed.asked());
        return kept.thenApply(found -> Share.ofView(source, found, from, to));
      }
      List<String> by = wantsRegions ? List.of(Selection.REGION) : question.by();
      return completedFuture(stretch)
          .thenCompose(
              now -> scans.run(() -> backend.share(from, to, question.filter(), by, scans.room)))
          .exceptionallyCompose(
              failure -> shareOf(choice, new Stretch(from, to, choice.viewed.source()), scans));
    }

    /** Only of these windows. One that is published meanwhile is already listed as missing. */
    private CompletableFuture<ViewSummaries> summaryOf(
        List<RangeFacts> points, List<View> views, Selection asked) {
      return points.isEmpty()
          ? completedFuture(ViewSummaries.NONE)
          : backend
              .views()
              .summaryOf(points.get(0).from(), points.get(points.size() - 1).to(), views, asked);
    }

    /** It has regions only if it has them exactly, in every point. */
    CompletableFuture<Series> seriesOf(Choice whole, Step step, Scanner scans) {
      scans.room.endStep();
      return ranges.fairly(
          request,
          () ->
              facts(step, whole.viewed.asked())
                  .thenCompose(
                      facts -> {
                        Choice choice = new Choice(whole.viewed, facts, whole.plan);
                        return inTurn(facts.points(), point -> pointOf(choice, point, scans))
                            .thenApply(points -> seriesOf(whole.viewed, facts, points));
                      }));
    }

    private CompletableFuture<ViewedPoint> pointOf(Choice choice, RangeFacts point, Scanner scans) {
      Viewed best = choice.viewed;
      AnswerRoom room = scans.room;
      return sharesOf(choice, point, scans)
          .thenApplyAsync(
              shares -> {
                Viewed all = viewed(point, best.source(), best.asked(), shares);
                Optional<List<BreakdownAnswer.Row>> regions = regionsOf(all, point, shares);
                Function<List<BreakdownAnswer.Row>, Series.Piece> pieceOf =
                    rows -> Series.Piece.of(all.range(), all.table(), all.failedEvents(), rows);
                return new ViewedPoint(
                    pieceOf.apply(List.of()), regions.map(pieceOf).map(piece -> held(piece, room)));
              },
              workers);
    }

    private Series seriesOf(Viewed best, RangeFacts.Stepped facts, List<ViewedPoint> points) {
      boolean hasRegions = points.stream().allMatch(point -> point.withRegions.isPresent());
      return Series.of(
          facts.outsidePoints(),
          facts.step(),
          points.stream()
              .map(point -> hasRegions ? point.withRegions.orElseThrow() : point.bare)
              .toList(),
          SeriesQuestion::regionEventsOf,
          best.source().name());
    }

    CompletableFuture<Series> seriesOf(Scanner scans, Step step) {
      scans.room.endStep();
      Function<Windows, CompletableFuture<Series.Piece>> scan =
          point ->
              scans
                  .run(() -> backend.query(point.from(), point.to(), question.filter(), latencies))
                  .thenApply(
                      found -> {
                        scans.room.hold(BYTES_PER_QUERY);
                        return held(Series.Piece.of(found), scans.room);
                      });
      return backend
          .rollups()
          .steps(range.from(), range.to(), step)
          .thenCompose(
              steps ->
                  inTurn(steps.points(), scan)
                      .thenApply(
                          pieces ->
                              Series.of(
                                  steps.outside(),
                                  steps.step(),
                                  pieces,
                                  SeriesQuestion::regionEventsOf,
                                  null)))
          .thenApply(
              series -> {
                question.refuseIfExpired(series.windows(), series.missing());
                return series;
              });
    }
  }

  /** It has none of the view's rows, whose amounts may take a hundred times as much. */
  private record ViewedPoint(Series.Piece bare, Optional<Series.Piece> withRegions) {}

  /** Charges for a point that is kept until its series is JSON. */
  private static Series.Piece held(Series.Piece piece, AnswerRoom room) {
    long bytes = 0;
    for (WindowResult.Region region : piece.point().regions()) {
      bytes +=
          BYTES_PER_REGION
              + BYTES_PER_CHAR * region.region().length()
              + BYTES_PER_PERCENTILE * region.percentiles().size();
    }
    room.hold(bytes);
    return piece;
  }

  /** One point after another, so that a request holds one place and one point's summaries. */
  static <P, T> CompletableFuture<List<T>> inTurn(
      List<P> points, Function<P, CompletableFuture<T>> read) {
    List<T> found = new ArrayList<>();
    CompletableFuture<?> done = completedFuture(null);
    for (P point : points) {
      done = done.thenCompose(before -> read.apply(point)).thenAccept(found::add);
    }
    return done.thenApply(last -> found);
  }
}
