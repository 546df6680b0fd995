package dev.magpie.server.storage.bookie;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.magpie.server.log.LogException;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.storage.LedgerLogStore;
import dev.magpie.server.storage.fleet.Bookies;
import dev.magpie.server.storage.fleet.Fleet.Site;
import dev.magpie.server.storage.fleet.LedgerEntry;
import dev.magpie.server.storage.fleet.OwnFleet;
import dev.magpie.server.storage.manifest.LedgerIds;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.Manifests;
import dev.magpie.server.storage.manifest.Segment;
import dev.magpie.server.storage.manifest.Stretch;
import dev.magpie.server.storage.manifest.WriteOffs;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one bookie's disk agree with the manifests: deletes what no log needs, and sees to a whole,
 * intact copy of every closed segment of which the node is a member. It remembers nothing across a
 * restart, so then it checks every entry again.
 *
 * <p>Its state belongs to its loop, and it stops when that does. Only the workers touch the disk.
 */
public final class Repair {
  // Each fetch waits for a read and a sync, so one at a time is far below the rate that is allowed.
  static final int SEGMENTS_AT_ONCE = 6;

  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
  private static final long ROUND_MS = 1000;
  private static final long RETRY_MS = 3000;
  private static final long BYTES_PER_SECOND = 64 << 20;

  private static final long BYTES_A_CHECK = 1 << 20;
  // What reading an entry costs, however small it is.
  private static final int PAGE_BYTES = 4096;
  private static final long SHORTEST_PAUSE_MS = 20;

  private static final int READS_A_ROUND_BY_ALL = 1000;
  private static final int MAX_SHARES = 30;
  // So many of a log's newest ledgers are left to takeovers and roll-overs that may be under way.
  private static final int UNRECORDED_KEPT = 16;

  /** A closed segment. */
  private record Closed(String log, Stretch stretch) {
    Segment segment() {
      return stretch.segment();
    }

    long entries() {
      return stretch.entries();
    }

    long ledger() {
      return segment().ledger();
    }

    /** Whether this entry of a copy shows that it, or one before it, was outvoted. */
    boolean isContradictedBy(LedgerEntry entry, @Nullable LedgerEntry before) {
      return stretch.digest() != null
          && !entry.isTombstone()
          && (entry.contradicts(before)
              || (entry.id() == entries() - 1 && !stretch.endsWith(entry.id(), entry.checksum())));
    }
  }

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

  private interface DiskCall<T> {
    T run() throws IOException;
  }

  private interface DiskTask {
    void run() throws IOException;
  }

  private final LedgerLogStore store;
  private final OwnFleet fleet;
  private final BookieGuard guard;
  private final LocalStore disk;
  private final Duration replaceAfter;
  private final Loop loop;
  private final Executor workers;
  private final long startedMs;
  private final Scrubber scrubber;
  private final Tombstones tombstones;

