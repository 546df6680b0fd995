package dev.magpie.server.failover.takeover;

import static dev.magpie.server.failover.takeover.StandbyTest.stub;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Ownership;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.takeover.Heartbeats.Reply;
import dev.magpie.server.result.publish.SteppedLoop;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

@SuppressWarnings("NullAway")
class NewOwnersTest {
  private static final String LOG = "group-0";

  private final SteppedLoop loop = new SteppedLoop();
  private CompletableFuture<Reply> reply = reply("group-1", true);

  @Test
  void theWaitEndsOnlyWhenTheNewOwnerServesTheLog() {
    CompletableFuture<Void> opened = awaitNewOwner(Availability.READY);
    loop.runUntil(200);
    reply = reply(LOG, false);
    loop.runUntil(400);
    assertThat(opened).isNotDone();

    reply = reply(LOG, true);
    loop.runUntil(500);
    assertThat(opened).isCompleted();
  }

  @Test
  void aNewOwnerThatNeverServesHoldsTheStopUpOnlyBriefly() {
    CompletableFuture<Void> opened = awaitNewOwner(Availability.READY);
    loop.runUntil(2000);
    assertThat(opened).isCompleted();
  }

  @Test
  void aNewOwnerThatStopsTooOrIsSilentIsNotAwaited() {
    assertThat(awaitNewOwner(Availability.LEAVING)).isCompleted();
    reply = CompletableFuture.failedFuture(Refusal.unavailable("no reply"));
    assertThat(awaitNewOwner(Availability.READY)).isCompleted();
  }

  private CompletableFuture<Void> awaitNewOwner(Availability availability) {
    Member newOwner =
        new Member("heir", "heir", null, Set.of(Role.SHARD), "", "", "", availability);
    ClusterView view =
        new ClusterView(
            new TreeMap<>(Map.of("heir", newOwner)),
            Set.of("heir"),
            new TreeMap<>(Map.of(LOG, new Ownership("heir", 2))),
            Guidance.NONE);
    Directory directory = stub(Directory.class, arguments -> view);
    Peers peers = stub(Peers.class, arguments -> reply);
    Context context = new Context("self", null, 0, directory, null, peers, null, null, null);
    return NewOwners.awaitOpening(context, loop, List.of(LOG));
  }

  private static CompletableFuture<Reply> reply(String log, boolean serving) {
    return completedFuture(
        new Reply(List.of(new LogState(log, 2, serving, 0, 0, 3, false, null, null)), null));
  }
}
