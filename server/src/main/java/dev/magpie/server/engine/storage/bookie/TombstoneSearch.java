package dev.magpie.server.engine.storage.bookie;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Bookies.Answer;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Looks for the entries for which this node has tombstones. A node that was given up may return
 * with them at any time, whether it is still a member or not. Belongs to the loop of {@link
 * Repair}.
 */
final class TombstoneSearch {
  static final int AT_ONCE = 16;

  /** One run of a node that may hold a segment's entries. */
  private record Holder(String node, long run) {}

  private final OwnFleet fleet;
  private final Health health;
  // By ledger that has tombstones here: who was asked for all of them, and has been up ever since.
  private final Map<Long, Set<Holder>> asked = new HashMap<>();

  TombstoneSearch(OwnFleet fleet, Health health) {
    this.fleet = fleet;
    this.health = health;
  }

  void keepOnly(Set<Long> ledgers) {
    asked.keySet().retainAll(ledgers);
  }

  /** Whether the search must begin anew, since a node is up that has not been asked. */
  boolean takeUpAgain(Segment segment, WriteOffs.Listing writeOffs) {
    Set<Holder> before = asked.get(segment.ledger());
    if (before == null) {
      return false;
    }
    List<Holder> now = holdersOf(segment, writeOffs);
    before.retainAll(now);
    if (before.containsAll(now)) {
      return false;
    }
    asked.remove(segment.ledger());
    return true;
  }

  /** Fetches those of these entries that any node has. Fails unless all that are up answer. */
  CompletableFuture<Void> replace(
      Segment segment, long first, int count, WriteOffs.Listing writeOffs) {
    List<Holder> holders = holdersOf(segment, writeOffs);
    asked.computeIfAbsent(segment.ledger(), unused -> new HashSet<>(holders)).retainAll(holders);
    List<String> nodes = holders.stream().map(Holder::node).toList();
    return Futures.all(
        LongStream.range(first, first + count)
            .mapToObj(
                entry ->
                    Futures.valuesOf(
                            nodes.stream()
                                .map(n -> fleet.bookies().fenceAndRead(n, segment.ledger(), entry))
                                .toList())
                        .thenCompose(answers -> spread(nodes, answers)))
            .toList());
  }

  /** Other nodes with a tombstone get the entry too, since they may not reach its holder. */
  private CompletableFuture<Void> spread(List<String> nodes, List<Answer> answers) {
    LedgerEntry intact =
        answers.stream()
            .map(Answer::entry)
            .filter(Objects::nonNull)
            .filter(entry -> !entry.isTombstone())
            .findFirst()
            .orElse(null);
    if (intact == null) {
      int silent = answers.stream().map(Answer::knows).toList().indexOf(Knows.NO_ANSWER);
      return silent < 0
          ? completedFuture(null)
          : LogException.failed(
              "waiting for storage node %s, which may have entries that were given up"
                  .formatted(nodes.get(silent)));
    }
    List<CompletableFuture<Added>> others = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      LedgerEntry theirs = answers.get(i).entry();
      if (theirs != null && theirs.isTombstone()) {
        others.add(fleet.bookies().restore(nodes.get(i), intact));
      }
    }
    return Futures.all(others)
        .thenCompose(sent -> fleet.bookies().restore(fleet.self(), intact))
        .thenCompose(
            added ->
                added == Added.SYNCED
                    ? completedFuture(null)
                    : LogException.failed("the disk does not take the copy"));
  }

  private List<Holder> holdersOf(Segment segment, WriteOffs.Listing writeOffs) {
    Stream<String> givenUp =
        writeOffs.below().keySet().stream().filter(n -> writeOffs.covers(n, segment.ledger()));
    return Stream.concat(segment.members().stream(), givenUp)
        .distinct()
        .filter(node -> !node.equals(fleet.self()) && health.of(node).isUp())
        .map(node -> new Holder(node, fleet.ids().runOf(node)))
        .toList();
  }
}
