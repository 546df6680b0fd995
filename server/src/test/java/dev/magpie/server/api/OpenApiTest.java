package dev.magpie.server.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.api.routes.Routes;
import dev.magpie.server.security.AuditLog;
import io.swagger.v3.oas.models.Operation;
import io.swagger.v3.parser.OpenAPIV3Parser;
import io.swagger.v3.parser.core.models.ParseOptions;
import io.swagger.v3.parser.core.models.SwaggerParseResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

/** The description as a document. OpenApiIT holds a real cluster's answers to it. */
class OpenApiTest extends ServedApi {
  @Test
  void itIsValidAndNamesEveryRouteWithItsScopeAndNoOther() throws Exception {
    ParseOptions options = new ParseOptions();
    options.setValidateInternalRefs(true);
    SwaggerParseResult parsed =
        new OpenAPIV3Parser().readContents(get("/openapi.json").body(), null, options);
    assertThat(parsed.getMessages()).isEmpty();

    List<String> described = new ArrayList<>();
    parsed
        .getOpenAPI()
        .getPaths()
        .forEach(
            (path, item) ->
                item.readOperationsMap()
                    .forEach(
                        (method, operation) ->
                            described.add(
                                "%s %s %s"
                                    .formatted(
                                        method,
                                        path.replaceAll("\\{\\w+}", "*"),
                                        scopeOf(operation)))));
    assertThat(described)
        .containsExactlyInAnyOrderElementsOf(
            Routes.of(backend, Runnable::run, ROOMY, new AuditLog(), page -> {}).list());
  }

  private static String scopeOf(Operation operation) {
    return operation.getSecurity().stream()
        .flatMap(need -> need.getOrDefault("token", List.of()).stream())
        .map(scope -> scope.toUpperCase(Locale.ROOT))
        .findAny()
        .orElse("public");
  }
}
