package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Headers;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.WindowName;
import dev.magpie.protocol.Withdrawal;
import dev.magpie.protocol.json.BatchJson;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.Limits;
import dev.magpie.server.api.Quota;
import dev.magpie.server.api.Quota.Caller;
import dev.magpie.server.api.http.QueryParameters;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.http.Router;
import dev.magpie.server.api.metrics.Page;
import dev.magpie.server.api.otlp.SpanCounts;
import dev.magpie.server.clock.ClusterClock;
import dev.magpie.server.contracts.cluster.RegionRegistry;
import dev.magpie.server.ingest.Ingest;
import dev.magpie.server.security.AuditLog;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;

/** What each HTTP method and path does. */
public final class Routes {
  /** A status asks every node, and each open dashboard wants one every few seconds. */
  private static final long SURVEY_PAUSE_MS = 200;

  // These ask the metadata store, whose time a reader must not be able to use up.
  private static final long REGIONS_PAUSE_MS = 50;
  private static final int DRAIN_READS_AT_ONCE = 4;

  private final Quota drainReads = Quota.perToken(DRAIN_READS_AT_ONCE);
  private final byte[] description = Dashboard.read("/dev/magpie/server/api/openapi.json");
  private final Backend backend;
  private final Executor workers;
  private final Router router;
  private final SpanCounts spans = new SpanCounts();

  private Routes(Backend backend, Executor workers, AuditLog audit) {
    this.router = new Router(audit, backend, new QueryParameters(description));
    this.backend = backend;
    this.workers = workers;
  }

  /** {@code port} adds the listener's own figures to a scrape. */
  public static Router of(
      Backend backend, Executor workers, Limits limits, AuditLog audit, Consumer<Page> port) {
    Routes routes = new Routes(backend, workers, audit);
    routes.forSenders(new Parsers(limits, backend::credits));
    routes.forReaders(limits);
    routes.forOperators(new Scrapes(backend, workers, port.andThen(routes.spans::writeTo)));
    routes.forAnyone();
    return routes.router;
  }

  private void forSenders(Parsers parsers) {
    Traces traces = new Traces(backend, parsers, spans);
    router.ingest(
        "/v1/events",
        withBatch(parsers, BatchJson.Parsed::batch, backend::save, BatchJson.Parsed::complete));
    // With time_only, the route tells the cluster's time and withdraws nothing, so a sender with a
    // wrong clock can still number its batches. Nothing was measured. Off, since the route is there
    // to withdraw. Use it in a sender with timed sessions. See
    // journal/bugs/0.4/clients/bridge-skip-discards-all.md.
    Router.Handler withdraw =
        withBatch(parsers, BatchJson.Parsed::bare, backend::withdraw, (parsed, saved) -> saved);
    router.ingest(
        "/v1/withdrawals",
        (request, none) ->
            request.flag("time_only") ? tellTime(request) : withdraw.handle(request, none));
    router.ingest("/v1/feeds", (request, none) -> claimFeed(request));
    router.ingest("/v1/sessions", (request, none) -> tellNextSequence(request));
    router.ingest(Traces.PATH, (request, none) -> traces.export(request));
  }

