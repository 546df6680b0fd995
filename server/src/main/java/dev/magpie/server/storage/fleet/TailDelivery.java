package dev.magpie.server.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.runtime.Loop;
import dev.magpie.server.storage.fleet.Bookies.Added;
import dev.magpie.server.storage.manifest.ManifestTail;
import dev.magpie.server.storage.manifest.Segment;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/** Sends a manifest's tail to the members of its open segment, until a quorum has synced it. */
final class TailDelivery {
  private static final long RETRY_MS = 50;

  private final OwnFleet fleet;
  private final Strangers strangers;
  private final Loop loop;
  private final ManifestTail tail;
  private final LedgerEntry entry;
  private final AtomicInteger lacking;
  private final CompletableFuture<Void> durable = new CompletableFuture<>();

  TailDelivery(OwnFleet fleet, Strangers strangers, Loop loop, ManifestTail tail) {
    this.fleet = fleet;
    this.strangers = strangers;
    this.loop = loop;
    this.tail = tail;
    byte[] bytes = tail.toBytes();
    this.entry = LedgerEntry.of(tail.id(), 0, -1, bytes.length, bytes);
    this.lacking = new AtomicInteger(Segment.quorumOf(tail.open().members().size()));
  }

  /**
   * Goes on until what it gives is done or cancelled.
   *
   * @param formerMembers are sent it once, since a takeover on older metadata turns to them
   */
  CompletableFuture<Void> start(List<String> formerMembers) {
    List<String> members = tail.open().members();
    members.forEach(this::send);
    List<Segment> segments = tail.segments();
    Segment lastClosed = segments.get(Math.max(0, segments.size() - 2));
    Stream.concat(formerMembers.stream(), lastClosed.members().stream())
        .distinct()
        .filter(node -> !members.contains(node))
        .forEach(this::append);
    return durable;
  }

  private void send(String node) {
    append(node)
        .thenAccept(
            added -> {
              if (added != Added.SYNCED) {
                loop.schedule(RETRY_MS, () -> sendAgain(node));
              } else if (lacking.decrementAndGet() == 0) {
                durable.complete(null);
              }
            });
  }

  private CompletableFuture<Added> append(String node) {
    CompletableFuture<?> ours =
        strangers.hasPassed(node) ? completedFuture(null) : fleet.probe(node);
    return ours.thenCompose(passed -> fleet.bookies().append(node, entry))
        .exceptionally(failure -> Added.FAILED);
  }

  private void sendAgain(String node) {
    if (!durable.isDone()) {
      send(node);
    }
  }
}
