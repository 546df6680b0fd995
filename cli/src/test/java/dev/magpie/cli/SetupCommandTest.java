package dev.magpie.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetupCommandTest {
  @TempDir Path dir;

  @Test
  void aHostThatIsTakenOffTheListCannotBeInstalledAgain() throws Exception {
    setUp("'a', 'b', 'c', 'd'");
    Path hosts = dir.resolve("fleet/hosts");
    Files.createDirectory(hosts.resolve("notes"));
    assertThat(hosts.resolve("d/install.sh")).exists();

    setUp("'a', 'b', 'c'");

    assertThat(hosts.toFile().list()).containsExactlyInAnyOrder("a", "b", "c", "notes", "v");
  }

  private void setUp(String hosts) throws IOException {
    Path list =
        Files.writeString(
            dir.resolve("machines.toml"),
            """
            [[machines]]
            hosts = ['v']
            roles = ['voter']
            [[machines]]
            hosts = [%s]
            roles = ['storage', 'shard', 'ingest', 'api']
            """
                .formatted(hosts));
    int status =
        Magpie.commandLine()
            .setOut(new PrintWriter(Writer.nullWriter()))
            .execute("setup", list.toString(), "--out", dir.resolve("fleet").toString());
    assertThat(status).isZero();
  }
}
