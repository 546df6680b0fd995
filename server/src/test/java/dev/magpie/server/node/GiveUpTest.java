package dev.magpie.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.Ports;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.Seating;
import dev.magpie.server.engine.metadata.voter.StoredNotes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A drill leaves v2 out and gives it up, while the real v2 is up and healthy. */
class GiveUpTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(Layout.of(10_000, 256, 16), "auto", "auto", 500, 8000, 3_600_000);
  private static final List<Endpoint> REAL = votersIn("127.0.0.");
  private static final List<Endpoint> DRILL = votersIn("127.0.1.");

  /** Only the real v2 answers. It tells anyone that it is healthy, and refuses all else. */
  private final class RealVoter implements Peers {
    @Override
    public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
      if (request.getClass().getSimpleName().equals("Vouch")) {
        vouchedAt.add(address);
      }
      if (!address.equals(REAL.get(2).peerAddress())) {
        return CompletableFuture.failedFuture(new IOException("silent"));
      }
      return request instanceof GiveUp.Checkup
          ? CompletableFuture.completedFuture(request.replyType().cast(new GiveUp.Finding(true)))
          : CompletableFuture.failedFuture(new Refusal(Refusal.FORBIDDEN, null, "a stranger"));
    }

    @Override
    public <R, Q extends Request<R>> void serve(
        Class<Q> type, Function<Q, CompletableFuture<R>> handler) {}
  }

  @TempDir Path dir;
  private final List<String> vouchedAt = new ArrayList<>();

  @Test
  void aDrillMayGiveUpTheVoterThatItLeavesOut() throws IOException {
    assertThat(giveUpAfter(0)).isNotCompletedExceptionally();
  }

  @Test
  void aDrillMayGiveUpAVoterThatHasEverMoved() throws IOException {
    assertThat(giveUpAfter(1)).isNotCompletedExceptionally();
    assertThat(vouchedAt).containsExactly(DRILL.get(0).peerAddress(), DRILL.get(1).peerAddress());
  }

  /** It looks like a drill to v2, and the operator has mistyped the name. */
  @Test
  void aRealNodeThatListsNoneOfTodaysVotersOverrulesNone() throws IOException {
    StoredNotes.setSeats(dir, REAL.stream().map(voter -> voter.inSeat(0, 1)).toList());
    Endpoint self = new Endpoint("x", "127.0.0.9", REAL.get(0).ports());
    Seating seating = new Seating(NodeConfig.local(self, dir, DRILL, 3, SETTINGS));

    assertThat(
            new GiveUp(new RealVoter(), seating, new CompletableFuture<>(), CompletableFuture::new)
                .on("v2"))
        .isNotDone();
    assertThat(vouchedAt).isEmpty();
  }

  @Test
  void aNodeThatListsTheHealthyVoterIsRefused() throws IOException {
    StoredNotes.setSeats(dir, REAL.stream().map(voter -> voter.inSeat(0, 1)).toList());
    Seating seating = new Seating(NodeConfig.local(REAL.get(0), dir, REAL, 3, SETTINGS));

    assertThat(
            new GiveUp(new RealVoter(), seating, new CompletableFuture<>(), CompletableFuture::new)
                .on("v2"))
        .isCompletedExceptionally();
    assertThat(vouchedAt).isEmpty();
  }

  @Test
  void onlyALossOnItsOwnDiskCountsAgainstARunningNode() {
    String damage =
        "n2: log results: entry 7 may have been acknowledged, but is damaged on n1, n31";
    assertThat(GiveUp.namesForALoss(damage, "n1")).isTrue();
    assertThat(GiveUp.namesForALoss(damage, "n2")).isFalse();
    assertThat(GiveUp.namesForALoss(damage, "n3")).isFalse();
    assertThat(GiveUp.namesForALoss("results: waiting for storage node n1", "n1")).isFalse();
  }

  /** Unless it is refused, the result waits for the drill's node to join. */
  private CompletableFuture<Void> giveUpAfter(int moves) throws IOException {
    StoredNotes.setSeats(
        dir,
        List.of(REAL.get(0).inSeat(0, 0), REAL.get(1).inSeat(0, 0), REAL.get(2).inSeat(0, moves)));
    Seating seating = new Seating(NodeConfig.local(DRILL.get(0), dir, DRILL, 3, SETTINGS));
    return new GiveUp(new RealVoter(), seating, new CompletableFuture<>(), CompletableFuture::new)
        .on("v2");
  }

  private static List<Endpoint> votersIn(String network) {
    Ports ports = new Ports(7401, 7501, 7601, 7701, 7801, 7901);
    return List.of(
        new Endpoint("v0", network + 1, ports),
        new Endpoint("v1", network + 2, ports),
        new Endpoint("v2", network + 3, ports));
  }
}
