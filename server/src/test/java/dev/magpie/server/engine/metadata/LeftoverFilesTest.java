package dev.magpie.server.engine.metadata;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.cluster.Documents;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The folder of v0 holds files that it has not written, as when it is copied over another. */
@Timeout(180)
@Tag("slow")
class LeftoverFilesTest {
  private static final String[] ALL = {"v0", "v1", "v2"};

  @TempDir Path dir;

  @Test
  void anotherClustersSnapshotDoesNotPassAsOurs() throws Exception {
    try (VoterCluster real = new VoterCluster(dir.resolve("real"), 3).found();
        VoterCluster trial = new VoterCluster(dir.resolve("trial"), 3).found()) {
      assertLeftoversDoNoHarm(real, trial);
    }
  }

  @Test
  void theSnapshotOfADrillDoesNotPassAsOurs() throws Exception {
    try (VoterCluster real = new VoterCluster(dir.resolve("real"), 3).found();
        VoterCluster drill = new VoterCluster(Files.createDirectory(dir.resolve("drill")), 3)) {
      real.stopAll();
      for (String voter : ALL) {
        Rig.copy(real.dataDir(voter), drill.dataDir(voter));
      }
      drill.restart(ALL);
      real.restart(ALL);
      assertLeftoversDoNoHarm(real, drill);
    }
  }

  @Test
  void ourOwnSnapshotDoesNotPassUnderALaterName() throws Exception {
    try (VoterCluster cluster = new VoterCluster(dir, 3).found()) {
      sendASnapshotToV0(cluster);
      cluster.write("v0", 40);
      cluster.stopAll();
      List<Path> snapshots = cluster.files("v0", "snapshot.");
      Path newest = snapshots.get(snapshots.size() - 1);
      long zxid = Long.parseLong(newest.getFileName().toString().replace("snapshot.", ""), 16);
      Files.move(newest, newest.resolveSibling("snapshot." + Long.toHexString(zxid + 20)));

      cluster.start(ALL);
      cluster.assertNothingLost(ALL);
    }
  }

  /** A voter that has missed over 500 writes is sent one. */
  private static void sendASnapshotToV0(VoterCluster cluster) throws Exception {
    cluster.stop("v0");
    Documents documents = cluster.node("v1").join().documents();
    for (int i = 0; i < 600; i++) {
      String name = "entry-" + i;
      // The session or the lead may have been with v0, and a write fails while either moves.
      Rig.await(
          name + " is written",
          () ->
              documents
                  .write(name, new byte[1], Documents.ABSENT)
                  .handle((written, failure) -> failure == null)
                  .get());
    }
    cluster.start("v0");
    cluster.awaitServing(ALL);
  }

  private static void assertLeftoversDoNoHarm(VoterCluster real, VoterCluster other)
      throws Exception {
    sendASnapshotToV0(other);
    other.stopAll();
    real.write("v0", 20);
    real.stopAll();
    for (Path file : LiveFolders.walk(real.dataDir("v0"))) {
      if (Files.isRegularFile(file)) {
        Path copy = other.dataDir("v0").resolve(real.dataDir("v0").relativize(file));
        Files.copy(file, copy, REPLACE_EXISTING);
      }
    }
    Rig.copy(other.dataDir("v0"), real.dataDir("v0"));

    real.start(ALL);
    real.assertNothingLost(ALL);
  }
}
