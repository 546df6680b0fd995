package dev.magpie.server.engine.storage.bookie;

import static com.google.common.base.Verify.verify;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.LedgerLogStore;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.fleet.OwnFleet;
import dev.magpie.server.engine.storage.manifest.WriteOffs;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The part of {@link Repair} that knows which of this node's copies are whole, and makes the others
 * so by checking and fetching their entries. Belongs to the loop.
 */
final class OwnCopies {
  // Each fetch waits for a read and a sync, so one at a time is far below the rate that is allowed.
  static final int SEGMENTS_AT_ONCE = 6;

  private static final Logger LOG = LoggerFactory.getLogger(OwnCopies.class);
  private static final long RETRY_MS = 3000;
  private static final long BYTES_PER_SECOND = 64 << 20;

  private static final long BYTES_A_CHECK = 1 << 20;
  // What reading an entry costs, however small it is.
  private static final int PAGE_BYTES = 4096;
  private static final long SHORTEST_PAUSE_MS = 20;

  private record Setback(String message, long at) {}

  /**
   * What was found by reading some of a ledger's entries from the disk.
   *
   * @param end those that were read are intact up to this one
   * @param lacksNext the entry {@code end} is missing or damaged
   * @param tombstones so many were found in a row from {@code end} on
   * @param last the entry before {@code end}
   * @param outvoted some entry is not in the version of the segment's digest
   */
  private record Checked(
      long end,
      long bytes,
      boolean lacksNext,
      int tombstones,
      @Nullable LedgerEntry last,
      boolean outvoted) {}

  private final LedgerLogStore store;
  private final OwnFleet fleet;
  private final BookieGuard guard;
  private final LocalStore disk;
  private final RepairThreads threads;
  private final Loop loop;
  private final long startedMs;
  private final Scrubber scrubber;
  private final OpenFiles scrubbed = new OpenFiles();
  private final TombstoneSearch tombstones;

  // By ledger: its entries below this id are known to be intact and synced here.
  private final Map<Long, Long> intactBelow = new HashMap<>();
  private final Map<Long, Setback> setbacks = new HashMap<>();
  // The ledgers that are fetched whole, since nothing says where their losing version begins.
  private final Set<Long> outvoted = new HashSet<>();
  private volatile WriteOffs.Listing lastWriteOffs = WriteOffs.Listing.NONE;
  private long bytesThisRound;
  private long roundBeganMs;

  OwnCopies(
      LedgerLogStore store,
      OwnFleet fleet,
      BookieGuard guard,
      LocalStore disk,
      RepairThreads threads) {
    this.store = store;
    this.fleet = fleet;
    this.guard = guard;
    this.disk = disk;
    this.threads = threads;
    this.loop = threads.loop();
    this.startedMs = loop.nowMs();
    this.scrubber = new Scrubber((ledger, entry) -> disk.check(ledger, entry, scrubbed), 0);
    this.tombstones = new TombstoneSearch(fleet, store.health());
  }

  /** Thread-safe. */
  long uncheckedMs() {
    return scrubber.uncheckedMs(loop.nowMs() - startedMs);
  }

  List<String> problems() {
    return setbacks.values().stream().map(Setback::message).sorted().limit(3).toList();
  }

  /**
   * Takes note of what has changed since the last round.
   *
   * @param mine those of the closed segments of which this node is a member
   */
  void beginRound(
      List<ClosedSegment> closed, List<ClosedSegment> mine, WriteOffs.Listing writeOffs) {
    roundBeganMs = loop.nowMs();
    bytesThisRound = 0;
    lastWriteOffs = writeOffs;
    Set<Long> listed = closed.stream().map(ClosedSegment::ledger).collect(Collectors.toSet());
    intactBelow.keySet().retainAll(listed);
    setbacks.keySet().retainAll(listed);
    outvoted.retainAll(listed);
    tombstones.keepOnly(listed);
    // Damage seldom comes alone, so one bad entry casts doubt on those before it too.
    guard
        .takeMissing()
        .forEach(
            (ledger, entry) -> intactBelow.computeIfPresent(ledger, (id, n) -> entry < n ? 0 : n));
    for (ClosedSegment segment : mine) {
      if (tombstones.takeUpAgain(segment.segment(), writeOffs)) {
        intactBelow.put(segment.ledger(), 0L);
      }
      intactBelow.computeIfAbsent(
          segment.ledger(),
          id ->
              guard.hasTakenAll(id, segment.entries())
                      && disk.hasSynced(id)
                      && (segment.stretch().digest() == null
                          || disk.hasSeenArrive(segment.stretch()))
                  ? segment.entries()
                  : 0);
    }
  }

