package dev.magpie.server.api.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Headers;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Backend;
import dev.magpie.server.security.AuditLog;
import dev.magpie.server.security.AuditLog.Outcome;
import dev.magpie.server.security.Scope;
import java.net.URLDecoder;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Finds a request's handler, and the scope that it needs. The first route that matches wins. */
public final class Router {
  /** {@code name} is what stood in place of the path's first star. */
  public interface Handler {
    CompletableFuture<Response> handle(Request request, String name);
  }

  private record Route(
      String method, String template, Pattern path, @Nullable Scope scope, Handler handler) {}

  private final List<Route> routes = new ArrayList<>();
  private final AuditLog audit;
  private final QueryParameters parameters;
  private final Backend backend;

  public Router(AuditLog audit, Backend backend, QueryParameters parameters) {
    this.parameters = parameters;
    this.backend = backend;
    this.audit = audit;
  }

  public void ingest(String path, Handler handler) {
    add("POST", path, Scope.INGEST, parameters.checking("POST", path, handler));
  }

  public void read(String path, Handler handler) {
    add("GET", path, Scope.READ, parameters.checking("GET", path, handler));
  }

  public void replay(String path, Handler handler) {
    add("GET", path, Scope.REPLAY, parameters.checking("GET", path, handler));
  }

  /** Each call of such a route is logged and counted. */
  public void admin(String method, String path, Handler handler) {
    String act = method + " " + path;
    audit.declare(act);
    Handler checked = parameters.checking(method, path, handler);
    add(method, path, Scope.ADMIN, (request, name) -> audited(act, checked, request, name));
  }

  /** Needs no token, so it must tell nothing of the events or the cluster. */
  public void anyone(String path, Handler handler) {
    add("GET", path, null, parameters.checking("GET", path, handler));
  }

  /** The same for a browser's files. Their query is ignored, since mail and chat add to links. */
  public void file(String path, Handler handler) {
    add("GET", path, null, handler);
  }

  /** Null for what anyone may ask. Strangers are not even told that a path leads nowhere. */
  public @Nullable Scope scopeFor(Request request) {
    if (isPreflight(request)) {
      return null;
    }
    String method = methodOf(request);
    for (Route route : routes) {
      if (route.method.equals(method) && route.path.matcher(request.path()).matches()) {
        return route.scope;
      }
    }
    return method.equals("GET") ? Scope.READ : Scope.ADMIN;
  }

  /**
   * Throws if the request is meant for another cluster, or a later generation of its voters. Call
   * it before the token is looked at, or the caller would take this cluster's refusal of it for its
   * own cluster's.
   */
  public void checkCluster(Request request) {
    String meant = request.headers().get(Headers.CLUSTER);
    if (meant != null && !meant.equals(backend.clusterId())) {
      throw Refusal.unavailable("this node has not joined the cluster that the request names");
    }
    String seen = request.headers().get(Headers.GENERATION);
    long known = backend.generation();
    if (seen != null && Request.number(Headers.GENERATION, seen) > known) {
      throw new Refusal(
          Refusal.UNAVAILABLE,
          Headers.GENERATION,
          ("this node knows only generation %d of the voters, and the caller has seen %s. It has"
                  + " yet to catch up, or its voters were restored from before a handover")
              .formatted(known, seen));
    }
  }

  /** Throws, or fails its future with, whatever should become a problem document. */
  public CompletableFuture<Response> answer(Request request) {
    String ours = backend.clusterId();
    boolean named = request.headers().contains(Headers.CLUSTER);
    CompletableFuture<Response> answer = route(request);
    // What anyone may ask tells nothing of the cluster that the caller did not know.
    return ours == null || (!named && scopeFor(request) == null)
        ? answer
        : answer.thenApply(
            response ->
                response
                    .with(Headers.CLUSTER, ours)
                    .with(Headers.GENERATION, Long.toString(backend.generation())));
  }

  private CompletableFuture<Response> route(Request request) {
    if (isPreflight(request)) {
      return completedFuture(
          Response.of(200, "text/plain", new byte[0])
              .with("Access-Control-Allow-Headers", "Authorization, " + Headers.CLUSTER)
              .with("Access-Control-Max-Age", "600"));
    }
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

  /** A dashboard whose own node has failed reads from another. No other page may read answers. */
  public boolean mayRead(@Nullable String origin) {
    return origin != null && backend.isNodeUrl(origin);
  }

  private boolean isPreflight(Request request) {
    return request.method().equals("OPTIONS")
        && "GET".equals(request.headers().get("Access-Control-Request-Method"))
        && mayRead(request.headers().get("Origin"));
  }

  /** Each route as its method, path and scope. */
  public List<String> list() {
    return routes.stream()
        .map(
            route ->
                String.join(
                    " ",
                    route.method,
                    route.template,
                    route.scope == null ? "public" : route.scope.name()))
        .toList();
  }

  private CompletableFuture<Response> audited(
      String act, Handler handler, Request request, String name) {
    String token = request.grant().token();
    String who = (token.isEmpty() ? "A caller" : "Token " + token) + " at " + request.caller();
    String what = describe(request);
    audit.began(who, what);
    return completedFuture(request)
        .thenCompose(same -> handler.handle(request, name))
        .handle(
            (response, failure) -> {
              if (failure == null) {
                audit.ended(act, who, what, Outcome.DONE, new String(response.bytes(), UTF_8));
                return response;
              }
              Refusal refusal = Problems.refusalOf(failure);
              Outcome outcome = refusal.retryable() ? Outcome.UNKNOWN : Outcome.REFUSED;
              audit.ended(act, who, what, outcome, refusal.status() + " " + refusal.detail());
              throw refusal;
            });
  }

  /** Without the body, which may be large. The answer to a change says what has come of it. */
  private static String describe(Request request) {
    String query = request.query().isEmpty() ? "" : " " + request.query();
    return request.method() + " " + request.path() + query;
  }

  private void add(String method, String path, @Nullable Scope scope, Handler handler) {
    Pattern pattern = Pattern.compile(path.replace(".", "\\.").replace("*", "([^/]+)"));
    routes.add(new Route(method, path, pattern, scope, handler));
  }

  private static String methodOf(Request request) {
    return request.method().equals("HEAD") ? "GET" : request.method();
  }

  /** Over plain HTTP, a browser sends Sec-Fetch-Site to loopback only, but Origin to every host. */
  private static boolean isFromAnotherSite(Request request) {
    String site = request.headers().get("Sec-Fetch-Site");
    if (site != null) {
      return !site.equals("same-origin") && !site.equals("none");
    }
    String origin = request.headers().get("Origin");
    return origin != null && !origin.endsWith("://" + request.headers().get("Host"));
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
