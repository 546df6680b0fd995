package dev.magpie.cli.e2e;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

@EndToEnd(cores = 2)
class NodeReportsIT {
  @Test
  void aClusterThatIsGoneHasLeftItsLogsAndThreads() throws Exception {
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.start();
    }

    assertThat(NodeReports.report())
        .contains("n1.log", "n1.threads", "Full thread dump", "groups-0");
  }
}