  /** Nothing scrubs a former member's copy, so it must be read anew before it counts again. */
  void stopVouchingFor(ClosedSegment segment) {
    setbacks.remove(segment.ledger());
    intactBelow.replace(segment.ledger(), 0L);
  }

  private long failedAt(ClosedSegment segment) {
    Setback setback = setbacks.get(segment.ledger());
    return setback == null ? Long.MIN_VALUE : setback.at();
  }

  boolean isWhole(ClosedSegment segment) {
    return intactBelow.getOrDefault(segment.ledger(), 0L) >= segment.entries();
  }

  List<ClosedSegment> notWhole(Collection<ClosedSegment> segments) {
    return segments.stream().filter(segment -> !isWhole(segment)).toList();
  }

  /** Checks and fetches until the copies are whole, or the round's time is up. */
  CompletableFuture<Void> complete(Collection<ClosedSegment> segments) {
    // Those that failed go last and in turns, so that their timeouts starve no other.
    Iterator<ClosedSegment> queue =
        notWhole(segments).stream()
            .filter(segment -> failedAt(segment) <= loop.nowMs() - RETRY_MS)
            .sorted(Comparator.comparing(this::failedAt))
            .iterator();
    List<CompletableFuture<Void>> lanes = new ArrayList<>();
    while (lanes.size() < SEGMENTS_AT_ONCE && queue.hasNext()) {
      CompletableFuture<Void> lane = new CompletableFuture<>();
      lanes.add(lane);
      completeNext(queue, lane);
    }
    return Futures.all(lanes);
  }

  private void completeNext(Iterator<ClosedSegment> queue, CompletableFuture<Void> done) {
    if (queue.hasNext() && hasTime()) {
      complete(queue.next(), () -> completeNext(queue, done));
    } else {
      done.complete(null);
    }
  }

  private void complete(ClosedSegment segment, Runnable next) {
    if (isWhole(segment) || !hasTime()) {
      next.run();
      return;
    }
    long from = intactBelow.getOrDefault(segment.ledger(), 0L);
    long beganMs = loop.nowMs();
    loop.after(
        outvoted.contains(segment.ledger())
            ? fetch(segment, from, null)
            : threads.then(
                check(segment, from),
                checked -> {
                  if (checked.outvoted()) {
                    return fetchAllAgain(segment);
                  }
                  // An entry can be read before it is synced, as after a fetch that has timed out.
                  if (!disk.hasSynced(segment.ledger())) {
                    return LogException.failed("the disk has not synced the copy yet");
                  }
                  intactBelow.put(segment.ledger(), checked.end());
                  bytesThisRound += costOf(checked, loop.nowMs() - beganMs);
                  if (checked.tombstones() > 0) {
                    return replaceTombstones(segment, checked.end(), checked.tombstones());
                  }
                  return checked.lacksNext()
                      ? fetch(segment, checked.end(), checked.last())
                      : completedFuture(null);
                }),
        advanced -> {
          setbacks.remove(segment.ledger());
          loop.schedule(pauseMs(), () -> complete(segment, next));
        },
        failure -> {
          String message = "cannot repair log " + segment.log() + ": " + Futures.messageOf(failure);
          setbacks.put(segment.ledger(), new Setback(message, loop.nowMs()));
          next.run();
        });
  }

  private CompletableFuture<Void> fetchAllAgain(ClosedSegment segment) {
    LOG.warn("This node's copy of ledger {} was outvoted; fetching it again", segment.ledger());
    outvoted.add(segment.ledger());
    intactBelow.put(segment.ledger(), 0L);
    return LogException.failed("its copy has entries of a writer that was resumed from a snapshot");
  }

  /** Reads some entries from this one on, and stops at one that is not intact. */
  private CompletableFuture<Checked> check(ClosedSegment segment, long from) {
    return threads.onDisk(
        () -> {
          long id = from;
          long bytes = 0;
          LedgerEntry last =
              from > 0 && segment.stretch().digest() != null
                  ? disk.read(segment.ledger(), from - 1)
                  : null;
          for (long cost = 0; id < segment.entries() && cost < BYTES_A_CHECK; id++) {
            LedgerEntry entry = disk.read(segment.ledger(), id);
            if (entry == null) {
              return new Checked(id, bytes, true, 0, last, false);
            }
            if (entry.isTombstone()) {
              return new Checked(id, bytes, false, countTombstones(segment, id), last, false);
            }
            if (segment.isContradictedBy(entry, last)) {
              return new Checked(id, bytes, false, 0, last, true);
            }
            last = entry;
            bytes += entry.size();
            cost += Math.max(entry.size(), PAGE_BYTES);
          }
          return new Checked(id, bytes, false, 0, last, false);
        });
  }

