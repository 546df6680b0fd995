package dev.magpie.server.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Version;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.node.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The samples of the first format were written by Magpie 0.1.0. */
class FormatTest {
  private static final String FIRST_IDENTITY = "035a52d4-e636-47d1-afad-38ffa0b015d3 n1 bc38682d\n";
  private static final String FIRST_CHARTER =
      """
      {"cluster_id":"035a52d4-e636-47d1-afad-38ffa0b015d3","first_window":1799094201,
       "layout":{"window_ms":1000,"shards":256,"spread":16,"groups":16},
       "counter_tree":"auto","latency_tree":"auto"}
      """;

  @Test
  void aNodeLeavesTheDataOfAnotherFormatUntouched(@TempDir Path dir) throws Exception {
    Path data = Files.createDirectory(dir.resolve("data"));
    Path identity = Files.writeString(data.resolve("identity"), FIRST_IDENTITY);
    NodeConfig config =
        NodeConfig.read(
            Files.writeString(
                dir.resolve("node.toml"),
                """
                id = "n1"
                host = "127.0.0.1"
                data_dir = "data"
                voters = [{ id = "n1", host = "127.0.0.1" }]
                """));

    assertThatThrownBy(() -> Node.start(config, InstantSource.system()).close())
        .hasMessageContaining(data + " has format 1, of an earlier release");
    assertThat(data.toFile().list()).containsExactly("identity");
    assertThat(identity).hasContent(FIRST_IDENTITY);

    new Identity("c", "n1", Version.FORMAT + 1).writeTo(Identity.fileIn(data));
    assertThatThrownBy(() -> Identity.checkFormat(data)).hasMessageContaining("a later release");
  }

  @Test
  void aClusterOfAnotherFormatIsRefusedWhateverElseItsCharterHolds() {
    assertThatThrownBy(() -> Charter.read(FIRST_CHARTER.getBytes(UTF_8)))
        .hasMessageContaining("the cluster has format 1, of an earlier release");
    assertThatThrownBy(() -> Charter.read("{\"format\":99,\"layout\":[]}".getBytes(UTF_8)))
        .hasMessageContaining("the cluster has format 99, of a later release");
  }

  @Test
  void whatTheFirstReleaseComparesNeverMatches(@TempDir Path dir) throws Exception {
    new Identity("c", "n1", Version.FORMAT).writeTo(Identity.fileIn(dir));
    Charter charter =
        Charter.found(
            new ClusterSettings(Layout.of(1000, 16, 16), "auto", "auto", 1, 2, 1000),
            new StorageKind(3, null),
            7);
    byte[] json = Json.toBytes(charter);

    assertThat(Files.readString(dir.resolve("identity")).split(" ", -1))
        .hasSize(3)
        .doesNotContain("n1");
    assertThat(Json.MAPPER.readTree(json).path("counter_tree").asText()).contains("cannot read");
    assertThat(Charter.read(json)).isEqualTo(charter);
  }
}
