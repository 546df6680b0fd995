package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import org.junit.jupiter.api.Test;

/** A node runs on while its file system is frozen, so that no write returns. */
@EndToEnd
final class HungDiskIT {
  private static final HttpClient HTTP = HttpClient.newHttpClient();

  @Test
  void noOtherNodeMayStopUntilTheDiskAnswers() throws Exception {
    try (Rig rig = new Rig(3, 16);
        LoopDisks disks = new LoopDisks(rig.cluster, 400)) {
      rig.cluster.start();
      rig.awaitWhole();

      disks.freeze(rig.node(3));
      try {
        eventually(
            () ->
                assertThat(rig.node(1).api().status().waitingFor())
                    .contains(
                        "n3: its storage has waited for the disk for over 3 s",
                        "n3: its voter has waited for the disk for over 3 s"));
        assertThat(rig.node(1).api().status().nodes().get(2))
            .matches(node -> node.shortSegments() > 0 || !node.up());
        assertThat(safeToStop(rig.node(1)).statusCode()).isEqualTo(503);
      } finally {
        disks.thaw(rig.node(3));
      }

      eventually(() -> assertThat(safeToStop(rig.node(1)).statusCode()).isEqualTo(200));
    }
  }

  static HttpResponse<String> safeToStop(LocalNode node) throws Exception {
    return HTTP.send(
        HttpRequest.newBuilder(node.url().resolve("/-/safe-to-stop")).build(),
        BodyHandlers.ofString());
  }
}
