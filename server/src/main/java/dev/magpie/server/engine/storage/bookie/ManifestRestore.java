package dev.magpie.server.engine.storage.bookie;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.fleet.Witnesses;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import dev.magpie.server.engine.storage.manifest.Manifests;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;

/** Puts one disk's manifests and tails back into the metadata. Its calls block. */
final class ManifestRestore {
  private final OwnFleet fleet;
  private final Manifests manifests;
  private final List<ManifestTail> tails;
  private final List<String> logs = new ArrayList<>();
  private final Map<String, UnaryOperator<Manifest>> changes = new TreeMap<>();
  private long newestLedger;

  ManifestRestore(OwnFleet fleet, Manifests manifests, List<ManifestTail> tails) {
    this.fleet = fleet;
    this.manifests = manifests;
    this.tails = new ArrayList<>(tails);
    this.tails.sort(Comparator.comparingInt(tail -> LedgerIds.logNumberOf(tail.id())));
  }

  /**
   * Writes nothing yet.
   *
   * @param copiedLogs in the order of their numbers
   * @param foreign the present manifests are from another branch
   * @throws IOException if this disk alone would take entries out of a log. It may be a copy's.
   */
  void prepare(List<String> copiedLogs, Map<String, Manifest> copies, boolean foreign)
      throws IOException {
    logs.addAll(copiedLogs);
    fleet.ids().read(true).join().logs().stream()
        .filter(log -> !copiedLogs.contains(log))
        .forEach(logs::add);
    copies.forEach(
        (log, saved) -> add(log, saved.openLedger(), now -> now.restoredFrom(saved, foreign)));
    for (ManifestTail tail : tails) {
      int number = LedgerIds.logNumberOf(tail.id());
      if (number == logs.size() && !logs.contains(tail.log())) {
        logs.add(tail.log());
      }
      if (logs.indexOf(tail.log()) == number) {
        add(tail.log(), tail.open().ledger(), tail::completing);
      }
    }
    Witnesses witnesses = requireNonNull(fleet.witnesses());
    boolean discredited = witnesses.isDiscredited().join();
    for (Map.Entry<String, UnaryOperator<Manifest>> log : changes.entrySet()) {
      Manifest now = manifests.readLatest(log.getKey()).join().manifest();
      Segment open = now.open();
      if (!discredited
          && open != null
          && !log.getValue().apply(now).keeps(now, witnesses.recordedEndOf(open).join())) {
        throw new IOException(
            "its disk lacks entries that the metadata lists in log %s, and no other machine objects."
                    .formatted(log.getKey())
                + " It may be from a different copy of the cluster, so nothing is restored from it");
      }
    }
  }

  void apply() {
    fleet.ids().restore(logs, newestLedger).join();
    changes.forEach((log, change) -> manifests.update(log, change).join());
  }

  private void add(String log, long ledger, UnaryOperator<Manifest> change) {
    newestLedger = Math.max(newestLedger, ledger);
    changes.merge(log, change, (first, second) -> now -> second.apply(first.apply(now)));
  }
}
