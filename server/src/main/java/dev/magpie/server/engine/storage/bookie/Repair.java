package dev.magpie.server.engine.storage.bookie;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.LedgerLogStore;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Manifest;
import dev.magpie.server.engine.storage.manifest.Manifests;
import dev.magpie.server.engine.storage.manifest.Segment;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one bookie's disk agree with the manifests: deletes what no log needs, and sees to a whole,
 * intact copy of every closed segment of which the node is a member. It remembers nothing across a
 * restart, so then it checks every entry again.
 *
 * <p>This class reads the manifests and runs the rounds, which stop when its loop does. {@link
 * LedgerSweeper}, {@link OwnCopies} and {@link MemberChanges} do the work.
 */
public final class Repair {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
  static final long ROUND_MS = 1000;
  private static final int READS_A_ROUND_BY_ALL = 1000;
  private static final int MAX_SHARES = 30;

  private final LedgerLogStore store;
  private final OwnFleet fleet;
  private final BookieGuard guard;
  private final LocalStore disk;
  private final Duration replaceAfter;
  private final Loop loop;
  private final RepairThreads threads;
  private final LedgerSweeper sweeper;
  private final OwnCopies copies;
  private final MemberChanges members;

  private boolean surveyed;
  private long rounds;
  private long roundBeganMs;

  private volatile int shortSegments = 1;
  private volatile int underReplicated;
  private volatile List<String> problems = List.of();

  /** Begins at once. */
  public Repair(
      LedgerLogStore store,
      OwnFleet fleet,
      BookieGuard guard,
      LocalStore disk,
      Duration replaceAfter,
      Loop loop,
      Executor workers) {
    this.store = store;
    this.fleet = fleet;
    this.guard = guard;
    this.disk = disk;
    this.replaceAfter = replaceAfter;
    this.loop = loop;
    this.threads = new RepairThreads(loop, workers);
    this.sweeper = new LedgerSweeper(store, guard, disk);
    this.copies = new OwnCopies(store, fleet, guard, disk, threads);
    this.members = new MemberChanges(store, fleet, copies, disk, threads);
    loop.execute(this::round);
  }

  /** The segments of which this node should hold a whole copy, and has not made sure of it. */
  public int shortSegments() {
    return shortSegments;
  }

  /** The other segments of this node that too few machines serve. */
  int underReplicated() {
    return underReplicated;
  }

  long uncheckedMs() {
    return copies.uncheckedMs();
  }

  public List<String> problems() {
    return problems;
  }

  private void round() {
    roundBeganMs = loop.nowMs();
    loop.after(
        threads.then(fleet.ids().read(!surveyed), this::survey),
        done -> awaitNextRound(),
        failure -> {
          LOG.debug("Repair is held up", failure);
          problems = List.of("cannot repair: " + Futures.messageOf(failure));
          awaitNextRound();
        });
  }

  private void awaitNextRound() {
    loop.schedule(roundBeganMs + ROUND_MS - loop.nowMs(), this::round);
  }

  private CompletableFuture<Void> survey(LedgerIds.Counter counter) {
    List<String> logs = counter.logs();
    return threads.then(
        Futures.valuesOf(surveyed ? readManifests(logs) : stopOlderRollOvers(counter)),
        manifests -> {
          surveyed = true;
          CompletableFuture<WriteOffs.Listing> writeOffs =
              threads
                  .runOnDisk(() -> sweeper.collectGarbage(manifests))
                  .thenCompose(deleted -> threads.onDisk(disk::ledgers))
                  .thenCompose(ledgers -> sweeper.barAbandonedLedgers(logs, manifests, ledgers))
                  .thenCompose(barred -> leaveDamagedSegments(manifests))
                  .thenCompose(left -> fleet.writeOffs().read())
                  .thenCompose(listing -> endOwnWriteOff(listing).thenApply(ended -> listing));
          return threads.then(writeOffs, listing -> mend(logs, manifests, listing));
        });
  }

  /**
   * Only closed segments are repaired, and an open one may last an hour. Writers move on at once
   * when this node stops trusting their ledgers, as they do after its restart.
   */
  private CompletableFuture<Void> leaveDamagedSegments(List<Manifest> manifests) {
    boolean damaged =
        manifests.stream()
            .map(Manifest::openLedger)
            .anyMatch(ledger -> guard.isDamaged(ledger) && guard.isTrusted(ledger));
    return damaged ? fleet.ids().boundary().thenAccept(guard::trustFrom) : completedFuture(null);
  }

  /** Nobody will wait for its copies of the older ledgers, so it must take no more of them. */
  private CompletableFuture<Void> endOwnWriteOff(WriteOffs.Listing writeOffs) {
    if (!writeOffs.isGone(fleet.self())) {
      return completedFuture(null);
    }
    return threads.then(
        fleet.ids().boundary(),
        boundary -> {
          if (guard.hearOf(fleet.ids().runOf(fleet.self()))) {
            return LogException.failed("a later run must end the write-off");
          }
          guard.trustFrom(boundary);
          return fleet.writeOffs().set(fleet.self(), boundary);
        });
  }

