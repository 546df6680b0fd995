package dev.magpie.cli.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Restore.Kind;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

class InterruptedBackupTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aBackupWhoseLastRunWasKilledIsNotRestored(boolean anEarlierRunFinished) throws IOException {
    BackupFolder backup = BackupFolder.create(folder, null, 1000);
    if (anEarlierRunFinished) {
      backup.markFinished();
    }
    try (PartWriter results = new PartWriter(backup, Kind.RESULTS)) {
      results.add(7, 1, "{}");
    }

    RestoreCommand restore = new RestoreCommand();
    new CommandLine(restore).parseArgs("--from", folder.toString());
    assertThatThrownBy(restore::call).hasMessageContaining("this backup was interrupted");
  }
}
