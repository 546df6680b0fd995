package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterStatus;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Five nodes with the default settings need no operator where three do. */
@EndToEnd
final class FourCopiesIT {
  @Test
  void aCrashOfAllFromWhichOneNeverReturnsAndAFurtherCrashLoseNothing() throws Exception {
    try (Rig rig = new Rig(5, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      assertThat(Cli.ok("status", "--url", rig.node(1).url()).out())
          .contains("4 copies, and a receipt takes 3 of them");
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));

      rig.cluster.kill();
      for (int node = 2; node <= 5; node++) {
        rig.node(node).start();
      }
      rig.save(rig.node(2), new BatchId("api", "s", 1), IngestIT.events(500, "eu"));

      rig.node(3).kill();
      rig.node(3).start();
      rig.save(rig.node(3), new BatchId("api", "s", 2), IngestIT.events(500, "eu"));
      rig.audit();
    }
  }

  @Test
  void noVoterMayStopWhileAnotherHasNeverJoined() throws Exception {
    try (Rig rig = new Rig(5, 16)) {
      for (int node = 1; node <= 4; node++) {
        rig.node(node).start();
      }
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));

      // The time is for all other obstacles to end.
      for (int look = 0; look < 180; look++) {
        assertThat(HungDiskIT.safeToStop(rig.node(1)).statusCode()).isNotEqualTo(200);
        Thread.sleep(500);
      }
      eventually(
          () -> {
            ClusterStatus status = rig.node(1).api().status();
            assertThat(status.waitingFor()).isEmpty();
            assertThat(status.nodes()).allMatch(node -> node.shortSegments() == 0);
            assertThat(status.nodes())
                .filteredOn(node -> !node.up() && node.has("voter"))
                .extracting(ClusterStatus.Node::id)
                .containsExactly("n5");
          });
      assertThat(HungDiskIT.safeToStop(rig.node(1)).statusCode()).isEqualTo(503);

      rig.node(5).start();
      eventually(() -> assertThat(HungDiskIT.safeToStop(rig.node(1)).statusCode()).isEqualTo(200));
    }
  }

  @Test
  void aNewClusterKeepsFourCopiesThoughOneOfItsMachinesIsDown() throws Exception {
    try (Rig rig = new Rig(4, 16)) {
      for (int node = 1; node <= 3; node++) {
        rig.node(node).start();
      }
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));

      assertThat(Cli.ok("status", "--url", rig.node(1).url()).out())
          .contains("4 copies, and a receipt takes 3 of them");

      rig.node(4).start();
      rig.awaitWhole();
      rig.audit();
    }
  }

  @Test
  void withTheSettingOfThreeAReceiptTakesAllThreeAndASpareMachineStandsIn() throws Exception {
    try (Rig rig = new Rig(4, 16)) {
      for (int node = 1; node <= 4; node++) {
        Rig.edit(rig.node(node), toml -> toml.replace("copies = \"auto\"", "copies = 3"));
      }
      rig.cluster.start();
      rig.awaitWhole();
      assertThat(Cli.ok("status", "--url", rig.node(1).url()).out())
          .contains("3 copies, and a receipt takes 3 of them");

      rig.node(2).kill();
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));

      rig.node(2).start();
      rig.awaitWhole();
      rig.audit();
    }
  }

  /** Nobody has written the fourth machine's roles down when the first three start. */
  @Test
  @ExpectedToFail(
      value = "the three nodes that run are as in a cluster of three",
      withExceptions = AssertionError.class)
  void soItDoesIfNoFileListsThatMachine() throws Exception {
    try (Rig rig = new Rig(4, 16)) {
      Rig.edit(rig.node(4), toml -> toml.replace("\"storage\", ", ""));
      for (int node = 1; node <= 3; node++) {
        rig.node(node).start();
      }
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));

      assertThat(rig.node(1).api().status().copies()).isEqualTo(4);
    }
  }

  @Test
  void soItDoesIfThatMachineIsOneOfFiveVotersOfWhichFourStore() throws Exception {
    try (Rig rig = new Rig(5, 16)) {
      Rig.edit(rig.node(4), toml -> toml.replace("\"storage\", ", ""));
      for (int node = 1; node <= 4; node++) {
        rig.node(node).start();
      }
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));

      assertThat(rig.node(1).api().status().copies()).isEqualTo(4);

      rig.node(5).start();
      rig.awaitWhole();
    }
  }

  @Test
  void aListedMachineThatNeverComesCanBeDrainedAndRemoved() throws Exception {
    try (Rig rig = new Rig(4, 16)) {
      for (int node = 1; node <= 3; node++) {
        rig.node(node).start();
      }
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));

      Cli.ok("drain", "n4", "--url", rig.node(1).url());
      Cli.ok("remove", "n4", "--url", rig.node(1).url());

      eventually(() -> assertThat(HungDiskIT.safeToStop(rig.node(1)).statusCode()).isEqualTo(200));
      assertThat(rig.node(1).api().status().nodes()).hasSize(3);
      rig.audit();
    }
  }
}
