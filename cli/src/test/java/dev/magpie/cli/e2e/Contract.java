package dev.magpie.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.networknt.schema.InputFormat;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpHeaders;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** An OpenAPI description, to which requests and answers are held. */
final class Contract {
  record Operation(String method, String path, JsonNode description) {
    String id() {
      return description.path("operationId").asText();
    }
  }

  private final SchemaRegistry validator =
      SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
  private final JsonNode document;
  final List<Operation> operations = new ArrayList<>();
  final Set<String> succeeded = new TreeSet<>();

  Contract(byte[] openApi) throws IOException {
    document = Json.MAPPER.readTree(openApi);
    forbidOtherFields(document);
    for (Map.Entry<String, JsonNode> path : document.path("paths").properties()) {
      for (Map.Entry<String, JsonNode> method : path.getValue().properties()) {
        operations.add(
            new Operation(
                method.getKey().toUpperCase(Locale.ROOT), path.getKey(), method.getValue()));
      }
    }
  }

  /** The description leaves room for new fields. Here, one that it does not name is a fault. */
  private static void forbidOtherFields(JsonNode node) {
    if (node instanceof ObjectNode schema && schema.has("properties")) {
      schema.put("additionalProperties", false);
    }
    node.forEach(Contract::forbidOtherFields);
  }

  /** A path without parameters is listed before one that would also match. */
  Operation find(String method, URI url) {
    return operations.stream()
        .filter(each -> each.method.equals(method))
        .filter(each -> url.getRawPath().matches(each.path.replaceAll("\\{\\w+}", "[^/]+")))
        .findFirst()
        .orElseThrow();
  }

  /** For a request that succeeded. */
  void checkRequest(Operation operation, URI url, String body) {
    List<String> given = new ArrayList<>();
    if (url.getRawQuery() != null) {
      List.of(url.getRawQuery().split("&")).forEach(pair -> given.add(pair.replaceAll("=.*", "")));
    }
    for (JsonNode each : operation.description.path("parameters")) {
      JsonNode parameter = resolve(each);
      String name = parameter.path("name").asText();
      if (parameter.path("in").asText().equals("query") && !given.remove(name)) {
        assertThat(parameter.path("required").asBoolean()).as("%s is required", name).isFalse();
      }
    }
    assertThat(given).as("parameters that %s does not name", operation.id()).isEmpty();
    if (!body.isEmpty()) {
      validate(operation.description.at("/requestBody/content/application~1json/schema"), body);
    }
  }

  void checkAnswer(Operation operation, int status, HttpHeaders headers, String body) {
    String type = headers.firstValue("Content-Type").orElseThrow().replaceAll(";.*", "");
    JsonNode response = resolve(operation.description.path("responses").path("" + status));
    JsonNode content = response.path("content").path(type);
    assertThat(content.isObject()).as("%s names %d with %s", operation.id(), status, type).isTrue();
    response
        .path("headers")
        .fieldNames()
        .forEachRemaining(name -> assertThat(headers.firstValue(name)).isPresent());
    if (content.has("x-item-schema")) {
      assertThat(body.lines().filter(line -> line.contains("{")))
          .isNotEmpty()
          .allSatisfy(
              line -> validate(content.path("x-item-schema"), line.replaceFirst("^data: ?", "")));
    } else if (type.endsWith("json")) {
      validate(content.path("schema"), body);
    }
    if (status == 200) {
      succeeded.add(operation.id());
    }
  }

  private JsonNode resolve(JsonNode node) {
    return node.has("$ref") ? document.at(node.path("$ref").asText().substring(1)) : node;
  }

  private void validate(JsonNode schema, String json) {
    ObjectNode whole = schema.deepCopy();
    whole.set("components", document.path("components"));
    assertThat(validator.getSchema(whole).validate(json, InputFormat.JSON)).as(json).isEmpty();
  }
}
