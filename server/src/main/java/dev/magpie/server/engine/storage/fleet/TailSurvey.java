package dev.magpie.server.engine.storage.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.Fleet.Site;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import dev.magpie.server.engine.storage.manifest.Manifests;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Asks the bookies, for one takeover, whether the log has segments that its manifest lacks. If it
 * has, the metadata has gone back, and they are listed again. Thread-safe.
 */
final class TailSurvey {
  private static final Logger LOG = LoggerFactory.getLogger(TailSurvey.class);
  // For several machines that have just fallen silent. The recovery itself waits for members.
  private static final long PATIENCE_MS = 1000;

  private final OwnFleet fleet;
  private final Manifests manifests;
  private final Health health;
  private final Loop loop;
  private final String log;
  private final Manifest manifest;
  private final Map<String, CompletableFuture<Boolean>> answered = new ConcurrentHashMap<>();
  private final Map<String, ManifestTail> ahead = new ConcurrentHashMap<>();

  private final CompletableFuture<Void> heardEnough;

  /** Begins at once. In a crowd it asks only the open segment's members at first. */
  TailSurvey(
      OwnFleet fleet,
      Manifests manifests,
      Health health,
      Loop loop,
      String log,
      Manifest manifest) {
    this.fleet = fleet;
    this.manifests = manifests;
    this.health = health;
    this.loop = loop;
    this.log = log;
    this.manifest = manifest;
    Segment open = manifest.open();
    if (open != null) {
      open.members().forEach(this::ask);
    }
    heardEnough =
        fleet.presentInCrowd().isPresent()
            ? completedFuture(null)
            : Futures.doneOrAfter(askAllButOneMachine(), loop, PATIENCE_MS);
  }

  /** A member's word that it lacks an entry counts only if it has shown its tail. */
  CompletableFuture<Knows> weigh(String node, Knows claim) {

    return ask(node).thenApply(shown -> shown ? claim : Knows.NO_ANSWER);
  }

  /** Tells whether the node has answered. It is asked only once. */
  private CompletableFuture<Boolean> ask(String node) {
    return answered.computeIfAbsent(
        node,
        unused ->
            fleet
                .bookies()
                .fenceAndRead(node, OwnFleet.TAILS_LEDGER, ManifestTail.keyOf(log))
                .thenApply(
                    answer -> {
                      LedgerEntry entry = answer.entry();
                      if (entry != null && entry.payload().length > 0) {
                        note(node, ManifestTail.parse(entry.payload()));
                      }
                      return entry != null;
                    }));
  }

  /** For a log without segments, which may have begun in metadata that is gone now. */
  CompletableFuture<Void> awaitEnoughMachines() {
    if (fleet.presentInCrowd().isPresent()) {
      // So that the connections are closed again once they are idle.
      fleet.sites().forEach(site -> health.use(site.node()));
    }
    return heardEnough
        .thenCompose(heard -> fleet.ids().read(true))
        .thenCompose(runs -> fleet.writeOffs().read())
        .thenCompose(
            given ->
                awaited(given).isEmpty()
                    ? completedFuture(null)
                    : Futures.doneOrAfter(
                            Futures.all(List.copyOf(answered.values())), loop, PATIENCE_MS)
                        .thenCompose(due -> refuseToGoOnWithout(awaited(given))));
  }

  /** The nodes that have not shown their tails, unless enough others have. */
  private List<String> awaited(WriteOffs.Listing given) {
    return fleet.awaitedAmong(fleet.firstToAsk(), node -> !ask(node).getNow(false), given);
  }

  private static CompletableFuture<Void> refuseToGoOnWithout(List<String> nodes) {
    return nodes.isEmpty()
        ? completedFuture(null)
        : LogException.failed(
            "waiting for storage node %s, which may know of later segments"
                .formatted(String.join(" or ", nodes)));
  }

  /** Fails if the manifest is behind, so that the takeover begins again with a later one. */
  CompletableFuture<Void> checkManifest() {
    return heardEnough.thenCompose(
        heard ->
            ahead.isEmpty()
                ? completedFuture(null)
                : manifests
                    .readLatest(log)
                    .thenCompose(
                        now ->
                            now.manifest().openLedger() == manifest.openLedger()
                                ? confirm().thenCompose(this::catchUp)
                                : LogException.failed("its writer has begun another segment")));
  }

