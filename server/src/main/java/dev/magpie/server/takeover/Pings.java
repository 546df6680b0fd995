package dev.magpie.server.takeover;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.runtime.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How a standby hears an owner: directly, or through a witness, which any node may be. */
public final class Pings {
  /** Asks a node about its logs. A standby that is in no state to take one gives its id. */
  record Ping(@Nullable String unfit) implements Peers.Request<Pulse> {}

  /** Asks a witness to ping the node at this address. */
  record PingFor(String address) implements Peers.Request<Pulse> {}

  /**
   * An owner's answer.
   *
   * @param logs absent if the witness heard nothing either
   * @param unfit the standbys that have lately said so. They go last, so nobody waits for their
   *     turn
   * @param full whether the owner's machine is
   */
  record Pulse(@Nullable List<LogState> logs, List<String> unfit, boolean full) {}

  private static final long WITNESS_TIMEOUT_MS = 300;
  private static final int WITNESSES = 3;

  private Pings() {}

  /** For every node, whether or not it owns logs. */
  public static void serveAsWitness(Context context) {
    context
        .peers()
        .serve(
            PingFor.class,
            request ->
                context
                    .peers()
                    .ask(request.address(), new Ping(null), WITNESS_TIMEOUT_MS)
                    .exceptionally(silence -> new Pulse(null, List.of(), false)));
  }

  static CompletableFuture<Pulse> askThrough(Member witness, Member owner, Peers peers) {
    return peers.ask(
        witness.peerAddress(), new PingFor(owner.peerAddress()), 2 * WITNESS_TIMEOUT_MS);
  }

  /** Each standby has a few of its own, so that they do not flock. */
  static List<Member> witnesses(String self, Member owner, ClusterView view) {
    List<Member> others = new ArrayList<>();
    for (Member node : view.members().values()) {
      boolean involved = node.id().equals(self) || node.id().equals(owner.id());
      if (!involved && view.present().contains(node.id())) {
        others.add(node);
      }
    }
    Collections.rotate(others, self.hashCode());
    return others.subList(0, Math.min(WITNESSES, others.size()));
  }
}
