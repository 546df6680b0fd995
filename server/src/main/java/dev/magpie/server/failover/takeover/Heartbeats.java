package dev.magpie.server.failover.takeover;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Padded;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** How a standby hears an owner: directly, or through a witness, which any node may be. */
public final class Heartbeats {
  @Peers.Named("takeover.heartbeat")
  record Heartbeat() implements Peers.Request<Reply>, Padded {}

  /** Asks a witness to pass a heartbeat on. */
  @Peers.Named("takeover.relay-heartbeat")
  record Relay(String address, long timeoutMs) implements Peers.Request<Reply> {}

  record Reply(List<LogState> logs) implements Padded {}

  /** A loop that has been idle for longer is woken, to show that it still can be. */
  private static final long IDLE_MS = 100;

  private Heartbeats() {}

  /** For every node. One whose loop hangs must be silent, so a reply waits for a busy loop. */
  public static void serve(Peers peers, Loop loop, Supplier<List<LogState>> logs) {
    peers.serve(
        Heartbeat.class,
        heartbeat ->
            loop.hasGoneIdleWithin(IDLE_MS)
                ? CompletableFuture.completedFuture(new Reply(logs.get()))
                : CompletableFuture.supplyAsync(() -> new Reply(logs.get()), loop));
    peers.serve(
        Relay.class,
        relay ->
            peers
                .ask(relay.address(), new Heartbeat(), relay.timeoutMs())
                .exceptionallyCompose(
                    silence -> CompletableFuture.failedFuture(Refusal.unavailable("no reply"))));
  }
}