  private CompletableFuture<Void> mend(
      List<String> logs, List<Manifest> manifests, WriteOffs.Listing writeOffs) {
    // However long the survey took, the copying gets a round of its own.
    roundBeganMs = loop.nowMs();
    List<ClosedSegment> closed = ClosedSegment.allIn(logs, manifests);
    List<ClosedSegment> mine = closed.stream().filter(c -> isMine(c.segment())).toList();
    copies.beginRound(closed, mine, writeOffs);
    // Said before the copying as well: an operator who sees 0 may touch the next disk.
    Replicas replicas =
        new Replicas(fleet, store.health(), store.copies(), node -> isGone(node, writeOffs));
    underReplicated = Math.max(underReplicated, countUnderReplicated(manifests, mine, replicas));
    shortSegments = Math.max(shortSegments, copies.notWhole(mine).size());

    return threads.then(
        threads.then(
            threads.then(copies.complete(mine), completed -> members.shrink(mine, replicas)),
            shrunk -> members.adopt(closed, replicas)),
        orphans ->
            threads.then(
                copies.scrub(mine, manifests.stream().map(Manifest::openLedger).toList()),
                scrubbed -> {
                  underReplicated = countUnderReplicated(manifests, mine, replicas);
                  problems = problemsWith(manifests, replicas);
                  return report(manifests, copies.notWhole(mine).size() + orphans);
                }));
  }

  private List<String> problemsWith(List<Manifest> manifests, Replicas replicas) {
    Stream<String> drains =
        manifests.stream()
            .flatMap(log -> log.segments().stream())
            .filter(this::isMine)
            .flatMap(replicas::stalledDrainsOf);
    return Stream.concat(copies.problems().stream(), drains.distinct()).toList();
  }

  private int countUnderReplicated(
      List<Manifest> manifests, List<ClosedSegment> mine, Replicas replicas) {
    Stream<Segment> open =
        manifests.stream()
            .map(Manifest::open)
            .filter(segment -> segment != null && isMine(segment) && !isOpenAndDoubtful(segment));
    Stream<Segment> closed = mine.stream().filter(copies::isWhole).map(ClosedSegment::segment);
    return (int) Stream.concat(open, closed).filter(replicas::isShort).count();
  }

  private CompletableFuture<Void> report(List<Manifest> manifests, int closedAndShort) {
    shortSegments =
        closedAndShort
            + (int) manifests.stream().map(Manifest::open).filter(this::isOpenAndDoubtful).count();
    return shortSegments > 0 ? completedFuture(null) : threads.runOnDisk(disk::discardSetAside);
  }

  /**
   * Gives the latest manifests. A roll-over's ledger holds acknowledged entries before a manifest
   * lists it, so this node may have lost some that it cannot see to. Such a ledger is either listed
   * in what this gives, or never will be; its entries are then still in the segment before it.
   */
  private List<CompletableFuture<Manifest>> stopOlderRollOvers(LedgerIds.Counter counter) {
    Manifests all = store.manifests();
    List<CompletableFuture<Manifest>> manifests = new ArrayList<>();
    for (String log : counter.logs()) {
      long below = Math.min(guard.trustedFrom(), counter.rollOvers().getOrDefault(log, -1L) + 1);
      manifests.add(
          all.readLatest(log)
              .thenCompose(
                  latest -> all.update(log, manifest -> manifest.refusingLedgersBelow(below))));
    }
    return manifests;
  }

  /**
   * In a large cluster, each round reads only the logs that this node is being sent and a share of
   * the others. An older manifest delays a deletion or a copy, and cannot make either wrong.
   */
  private List<CompletableFuture<Manifest>> readManifests(List<String> logs) {
    Manifests all = store.manifests();
    long shares =
        Math.min(
            MAX_SHARES,
            1 + (long) store.health().sites().size() * logs.size() / READS_A_ROUND_BY_ALL);
    rounds++;
    List<CompletableFuture<Manifest>> reads = new ArrayList<>();
    for (String log : logs) {
      Manifest known = all.known(log);
      Segment open = known.open();
      boolean due = open == null || isMine(open) || (rounds + reads.size()) % shares == 0;
      reads.add(
          due
              ? all.readCached(log).thenApply(Manifests.Versioned::manifest)
              : completedFuture(known));
    }
    return reads;
  }

  private boolean isMine(Segment segment) {
    return segment.members().contains(fleet.self());
  }

  private boolean isOpenAndDoubtful(@Nullable Segment open) {
    return open != null
        && isMine(open)
        && (!guard.isTrusted(open.ledger()) || guard.isDamaged(open.ledger()));
  }

  private boolean isGone(String node, WriteOffs.Listing writeOffs) {
    return store.health().of(node).isAwayFor(writeOffs.isGone(node) ? Duration.ZERO : replaceAfter);
  }
}
