package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.torture.nemesis.ClockedNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Timestamps;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A real cluster whose clocks pass midnight. */
@EndToEnd
class HistoryIT {
  private static final long MIDNIGHT_MS = Timestamps.parseMs("2027-01-01T00:00:00Z");
  private static final long LEAP_MS = 180_000;

  @Test
  void aMonthIsReportedByDayAlsoAfterACrashOfAll() throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      long offsetMs = MIDNIGHT_MS - LEAP_MS - System.currentTimeMillis();
      ClockIT.setClocks(rig, offsetMs);
      rig.cluster
          .nodes()
          .forEach(node -> node.launchWith(List.of(), List.of(ClockedNode.class.getName())));
      rig.cluster.start();
      rig.save(
          rig.node(1),
          new BatchId("api", "s", 0),
          Collections.nCopies(3, new Event(1, "=a,b", "eu", 5)));

      URI url = rig.node(1).url();
      ClockIT.setClocks(rig, offsetMs + LEAP_MS);
      eventually(
          () -> {
            rig.node(1).api().send("POST", "/v1/clock/leap", new byte[0]);
            assertThat(rig.node(1).api().timeMs()).isGreaterThan(MIDNIGHT_MS);
          });
      rig.awaitPublished(rig.layout.windowOf(MIDNIGHT_MS));

      String csv = Cli.ok("report", "--url", url, "--month", "2026-12").out();
      assertThat(csv)
          .hasLineCount(3)
          .startsWith("start,end,merchant,lower,upper,status\n2026-12-01T00:00:00Z,")
          .endsWith(",2027-01-01T00:00:00Z,\"'=a,b\",3,3,partial\n");

      rig.cluster.kill();
      rig.cluster.start();
      String path = "/v1/report?from=2026-12-01T00:00:00Z&to=2026-12-31T23:59:59Z";
      assertThat(new String(rig.readers().read(node -> node.get(path)), UTF_8)).isEqualTo(csv);
    }
  }
}