  /** Runs on a worker. */
  private int countTombstones(ClosedSegment segment, long first) throws IOException {
    int count = 1;
    while (count < Math.min(TombstoneSearch.AT_ONCE, segment.entries() - first)
        && disk.check(segment.ledger(), first + count) == LocalStore.TOMBSTONE) {
      count++;
    }
    return count;
  }

  /** The tombstones that remain count as a whole copy, until another node can be asked. */
  private CompletableFuture<Void> replaceTombstones(ClosedSegment segment, long first, int count) {
    return tombstones
        .replace(segment.segment(), first, count, lastWriteOffs)
        .thenRunAsync(() -> intactBelow.put(segment.ledger(), first + count), loop);
  }

  /**
   * Copies some entries from another member.
   *
   * @param before this disk's entry before the first of them, if that is yet to be proven
   */
  private CompletableFuture<Void> fetch(
      ClosedSegment segment, long from, @Nullable LedgerEntry before) {
    if (!disk.hasRoom()) {
      return LogException.failed("the disk has no room");
    }
    return threads.then(
        store
            .reader()
            .readFromOthers(fleet.self(), segment.stretch(), from, segment.entries())
            .exceptionallyCompose(
                failure ->
                    fleet
                        .tombstonesFor(segment.segment(), from, segment.entries(), lastWriteOffs)
                        .thenCompose(
                            lost ->
                                lost.isEmpty() ? failedFuture(failure) : completedFuture(lost))),
        entries ->
            threads.then(
                Futures.valuesOf(
                    entries.stream()
                        .map(entry -> fleet.bookies().restore(fleet.self(), entry))
                        .toList()),
                answers -> {
                  if (!answers.stream().allMatch(Bookies.Added.SYNCED::equals)) {
                    return LogException.failed("the disk does not take the copy");
                  }
                  verify(
                      entries.get(0).id() == from && from + entries.size() <= segment.entries(),
                      "a fetch brought other entries than it asked for");
                  if (segment.isContradictedBy(entries.get(0), before)) {
                    return fetchAllAgain(segment);
                  }
                  // Tombstones are left for the next check, which looks for their entries.
                  if (!entries.get(0).isTombstone()) {
                    intactBelow.put(segment.ledger(), from + entries.size());
                  }
                  if (entries.get(0).isTombstone() || isWhole(segment)) {
                    outvoted.remove(segment.ledger());
                  }
                  bytesThisRound += entries.stream().mapToLong(LedgerEntry::size).sum();
                  return completedFuture(null);
                }));
  }

  /** Damage in an open segment has that closed, and so repaired, by way of the guard. */
  CompletableFuture<Void> scrub(List<ClosedSegment> mine, List<Long> openLedgers) {
    NavigableMap<Long, Long> whole = new TreeMap<>();
    mine.stream().filter(this::isWhole).forEach(copy -> whole.put(copy.ledger(), copy.entries()));
    guard.vouchFor(Set.copyOf(whole.keySet()));
    openLedgers.forEach(ledger -> whole.put(ledger, guard.takenInARow(ledger)));
    whole.values().removeIf(entries -> entries == 0);
    return threads
        .onDisk(
            () -> {
              try (scrubbed) {
                return scrubber.step(whole, disk.storedBytes(), loop.nowMs() - startedMs);
              }
            })
        .thenAcceptAsync(
            damaged ->
                damaged.forEach(
                    (ledger, entry) -> {
                      LOG.warn(
                          "Found damage in this node's copy of ledger {}; fetching it again",
                          ledger);
                      intactBelow.put(ledger, 0L);
                      if (openLedgers.contains(ledger)) {
                        guard.explainAbsence(ledger, entry, true);
                      }
                    }),
            loop);
  }

  /** A disk that is faster than the rate may be checked as fast as one reader gets through it. */
  private static long costOf(Checked checked, long tookMs) {
    return Math.min(checked.bytes(), tookMs * BYTES_PER_SECOND / 1000);
  }

  private boolean hasTime() {
    return loop.nowMs() - roundBeganMs < Repair.ROUND_MS;
  }

  /** How long to wait, so as to keep to the rate. */
  private long pauseMs() {
    long aheadMs = roundBeganMs + bytesThisRound * 1000 / BYTES_PER_SECOND - loop.nowMs();
    return aheadMs < SHORTEST_PAUSE_MS ? 0 : aheadMs;
  }
}
