package dev.magpie.cli.e2e;

import org.junit.jupiter.api.Test;

/** The one real cluster of the quick run. It needs no system tools and no privileges. */
@EndToEnd
class SmokeIT {
  @Test
  void everyReceiptAndResultHoldsThroughTheDeathOfThePublisher() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      rig.cluster.start();
      rig.awaitWhole();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
        String publisher = rig.status().publisher();
        rig.cluster.nodes().stream()
            .filter(node -> node.id().equals(publisher))
            .findAny()
            .orElseThrow()
            .kill();
        senders.awaitProgress();
        senders.finishAndAudit();
      }
    }
  }
}
