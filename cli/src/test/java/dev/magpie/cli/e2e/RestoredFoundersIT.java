package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.client.MagpieClient;
import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Founders that are restored whole serve the past. Only those who saw a handover can tell. */
@EndToEnd
class RestoredFoundersIT {
  @Test
  void aSenderAndAReaderThatSawAHandoverRefuseTheRestoredFounders(@TempDir Path backups)
      throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      List<LocalNode> founders = rig.cluster.nodes();
      List<String> urls = rig.cluster.urls().stream().map(URI::toString).toList();
      rig.cluster.start();
      rig.cluster.kill();
      for (LocalNode founder : founders) {
        CopyOfTheClusterIT.copyFolder(founder.dataDir(), backups.resolve(founder.id()));
      }
      LocalNode heir = rig.cluster.addNode();
      rig.cluster.start();
      MagpieClient sender = MagpieClient.builder("api", urls).discoverNodes(false).build();
      try {
        ClusterApi caller = new ClusterApi(rig.cluster.urls());
        String clusterId = caller.read(NodeApi::status).clusterId();
        save(sender);

        // The sender has been greeted by now, so it must hear of this on the same connection.
        Cli.ok("replace-voter", "n1", heir.id(), "--url", heir.url());
        for (LocalNode node : rig.cluster.nodes()) {
          NodeApi one = new NodeApi(node.url(), 10_000, caller.pin());
          eventually(
              () -> {
                one.status();
                assertThat(caller.pin().seen()).hasFieldOrPropertyWithValue("generation", 1L);
              });
        }
        save(sender);
        rig.cluster.kill();
        for (LocalNode founder : founders) {
          founder.wipe();
          Files.deleteIfExists(founder.dataDir().resolveSibling("data.retired"));
          CopyOfTheClusterIT.copyFolder(backups.resolve(founder.id()), founder.dataDir());
          founder.start();
        }
        sender.record("acct_1", "eu", 1);
        sender.flush();

        // They do serve a caller that has seen nothing.
        rig.save(founders.get(1), new BatchId("newcomer", "s", 0), IngestIT.events(1, "eu"));
        assertThat(founders.get(1).api().status().clusterId()).isEqualTo(clusterId);
        byte[] batch = Rig.json(new BatchId("api", "s", 0), IngestIT.events(1, "eu"));
        assertThatThrownBy(() -> caller.readOnce(node -> node.send("POST", "/v1/events", batch)))
            .hasMessageContaining("generation 0 of the voters");
        assertThatThrownBy(() -> caller.readOnce(NodeApi::latest))
            .hasMessageContaining("generation 0 of the voters");
        assertThat(rig.replaySince(rig.receipts.firstWindow()))
            .extracting(row -> row.source())
            .containsExactly("newcomer");
        assertThat(sender.stats().saved()).isEqualTo(2);
        assertThat(sender.stats().pending()).isOne();
      } finally {
        sender.closeAsync(Duration.ZERO);
      }
    }
  }

  private static void save(MagpieClient sender) throws Exception {
    sender.record("acct_1", "eu", 1);
    sender.flush().get(Eventually.LIMIT_MS, TimeUnit.MILLISECONDS);
  }
}
