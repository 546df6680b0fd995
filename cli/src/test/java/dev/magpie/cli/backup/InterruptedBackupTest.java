package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Restore.Kind;
import java.io.IOException;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class InterruptedBackupTest extends MemoryClusters {
  @Test
  void aBackupWhoseOnlyRunWasKilledIsNotRestored() throws IOException {
    BackupFolder backup = BackupFolder.create(new FolderPlace(folder), null, 1000);
    try (PartWriter results = new PartWriter(backup, Kind.RESULTS)) {
      results.add(7, 1, "{}");
    }

    RestoreCommand restore = new RestoreCommand();
    new CommandLine(restore).parseArgs("--from", folder.toString());
    assertThatThrownBy(restore::call).hasMessageContaining("this backup was interrupted");
  }

  @Test
  void aRunThatAProxyKeepsFromTheSummariesDoesNotSucceed() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    publish(old, HOUR, 1);
    old.hidesSummaries = true;

    assertThatThrownBy(() -> old.backUpTo(folder)).hasMessageContaining("/v1/summary gave 404");
    assertThat(BackupFolder.open(new FolderPlace(folder)).contents().finished()).isFalse();
  }

  @Test
  void aLaterRunThatWasKilledLosesNothingAndItsLackOfSummariesIsNamed() throws Exception {
    MemoryCluster old = found(START, MONTH_MS);
    publish(old, HOUR, 1);
    old.backUpTo(folder);
    try (PartWriter results =
        new PartWriter(BackupFolder.open(new FolderPlace(folder)), Kind.RESULTS)) {
      results.add(START + HOUR, 1, old.publish(1));
    }
    MemoryCluster heir = heirAt(START + 2 * HOUR);

    JsonNode restored = heir.restoreFrom(folder);

    assertThat(restored.path("results").asLong()).isEqualTo(HOUR + 1);
    assertThat(restored.at("/without_summaries/0/from").asLong()).isEqualTo(START + HOUR);
    assertThat(eventsOfFirstHours(heir, 1)).isEqualTo(HOUR);
  }
}
