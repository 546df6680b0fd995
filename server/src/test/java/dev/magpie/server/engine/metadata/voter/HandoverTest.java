package dev.magpie.server.engine.metadata.voter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Seat;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HandoverTest {
  private static final ClusterView VIEW =
      new ClusterView(new TreeMap<>(), Set.of(), new TreeMap<>(), Guidance.NONE);

  /** Three of five are a quorum, but one of them has a disk that may be empty. */
  @Test
  void aSecondSeatWaitsUntilTheLastHeirHasCaughtUp() {
    List<Seat> founders =
        Stream.of("a", "b", "c", "d", "e").map(id -> node(id).self().inSeat(0, 0)).toList();
    Guidance first = Handover.of("a", node("x"), founders, seat -> true, VIEW, Guidance.NONE);
    Predicate<Seat> allButTheHeir = seat -> !seat.node().equals("x");

    assertThatThrownBy(() -> Handover.of("b", node("y"), first.seats(), allButTheHeir, VIEW, first))
        .hasMessageEndingWith("caught up: x");
    assertThat(Handover.of("x", node("y"), first.seats(), allButTheHeir, VIEW, first).seats())
        .map(Seat::node)
        .containsExactly("y", "b", "c", "d", "e");
    assertThat(Handover.of("b", node("y"), first.seats(), seat -> true, VIEW, first).seats())
        .map(Seat::node)
        .containsExactly("x", "y", "c", "d", "e");
  }

  @Test
  void aSmallNodeTakesNoSeat() {
    List<Seat> founders = Stream.of("a", "b", "c").map(id -> node(id).self().inSeat(0, 0)).toList();
    NodeConfig small =
        NodeConfig.parse(
            """
            id = 'x'
            data_dir = 'd'
            roles = ['api']
            small = true
            voters = [{ id = 'a', host = '127.0.0.1', port = 8401 }]
            """,
            Path.of("."));

    assertThatThrownBy(() -> Handover.of("a", small, founders, seat -> true, VIEW, Guidance.NONE))
        .hasMessageContaining("not for a voter");
  }

  private static NodeConfig node(String id) {
    return NodeConfig.parse(
        "id = '%s'\nmachine = '%s'\ndata_dir = 'd'".formatted(id, id), Path.of("."));
  }
}