  private void note(String node, ManifestTail tail) {
    if (tail.log().equals(log) && tail.isAheadOf(manifest)) {
      ahead.put(node, tail);
    }
  }

  /** A tail that matters is on two machines. */
  private CompletableFuture<Void> askAllButOneMachine() {
    Map<String, CompletableFuture<?>> byMachine = new HashMap<>();
    for (Site site : fleet.sites()) {
      CompletableFuture<Boolean> answer = ask(site.node());
      if (!health.of(site.node()).isAwayFor(Duration.ofMillis(PATIENCE_MS))) {
        byMachine.merge(site.machine(), answer, CompletableFuture::allOf);
      }
    }
    if (byMachine.isEmpty()) {
      return completedFuture(null);
    }
    CompletableFuture<Void> enough = new CompletableFuture<>();
    for (CompletableFuture<?> machine : byMachine.values()) {
      machine.thenRun(
          () -> {
            if (byMachine.values().stream().filter(other -> !other.isDone()).count() <= 1) {
              enough.complete(null);
            }
          });
    }
    return enough;
  }

  private CompletableFuture<WriteOffs.Listing> confirm() {
    List<CompletableFuture<Boolean>> asked =
        List.copyOf(ahead.values()).stream()
            .flatMap(tail -> tail.open().members().stream())
            .map(this::ask)
            .toList();
    return Futures.doneOrAfter(Futures.all(asked), loop, PATIENCE_MS)
        .thenCompose(due -> fleet.writeOffs().read());
  }

  /** One disk alone may be from a copy of the cluster, and its tail would cut this log short. */
  private CompletableFuture<Void> catchUp(WriteOffs.Listing writeOffs) {
    Map<String, ManifestTail> tails = new TreeMap<>(ahead);
    Optional<ManifestTail> confirmed =
        tails.values().stream()
            .filter(
                tail ->
                    tails.values().stream().filter(other -> other.confirms(tail)).count()
                        >= Math.min(2, tail.open().members().size()))
            .filter(tail -> !tail.isAheadOf(tail.completing(manifest)))
            .max(Comparator.comparingLong(ManifestTail::id));
    if (confirmed.isPresent()) {
      return listAgain(confirmed.get());
    }
    tails.keySet().removeIf(writeOffs::isGone);
    return withoutOtherBranches(tails)
        .thenCompose(
            left ->
                left.isEmpty()
                    ? completedFuture(null)
                    : refuse(String.join(" and ", left.keySet())));
  }

  /** A true tail drops the open segment only if that has stayed empty. */
  private CompletableFuture<Map<String, ManifestTail>> withoutOtherBranches(
      Map<String, ManifestTail> tails) {
    Segment open = manifest.open();
    if (open == null) {
      return completedFuture(tails);
    }
    return requireNonNull(fleet.witnesses())
        .recordedEndOf(open)
        .thenApply(
            end -> {
              tails.values().removeIf(tail -> end > open.first() && tail.displaces(open));
              return tails;
            });
  }

  private CompletableFuture<Void> listAgain(ManifestTail tail) {
    long ledger = tail.open().ledger();
    return fleet
        .ids()
        .restore(List.of(), ledger)
        .thenCompose(lifted -> fleet.ids().read(true))
        .thenCompose(
            counter ->
                counter.logs().indexOf(log) == LedgerIds.logNumberOf(ledger)
                    ? manifests.update(log, tail::completing)
                    : refuse(String.join(" and ", tail.open().members())))
        .thenCompose(
            listed -> {
              LOG.error("The metadata had lost segments of log {}; they are listed again", log);
              return LogException.failed("the metadata had lost its last segment");
            });
  }

  private static <T> CompletableFuture<T> refuse(String nodes) {
    return LogException.failed(
        "the metadata lacks a segment that is known to %s;".formatted(nodes)
            + " see \"When the metadata does not fit a disk\" in docs/reference/recovery.md");
  }
}
