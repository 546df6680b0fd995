package dev.magpie.server.engine.storage.fleet;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.stream.Collectors.toMap;

import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.fleet.Fleet.End;
import dev.magpie.server.engine.storage.fleet.Fleet.Site;
import dev.magpie.server.engine.storage.fleet.Recovery.Finding;
import dev.magpie.server.engine.storage.manifest.Histories;
import dev.magpie.server.engine.storage.manifest.Histories.Objection;
import dev.magpie.server.engine.storage.manifest.History.Mark;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Progress;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * What other nodes say of the metadata and the disks on which a takeover is about to act. It
 * matters only once the voters' guard has failed, or more than one disk is bad. Thread-safe.
 */
public final class Witnesses {
  /** The objections that count: those of members that have not been given up. */
  private record Dispute(List<Site> objectors, Map<String, Objection> objections) {
    boolean spansMachines() {
      return objectors.stream().map(Site::machine).distinct().count() > 1;
    }

    List<String> nodes() {
      return objectors.stream().map(Site::node).sorted().toList();
    }

    List<String> nodesWith(Objection objection) {
      return nodes().stream().filter(node -> objections.get(node) == objection).toList();
    }
  }

  private final OwnFleet fleet;
  private final Histories histories;
  // By log number, the furthest word of a writer, on this node or another.
  private final Map<Integer, DurableMark> heard = new ConcurrentHashMap<>();

  Witnesses(OwnFleet fleet, Histories histories) {
    this.fleet = fleet;
    this.histories = histories;
  }

  public Histories histories() {
    return histories;
  }

  /** Whether this node may replace metadata of another branch. One disk alone never may. */
  public CompletableFuture<Boolean> isFirstOfSeveralObjectors() {
    return dispute(true)
        .thenApply(
            dispute ->
                dispute.spansMachines()
                    && dispute.nodesWith(Objection.OTHER_BRANCH).indexOf(fleet.self()) == 0);
  }

  /** The nodes that must replace another branch's manifests before any others are added. */
  public CompletableFuture<List<String>> objectorsToTheBranch() {
    return dispute(true).thenApply(dispute -> dispute.nodesWith(Objection.OTHER_BRANCH));
  }

  /** Whether more speaks against the metadata than one wrong disk could. */
  public CompletableFuture<Boolean> isDiscredited() {
    boolean oneMachine = fleet.sites().stream().map(Site::machine).distinct().count() <= 1;
    return dispute(true)
        .thenApply(
            dispute ->
                oneMachine
                    || dispute.spansMachines()
                    || !dispute.nodesWith(Objection.YET_TO_RESTORE).isEmpty());
  }

  /** The index below which a quorum of the members has recorded the segment as synced. */
  public CompletableFuture<Long> recordedEndOf(Segment open) {
    return progressIn(open).thenApply(progress -> recordedEndOf(open, progress));
  }

  CompletableFuture<Map<String, Long>> recordedEntriesOf(Segment open) {
    return progressIn(open)
        .thenApply(
            progress ->
                progress.entrySet().stream()
                    .collect(toMap(Map.Entry::getKey, member -> member.getValue().entries())));
  }

  void hear(DurableMark mark) {
    heard.merge(
        LedgerIds.logNumberOf(mark.segment()),
        mark,
        BinaryOperator.maxBy(
            Comparator.comparingLong(DurableMark::segment).thenComparingLong(DurableMark::end)));
  }

  /**
   * Checks the end that a recovery has found against what is known apart from the disks. Two old
   * disks look as if their last entries had never come. Those must keep their places, so that
   * readers report the loss. If nothing says how many there were, it waits for an operator.
   */
  CompletableFuture<End> review(Segment open, Finding finding) {
    return progressIn(open).thenCompose(progress -> review(open, finding, progress));
  }

