package dev.magpie.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import java.net.URI;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Queries and filtered replays of a running cluster. */
@EndToEnd(cores = 3)
class QueryIT {
  private static final String ODD = "a/b ?&=+%";

  @Test
  void answersMatchTheReceiptsAlsoWithANodeDown() throws Exception {
    try (Rig rig = new Rig(3, 4)) {
      rig.cluster.start();
      try (Senders senders = new Senders(rig, 4000)) {
        senders.awaitProgress();
        rig.save(
            rig.node(1),
            new BatchId("late", "s", 0),
            List.of(new Event(1000, ODD, "eu", 7000, true), new Event(1001, ODD, "eu", 9)));
        senders.awaitProgress();
        senders.finishAndAudit();
      }
      long from = rig.receipts.firstWindow();
      long to = rig.receipts.lastWindow();
      QueryAudit audit = new QueryAudit(rig, from, to);
      audit.checkFilters();

      URI url = rig.node(1).url();
      assertThat(Cli.ok("query", "--url", url, "--from", from, "--merchant", ODD).out())
          .contains("2 events match", "1 failed, 2 redated")
          .containsPattern("SOURCE.*\n *1 +late +2 ");
      assertThat(
              Cli.ok(
                      "replay",
                      "--url",
                      url,
                      "--from",
                      from,
                      "--to",
                      to,
                      "--merchant",
                      ODD,
                      "--failed",
                      "--min-latency",
                      "7ms")
                  .out())
          .hasLineCount(2)
          .contains("1000,late," + ODD + ",eu,7000,");

      rig.node(2).kill();
      audit.checkFilters();
    }
  }
}
