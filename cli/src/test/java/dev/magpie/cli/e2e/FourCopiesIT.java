package dev.magpie.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.BatchId;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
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
          .contains("4 copies, receipts at 3");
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
  @ExpectedToFail(
      value = "The status lists only nodes that have joined",
      withExceptions = AssertionError.class)
  void noVoterMayStopWhileAnotherHasNeverJoined() throws Exception {
    try (Rig rig = new Rig(5, 16)) {
      for (int node = 1; node <= 4; node++) {
        rig.node(node).start();
      }
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));

      HttpClient http = HttpClient.newHttpClient();
      HttpRequest ask =
          HttpRequest.newBuilder(rig.node(1).url().resolve("/-/safe-to-stop")).build();
      // The time is for all other obstacles to end.
      for (int look = 0; look < 180; look++) {
        assertThat(http.send(ask, BodyHandlers.discarding()).statusCode()).isNotEqualTo(200);
        Thread.sleep(500);
      }
    }
  }

  @Test
  @ExpectedToFail(
      value = "Only machines that have joined count towards the copies",
      withExceptions = AssertionError.class)
  void aNewClusterKeepsFourCopiesThoughOneOfItsMachinesIsDown() throws Exception {
    try (Rig rig = new Rig(4, 16)) {
      for (int node = 1; node <= 3; node++) {
        rig.node(node).start();
      }
      rig.save(rig.node(1), new BatchId("api", "s", 0), IngestIT.events(500, "eu"));

      assertThat(Cli.ok("status", "--url", rig.node(1).url()).out())
          .contains("4 copies, receipts at 3");
    }
  }
}