  private CompletableFuture<End> review(
      Segment open, Finding finding, Map<String, Progress> progress) {
    End found = finding.end();
    End known =
        found.atLeast(
            Math.max(heardEndOf(open), found.mayHaveGoneOn() ? 0 : recordedEndOf(open, progress)));
    if (!found.mayHaveGoneOn()
        && known.equals(found)
        && progress.values().stream().noneMatch(Progress::lost)) {
      return completedFuture(found);
    }
    return fleet
        .writeOffs()
        .read()
        .thenCompose(
            given -> {
              if (oneSoundMemberSettles(open, finding, progress, given)) {
                return completedFuture(End.at(found.index()));
              }
              return found.mayHaveGoneOn()
                  ? completedFuture(known)
                  : endBesideBadDisks(open, found, known, progress, given);
            });
  }

  /**
   * If each receipt took all three members, an entry that all lack was acknowledged only if all
   * three disks have lost it. So one against which nothing speaks shows the end. But it may have
   * gone back unnoticed, so each other member must have answered too, or have been given up.
   */
  private boolean oneSoundMemberSettles(
      Segment open, Finding finding, Map<String, Progress> progress, WriteOffs.Listing given) {
    long end = finding.end().index();
    return open.allThree()
        && heardEndOf(open) <= end
        && finding.silent().stream().allMatch(given::isGone)
        && finding.deniers().stream()
            .filter(node -> !given.covers(node, open.ledger()))
            .map(node -> requireNonNull(progress.get(node)))
            .anyMatch(recorded -> !recorded.lost() && recorded.entries() <= open.entryOf(end));
  }

  private CompletableFuture<Map<String, Progress>> progressIn(Segment open) {
    List<String> members = open.members();
    return Futures.valuesOf(members.stream().map(node -> histories.read(node, false)).toList())
        .thenApply(
            read -> {
              Map<String, Progress> progress = new TreeMap<>();
              for (int i = 0; i < members.size(); i++) {
                Map<Long, Progress> ledgers = read.get(i).history().progress();
                progress.put(members.get(i), ledgers.getOrDefault(open.ledger(), Progress.NONE));
              }
              return progress;
            });
  }

  private static long recordedEndOf(Segment open, Map<String, Progress> progress) {
    long synced = reachedByQuorum(open, progress.values().stream().map(Progress::entries));
    return Math.max(open.first(), open.indexOf(synced));
  }

  /** Any quorum of bad disks may have been alone in holding further entries. */
  private static CompletableFuture<End> endBesideBadDisks(
      Segment open, End found, End known, Map<String, Progress> progress, WriteOffs.Listing given) {
    Map<String, Progress> bad = new TreeMap<>(progress);
    List<String> unheard = found.unheard().stream().filter(node -> !given.isGone(node)).toList();
    bad.entrySet()
        .removeIf(
            m ->
                !m.getValue().lost() && !given.isGone(m.getKey()) && !unheard.contains(m.getKey()));
    int quorum = Segment.quorumOf(progress.size());
    // Machines that were put back with their memory have not checked their disks.
    Map<String, Progress> suspects = bad.size() < quorum && !known.equals(found) ? progress : bad;
    long limit = reachedByQuorum(open, suspects.values().stream().map(Progress::limit));
    if (limit <= open.entryOf(known.index()) && (unheard.isEmpty() || known.equals(found))) {
      return completedFuture(known);
    }
    if (!unheard.isEmpty()) {
      return LogException.failed(Recovery.waitingFor(unheard));
    }
    if (suspects.keySet().stream().filter(n -> given.covers(n, open.ledger())).count() >= quorum) {
      return completedFuture(new End(known.index(), true, known.digest(), List.of()));
    }
    return LogException.failed(
        ("entries from %d on may have been acknowledged, but the disks of %s have lost"
                + " what they held; restore one of those disks, or accept the loss with"
                + " `magpie give-up` for each")
            .formatted(found.index(), String.join(", ", suspects.keySet())));
  }

