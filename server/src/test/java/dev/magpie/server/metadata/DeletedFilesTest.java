package dev.magpie.server.metadata;

import static dev.magpie.server.metadata.Rig.await;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class DeletedFilesTest {
  private static final String[] ALL = {"v0", "v1", "v2"};

  @Test
  void aVoterWhoseFilesAreDeletedAsItRunsCopiesThemAgain(@TempDir Path dir) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir.resolve("cluster"), 3).found()) {
      cluster.write("v0", 5);
      cluster.assertNothingLost(ALL);
      Path database = cluster.dataDir("v0").resolve("voter");
      // In one step, since the voter goes on writing. Its open log stays open, as if deleted.
      Files.move(database, dir.resolve("deleted"));

      await(
          "it has an epoch again", () -> Files.exists(database.resolve("version-2/currentEpoch")));
      cluster.write("v1", 5);
      cluster.assertNothingLost(ALL);
      cluster.stopAll();
      Rig.delete(cluster.dataDir("v1"));
      cluster.start(ALL);
      cluster.assertNothingLost(ALL);
    }
  }
}
