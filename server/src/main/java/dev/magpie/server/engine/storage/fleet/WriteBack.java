package dev.magpie.server.engine.storage.fleet;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Makes an entry durable that a recovery wants to keep. Among four members it must come to lie on
 * two that {@link Segment#hasVote have a vote}, and those keep the first version that they get. So
 * no two recoveries keep different versions. Thread-safe.
 */
final class WriteBack {
  private final Segment segment;
  private final WriteOffs.Listing writeOffs;
  private final Set<String> synced = new HashSet<>();
  // They have another version, which their repair replaces once the segment is closed.
  private final Set<String> outvoted = new HashSet<>();
  private final CompletableFuture<Void> durable = new CompletableFuture<>();

  WriteBack(Segment segment, WriteOffs.Listing writeOffs) {
    this.segment = segment;
    this.writeOffs = writeOffs;
  }

  CompletableFuture<Void> send(Bookies bookies, LedgerEntry entry) {
    List<CompletableFuture<Void>> sent = new ArrayList<>();
    for (String node : segment.members()) {
      sent.add(
          (segment.hasSpare() ? bookies.offer(node, entry) : bookies.restore(node, entry))
              .thenAccept(
                  added -> {
                    if (isDurableAfter(node, added)) {
                      durable.complete(null);
                    }
                  }));
    }
    Futures.all(sent).thenRun(this::finish);
    return durable;
  }

  private synchronized boolean isDurableAfter(String node, Added added) {
    if (added == Added.SYNCED) {
      synced.add(node);
    } else if (added == Added.FENCED && segment.hasSpare()) {
      outvoted.add(node);
    }
    return synced.size() + outvoted.size() >= Segment.quorumOf(segment.members().size())
        && (!segment.hasSpare() || synced.stream().filter(segment::hasVote).count() >= 2);
  }

  private void finish() {
    List<String> awaited = awaited();
    if (awaited.isEmpty()) {
      durable.complete(null);
    } else {
      durable.completeExceptionally(
          new LogException(
              "waiting for storage node %s to take a copy of the last entries"
                  .formatted(String.join(" or ", awaited))));
    }
  }

  /** A member that an operator has given up counts as one that has the entry. */
  private synchronized List<String> awaited() {
    List<String> lacking =
        segment.members().stream().filter(node -> !synced.contains(node)).toList();
    if (lacking.stream().noneMatch(writeOffs::isGone)) {
      return lacking;
    }
    List<String> awaited =
        lacking.stream()
            .filter(node -> !writeOffs.isGone(node) && !outvoted.contains(node))
            .toList();
    return segment.hasSpare() && synced.size() >= 2 ? List.of() : awaited;
  }
}
