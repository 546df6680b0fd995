package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.node.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FormatTest {
  @ParameterizedTest
  @CsvSource({"2, an earlier", "3, an earlier", "7, an earlier", "99, a later"})
  void aNodeLeavesTheDataOfAnotherFormatUntouched(int format, String release, @TempDir Path dir)
      throws Exception {
    Path data = Files.createDirectory(dir.resolve("data"));
    new Identity("c", "n1", format).writeTo(Identity.fileIn(data));
    String identity = Files.readString(data.resolve("identity"));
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
        .hasMessageContaining(data + " has format " + format + ", of " + release + " release");
    assertThat(data.toFile().list()).containsExactly("identity");
    assertThat(data.resolve("identity")).hasContent(identity);
  }

  @Test
  void theFolderOfTheFirstReleaseIsRefused(@TempDir Path data) throws Exception {
    Files.writeString(
        data.resolve("identity"), "035a52d4-e636-47d1-afad-38ffa0b015d3 n1 bc38682d\n");

    assertThatThrownBy(() -> Identity.checkFormat(data))
        .hasMessageContaining("has format 1, of an earlier release");
  }

  @Test
  void aClusterOfAnotherFormatIsRefusedWhateverElseItsDefinitionHolds() {
    assertThatThrownBy(() -> ClusterDefinition.read("{\"format\":2,\"layout\":[]}".getBytes(UTF_8)))
        .hasMessageContaining("the cluster has format 2, of an earlier release");
    assertThatThrownBy(
            () -> ClusterDefinition.read("{\"format\":99,\"layout\":[]}".getBytes(UTF_8)))
        .hasMessageContaining("the cluster has format 99, of a later release");
  }
}