  // By ledger: its entries below this id are known to be intact and synced here.
  private final Map<Long, Long> intactBelow = new HashMap<>();
  private final Map<Long, Setback> setbacks = new HashMap<>();
  // The ledgers that are fetched whole, since nothing says where their losing version begins.
  private final Set<Long> outvoted = new HashSet<>();
  private volatile WriteOffs.Listing lastWriteOffs = WriteOffs.Listing.NONE;
  private boolean surveyed;
  private long rounds;
  private long bytesThisRound;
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
    this.workers = workers;
    this.startedMs = loop.nowMs();
    this.scrubber = new Scrubber(disk::check, 0);
    this.tombstones = new Tombstones(fleet, store.health());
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
    return scrubber.uncheckedMs(loop.nowMs() - startedMs);
  }

  public List<String> problems() {
    return problems;
  }

  private void round() {
    roundBeganMs = loop.nowMs();
    loop.after(
        then(fleet.ids().read(!surveyed), this::survey),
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
    return then(
        Futures.valuesOf(surveyed ? readManifests(logs) : stopOlderRollOvers(counter)),
        manifests -> {
          surveyed = true;
          CompletableFuture<WriteOffs.Listing> writeOffs =
              runOnDisk(() -> collectGarbage(manifests))
                  .thenCompose(deleted -> onDisk(disk::ledgers))
                  .thenCompose(ledgers -> barAbandonedLedgers(logs, manifests, ledgers))
                  .thenCompose(barred -> leaveDamagedSegments(manifests))
                  .thenCompose(left -> fleet.writeOffs().read())
                  .thenCompose(listing -> endOwnWriteOff(listing).thenApply(ended -> listing));
          return then(writeOffs, listing -> mend(logs, manifests, listing));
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
    return then(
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
    bytesThisRound = 0;
    lastWriteOffs = writeOffs;

    List<Closed> closed = closedSegments(logs, manifests);
    Set<Long> listed = closed.stream().map(Closed::ledger).collect(Collectors.toSet());
    intactBelow.keySet().retainAll(listed);
    setbacks.keySet().retainAll(listed);
    outvoted.retainAll(listed);
    tombstones.keepOnly(listed);
    List<Closed> mine = closed.stream().filter(c -> isMine(c.segment())).toList();
    // Damage seldom comes alone, so one bad entry casts doubt on those before it too.
    guard
        .takeMissing()
        .forEach(
            (ledger, entry) -> intactBelow.computeIfPresent(ledger, (id, n) -> entry < n ? 0 : n));
    for (Closed segment : mine) {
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
    // Said before the copying as well: an operator who sees 0 may touch the next disk.
    Replicas replicas =
        new Replicas(fleet, store.health(), store.copies(), node -> isGone(node, writeOffs));
    underReplicated = Math.max(underReplicated, countUnderReplicated(manifests, mine, replicas));
    shortSegments = Math.max(shortSegments, notWhole(mine).size());

    return then(
        then(
            then(complete(mine), completed -> shrink(mine, replicas)),
            shrunk -> adopt(closed, replicas)),
        orphans ->
            then(
                scrub(mine),
                scrubbed -> {
                  underReplicated = countUnderReplicated(manifests, mine, replicas);
                  return report(manifests, notWhole(mine).size() + orphans);
                }));
  }

  private int countUnderReplicated(List<Manifest> manifests, List<Closed> mine, Replicas replicas) {
    Stream<Segment> open =
        manifests.stream()
            .map(Manifest::open)
            .filter(segment -> segment != null && isMine(segment) && !isOpenAndDoubtful(segment));
    Stream<Segment> closed = mine.stream().filter(this::isWhole).map(Closed::segment);
    return (int) Stream.concat(open, closed).filter(replicas::isShort).count();
  }

  private CompletableFuture<Void> report(List<Manifest> manifests, int closedAndShort) {
    shortSegments =
        closedAndShort
            + (int) manifests.stream().map(Manifest::open).filter(this::isOpenAndDoubtful).count();
    problems = setbacks.values().stream().map(Setback::message).sorted().limit(3).toList();
    return shortSegments > 0 ? completedFuture(null) : runOnDisk(disk::discardSetAside);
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
          due ? all.read(log).thenApply(Manifests.Versioned::manifest) : completedFuture(known));
    }
    return reads;
  }

  /** Runs on a worker. */
  private void collectGarbage(List<Manifest> manifests) throws IOException {
    disk.keepLostSegments(manifests);
    Set<Long> ledgers = new TreeSet<>(disk.ledgers());
    ledgers.addAll(guard.ledgers());
    ledgers.addAll(disk.tailIds());
    for (long ledger : Garbage.among(ledgers, manifests, disk::checkMetadata)) {
      if (ledger < manifests.get(LedgerIds.logNumberOf(ledger)).openLedger()) {
        guard.forget(ledger);
      } else {
        guard.forgetUnrecorded(ledger);
      }
      disk.delete(ledger);
    }
  }

  /**
   * Each takeover or roll-over that fails leaves a ledger behind, and they may fail for days. Once
   * the manifest bars those ledgers, they are garbage.
   */
  private CompletableFuture<Void> barAbandonedLedgers(
      List<String> logs, List<Manifest> manifests, Set<Long> ledgers) {
    Map<Integer, List<Long>> unrecorded = new TreeMap<>();
    for (long ledger : ledgers) {
      int log = LedgerIds.logNumberOf(ledger);
      if (log < logs.size() && manifests.get(log).mayYetList(ledger)) {
        unrecorded.computeIfAbsent(log, unused -> new ArrayList<>()).add(ledger);
      }
    }
    List<CompletableFuture<Manifest>> barred = new ArrayList<>();
    unrecorded.forEach(
        (log, ids) -> {
          if (ids.size() > 2 * UNRECORDED_KEPT) {
            ids.sort(Comparator.reverseOrder());
            long oldestKept = ids.get(UNRECORDED_KEPT - 1);
            barred.add(
                store
                    .manifests()
                    .update(logs.get(log), manifest -> manifest.refusingLedgersBelow(oldestKept)));
          }
        });
    return Futures.all(barred);
  }

  /** Newest first, since those are the likeliest to be missing and the first to be read. */
  private static List<Closed> closedSegments(List<String> logs, List<Manifest> manifests) {
    List<Closed> closed = new ArrayList<>();
    for (int log = 0; log < logs.size(); log++) {
      Manifest manifest = manifests.get(log);
      for (int place = 0; place < manifest.segments().size() - 1; place++) {
        closed.add(new Closed(logs.get(log), manifest.stretchAt(place)));
      }
    }
    closed.sort(Comparator.comparingLong(Closed::ledger).reversed());
    return closed;
  }

  private boolean isMine(Segment segment) {
    return segment.members().contains(fleet.self());
  }

  private boolean isOpenAndDoubtful(@Nullable Segment open) {
    return open != null
        && isMine(open)
        && (!guard.isTrusted(open.ledger()) || guard.isDamaged(open.ledger()));
  }

  private long failedAt(Closed segment) {
    Setback setback = setbacks.get(segment.ledger());
    return setback == null ? Long.MIN_VALUE : setback.at();
  }

  private boolean isWhole(Closed segment) {
    return intactBelow.getOrDefault(segment.ledger(), 0L) >= segment.entries();
  }

  private List<Closed> notWhole(Collection<Closed> segments) {
    return segments.stream().filter(segment -> !isWhole(segment)).toList();
  }

  /** Checks and fetches until the copies are whole, or the round's time is up. */
  private CompletableFuture<Void> complete(Collection<Closed> segments) {
    // Those that failed go last and in turns, so that their timeouts starve no other.
    Iterator<Closed> queue =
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

  private void completeNext(Iterator<Closed> queue, CompletableFuture<Void> done) {
    if (queue.hasNext() && hasTime()) {
      complete(queue.next(), () -> completeNext(queue, done));
    } else {
      done.complete(null);
    }
  }

  private void complete(Closed segment, Runnable next) {
    if (isWhole(segment) || !hasTime()) {
      next.run();
      return;
    }
    long from = intactBelow.getOrDefault(segment.ledger(), 0L);
    loop.after(
        outvoted.contains(segment.ledger())
            ? fetch(segment, from, null)
            : then(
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
                  bytesThisRound += checked.bytes();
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

  private CompletableFuture<Void> fetchAllAgain(Closed segment) {
    LOG.warn("This node's copy of ledger {} was outvoted; fetching it again", segment.ledger());
    outvoted.add(segment.ledger());
    intactBelow.put(segment.ledger(), 0L);
    return LogException.failed("its copy has entries of a writer that was resumed from a snapshot");
  }

  /** Reads some entries from this one on, and stops at one that is not intact. */
  private CompletableFuture<Checked> check(Closed segment, long from) {
    return onDisk(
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
  private int countTombstones(Closed segment, long first) throws IOException {
    int count = 1;
    while (count < Math.min(Tombstones.AT_ONCE, segment.entries() - first)
        && disk.check(segment.ledger(), first + count) == LocalStore.TOMBSTONE) {
      count++;
    }
    return count;
  }

  /** The tombstones that remain count as a whole copy, until another node can be asked. */
  private CompletableFuture<Void> replaceTombstones(Closed segment, long first, int count) {
    return tombstones
        .replace(segment.segment(), first, count, lastWriteOffs)
        .thenRunAsync(() -> intactBelow.put(segment.ledger(), first + count), loop);
  }

  /**
   * Copies some entries from another member.
   *
   * @param before this disk's entry before the first of them, if that is yet to be proven
   */
  private CompletableFuture<Void> fetch(Closed segment, long from, @Nullable LedgerEntry before) {
    if (!disk.hasRoom()) {
      return LogException.failed("the disk has no room");
    }
    return then(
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
            then(
                Futures.valuesOf(
                    entries.stream()
                        .map(entry -> fleet.bookies().restore(fleet.self(), entry))
                        .toList()),
                answers -> {
                  if (!answers.stream().allMatch(Bookies.Added.SYNCED::equals)) {
                    return LogException.failed("the disk does not take the copy");
                  }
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

  /** Once the cluster keeps three copies, a fourth member leaves without an heir. */
  private CompletableFuture<Void> shrink(List<Closed> mine, Replicas replicas) {
    Map<Closed, List<String>> newMembers = new LinkedHashMap<>();
    for (Closed segment : mine) {
      replicas
          .toBeLeft(segment.segment())
          .filter(staying -> staying.contains(fleet.self()) && isWhole(segment))
          .ifPresent(staying -> newMembers.put(segment, staying));
    }
    return record(newMembers);
  }

  private CompletableFuture<Void> record(Map<Closed, List<String>> newMembers) {
    return Futures.all(
        newMembers.keySet().stream()
            .map(Closed::log)
            .distinct()
            .map(log -> store.manifests().update(log, manifest -> enter(manifest, log, newMembers)))
            .toList());
  }

  /**
   * Joins the segments that need another member: copy first, manifest second. Says how many such
   * segments are left.
   */
  private CompletableFuture<Integer> adopt(List<Closed> closed, Replicas replicas) {
    Map<Closed, List<String>> newMembers = new LinkedHashMap<>();
    for (Closed orphan : closed) {
      if (isMine(orphan.segment())) {
        continue;
      }
      Optional<List<String>> staying = replicas.toBeJoined(orphan.segment());
      if (staying
          .flatMap(nodes -> store.health().heirOf(orphan.ledger(), nodes))
          .filter(Site::local)
          .isPresent()) {
        List<String> members = new ArrayList<>(staying.orElseThrow());
        members.add(fleet.self());
        newMembers.put(orphan, members);
      } else {
        setbacks.remove(orphan.ledger());
        // Nothing scrubs a former member's copy, so it must be read anew before it counts again.
        intactBelow.replace(orphan.ledger(), 0L);
      }
    }
    return then(
        complete(newMembers.keySet()),
        completed -> {
          List<Closed> left = notWhole(newMembers.keySet());
          left.forEach(newMembers::remove);
          return record(newMembers).thenApply(all -> left.size());
        });
  }

  private Manifest enter(Manifest manifest, String log, Map<Closed, List<String>> newMembers) {
    Manifest changed = manifest;
    for (Map.Entry<Closed, List<String>> orphan : newMembers.entrySet()) {
      if (orphan.getKey().log().equals(log)) {
        changed = changed.withMembers(orphan.getKey().segment(), orphan.getValue());
      }
    }
    return fleet.admission().test(manifest, List.of(fleet.self())) ? changed : manifest;
  }

  private boolean isGone(String node, WriteOffs.Listing writeOffs) {
    return store.health().of(node).isAwayFor(writeOffs.isGone(node) ? Duration.ZERO : replaceAfter);
  }

  private CompletableFuture<Void> scrub(List<Closed> mine) {
    NavigableMap<Long, Long> whole = new TreeMap<>();
    mine.stream().filter(this::isWhole).forEach(copy -> whole.put(copy.ledger(), copy.entries()));
    return onDisk(() -> scrubber.step(whole, disk.storedBytes(), loop.nowMs() - startedMs))
        .thenAcceptAsync(
            damaged ->
                damaged.forEach(
                    ledger -> {
                      LOG.warn(
                          "Found damage in this node's copy of ledger {}; fetching it again",
                          ledger);
                      intactBelow.put(ledger, 0L);
                    }),
            loop);
  }

  private boolean hasTime() {
    return loop.nowMs() - roundBeganMs < ROUND_MS;
  }

  /** How long to wait, so as to keep to the rate. */
  private long pauseMs() {
    long aheadMs = roundBeganMs + bytesThisRound * 1000 / BYTES_PER_SECOND - loop.nowMs();
    return aheadMs < SHORTEST_PAUSE_MS ? 0 : aheadMs;
  }

  /** Takes the next step on the loop. */
  private <T, U> CompletableFuture<U> then(
      CompletableFuture<T> future, Function<T, CompletableFuture<U>> step) {
    return future.thenComposeAsync(step, loop);
  }

  private CompletableFuture<Void> runOnDisk(DiskTask task) {
    return onDisk(
            () -> {
              task.run();
              return task;
            })
        .thenAccept(done -> {});
  }

  private <T> CompletableFuture<T> onDisk(DiskCall<T> call) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            return call.run();
          } catch (IOException e) {
            throw new CompletionException(e);
          }
        },
        workers);
  }
}
