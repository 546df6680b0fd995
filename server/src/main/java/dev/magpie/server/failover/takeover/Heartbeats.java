package dev.magpie.server.failover.takeover;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Padded;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How a standby hears an owner: directly, or through a witness, which any node may be. */
public final class Heartbeats {
  @Peers.Named("takeover.heartbeat")
  record Heartbeat() implements Peers.Request<Reply>, Padded {}

  /** Asks a witness to pass a heartbeat on. */
  @Peers.Named("takeover.relay-heartbeat")
  record Relay(String address, long timeoutMs) implements Peers.Request<Reply> {}

  /** See {@link FailureDetector#usualDelayMs}, which 0.6.0 neither sends nor reads. */
  record Reply(List<LogState> logs, @Nullable Long usualDelayMs) implements Padded {
    static final Reply IDLE = new Reply(List.of(), null);
  }

  /** A loop that has been idle for longer is woken, to show that it still can be. */
  private static final long IDLE_MS = 100;

  private Heartbeats() {}

  /** For every node. One whose loop hangs must be silent, so a reply waits for a busy loop. */
  public static void serve(Peers peers, Loop loop, @Nullable FailoverController failover) {
    Supplier<Reply> reply = failover == null ? () -> Reply.IDLE : failover::reply;
    peers.serve(
        Heartbeat.class,
        heartbeat ->
            loop.hasGoneIdleWithin(IDLE_MS)
                ? CompletableFuture.completedFuture(reply.get())
                : CompletableFuture.supplyAsync(reply, loop));
    peers.serve(
        Relay.class,
        relay ->
            peers
                .ask(relay.address(), new Heartbeat(), relay.timeoutMs())
                .exceptionallyCompose(
                    silence -> CompletableFuture.failedFuture(Refusal.unavailable("no reply"))));
  }
}
