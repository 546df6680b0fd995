package dev.magpie.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.BatchId;
import org.junit.jupiter.api.Test;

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
}
