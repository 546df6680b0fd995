package dev.magpie.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.StorageEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NodeConfigTest {
  private static final Path FOLDER = Path.of("/etc/magpie");

  @Test
  void twoKeysAreEnough(@TempDir Path dir) throws IOException {
    NodeConfig config =
        NodeConfig.read(Files.writeString(dir.resolve("n.toml"), "id = 'n1'\ndata_dir = 'data'"));

    assertThat(config.dataDir()).isEqualTo(dir.resolve("data"));
    assertThat(config.roles()).containsExactlyInAnyOrder(Role.values());
    assertThat(config.voters()).containsExactly(config.self());
    assertThat(config.member().url()).isEqualTo("http://127.0.0.1:7401");
    assertThat(config.settings())
        .isEqualTo(
            new ClusterSettings(
                new Layout(10_000, 256, 16, 16), "auto", "auto", 500, 8_000, 3_600_000));
  }

  @Test
  void theDocumentedExamplesAreReadAndWrittenBack() throws IOException {
    List<NodeConfig> examples =
        Pattern.compile("(?s)```toml(.*?)```")
            .matcher(Files.readString(Path.of("../docs/reference/configuration.md")))
            .results()
            .map(example -> NodeConfig.parse(example.group(1), FOLDER))
            .toList();

    assertThat(examples.get(0).self().peerAddress()).isEqualTo("10.0.0.1:7501");
    assertThat(examples).allMatch(each -> NodeConfig.parse(each.toToml(), FOLDER).equals(each));
  }

  @Test
  void everyNumberOfCopiesThatThePageOnStorageDescribesIsAccepted() throws IOException {
    String page = Files.readString(Path.of("../docs/design/storage.md"));

    assertThat(Pattern.compile("`(copies = \\d+)`").matcher(page).results())
        .isNotEmpty()
        .allSatisfy(setting -> parse("storage." + setting.group(1)));
  }

  @Test
  void aNodeThatIsNotListedHasNoVote() {
    NodeConfig config =
        parse(
            "voters = [{id = 'v', host = 'h'}]; host = '::1'; port = 9000; machine = 'rack \"4\"';"
                + " storage.max_bytes = '2GiB'; storage.engine = 'bookkeeper';"
                + " cluster.partial_after = 'never'");

    assertThat(config.roles())
        .containsExactlyInAnyOrder(Role.INGEST, Role.SHARD, Role.STORAGE, Role.API);
    assertThat(config.self().peerAddress()).isEqualTo("[::1]:9100");
    assertThat(config.maxStoredBytes()).isEqualTo(2L << 30);
    assertThat(config.engine()).isEqualTo(StorageEngine.BOOKKEEPER);
    assertThat(NodeConfig.parse(config.toToml(), FOLDER)).isEqualTo(config);
  }

  @Test
  void anExternalBookKeeperIsRefusedWithTheWayOut() {
    assertThatThrownBy(() -> parse("storage.bookkeeper = 'zk://a:1/ledgers'"))
        .hasMessageContainingAll("storage.bookkeeper", "`magpie migrate` of Magpie 0.5.0");
  }

  @Test
  void aUrlIsNoDataFolder() {
    assertThatThrownBy(() -> NodeConfig.parse("id = 'n1'\ndata_dir = 's3://bucket/n1'", FOLDER))
        .hasMessageContaining("data_dir: 's3://bucket/n1' is a URL");
  }

  @Test
  void aSecuredNodeMayListenAnywhere() {
    NodeConfig config =
        parse(
            "host = '10.0.0.1'; [security]; ca = 'ca.pem'; certificate = 'n1.pem'; key = 'n1.key'; tokens = 'tokens.toml'");

    assertThat(config.security()).isEqualTo(SecurityFiles.in(FOLDER, "n1"));
    assertThat(config.member().url()).isEqualTo("https://10.0.0.1:7401");
    assertThat(NodeConfig.parse(config.toToml(), FOLDER)).isEqualTo(config);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          prot = 1                          | unknown key prot
          cluster.widow = '1s'              | unknown key cluster.widow
          cluster.window = 10               | cluster.window must be text
          cluster.window = '10'             | cluster.window: '10' is not a duration
          cluster.spread = 7                | spread must divide
          cluster.shards = 0                | shards must lie between
          small = true                      | only for a node without the roles storage
          port = 70000                      | port 70000 is not in
          peer_port = 7401                  | the ports must differ
          port = = 1                        | not TOML near line 3
          roles = ['voter', 'boss']         | roles: 'boss' is not
          roles = ['api']                   | must have the role voter
          listen = '0.0.0.0'                | set insecure = true
          host = '10.0.0.1'                 | set insecure = true
          security.ca = 'ca.pem'            | security.certificate is missing
          security.ca = 's3://keys/ca.pem'  | security.ca: 's3://keys/ca.pem' is a URL
          host = 'a:7401'                   | without a port
          host = 'magpie_1'; insecure = true | cannot be part of a URL
          host = '1:2:3'; insecure = true   | cannot be part of a URL
          zookeeper = 'a:2181/x'            | `magpie migrate` of Magpie 0.5.0
          storage.copies = 5                | storage.copies must be "auto", 3 or 4
          storage.copies = 2; voters = [{id='a', host='a'}, {id='b', host='b'}, {id='c', host='c'}] | 2 for two nodes with one voter
          storage.max_bytes = 'lots'        | storage.max_bytes: 'lots' is not a size
          voters = [{id = 'n1'}]            | voters[0].host is missing
          voters = []                       | 3 to 6 voters
          voters = [{id='n1', host='localhost'}]; port = 1 | differ from its entry
          """)
  void aMistakeIsNamed(String lines, String complaint) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> parse(lines))
        .withMessageContaining(complaint);
  }

  private static NodeConfig parse(String lines) {
    return NodeConfig.parse("id = 'n1'\ndata_dir = 'data'\n" + lines.replace(';', '\n'), FOLDER);
  }

  @Test
  void aFileFromWindowsIsReadOrItsEncodingIsBlamed(@TempDir Path folder) throws IOException {
    String toml = "# Zürich\nid = 'dev'\ndata_dir = 'data'\nstorage.copies = 1\n";
    Path file = folder.resolve("node.toml");
    NodeConfig clean = NodeConfig.read(Files.writeString(file, toml));

    assertThat(NodeConfig.read(Files.writeString(file, "\uFEFF" + toml.replace("\n", "\r\n"))))
        .isEqualTo(clean);
    for (String encoding : List.of("windows-1252", "UTF-16", "UTF-16LE")) {
      Files.write(file, toml.getBytes(encoding));
      assertThatThrownBy(() -> NodeConfig.read(file))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageContainingAll(file.toString(), "save it again as UTF-8");
    }
  }
}
