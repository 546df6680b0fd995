package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.Budget;
import dev.magpie.server.api.Limits;
import dev.magpie.server.api.http.Problems;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.cluster.RegionRegistry;
import dev.magpie.server.metrics.Page;
import dev.magpie.server.security.Scope;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What each HTTP method and path does. */
public final class Routes {
  /** Larger bodies are parsed by a worker, since the event loops also carry the nodes' pings. */
  private static final int INLINE_BYTES = 64 << 10;

  /** A status asks every node, and each open dashboard wants one every few seconds. */
  private static final long SURVEY_PAUSE_MS = 200;

  private static final Set<String> INGEST_PATHS =
      Set.of("/v1/events", "/v1/withdrawals", "/v1/traces");

  /** {@code name} is what stood in place of the path's star. */
  private interface Handler {
    CompletableFuture<Response> handle(Request request, String name);
  }

  private record Route(
      String method, String template, Pattern path, @Nullable Scope scope, Handler handler) {}

  private final Backend backend;
  private final Executor workers;
  private final Parsers parsers;
  private final List<Route> routes = new ArrayList<>();

  public Routes(Backend backend, Executor workers, Limits limits, Consumer<Page> port) {
    this.backend = backend;
    this.workers = workers;
    parsers = new Parsers(limits);
    ResultReads results = new ResultReads(backend, limits.keepAliveMs());
    RangeReads ranges = new RangeReads(backend, workers);
    Budget replays = new Budget(limits.replays());

    add("POST", "/v1/events", (request, none) -> withBatch(request, backend::save));
    add("POST", "/v1/withdrawals", (request, none) -> withBatch(request, backend::withdraw));
    Traces traces = new Traces(backend, parsers);
    add("POST", Traces.PATH, (request, none) -> traces.export(request));
    add("GET", "/v1/windows/latest", (request, none) -> ranges.single(request, results::latest));
    add(
        "GET",
        "/v1/windows/*",
        (request, w) -> ranges.single(request, () -> results.window(Request.window("window", w))));
    add(
        "GET",
        "/v1/windows",
        (request, none) -> results.range(RangeReads.withoutCompleteOnly(request).range()));
    add(
        "GET",
        "/v1/stream",
        (request, none) -> results.stream(RangeReads.withoutCompleteOnly(request)));
    add("GET", "/v1/rollup", (request, none) -> ranges.rollup(request));
    add("GET", "/v1/series", (request, none) -> ranges.series(request));
    add("GET", "/v1/merchants", ranges::merchant);
    add("GET", "/v1/merchants/*", ranges::merchant);
    add(
        "GET",
        "/v1/replay",
        (request, none) -> ReplayBody.open(request, backend, workers, replays));
    SharedAnswer status = new SharedAnswer(() -> json(backend.status()), SURVEY_PAUSE_MS, workers);
    add("GET", "/v1/status", (request, none) -> status.get());
    Scrapes scrapes = new Scrapes(backend, workers, port);
    add("GET", "/metrics", (request, none) -> scrapes.answer(request));
    add("GET", "/v1/regions", (request, none) -> json(backend.regions().list()));
    add("PUT", "/v1/regions", (request, none) -> replaceRegions(request));
    add("DELETE", "/v1/regions/*", (request, region) -> retire(region));
    add("POST", "/v1/nodes/*/give-up", (request, node) -> giveUpOn(node));
    add("PUT", "/v1/nodes/*/drain", (request, node) -> json(backend.nodes().drain(node)));
    add("GET", "/v1/nodes/*/drain", (request, node) -> json(backend.nodes().drainStatus(node)));
    add("DELETE", "/v1/nodes/*/drain", (request, node) -> json(backend.nodes().cancelDrain(node)));
    add("DELETE", "/v1/nodes/*", (request, node) -> remove(node));
    add("PUT", "/v1/voters/*", this::replaceVoter);
    addPublic("/-/healthy", (request, none) -> text("healthy"));
    addPublic("/-/ready", (request, none) -> ready());
    Response openApi =
        Response.of(200, Response.JSON, Dashboard.read("/dev/magpie/server/api/openapi.json"));
    addPublic("/openapi.json", (request, none) -> completedFuture(openApi));
    Dashboard dashboard = new Dashboard();
    addPublic("/", (request, none) -> completedFuture(dashboard.page(request)));
    addPublic(
        "/assets/*/*", (request, version) -> completedFuture(dashboard.asset(request, version)));
  }

