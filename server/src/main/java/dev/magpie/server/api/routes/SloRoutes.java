package dev.magpie.server.api.routes;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.RangeFacts;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Slo;
import dev.magpie.protocol.SloStatus;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.http.Router;
import dev.magpie.server.api.routes.WindowParameters.Range;
import dev.magpie.server.history.query.ViewAnswers;
import dev.magpie.server.history.rollup.Hours;
import dev.magpie.server.history.rollup.Step;
import dev.magpie.server.history.rollup.Surroundings;
import dev.magpie.server.history.views.ViewCatalog.Defined;
import dev.magpie.server.result.publish.SummaryWriter;
import dev.magpie.summary.view.View;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code /v1/slos}: defines objectives, and tells how they stand. */
record SloRoutes(Backend backend, RangeReads ranges, Executor workers) {
  void addTo(Router router) {
    router.read("/v1/slos", (request, none) -> listed(backend.views().catalog().confirmed()));
    router.read(
        "/v1/slos/*",
        (request, name) ->
            ranges.scanning(
                request, workers, none -> ranges.fairly(request, () -> status(request, name))));
    router.admin("PUT", "/v1/slos/*", this::set);
    router.admin(
        "DELETE",
        "/v1/slos/*",
        (request, name) -> listed(backend.views().catalog().remove(name, true)));
  }

  private CompletableFuture<Response> set(Request request, String name) {
    return listed(
        CompletableFuture.supplyAsync(
                () -> Slo.parse(request.content()).toDefinition(name, 0), workers)
            .thenCompose(backend.views()::define));
  }

  private static CompletableFuture<Response> listed(CompletableFuture<List<Defined>> defined) {
    return defined.thenApply(
        all -> Response.json(Slo.All.of(all.stream().map(Defined::definition).toList())));
  }

  private CompletableFuture<SloStatus> status(Request request, String name) {
    // Any later window may hold late events of a range, so the latest is confirmed for every one.
    CompletableFuture<Long> latest = backend.rollups().confirmedLatest();
    return backend
        .views()
        .catalog()
        .confirmed()
        .thenComposeAsync(
            all ->
                status(
                    request,
                    all.stream()
                        .filter(one -> one.definition().hasName(name, true))
                        .findAny()
                        .orElseThrow(
                            () ->
                                new Refusal(Refusal.NOT_FOUND, null, "no objective has that name")),
                    latest),
            workers);
  }

  private CompletableFuture<SloStatus> status(
      Request request, Defined defined, CompletableFuture<Long> confirmed) {
    Slo.Listed slo = Slo.Listed.of(defined.definition());
    String merchant = request.parameter("merchant");
    if (merchant != null && !defined.definition().merchants().contains(merchant)) {
      throw new Refusal(Refusal.NOT_FOUND, "merchant", "the objective does not list this merchant");
    }
    View view = defined.views().get(merchant == null ? 0 : 1);
    Step step = request.parameter("step") == null ? null : RangeReads.stepOf(request);
    boolean hasRange = request.parameter("from") != null || request.parameter("to") != null;
    Range asked = hasRange ? new WindowParameters(backend).range(request) : null;
    return confirmed
        .thenCompose(
            latest ->
                asked == null
                    ? periodOf(slo, view, latest)
                    : completedFuture(new Judged(asked, asked.from())))
        .thenCompose(judged -> status(slo, merchant, view, judged, step));
  }

  /** The windows that are read, of which those before the first have no counts and are left out. */
  private record Judged(Range read, long first) {}

  private CompletableFuture<SloStatus> status(
      Slo.Listed slo, @Nullable String merchant, View view, Judged judged, @Nullable Step step) {
    String whose = Objects.requireNonNullElse(merchant, "");
    Range read = judged.read;
    Function<RangeFacts, CompletableFuture<SloStatus.Counts>> count =
        point ->
            countsOf(
                    slo,
                    view,
                    whose,
                    point.from() == judged.first ? read.from() : point.from(),
                    point.to())
                .thenApply(
                    all ->
                        all.lacking(point.unexplained(all.missing(), backend.layout().shards())));
    return backend
        .rollups()
        .facts(
            read.from(),
            judged.first,
            read.to(),
            step == null ? Step.WHOLE : step,
            whose,
            view.selection().where())
        .thenCompose(
            facts ->
                BreakdownReads.inTurn(facts.points(), count)
                    .thenCompose(
                        counts ->
                            narrowed(facts, counts, view)
                                .thenApply(
                                    own ->
                                        SloStatus.of(slo, merchant, own, counts, step != null))));
  }

  private CompletableFuture<RangeFacts.Stepped> narrowed(
      RangeFacts.Stepped facts, List<SloStatus.Counts> counts, View view) {
    Set<String> sources = view.selection().where().getOrDefault(Conditions.SOURCE, Set.of());
    List<Missing> gaps = counts.stream().flatMap(one -> one.missing().stream()).toList();
    Surroundings around = backend.rollups().surroundings();
    List<RangeFacts> all =
        Stream.concat(Stream.of(facts.whole()), facts.points().stream()).toList();
    return BreakdownReads.inTurn(
            all,
            one ->
                around.narrowedToView(
                    one,
                    gaps.stream()
                        .filter(run -> run.from() <= one.to() && one.from() <= run.to())
                        .toList(),
                    sources))
        .thenApply(
            own -> new RangeFacts.Stepped(own.get(0), facts.step(), own.subList(1, own.size())));
  }

  private CompletableFuture<SloStatus.Counts> countsOf(
      Slo.Listed slo, View view, String whose, long from, long to) {
    return backend
        .views()
        .summaryOf(from, to, List.of(view))
        .thenApplyAsync(
            kept -> ViewAnswers.countsOf(kept, view, slo.since(), whose, from, to), workers);
  }

  /**
   * Up to the latest window, and no further back than the objective. Of an old start only the whole
   * hour is kept, so the period then begins with that hour, or where the counts in it begin.
   */
  private CompletableFuture<Judged> periodOf(Slo.Listed slo, View view, long confirmed) {
    long windowMs = backend.layout().windowMs();
    long latest = Math.max(confirmed, slo.since());
    long from = Math.max(slo.since(), latest - (slo.periodMs() - 1) / windowMs);
    Hours hours = new Hours(windowMs, Long.MIN_VALUE);
    boolean isOld = (latest - from) * windowMs >= SummaryWriter.RETENTION_MS - 1_800_000;
    Range read = new Range(isOld ? hours.startOf(hours.hourOf(from)) : from, latest);
    if (read.from() >= slo.since()) {
      return completedFuture(new Judged(read, read.from()));
    }
    // Another objective may have had the same events counted a little earlier.
    long endOfHour = hours.startOf(hours.hourOf(from) + 1) - 1;
    return countsOf(slo, view, "", read.from(), endOfHour)
        .thenApply(
            counts ->
                new Judged(
                    read,
                    counts.missing().stream()
                        .filter(
                            run ->
                                run.from() == read.from()
                                    && run.reason().equals(Missing.BEFORE_FIRST))
                        .mapToLong(run -> run.to() + 1)
                        .findAny()
                        .orElse(read.from())));
  }
}
