package dev.magpie.server.node;

import dev.magpie.server.api.port.StartGate;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.takeover.LogState;
import java.util.concurrent.CompletableFuture;

/**
 * Opens a node's {@link StartGate} once all groups serve. So after a restart of all, the nodes open
 * together, and none gets all the senders. Belongs to its loop.
 */
final class Opening {
  /** A node that cannot join must be able to say why. */
  private static final long LONGEST_MS = 10_000;

  /** A group that takes longer has an owner that is not back, and the others should go on. */
  private static final long AFTER_JOINING_MS = 3000;

  private static final long PAUSE_MS = 50;

  private final StartGate gate;
  private final Loop loop;

  Opening(StartGate gate, Loop loop) {
    this.gate = gate;
    this.loop = loop;
    loop.schedule(LONGEST_MS, gate::open);
  }

  /** Thread-safe. */
  void joined(Core core) {
    loop.schedule(gate.hasMetACrowd() ? AFTER_JOINING_MS : 0, gate::open);
    loop.schedule(PAUSE_MS, () -> look(core));
  }

  private void look(Core core) {
    if (gate.isOpen()) {
      return;
    }
    CompletableFuture<Boolean> served =
        core.ownedLogs().stream().allMatch(LogState::serving)
            ? core.groups().rollCall().areAllServed()
            : CompletableFuture.completedFuture(false);
    served.thenAccept(
        all -> {
          if (all) {
            gate.open();
          } else {
            loop.schedule(PAUSE_MS, () -> look(core));
          }
        });
  }
}
