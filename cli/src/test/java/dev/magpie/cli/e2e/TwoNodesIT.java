package dev.magpie.cli.e2e;

import dev.magpie.protocol.BatchId;
import dev.magpie.server.engine.storage.bookie.Disk;
import org.junit.jupiter.api.Test;

/** A local cluster of two nodes gives a receipt only for what both have. */
@EndToEnd
final class TwoNodesIT {
  @Test
  void eitherNodeMayLoseItsCopies() throws Exception {
    try (Rig rig = new Rig(2, 16)) {
      rig.cluster.start();
      for (int node = 1; node <= 2; node++) {
        rig.awaitWhole();
        rig.save(rig.node(node), new BatchId("api", "s", node - 1), IngestIT.events(500, "eu"));
        rig.cluster.kill();
        Disk.delete(rig.node(node).dataDir().resolve("storage"));
        rig.cluster.start();
      }
      rig.audit();
    }
  }
}
