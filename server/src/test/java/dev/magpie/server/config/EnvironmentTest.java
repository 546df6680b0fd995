package dev.magpie.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EnvironmentTest {
  @SuppressWarnings("NullAway.Init")
  @TempDir
  Path dir;

  private NodeConfig read(String toml, Environment environment) throws IOException {
    Path file = Files.writeString(dir.resolve("node.toml"), "id = '1'\ndata_dir = 'data'\n" + toml);
    return NodeConfig.read(file, environment);
  }

  @Test
  void everyKeyOfAFileCanComeFromAVariableInstead() throws IOException {
    NodeConfig config =
        read(
            """
            zone = 'true'
            port = 8000
            roles = ['storage', 'api']
            voters = [{id = 'v', host = 'h'}]
            security = {ca = 'a', certificate = 'b', key = 'c', tokens = 'd'}
            storage = {copies = 4, max_bytes = '5GB'}
            otlp.merchant_attribute = 'shop'
            otlp.labels = 'endpoint=http.route, network = card.network'
            otlp.amount_attribute = 'cents'
            cluster = {retention = '6h', second_round = false, slow = {'*' = '300ms'}}
            """,
            new Environment(Map.of()));
    Map<String, String> variables = new HashMap<>();
    flatten("", Toml.parse(config.toToml()), variables);
    Environment environment = new Environment(variables);

    assertThat(NodeConfig.read(null, environment)).isEqualTo(config);
    assertThat(environment.names()).contains("MAGPIE_ID", "MAGPIE_CLUSTER_RETENTION");
    assertThat(environment.unknownNames()).isEmpty();
  }

  private static void flatten(String prefix, JsonNode table, Map<String, String> variables) {
    for (var entry : table.properties()) {
      JsonNode value = entry.getValue();
      if (prefix.isEmpty() && value.isObject()) {
        flatten(entry.getKey() + ".", value, variables);
      } else {
        String text = value.isTextual() ? value.asText() : value.toString().replace("\":", "\"=");
        variables.put(Environment.nameOf(prefix + entry.getKey()), text);
      }
    }
  }

  @Test
  void aVariableOverrulesTheFileUnlessItIsEmptyOrKubernetesHasSetIt() throws IOException {
    Environment environment =
        new Environment(
            Map.of(
                "MAGPIE_ID", "n2\n",
                "MAGPIE_STORAGE_COPIES", "auto",
                "MAGPIE_ZONE", "",
                "MAGPIE_PORT", "tcp://10.0.0.1:7401",
                "MAGPIE_PORT_7401_TCP_PROTO", "tcp",
                "MAGPIE_SERVICE_HOST", "10.0.0.1",
                "MAGPIE_TOKEN", "secret",
                "MAGPIE_CLUSTER", "5b0e7c1a",
                "MAGPIE_RETENTION", "6h"));

    assertThat(read("zone = 'a'\nstorage.copies = 3", environment))
        .isEqualTo(NodeConfig.parse("id = 'n2'\ndata_dir = 'data'\nzone = 'a'", dir));
    assertThat(environment.unknownNames()).containsExactly("MAGPIE_CLUSTER", "MAGPIE_RETENTION");
  }

  @ParameterizedTest
  @CsvSource({
    "MAGPIE_PORT, 1.5, ' must be a whole number'",
    "MAGPIE_SMALL, yes, ' must be true or false'",
    "MAGPIE_ROLES, api, ' must be a list'",
    "MAGPIE_CLUSTER_RETENTION, long, ': '"
  })
  void aBadValueIsBlamedOnItsVariable(String name, String value, String fault) {
    assertThatThrownBy(() -> read("", new Environment(Map.of(name, value))))
        .hasMessageContaining(": " + name + fault);
  }
}
