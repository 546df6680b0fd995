package dev.magpie.server.storage.fleet;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Json;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.storage.fleet.Bookies.Answer;
import dev.magpie.server.storage.manifest.Segment;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Behind the end of each closed ledger in an external BookKeeper, where no reader looks, lies a
 * tombstone that names the next segment. If BookKeeper's metadata and ours both go back to when the
 * ledger was open, that tells a takeover that the log has gone on, and where. Thread-safe.
 */
final class Signposts {
  private final Bookies bookies;

  Signposts(Bookies bookies) {
    this.bookies = bookies;
  }

  void put(Segment closed, long entries, Segment next) {
    LedgerEntry signpost = LedgerEntry.of(closed.ledger(), entries, -1, -1, Json.toBytes(next));
    closed.members().forEach(node -> bookies.restore(node, signpost));
  }

  /**
   * The segment that came after this one, unless it stayed empty or its bookies have dropped it.
   */
  CompletableFuture<Optional<Segment>> successorOf(Segment segment) {
    return Futures.valuesOf(
            segment.members().stream()
                .map(node -> bookies.fenceAndRead(node, segment.ledger(), Bookies.LAST_ENTRY))
                .toList())
        .thenCompose(
            answers ->
                answers.stream()
                    .map(Answer::entry)
                    .filter(Objects::nonNull)
                    .filter(last -> last.isTombstone() && last.payload().length > 0)
                    .findFirst()
                    .map(signpost -> ifHeld(Json.read(signpost.payload(), Segment.class)))
                    .orElseGet(() -> completedFuture(Optional.empty())));
  }

  /** An entry that only one member has may never have been part of the log. */
  private CompletableFuture<Optional<Segment>> ifHeld(Segment segment) {
    List<String> members = segment.members();
    return Futures.valuesOf(
            members.stream().map(node -> bookies.read(node, segment.ledger(), 1, 2)).toList())
        .thenApply(
            copies ->
                copies.stream().filter(copy -> !copy.isEmpty()).count()
                        >= Segment.quorumOf(members.size())
                    ? Optional.of(segment)
                    : Optional.empty());
  }
}
