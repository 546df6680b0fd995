package dev.magpie.server.api.http;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The query parameters that each route takes, as its OpenAPI description lists them. Any other is
 * refused, or the caller would take the answer for one that heeds it.
 */
public final class QueryParameters {
  private final Map<String, List<String>> byRoute = new HashMap<>();

  public QueryParameters(byte[] openApi) {
    JsonNode api = Json.read(openApi, JsonNode.class);
    for (var path : api.path("paths").properties()) {
      String template = path.getKey().replaceAll("\\{\\w+}", "*");
      for (var operation : path.getValue().properties()) {
        List<String> names = new ArrayList<>();
        for (JsonNode listed : operation.getValue().path("parameters")) {
          JsonNode parameter =
              listed.has("$ref") ? api.at(listed.get("$ref").asText().substring(1)) : listed;
          if (parameter.path("in").asText().equals("query")) {
            names.add(parameter.path("name").asText());
          }
        }
        byRoute.put(operation.getKey().toUpperCase(Locale.ROOT) + " " + template, names);
      }
    }
  }

  Router.Handler checking(String method, String template, Router.Handler handler) {
    List<String> known = byRoute.get(method + " " + template);
    if (known == null) {
      throw new IllegalStateException("openapi.json lacks " + method + " " + template);
    }
    return (request, name) -> {
      for (var given : request.query().entrySet()) {
        if (!known.contains(given.getKey())) {
          throw Refusal.invalid(
              given.getKey(),
              "is not a parameter of this request, which takes "
                  + (known.isEmpty() ? "none" : String.join(", ", known))
                  + (given.getValue().contains("") ? "; write & in a name as %26" : ""));
        }
      }
      return handler.handle(request, name);
    };
  }
}
