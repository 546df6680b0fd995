package dev.magpie.server.engine.storage.bookie;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.LedgerLogStore;
import dev.magpie.server.engine.storage.fleet.Fleet.Site;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.manifest.Manifest;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The part of {@link Repair} that changes the members of closed segments. Belongs to the loop. */
final class MemberChanges {
  private final LedgerLogStore store;
  private final OwnFleet fleet;
  private final OwnCopies copies;
  private final ZoneMoves zoneMoves;
  private final RepairThreads threads;
  private final FullMembers full;

  MemberChanges(
      LedgerLogStore store,
      OwnFleet fleet,
      OwnCopies copies,
      LocalStore disk,
      RepairThreads threads) {
    this.zoneMoves = new ZoneMoves(store, disk);
    this.store = store;
    this.fleet = fleet;
    this.copies = copies;
    this.threads = threads;
    this.full = new FullMembers(fleet);
  }

  /**
   * Once the cluster keeps three copies, a fourth member leaves without an heir, when each of the
   * others says that its own copy is whole.
   */
  CompletableFuture<Void> shrink(List<ClosedSegment> mine, Replicas replicas) {
    Map<ClosedSegment, List<String>> newMembers = new LinkedHashMap<>();
    Map<ClosedSegment, CompletableFuture<Boolean>> whole = new LinkedHashMap<>();
    for (ClosedSegment segment : mine) {
      replicas
          .toBeLeft(segment.segment())
          .filter(staying -> staying.contains(fleet.self()) && copies.isWhole(segment))
          .filter(staying -> staying.stream().allMatch(node -> store.health().of(node).isUp()))
          .ifPresent(
              staying -> {
                newMembers.put(segment, staying);
                whole.put(segment, isWholeOn(staying, segment));
              });
    }
    if (whole.isEmpty()) {
      return CompletableFuture.completedFuture(null);
    }
    return threads.then(
        Futures.all(List.copyOf(whole.values())),
        answered -> {
          newMembers.keySet().removeIf(segment -> !requireNonNull(whole.get(segment)).join());
          return record(newMembers);
        });
  }

  private CompletableFuture<Boolean> isWholeOn(List<String> nodes, ClosedSegment segment) {
    return Futures.valuesOf(
            nodes.stream()
                .map(node -> fleet.bookies().extent(node, segment.log(), segment.ledger()))
                .toList())
        .handle(
            (extents, silence) ->
                silence == null
                    && extents.stream()
                        .allMatch(its -> !its.unchecked() && its.entries() >= segment.entries()));
  }

  private CompletableFuture<Void> record(Map<ClosedSegment, List<String>> newMembers) {
    return Futures.all(
        newMembers.keySet().stream()
            .map(ClosedSegment::log)
            .distinct()
            .map(log -> store.manifests().update(log, manifest -> enter(manifest, log, newMembers)))
            .toList());
  }

  /**
   * Joins the segments that need another member: copy first, manifest second. Says how many such
   * segments are left.
   */
  CompletableFuture<Integer> adopt(List<ClosedSegment> closed, Replicas replicas) {
    Map<ClosedSegment, List<String>> newMembers = new LinkedHashMap<>();
    full.beginRound();
    ClosedSegment toSpread =
        zoneMoves.pick(
            closed,
            one ->
                replicas.toBeSpread(one.segment()).filter(rest -> isHeir(one, rest)).isPresent());
    for (ClosedSegment orphan : closed) {
      if (orphan.segment().members().contains(fleet.self())) {
        continue;
      }
      Optional<List<String>> staying =
          replicas
              .toBeJoined(orphan.segment())
              .or(() -> withoutFullMember(orphan))
              .or(
                  () ->
                      orphan.equals(toSpread)
                          ? replicas.toBeSpread(orphan.segment())
                          : Optional.empty());
      if (staying.filter(nodes -> isHeir(orphan, nodes)).isPresent()) {
        List<String> members = new ArrayList<>(staying.orElseThrow());
        members.add(fleet.self());
        newMembers.put(orphan, members);
      } else {
        copies.stopVouchingFor(orphan);
      }
    }
    return threads.then(
        copies.complete(newMembers.keySet()),
        completed -> {
          List<ClosedSegment> left = copies.notWhole(newMembers.keySet());
          left.forEach(newMembers::remove);
          return record(newMembers).thenApply(all -> left.size());
        });
  }

  /** Only its heir asks such a member what it holds. */
  private Optional<List<String>> withoutFullMember(ClosedSegment segment) {
    List<String> members = segment.segment().members();
    for (String node : members) {
      if (store.health().of(node).isFull()) {
        List<String> others = members.stream().filter(other -> !other.equals(node)).toList();
        if (isHeir(segment, others) && full.lacksTheEnd(node, segment)) {
          return Optional.of(others);
        }
      }
    }
    return Optional.empty();
  }

  private boolean isHeir(ClosedSegment segment, List<String> staying) {
    return store.health().nextOwnerOf(segment.ledger(), staying).filter(Site::local).isPresent();
  }

  private Manifest enter(
      Manifest manifest, String log, Map<ClosedSegment, List<String>> newMembers) {
    Manifest changed = manifest;
    for (Map.Entry<ClosedSegment, List<String>> orphan : newMembers.entrySet()) {
      if (orphan.getKey().log().equals(log)) {
        changed = changed.withMembers(orphan.getKey().segment(), orphan.getValue());
      }
    }
    return fleet.admission().test(manifest, List.of(fleet.self())) ? changed : manifest;
  }
}