  /** The highest that a quorum of these numbers reaches, or 0. */
  private static long reachedByQuorum(Segment open, Stream<Long> numbers) {
    return numbers
        .sorted(Comparator.reverseOrder())
        .skip(Segment.quorumOf(open.members().size()) - 1L)
        .findFirst()
        .orElse(0L);
  }

  /** How far this node has heard the segment to be durable. */
  private long heardEndOf(Segment open) {
    DurableMark mark = heard.get(LedgerIds.logNumberOf(open.ledger()));
    return mark != null && mark.segment() == open.ledger() ? mark.end() : open.first();
  }

  /** Fails while more machines object to the metadata than one bad disk can explain. */
  CompletableFuture<Void> checkUndisputed() {
    return dispute(false)
        .thenCompose(
            dispute ->
                dispute.spansMachines() || !dispute.nodesWith(Objection.YET_TO_RESTORE).isEmpty()
                    ? LogException.failed(
                        "the metadata does not fit the disk of "
                            + String.join(" or ", dispute.nodes()))
                    : completedFuture(null));
  }

  /** A node whose disk is ahead of the metadata is silent, but not absent, and may know more. */
  CompletableFuture<Void> checkNoDiskIsAhead() {
    return dispute(true)
        .thenApply(dispute -> dispute.nodesWith(Objection.METADATA_IS_OLDER))
        .thenCompose(
            ahead ->
                ahead.isEmpty()
                    ? completedFuture(null)
                    : LogException.failed(Recovery.waitingFor(ahead)));
  }

  /**
   * Whether the bookie and the metadata agree on its last mark. If the bookie has a later one, the
   * metadata has gone back. If it has an earlier one, its machine was put back with its memory. In
   * both cases neither what it has nor what it lacks says where the log ends.
   */
  CompletableFuture<Boolean> isInStep(String node) {
    return fleet
        .probe(node)
        .thenCompose(
            report -> {
              Mark mark = report.mark();
              return mark == null
                  ? completedFuture(false)
                  : isRecorded(node, mark, false)
                      .thenCompose(
                          yes -> yes ? completedFuture(true) : isRecorded(node, mark, true));
            })
        .exceptionally(failure -> false);
  }

  /**
   * Adds the nodes of a single machine whose disk comes from another branch. That is the one bad
   * disk which the promise allows for, and waiting for it would let it stop the cluster.
   */
  CompletableFuture<WriteOffs.Listing> withForeignDisk(WriteOffs.Listing writeOffs) {
    return dispute(true)
        .thenApply(
            dispute -> {
              WriteOffs.Listing listing = writeOffs;
              if (!dispute.spansMachines()) {
                for (String node : dispute.nodesWith(Objection.OTHER_BRANCH)) {
                  listing = listing.with(node, Long.MAX_VALUE);
                }
              }
              return listing;
            });
  }

  private CompletableFuture<Boolean> isRecorded(String node, Mark mark, boolean latest) {
    return histories
        .read(node, latest)
        .thenApply(
            read -> {
              Mark recorded = read.history().latestOf(mark);
              // The bookie may be raising its mark just now.
              return mark.equals(recorded) || mark.next().equals(recorded);
            });
  }

  private CompletableFuture<Dispute> dispute(boolean latest) {
    return histories
        .objections(latest)
        .thenCompose(
            objections ->
                objections.isEmpty()
                    ? completedFuture(new Dispute(List.of(), objections))
                    : fleet.writeOffs().read().thenApply(given -> disputeOf(objections, given)));
  }

  private Dispute disputeOf(Map<String, Objection> objections, WriteOffs.Listing writeOffs) {
    return new Dispute(
        fleet.sites().stream()
            .filter(site -> objections.containsKey(site.node()) && !writeOffs.isGone(site.node()))
            .filter(site -> objections.get(site.node()) != Objection.MISSED_RESTORE)
            .toList(),
        objections);
  }
}
