package dev.magpie.server.engine.metadata;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.voter.Voter;
import dev.magpie.server.engine.net.EventLoops;
import dev.magpie.server.engine.net.NettyPeers;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
final class PoorLinkTest {
  private final Set<String> slowAddresses = ConcurrentHashMap.newKeySet();

  /**
   * ZooKeeper's own links stay good here, so nothing but the voter's judgement can move the lead.
   */
  @Test
  void aLeaderWhoseMessagesAreSlowLeavesTheLeadToOthers(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(dir, 3)) {
      List<Voter> voters = new ArrayList<>();
      for (Endpoint self : rig.voters) {
        NodeConfig config = rig.config(self);
        InetSocketAddress listen = new InetSocketAddress(config.listen(), self.ports().peer());
        EventLoops loops = rig.closeLater(new EventLoops());
        Peers peers = rig.closeLater(new NettyPeers(loops, listen, self.peerAddress()));
        voters.add(
            rig.closeLater(
                Voter.start(config, slowed(peers, self.peerAddress()), RunningTime::nowMs)));
      }
      Rig.await("all serve", () -> voters.stream().allMatch(each -> each.waitingFor().isEmpty()));
      Voter first = voters.stream().filter(Voter::leads).findAny().orElseThrow();

      slowAddresses.add(rig.voters.get(voters.indexOf(first)).peerAddress());

      Rig.await(
          "another leads", () -> voters.stream().anyMatch(v -> !v.equals(first) && v.leads()));
      Rig.await("the first follows", () -> first.waitingFor().isEmpty());
      assertThat(first.leads()).isFalse();
    }
  }

  private Peers slowed(Peers real, String own) {
    return new Peers() {
      @Override
      public <R, Q extends Request<R>> void serve(
          Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
        real.serve(type, handler);
      }

      @Override
      public <R> CompletableFuture<R> ask(String address, Request<R> request, long timeoutMs) {
        long delayMs = slowAddresses.contains(own) || slowAddresses.contains(address) ? 400 : 0;
        return real.ask(address, request, timeoutMs)
            .thenApplyAsync(
                reply -> reply, CompletableFuture.delayedExecutor(delayMs, MILLISECONDS));
      }
    };
  }
}