  private void forReaders(Limits limits) {
    ResultReads results = new ResultReads(backend, workers, limits.keepAliveMs());
    RangeReads ranges = new RangeReads(backend);
    Quota replays = Quota.perToken(limits.replays());
    router.read("/v1/windows/latest", (request, none) -> ranges.single(request, results::latest));
    router.read(
        "/v1/windows/*",
        (request, w) ->
            ranges.single(request, () -> results.window(WindowName.parse("window", w))));
    router.read("/v1/windows", (request, none) -> results.range(request));
    router.read("/v1/changes", (request, none) -> results.changes());
    router.read("/v1/stream", (request, none) -> results.stream(request));
    router.read("/v1/rollup", ranges.withMarks((request, none) -> ranges.rollup(request)));
    router.read("/v1/summary", ranges.fairly((request, none) -> ranges.summary(request)));
    BreakdownReads breakdowns = new BreakdownReads(backend, ranges, workers);
    Router.Handler ofAll = ranges.withMarks((request, none) -> ranges.series(request));
    router.read(
        "/v1/series",
        (request, none) ->
            request.query().containsKey("where") || request.query().containsKey(BreakdownReads.VIEW)
                ? breakdowns.series(request)
                : ofAll.handle(request, none));
    router.read("/v1/breakdown", (request, none) -> breakdowns.breakdown(request));
    router.read("/v1/labels", ranges.fairly((request, none) -> breakdowns.keys(request)));
    new SloRoutes(backend, ranges, workers).addTo(router);
    router.read("/v1/report", ranges.withMarks((request, none) -> ranges.report(request)));
    router.read("/v1/merchants", ranges.withMarks(ranges::merchant));
    router.read("/v1/merchants/*", ranges.withMarks(ranges::merchant));
    // Narrow filters single out one request, so a query needs the scope of the events themselves.
    router.replay("/v1/query", (request, none) -> ranges.query(request, workers));
    router.replay(
        "/v1/replay", (request, none) -> ReplayBody.open(request, backend, workers, replays));
  }

  private void forOperators(Scrapes scrapes) {
    SharedAnswer status = new SharedAnswer(() -> json(backend.status()), SURVEY_PAUSE_MS, workers);
    SharedAnswer regions =
        new SharedAnswer(
            () -> backend.regions().list().thenApplyAsync(Response::json, workers),
            REGIONS_PAUSE_MS,
            workers);
    String drain = "/v1/nodes/*/drain";
    router.read("/v1/status", (request, none) -> status.get());
    router.read("/metrics", (request, none) -> scrapes.answer(request));
    router.read("/v1/regions", (request, none) -> regions.get());
    router.admin("PUT", "/v1/regions", (request, none) -> replaceRegions(request));
    router.admin("DELETE", "/v1/regions/*", (request, region) -> retire(region));
    router.admin("POST", "/v1/nodes/*/give-up", (request, node) -> giveUpOn(node));
    router.read(drain, (request, node) -> drainStatus(request.grant().token(), node));
    router.admin("PUT", drain, (request, node) -> json(backend.nodes().drain(node)));
    router.admin("DELETE", drain, (request, node) -> json(backend.nodes().cancelDrain(node)));
    router.admin("DELETE", "/v1/nodes/*", (request, node) -> remove(node));
    router.admin("POST", "/v1/clock/leap", (request, none) -> leap(request));
    router.admin("POST", "/v1/upgrade/finalize", (request, none) -> finalizeUpgrade());
    router.admin("PUT", "/v1/voters/*", this::replaceVoter);
    RestoreRoutes.addTo(router, backend, workers);
    new ViewRoutes(backend, workers).addTo(router);
  }

  private void forAnyone() {
    Response openApi = Response.of(200, Response.JSON, description);
    Dashboard dashboard = new Dashboard();
    router.anyone("/-/healthy", (request, none) -> text("healthy"));
    router.anyone("/-/ready", (request, none) -> ready());
    SharedAnswer safeToStop = new SharedAnswer(this::safeToStop, SURVEY_PAUSE_MS, workers);
    router.anyone("/-/safe-to-stop", (request, none) -> safeToStop.get());
    router.anyone("/openapi.json", (request, none) -> completedFuture(openApi));
    router.file("/", (request, none) -> completedFuture(dashboard.page(request)));
    router.file(
        "/assets/*/*", (request, version) -> completedFuture(dashboard.asset(request, version)));
  }

  private <T> Router.Handler withBatch(
      Parsers parsers,
      Function<BatchJson.Parsed, Batch> form,
      Function<Batch, CompletableFuture<T>> action,
      BiFunction<BatchJson.Parsed, T, T> complete) {
    return (request, none) -> {
      parsers.checkRate(request);
      return json(
          parsers.withBatch(
              request,
              (content, credit) -> {
                BatchJson.Parsed parsed = BatchJson.read(content);
                Batch batch = request.grant().admit(form.apply(parsed));
                credit.cover(Ingest.weightOf(batch, backend.layout()), batch.size());
                return action.apply(batch).thenApply(answer -> complete.apply(parsed, answer));
              }));
    };
  }

