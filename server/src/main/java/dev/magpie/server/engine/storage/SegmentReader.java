package dev.magpie.server.engine.storage;

import static java.util.Comparator.comparingInt;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.Stretch;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Reads durable entries from whichever copy answers first. Thread-safe. */
public final class SegmentReader {
  private static final long ASK_ANOTHER_MS = 100;
  private static final int ENTRIES_ASKED_SINGLY = 16;

  private final Fleet fleet;
  private final Health health;
  private final Loop loop;

  SegmentReader(Fleet fleet, Health health, Loop loop) {
    this.fleet = fleet;
    this.health = health;
    this.loop = loop;
  }

  /**
   * One or more of the ledger's entries {@code [from, to)}, from the first on. Either all or none
   * of them are tombstones.
   */
  CompletableFuture<List<LedgerEntry>> read(Stretch stretch, long from, long to) {
    return new Read(stretch, health.byPromise(stretch.segment().members()), from, to).start();
  }

  /** The same, for a node that lacks them. */
  public CompletableFuture<List<LedgerEntry>> readFromOthers(
      String self, Stretch stretch, long from, long to) {
    List<String> others =
        stretch.segment().members().stream().filter(node -> !node.equals(self)).toList();
    return others.isEmpty()
        ? LogException.failed("its only copy is lost")
        : new Read(stretch, health.byPromise(others), from, to).start();
  }

  private final class Read {
    private final Stretch stretch;
    private final Segment segment;
    private final List<String> holders;
    private final long from;
    private final long to;

    private final Set<String> emptyHanded = ConcurrentHashMap.newKeySet();
    // Those of them that did not answer in time, and so may have the entries.
    private final Set<String> silent = ConcurrentHashMap.newKeySet();
    // By holder, the row of tombstones with which its answer began.
    private final Map<String, List<LedgerEntry>> tombstones = new ConcurrentHashMap<>();
    // The answers of holders with a vote that they could not prove.
    private final List<List<LedgerEntry>> unproven = new ArrayList<>();
    private final CompletableFuture<List<LedgerEntry>> result = new CompletableFuture<>();

    Read(Stretch stretch, List<String> holders, long from, long to) {
      this.stretch = stretch;
      this.segment = stretch.segment();
      this.holders = holders;
      this.from = from;
      this.to = to;
    }

    CompletableFuture<List<LedgerEntry>> start() {
      ask(0);
      return result.whenComplete((entries, failure) -> letGo());
    }

    /** A silent holder's call keeps this read alive for seconds, and must not keep its entries. */
    private synchronized void letGo() {
      result.obtrudeValue(List.of());
      unproven.clear();
    }

    private void ask(int turn) {
      if (turn >= holders.size() || result.isDone()) {
        return;
      }
      String node = holders.get(turn);
      CompletableFuture<List<LedgerEntry>> answer =
          ProvenRead.of(fleet.bookies(), node, stretch, from, to)
              .thenApply(row -> row.proven() ? row.entries() : seconded(node, row.entries()))
              .exceptionally(
                  silence -> {
                    silent.add(node);
                    return List.of();
                  });
      Futures.doneOrAfter(
              answer.thenAccept(entries -> answered(node, entries)), loop, ASK_ANOTHER_MS)
          .thenRun(() -> ask(turn + 1));
    }

    /**
     * As many of them as another holder has too, if both have a vote. Only one version gets two.
     */
    private synchronized List<LedgerEntry> seconded(String holder, List<LedgerEntry> entries) {
      if (!segment.hasVote(holder)) {
        return List.of();
      }
      int agreed = 0;
      for (List<LedgerEntry> other : unproven) {
        while (agreed < Math.min(entries.size(), other.size())
            && entries.get(agreed).checksum() == other.get(agreed).checksum()) {
          agreed++;
        }
      }
      unproven.add(entries);
      return entries.subList(0, agreed);
    }

    /** A node that was given up may have returned, so tombstones yield to any member that is up. */
    private void answered(String holder, List<LedgerEntry> entries) {
      List<LedgerEntry> intact = entries.stream().takeWhile(e -> !e.isTombstone()).toList();
      if (!intact.isEmpty()) {
        result.complete(intact);
        return;
      }
      if (!entries.isEmpty()) {
        tombstones.put(holder, entries.stream().takeWhile(LedgerEntry::isTombstone).toList());
      }
      emptyHanded.add(holder);
      if (!tombstones.isEmpty()
          && holders.stream().allMatch(n -> lacksThem(n) || !health.of(n).isUp())) {
        lostOnAll().thenAccept(result::complete);
      } else if (emptyHanded.size() == holders.size()) {
        List<String> down =
            holders.stream().filter(node -> !lacksThem(node) || !health.of(node).isUp()).toList();
        String entry = "entry " + Math.max(segment.first(), segment.indexOf(from));
        result.completeExceptionally(
            new LogException(
                down.isEmpty()
                    ? "every copy of %s is lost or unreadable (it was on %s)"
                        .formatted(entry, String.join(", ", segment.members()))
                    : "waiting for storage node %s, to read %s"
                        .formatted(String.join(" or ", down), entry)));
      }
    }

    private boolean lacksThem(String holder) {
      return emptyHanded.contains(holder) && !silent.contains(holder);
    }

    /** A holder that lacks the row's first entry may have a later one, so it is asked for each. */
    private CompletableFuture<List<LedgerEntry>> lostOnAll() {
      List<LedgerEntry> row = Collections.min(tombstones.values(), comparingInt(List::size));
      List<String> lacking =
          emptyHanded.stream()
              .filter(n -> !tombstones.containsKey(n))
              .filter(n -> health.of(n).isUp())
              .toList();
      if (lacking.isEmpty()) {
        return CompletableFuture.completedFuture(row);
      }
      List<CompletableFuture<Boolean>> lost =
          row.stream()
              .limit(ENTRIES_ASKED_SINGLY)
              .skip(1)
              .map(e -> noneHas(lacking, e.id()))
              .toList();
      return Futures.valuesOf(lost)
          .thenApply(all -> row.subList(0, 1 + (int) all.stream().takeWhile(yes -> yes).count()));
    }

    private CompletableFuture<Boolean> noneHas(List<String> nodes, long entry) {
      return Futures.valuesOf(
              nodes.stream()
                  .map(node -> fleet.bookies().tryRead(node, segment.ledger(), entry, entry + 1))
                  .toList())
          .thenApply(
              read ->
                  read.stream()
                      .allMatch(
                          its ->
                              its.isPresent()
                                  && its.get().stream().allMatch(LedgerEntry::isTombstone)));
    }
  }
}
