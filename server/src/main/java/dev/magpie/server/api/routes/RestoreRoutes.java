package dev.magpie.server.api.routes;

import static java.util.concurrent.CompletableFuture.supplyAsync;

import com.fasterxml.jackson.core.JacksonException;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore;
import dev.magpie.server.api.Backend;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.api.http.Response;
import dev.magpie.server.api.http.Router;
import java.io.IOException;
import java.util.concurrent.Executor;

/** The steps of a restore. */
final class RestoreRoutes {
  private static final String PATH = "/v1/restore";

  private RestoreRoutes() {}

  static void addTo(Router router, Backend backend, Executor workers) {
    router.read(PATH, (request, none) -> backend.restores().show().thenApply(Response::json));
    router.admin(
        "PUT",
        PATH,
        (request, none) ->
            supplyAsync(() -> parse(request, Restore.Plan.class), workers)
                .thenCompose(plan -> backend.restores().begin(plan))
                .thenApply(Response::json));
    router.admin(
        "POST",
        PATH,
        (request, none) ->
            supplyAsync(() -> backend.restores().add(parse(request, Restore.Piece.class)), workers)
                .thenCompose(added -> added)
                .thenApply(Response::json));
  }

  private static <T> T parse(Request request, Class<T> type) {
    try {
      T value = Json.MAPPER.readValue(request.content(), type);
      if (value == null) {
        throw new IOException("it is null");
      }
      return value;
    } catch (IOException e) {
      if (e.getCause() instanceof Refusal refusal) {
        throw refusal;
      }
      String fault =
          e instanceof JacksonException json ? json.getOriginalMessage() : e.getMessage();
      throw new Refusal(Refusal.INVALID, null, "the body cannot be read: " + fault);
    }
  }
}