  /** A timed session needs it, and its token or its proxy may let it use no other routes. */
  private CompletableFuture<Response> tellTime(Request request) {
    if (request.body().length > 0) {
      throw Refusal.invalid("time_only", "withdraws nothing, so it takes no body");
    }
    Response nothingSaved = Response.json(new Withdrawal(List.of()));
    return completedFuture(nothingSaved.with(Headers.TIME, Long.toString(backend.timeMs())));
  }

  private CompletableFuture<Response> claimFeed(Request request) {
    String source = sourceOf(request);
    return json(
        backend
            .feeds()
            .claim(
                source, nameIn(request, "feed"), nameIn(request, "reader"), request.grant().token())
            .thenApply(first -> Map.of("first", first)));
  }

  private CompletableFuture<Response> tellNextSequence(Request request) {
    return json(
        backend
            .nextSequenceOf(sourceOf(request), nameIn(request, "session"))
            .thenApply(next -> Map.of("next_sequence", next)));
  }

  private static String sourceOf(Request request) {
    String source = nameIn(request, "source");
    request.grant().checkSource(source);
    return source;
  }

  private static String nameIn(Request request, String key) {
    return Names.check(key, requireNonNullElse(request.parameter(key), ""));
  }

  private CompletableFuture<Response> replaceRegions(Request request) {
    RegionRegistry regions = backend.regions();
    return json(
        supplyAsync(() -> RegionChange.parse(request.content()), workers)
            .thenCompose(
                change -> regions.replace(change.regions(), change.limit(), change.fixed())));
  }

  private CompletableFuture<Response> retire(String region) {
    return json(backend.regions().retire(Names.check("region", region)));
  }

  private CompletableFuture<Response> drainStatus(String token, String node) {
    String busy = "this node is answering too many questions about drains";
    return json(
        drainReads.holdWhile(
            Caller.of(token), new Object(), busy, () -> backend.nodes().drainStatus(node)));
  }

  private CompletableFuture<Response> giveUpOn(String node) {
    return json(backend.giveUpOn(node).thenApply(done -> Map.of("given_up", node)));
  }

  private CompletableFuture<Response> finalizeUpgrade() {
    return json(backend.finalizeUpgrade().thenApply(format -> Map.of("format", format)));
  }

  private CompletableFuture<Response> leap(Request request) {
    String limit = request.parameter("max_windows");
    long maxWindows =
        limit == null ? ClusterClock.MAX_LEAP_WINDOWS : Request.number("max_windows", limit);
    if (maxWindows < 0) {
      throw Refusal.invalid("max_windows", "must not be negative");
    }
    return json(backend.leap(maxWindows));
  }

  private CompletableFuture<Response> replaceVoter(Request request, String leaver) {
    String heir = request.parameter("node");
    if (heir == null) {
      throw Refusal.invalid("node", "is missing: name the node that is to vote instead");
    }
    return json(backend.nodes().replaceVoter(leaver, heir).thenApply(now -> Map.of("voters", now)));
  }

  private CompletableFuture<Response> remove(String node) {
    return json(backend.nodes().remove(node).thenApply(done -> Map.of("removed", node)));
  }

  private CompletableFuture<Response> ready() {
    if (!backend.ready()) {
      throw Refusal.unavailable("this node is not ready; /v1/status says what it waits for");
    }
    return text("ready");
  }

  private CompletableFuture<Response> safeToStop() {
    return backend
        .status()
        .thenApply(SafeToStop::obstacleIn)
        .thenCompose(
            obstacle -> {
              if (obstacle.isPresent()) {
                throw Refusal.unavailable("it is not safe to stop this node: " + obstacle.get());
              }
              return text("safe to stop");
            });
  }

  private static CompletableFuture<Response> json(CompletableFuture<?> value) {
    return value.thenApply(Response::json);
  }

  private static CompletableFuture<Response> text(String line) {
    return completedFuture(
        Response.of(200, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8)));
  }
}
