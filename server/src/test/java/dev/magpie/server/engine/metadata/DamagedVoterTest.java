package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.metadata.voter.VoterRequests;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One voter's files claim more than they hold. The highest id wins a tie, so it is v2. */
@Timeout(180)
@Tag("slow")
@SuppressWarnings("NullAway.Init")
class DamagedVoterTest {
  private static final String[] ALL = {"v0", "v1", "v2"};

  private VoterCluster cluster;

  @BeforeEach
  void found(@TempDir Path dir) throws Exception {
    cluster = new VoterCluster(dir, 3);
    cluster.found();
  }

  @AfterEach
  void close() throws Exception {
    cluster.close();
  }

  @Test
  void noEarlierSnapshotMakesUpForOneThatCameFromTheLeader() throws Exception {
    cluster.write("v0", 20);
    cluster.stopAll();
    Rig.delete(cluster.dataDir("v2"));
    cluster.restart(ALL);
    cluster.write("v2", 5);
    cluster.stopAll();
    List<Path> snapshots = cluster.files("v2", "snapshot.");
    flipABit(snapshots.get(snapshots.size() - 1));

    cluster.start(ALL);
    cluster.assertNothingLost(ALL);
  }

  /** All crash when only the leader has recorded its epoch. Then its log goes back. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aNewEpochDoesNotSpeakForAnOldLog(boolean allButTheEpochsGoBack) throws Exception {
    cluster.stopAll();
    Path early = cluster.backUp("v2").resolve("voter/version-2");
    cluster.restart(ALL);
    cluster.write("v0", 20);
    cluster.stopAll();
    List<Path> followers = List.of(cluster.backUp("v0"), cluster.backUp("v1"));
    cluster.restart(ALL);
    cluster.stopAll();
    Rig.copy(followers.get(0), cluster.dataDir("v0"));
    Rig.copy(followers.get(1), cluster.dataDir("v1"));
    cluster.forgetAttendance("v2");
    for (Path file : cluster.files("v2", "")) {
      String name = file.getFileName().toString();
      boolean data = name.startsWith("log.") || name.startsWith("snapshot.");
      if (file.endsWith("version-2/" + name)
          && (allButTheEpochsGoBack ? !name.endsWith("Epoch") : data)) {
        Files.delete(file);
        if (Files.exists(early.resolve(name))) {
          Files.copy(early.resolve(name), file, StandardCopyOption.REPLACE_EXISTING);
        }
      }
    }

    cluster.start(ALL);
    cluster.assertNothingLost(ALL);
  }

  @Test
  void theVoterThatIsGivenUpIsNotTheOneToTrustItsDisk() throws Exception {
    cluster.stop("v0");
    cluster.write("v1", 20);
    cluster.stopAll();
    for (Path snapshot : cluster.files("v2", "snapshot.")) {
      flipABit(snapshot);
    }
    cluster.start("v0", "v2");
    cluster.awaitWaiting("v2", "cannot use");

    assertThat(VoterRequests.goOnWithout("v2", cluster.rig.voters, cluster.node("v0").peers).get())
        .doesNotContain("v2");
    cluster.start("v1");
    cluster.assertNothingLost(ALL);
  }

  /** A few missed writes come one by one, and many as a snapshot. */
  @ParameterizedTest
  @ValueSource(ints = {5, 510})
  void aVoterThatStopsAsItCatchesUpIsNoSecondBadDisk(int missed) throws Exception {
    cluster.stopAll();
    cluster.start("v0", "v1");
    await(
        "both trust their disks",
        () ->
            VoterRequests.overrule(cluster.rig.voters, cluster.node("v0").peers).get().size() == 2);
    cluster.write("v0", missed);
    // It can then store all that the leader sends, but cannot enter the epoch.
    Path obstacle = cluster.dataDir("v2").resolve("voter/version-2/new.history");
    Files.createDirectories(obstacle.resolve("in-the-way"));
    cluster.start("v2");
    await(
        "it has failed",
        () -> cluster.node("v2").waitingFor().contains("has failed") || Files.notExists(obstacle));
    cluster.stopAll();
    assertThat(obstacle).as("its files are still in use").exists();
    Rig.delete(obstacle);

    Rig.delete(cluster.dataDir("v0"));
    cluster.start(ALL);
    cluster.assertNothingLost(ALL);
  }

  @Test
  void smallFilesWithBadBlocksCountAsDamaged() throws Exception {
    cluster.write("v0", 3);
    cluster.stop("v2");
    for (String name : List.of("identity", "voters", "voter-runs")) {
      Path file = cluster.dataDir("v2").resolve(name);
      Files.deleteIfExists(file);
      // It opens, and a read at its start gives an I/O error.
      Files.createSymbolicLink(file, Path.of("/proc/self/mem"));
    }

    cluster.start("v2");
    cluster.node("v2").join();
    cluster.assertNothingLost(ALL);
  }

  private static void flipABit(Path file) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    Files.write(file, bytes);
  }
}
