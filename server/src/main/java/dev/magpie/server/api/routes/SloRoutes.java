package dev.magpie.server.api.routes;

import dev.magpie.protocol.Refusal;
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
import dev.magpie.server.history.views.ViewCatalog.Defined;
import dev.magpie.server.result.publish.SummaryWriter;
import dev.magpie.summary.view.View;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** {@code /v1/slos}: defines objectives, and tells how they stand. */
record SloRoutes(Backend backend, RangeReads ranges, Executor workers) {
  void addTo(Router router) {
    router.read("/v1/slos", (request, none) -> listed(backend.views().catalog().list()));
    router.read(
        "/v1/slos/*",
        (request, name) ->
            ranges.scanning(
                request,
                workers,
                none -> ranges.fairly(request, () -> status(request, name)),
                SloStatus::lacks));
    router.admin("PUT", "/v1/slos/*", this::set);
    router.admin(
        "DELETE",
        "/v1/slos/*",
        (request, name) -> listed(backend.views().catalog().remove(name, true)));
  }

  private CompletableFuture<Response> set(Request request, String name) {
    long now = backend.layout().windowOf(backend.timeMs());
    return listed(
        CompletableFuture.supplyAsync(
                () -> Slo.parse(request.content()).toDefinition(name, now), workers)
            .thenCompose(backend.views().catalog()::put));
  }

  private static CompletableFuture<Response> listed(CompletableFuture<List<Defined>> defined) {
    return defined.thenApply(
        all -> Response.json(Slo.All.of(all.stream().map(Defined::definition).toList())));
  }

  private CompletableFuture<SloStatus> status(Request request, String name) {
    return backend
        .views()
        .catalog()
        .list()
        .thenComposeAsync(
            all ->
                status(
                    request,
                    all.stream()
                        .filter(one -> one.definition().hasName(name, true))
                        .findAny()
                        .orElseThrow(
                            () ->
                                new Refusal(
                                    Refusal.NOT_FOUND, null, "no objective has that name"))),
            workers);
  }

  private CompletableFuture<SloStatus> status(Request request, Defined defined) {
    Slo.Listed slo = Slo.Listed.of(defined.definition());
    String merchant = request.parameter("merchant");
    if (merchant != null && !defined.definition().merchants().contains(merchant)) {
      throw new Refusal(Refusal.NOT_FOUND, "merchant", "the objective does not list this merchant");
    }
    String whose = Objects.requireNonNullElse(merchant, "");
    View view = defined.views().get(merchant == null ? 0 : 1);
    boolean hasRange = request.parameter("from") != null || request.parameter("to") != null;
    Range range = hasRange ? new WindowParameters(backend).range(request) : periodOf(slo);
    boolean stepped = request.parameter("step") != null;
    return backend
        .rollups()
        .facts(range.from(), range.to(), stepped ? RangeReads.stepOf(request) : Step.WHOLE, whose)
        .thenCompose(
            facts ->
                BreakdownReads.inTurn(
                        facts.points(),
                        point ->
                            backend
                                .views()
                                .summaryOf(point.from(), point.to(), List.of(view))
                                .thenApplyAsync(
                                    kept ->
                                        ViewAnswers.countsOf(
                                            kept, view, whose, point.from(), point.to()),
                                    workers))
                    .thenApply(counts -> SloStatus.of(slo, merchant, facts, counts, stepped)));
  }

  /**
   * Up to the latest window, and no further back than the objective. An old start is a whole hour.
   */
  private Range periodOf(Slo.Listed slo) {
    long windowMs = backend.layout().windowMs();
    long latest = Math.max(backend.known().latest(), slo.since());
    long from = Math.max(slo.since(), latest - (slo.periodMs() - 1) / windowMs);
    Hours hours = new Hours(windowMs, Long.MIN_VALUE);
    boolean isOld = (latest - from) * windowMs >= SummaryWriter.RETENTION_MS - 1_800_000;
    return new Range(
        isOld ? Math.min(latest, hours.startOf(hours.hourOf(from - 1) + 1)) : from, latest);
  }
}
