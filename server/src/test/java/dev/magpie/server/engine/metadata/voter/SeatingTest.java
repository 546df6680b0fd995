package dev.magpie.server.engine.metadata.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.contracts.cluster.Seat;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SeatingTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(10_000, 256, 16), "auto", "auto", 500, 8000, 3_600_000);

  /** Its voter has not served yet, so nothing else has confirmed the configuration. */
  @Test
  void aForeignNoteThatIsForgottenLeavesNoSeatsOnTheDisk(@TempDir Path dir) throws IOException {
    List<Endpoint> voters = List.of(at("v0", 1), at("v1", 2), at("v2", 3));
    Path data = Files.createDirectory(dir.resolve("v0"));
    NodeConfig config = NodeConfig.local(voters.get(0), data, voters, 3, SETTINGS);
    List<Seat> first = voters.stream().map(voter -> voter.inSeat(0, 0)).toList();
    Retirement.write(config, Seating.with(first, 0, at("x", 4).inSeat(1, 0)), "earlier");
    Seating seating = new Seating(config);
    seating.save(seating.seats());

    seating.forgetForeignNote("ours", List.of());
    seating.save(seating.seats());

    assertThat(ListFile.read(data.resolve("voters"), Seat[].class)).isEqualTo(first);
  }

  private static Endpoint at(String id, int host) {
    return new Endpoint(id, "127.0.0." + host, new Ports(1, 2, 3, 4, 5, 6));
  }
}
