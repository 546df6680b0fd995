package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
@Tag("slow")
class DeletedVoterFilesTest {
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

  /** On all voters at once, so that none could copy them from another. */
  @Test
  void deletedSnapshotsAreReplaced(@TempDir Path dir) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      assertReplaced(cluster, "snapshot.");
    }
  }

  @Test
  void aDeletedOpenLogIsReplaced(@TempDir Path dir) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      // It then has an older log too.
      cluster.restart(ALL);
      assertReplaced(cluster, "log.");
    }
  }

  @Test
  void theLogsAreReplacedWhenAllAreDeleted(@TempDir Path dir) throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      cluster.write("v0", 5);
      cluster.assertNothingLost(ALL);
      for (String voter : ALL) {
        for (Path log : cluster.files(voter, "log.")) {
          Files.delete(log);
        }
      }
      assertSurvivesARestart(cluster);
    }
  }

  private static void assertReplaced(VoterCluster cluster, String prefix) throws Exception {
    cluster.write("v0", 5);
    cluster.assertNothingLost(ALL);
    // A voter looks at its files twice a second.
    RunningTime.sleep(1500);
    for (String voter : ALL) {
      List<Path> files = cluster.files(voter, prefix);
      Files.delete(files.get(files.size() - 1));
    }
    assertSurvivesARestart(cluster);
  }

  private static void assertSurvivesARestart(VoterCluster cluster) throws Exception {
    for (int i = 0; i < 8; i++) {
      cluster.write("v0", 1);
      RunningTime.sleep(500);
    }

    cluster.restart(ALL);
    cluster.assertNothingLost(ALL);
  }

  /** The files of x are written in this run of it, and those of v1 were found at its start. */
  @Test
  void aVoterReplacesTheDeletedFilesThatNameItsSeatAndItsCluster(@TempDir Path dir)
      throws Exception {
    String[] seated = {"v1", "v2", "x"};
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      // It has joined before with another disk, so it has a first start to note.
      cluster.start("x");
      cluster.node("x").join();
      cluster.stop("x");
      Rig.delete(cluster.dataDir("x"));
      cluster.handOver("v0", "x");
      cluster.write("v1", 5);
      for (String voter : seated) {
        cluster.awaitNoted(voter, "x");
      }
      cluster.stop("v1");
      cluster.start("v1");
      cluster.node("v1").join();

      for (String name :
          List.of("x/voters", "x/identity", "x/first-start", "v1/voters", "v1/identity")) {
        Path file = dir.resolve(name);
        byte[] before = Files.readAllBytes(file);
        Files.delete(file);
        await(name + " is back", () -> Files.exists(file));
        assertThat(file).hasBinaryContent(before);
      }
      cluster.restart(seated);
      cluster.assertNothingLost(seated);
    }
  }
}
