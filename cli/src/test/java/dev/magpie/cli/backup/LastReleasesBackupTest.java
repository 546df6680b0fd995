package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Windows;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/**
 * A node of 0.6.0 had the objective {@code fast}, the view {@code pair}, and 420 events, of which
 * 20 came late. That release's command wrote the backup, and the answers here are that node's.
 */
class LastReleasesBackupTest extends MemoryClusters {
  /** Never write it again. */
  private static final Path OF_0_6_0 = Path.of("src/test/resources/backup-0.6.0");

  private static final long DEFINED = 1_799_606_207;
  private static final long FROM = 1_799_606_210;
  private static final long TO = 1_799_606_218;
  private static final long END = 1_799_606_223;

  private MemoryCluster restoredAt(long firstWindow, Path backup) throws Exception {
    MemoryCluster heir = closedLater(new MemoryCluster(1000, firstWindow, MONTH_MS));
    heir.publish(7);
    heir.restoreFrom(backup);
    return heir;
  }

  private static void assertAnswersAsThatNodeDid(MemoryCluster heir) throws IOException {
    Rollup rollup = heir.api.rollup(FROM, TO);
    assertThat(rollup.events()).isEqualTo(420);
    assertThat(rollup.failedEvents()).isEqualTo(21);
    assertThat(rollup.missing()).isEmpty();
    assertThat(rollup.cutShort()).containsExactly(new Windows(FROM + 1, FROM + 1));

    String range = "from=" + FROM + "&to=" + TO;
    JsonNode objective = Json.MAPPER.readTree(heir.api.get("/v1/slos/fast?" + range));
    assertThat(objective.at("/slo/since").asLong()).isEqualTo(DEFINED);
    assertThat(objective.path("slow_events").asLong()).isEqualTo(42);

    JsonNode pairs =
        Json.MAPPER.readTree(heir.api.get("/v1/breakdown?by=endpoint,version&" + range));
    assertThat(pairs.path("view").asText()).isEqualTo("pair");
    assertThat(pairs.path("rows"))
        .hasSize(10)
        .allMatch(row -> row.at("/events/lower").asLong() == 42);
  }

  @Test
  void itRestoresAndGrows() throws Exception {
    Path backup = Folders.copy(OF_0_6_0, folder.resolve("copy"));
    MemoryCluster same = restoredAt(END, backup);
    assertAnswersAsThatNodeDid(same);

    // It has that cluster's past, so with its id it stands in for it.
    same.id = String.valueOf(BackupFolder.open(new FolderPlace(backup)).contents().clusterId());
    same.backUpTo(backup);

    MemoryCluster heir = restoredAt(END + 1, backup);
    assertAnswersAsThatNodeDid(heir);
    assertThat(heir.api.rollup(FROM, END).events()).isEqualTo(427);
  }
}
