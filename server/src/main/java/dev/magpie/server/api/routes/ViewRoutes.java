package dev.magpie.server.api.routes;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.ViewDefinition;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.http.Router;
import dev.magpie.server.history.views.ViewCatalog.Defined;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** The definitions of views. Each route answers with all of them. */
record ViewRoutes(Backend backend, Executor workers) {
  private static final long LIST_PAUSE_MS = 50;

  void addTo(Router router) {
    SharedAnswer list =
        new SharedAnswer(() -> all(backend.views().catalog().confirmed()), LIST_PAUSE_MS, workers);
    router.read("/v1/views", (request, none) -> list.get());
    router.admin(
        "PUT",
        "/v1/views/*",
        (request, name) ->
            supplyAsync(() -> ViewDefinition.parse(request.content()), workers)
                .thenCompose(wanted -> put(name, wanted)));
    router.admin(
        "DELETE",
        "/v1/views/*",
        (request, name) -> all(backend.views().catalog().remove(name, false)));
  }

  /** Only a restore has a reason to state the first window. */
  private CompletableFuture<Response> put(String name, ViewDefinition wanted) {
    if (!wanted.name().equals(name)) {
      throw Refusal.invalid("name", "must be the one in the path");
    }
    long now = backend.layout().windowOf(backend.timeMs());
    return all(
        wanted.fromWindow() > 0
            ? backend.views().catalog().put(wanted.from(Math.min(now, wanted.fromWindow())))
            : backend.views().define(wanted));
  }

  private CompletableFuture<Response> all(CompletableFuture<List<Defined>> defined) {
    return defined.thenApplyAsync(
        all ->
            Response.json(new ViewDefinition.All(all.stream().map(Defined::definition).toList())),
        workers);
  }
}
