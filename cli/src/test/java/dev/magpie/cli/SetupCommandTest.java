package dev.magpie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Pem;
import dev.magpie.server.config.NodeConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SetupCommandTest {
  private static final String THREE = "'a', 'b', 'c'";
  private static final String SIX = THREE + ", 'd', 'e', 'f'";

  @TempDir Path dir;
  private final StringWriter errors = new StringWriter();

  @Test
  void aHostThatIsTakenOffTheListCannotBeInstalledAgain() throws Exception {
    setUp("'a', 'b', 'c', 'd'");
    Path hosts = dir.resolve("fleet/hosts");
    Files.createDirectory(hosts.resolve("notes"));
    assertThat(hosts.resolve("d/install.sh")).exists();

    setUp("'a', 'b', 'c'");

    assertThat(hosts.toFile().list()).containsExactlyInAnyOrder("a", "b", "c", "notes", "v");
  }

  @Test
  void aRunWithoutTheFleetsSecretsIsRefusedAndChangesNothing() throws Exception {
    setUp(THREE);
    Files.move(dir.resolve("fleet/secrets"), dir.resolve("vault"));

    assertThat(run("", SIX)).isNotZero();

    assertThat(errors.toString()).contains("Put that folder back");
    assertThat(dir.resolve("fleet/secrets")).doesNotExist();
    assertThat(dir.resolve("fleet/hosts").toFile().list()).hasSize(4);
  }

  @ParameterizedTest
  @CsvSource({
    "1,16,256",
    "5,16,256",
    "6,32,512",
    "21,64,1024",
    "40,256,4096",
    "200,256,4096",
    "1000,1024,4096"
  })
  void groupsAreChosenForTheLargestSize(int machines, int groups, int shards) throws Exception {
    assertThat(run("max_machines = " + machines, THREE)).isZero();

    assertThat(layoutOf("a")).isEqualTo(new Layout(10_000, shards, groups, groups));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          ""                 | 'a', 'b', 'c'      | 3 copies, and a receipt takes 2 of them. Never resume
          ""                 | 'a', 'b', 'c', 'd' | 4 copies, and a receipt takes 3 of them.
          storage.copies = 3 | 'a', 'b', 'c', 'd' | 3 copies, and a receipt takes 3 of them.
          """)
  void itSaysHowManyCopiesAReceiptTakes(String setting, String hosts, String sentence)
      throws Exception {
    assertThat(run(setting, hosts)).isZero();

    assertThat(errors.toString()).contains(sentence);
  }

  @Test
  void aClusterOfFortyThatWasGivenFewerGroupsKeepsThem() throws Exception {
    assertThat(run("cluster = {groups = 128, spread = 128, shards = 2048}", THREE)).isZero();

    assertThat(run("max_machines = 40", THREE)).isZero();
    assertThat(layoutOf("a")).isEqualTo(new Layout(10_000, 2048, 128, 128));
  }

  @Test
  void aLongerListGetsMoreGroupsOnlyInANewCluster() throws Exception {
    setUp(THREE);
    setUp(SIX);
    assertThat(layoutOf("f").groups()).isEqualTo(16);

    Files.move(dir.resolve("fleet/hosts"), dir.resolve("discarded"));
    setUp(SIX);
    assertThat(layoutOf("f").groups()).isEqualTo(32);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster.groups = 32 | cluster.groups is 32 here, but 16 in the cluster
          cluster.window = "5s" | cluster.window is 5s here, but 10s in the cluster
          max_machines = 20 | max_machines = 20 needs 64 groups, but the cluster has 16
          max_machines = 0 | max_machines must lie between 1 and 4096
          """)
  void whatTheNodesWouldRefuseIsRefusedAndNothingIsWritten(String change, String reason)
      throws Exception {
    setUp(THREE);

    assertThat(run(change, SIX)).isNotZero();
    assertThat(errors.toString()).contains(reason);
    assertThat(layoutOf("a")).isEqualTo(new Layout(10_000, 256, 16, 16));
    assertThat(dir.resolve("fleet/hosts/f")).doesNotExist();
  }

  private Layout layoutOf(String host) throws IOException {
    Path file = dir.resolve(Path.of("fleet/hosts", host, host, "node.toml"));
    return NodeConfig.read(file).settings().layout();
  }

  @Test
  void aNameThatIsAddedLaterGetsIntoTheCertificatesOfItsMachinesOnly() throws Exception {
    setUp("'a', 'b', 'c'");
    Path voters = dir.resolve("fleet/hosts/v/v/v.pem");
    String before = Files.readString(voters);

    setUp("'a', 'b', 'c']\ncertificate_names = ['magpie.corp', '10.0.0.9'");

    assertThat(voters).hasContent(before);
    assertThat(
            Pem.certificates(dir.resolve("fleet/hosts/a/a/a.pem"))
                .get(0)
                .getSubjectAlternativeNames())
        .extracting(kindAndName -> kindAndName.get(1).toString())
        .contains("a", "magpie.corp", "10.0.0.9");
  }

  private void setUp(String hosts) throws IOException {
    assertThat(run("", hosts)).isZero();
  }

  private int run(String firstLine, String hosts) throws IOException {
    Path list =
        Files.writeString(
            dir.resolve("machines.toml"),
            """
            %s
            [[machines]]
            hosts = ['v']
            roles = ['voter']
            [[machines]]
            hosts = [%s]
            roles = ['storage', 'shard', 'ingest', 'api']
            """
                .formatted(firstLine, hosts));
    return Magpie.commandLine()
        .setOut(new PrintWriter(Writer.nullWriter()))
        .setErr(new PrintWriter(errors))
        .execute("setup", list.toString(), "--out", dir.resolve("fleet").toString());
  }
}