  /** Over plain HTTP, a browser sends Sec-Fetch-Site to loopback only, but Origin to every host. */
  private static boolean isFromAnotherSite(Request request) {
    String site = request.headers().get("Sec-Fetch-Site");
    if (site != null) {
      return site.equals("cross-site");
    }
    String origin = request.headers().get("Origin");
    return origin != null && !origin.endsWith("://" + request.headers().get("Host"));
  }

  /** Null for what anyone may ask. Strangers are not even told that a path leads nowhere. */
  public @Nullable Scope scopeFor(Request request) {
    String method = methodOf(request);
    for (Route route : routes) {
      if (route.method.equals(method) && route.path.matcher(request.path()).matches()) {
        return route.scope;
      }
    }
    return usualScope(method, request.path());
  }

  /** Each route as its method, path and scope. */
  public List<String> list() {
    return routes.stream()
        .map(
            route ->
                route.method
                    + " "
                    + route.template
                    + " "
                    + (route.scope == null ? "public" : route.scope.name()))
        .toList();
  }

  private static Scope usualScope(String method, String path) {
    if (method.equals("GET")) {
      return Scope.READ;
    }
    return method.equals("POST") && INGEST_PATHS.contains(path) ? Scope.INGEST : Scope.ADMIN;
  }

  private static String methodOf(Request request) {
    return request.method().equals("HEAD") ? "GET" : request.method();
  }

  /** Throws, or fails its future with, whatever should become a problem document. */
  public CompletableFuture<Response> answer(Request request) {
    String method = methodOf(request);
    if (!method.equals("GET") && isFromAnotherSite(request)) {
      // Any page that an operator visits can make the browser post to a node.
      throw new Refusal(
          Refusal.FORBIDDEN, null, "a page of another site may not change anything here");
    }
    Set<String> allowed = new TreeSet<>();
    for (Route route : routes) {
      Matcher path = route.path.matcher(request.path());
      if (path.matches()) {
        if (route.method.equals(method)) {
          return route.handler.handle(request, path.groupCount() == 0 ? "" : decode(path.group(1)));
        }
        allowed.add(route.method.equals("GET") ? "GET, HEAD" : route.method);
      }
    }
    if (allowed.isEmpty()) {
      throw new Refusal(Refusal.NOT_FOUND, null, "there is nothing at " + request.path());
    }
    String allow = String.join(", ", allowed);
    Refusal wrongMethod = new Refusal(405, null, request.path() + " takes " + allow);
    return completedFuture(Problems.responseTo(wrongMethod).with("Allow", allow));
  }

  private <T> CompletableFuture<Response> withBatch(
      Request request, Function<Batch, CompletableFuture<T>> action) {
    CompletableFuture<Batch> batch =
        request.gzipped() || request.body().length > INLINE_BYTES
            ? parsers.run(() -> BatchJson.parse(request.content()))
            : completedFuture(BatchJson.parse(request.body()));
    return json(batch.thenCompose(action));
  }

  private CompletableFuture<Response> replaceRegions(Request request) {
    RegionRegistry regions = backend.regions();
    return json(
        supplyAsync(() -> RegionChange.parse(request.content()), workers)
            .thenCompose(change -> regions.list().thenApply(change::applyTo))
            .thenCompose(regions::replace));
  }

  private CompletableFuture<Response> retire(String region) {
    return json(backend.regions().retire(Names.check("region", region)));
  }

  private CompletableFuture<Response> giveUpOn(String node) {
    return json(backend.giveUpOn(node).thenApply(done -> Map.of("given_up", node)));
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

  private void add(String method, String path, Handler handler) {
    routes.add(new Route(method, path, patternOf(path), usualScope(method, path), handler));
  }

  /** Needs no token, so it must tell nothing of the events or the cluster. */
  private void addPublic(String path, Handler handler) {
    routes.add(new Route("GET", path, patternOf(path), null, handler));
  }

  private static Pattern patternOf(String path) {
    return Pattern.compile(path.replace(".", "\\.").replace("*", "([^/]+)"));
  }

  private static CompletableFuture<Response> json(CompletableFuture<?> value) {
    return value.thenApply(Response::json);
  }

  private static CompletableFuture<Response> text(String line) {
    return completedFuture(
        Response.of(200, "text/plain; charset=utf-8", (line + "\n").getBytes(UTF_8)));
  }

  private static String decode(String segment) {
    try {
      // Only in a query does a plus stand for a space.
      return URLDecoder.decode(segment.replace("+", "%2B"), UTF_8);
    } catch (IllegalArgumentException badEscape) {
      throw new Refusal(Refusal.INVALID, null, "the path is not percent-encoded");
    }
  }
}
