package dev.magpie.server.engine.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/**
 * Sends a manifest's tail until a quorum of its open segment's members has synced it, and enough of
 * the nodes that it has yet to tell. A takeover on older metadata must hear those, and so meets the
 * tail. It is used once, and goes on until what it gives is done or cancelled.
 */
final class TailDelivery {
  private static final long RETRY_MS = 50;
  private static final long WRITE_OFFS_MS = 250;

  private final OwnFleet fleet;
  private final Strangers strangers;
  private final Loop loop;
  private final ManifestTail tail;
  private final List<String> untold;
  private final LedgerEntry entry;
  private final Set<String> synced = ConcurrentHashMap.newKeySet();
  private final CompletableFuture<Void> durable = new CompletableFuture<>();
  private volatile int membersNeeded;
  private volatile WriteOffs.Listing given = WriteOffs.Listing.NONE;

  TailDelivery(OwnFleet fleet, Strangers strangers, Loop loop, String log, Manifest manifest) {
    this.fleet = fleet;
    this.strangers = strangers;
    this.loop = loop;
    this.tail = ManifestTail.of(log, manifest);
    this.untold = manifest.untold();
    byte[] bytes = tail.toBytes();
    this.entry = LedgerEntry.of(tail.id(), 0, -1, bytes.length, bytes);
  }

  CompletableFuture<Void> toAll() {
    List<String> members = tail.open().members();
    membersNeeded = Segment.quorumOf(members.size());
    List<String> nodes = Stream.concat(members.stream(), untold.stream()).distinct().toList();
    // If empty segments lie in between, this spares a takeover the way through their members.
    List<Segment> segments = tail.segments();
    segments.get(Math.max(0, segments.size() - 2)).members().stream()
        .filter(node -> !nodes.contains(node))
        .forEach(this::append);
    return start(nodes);
  }

  /** For a takeover, whose own tail will go to the open segment's members. */
  CompletableFuture<Void> toUntold() {
    return start(untold);
  }

  /** The untold nodes for which it is waiting. */
  List<String> awaited() {
    return fleet.awaitedAmong(untold, node -> !synced.contains(node), given);
  }

  private CompletableFuture<Void> start(List<String> nodes) {
    nodes.forEach(this::send);
    check();
    later(WRITE_OFFS_MS, this::readWriteOffs);
    return durable;
  }

  private void send(String node) {
    append(node)
        .thenAccept(
            added -> {
              if (added == Added.SYNCED) {
                synced.add(node);
                check();
              } else {
                later(RETRY_MS, () -> send(node));
              }
            });
  }

  private void readWriteOffs() {
    fleet
        .writeOffs()
        .read()
        .whenComplete(
            (listing, failure) -> {
              if (listing != null) {
                given = listing;
              }
              check();
              later(WRITE_OFFS_MS, this::readWriteOffs);
            });
  }

  private void check() {
    if (!durable.isDone()
        && tail.open().members().stream().filter(synced::contains).count() >= membersNeeded
        && awaited().isEmpty()) {
      durable.complete(null);
    }
  }

  private CompletableFuture<Added> append(String node) {
    CompletableFuture<?> ours =
        strangers.hasPassed(node) ? completedFuture(null) : fleet.probe(node);
    return ours.thenCompose(passed -> fleet.bookies().append(node, entry))
        .exceptionally(failure -> Added.FAILED);
  }

  private void later(long ms, Runnable step) {
    loop.schedule(
        ms,
        () -> {
          if (!durable.isDone()) {
            step.run();
          }
        });
  }
}
