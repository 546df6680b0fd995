package dev.magpie.server.storage.bookie;

import dev.magpie.server.log.LogException;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.runtime.Threads;
import dev.magpie.server.storage.LedgerLogStore;
import dev.magpie.server.storage.fleet.Bookies;
import dev.magpie.server.storage.fleet.Fleet.Site;
import dev.magpie.server.storage.fleet.LedgerEntry;
import dev.magpie.server.storage.fleet.OwnFleet;
import dev.magpie.server.storage.manifest.LedgerIds;
import dev.magpie.server.storage.manifest.Manifest;
import dev.magpie.server.storage.manifest.Manifests;
import dev.magpie.server.storage.manifest.Segment;
import dev.magpie.server.storage.manifest.WriteOffs;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes one bookie's disk agree with the manifests: deletes what no log needs, and sees to a whole,
 * intact copy of every closed segment of which the node is a member. It remembers nothing across a
 * restart, so then it checks every entry again. Runs on its own thread.
 */
final class Repair implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Repair.class);
  private static final long ROUND_MS = 1000;
  private static final long RETRY_MS = 3000;
  private static final long BYTES_PER_SECOND = 64 << 20;
  // Each fetch waits for a read and a sync, so one at a time is far below that rate.
  private static final int SEGMENTS_AT_ONCE = 6;
  private static final long SHORTEST_PAUSE_MS = 20;
  private static final long QUIET_MS = 20_000;
  private static final int READS_A_ROUND_BY_ALL = 1000;
  private static final int MAX_SHARES = 30;

  /**
   * A closed segment.
   *
   * @param entries how many its ledger must hold, with the marker
   */
  private record Closed(String log, Segment segment, long entries) {
    long ledger() {
      return segment.ledger();
    }
  }

  private record Setback(String message, long at) {}

  private final LedgerLogStore store;
  private final OwnFleet fleet;
  private final GuardedBookie bookie;
  private final Disk disk;
  private final Duration replaceAfter;
  private final long startedAt = System.nanoTime();
  private final Scrubber scrubber;
  private final Thread thread = Threads.daemon("storage-repair", this::run);
  private final ExecutorService workers =
      Executors.newFixedThreadPool(
          SEGMENTS_AT_ONCE, new DefaultThreadFactory("storage-copy", true));
  private final CompletableFuture<Void> closing = new CompletableFuture<>();
  // By ledger: its entries below this id are known to be intact here.
  private final Map<Long, Long> intactBelow = new ConcurrentHashMap<>();
  private final Map<Long, Setback> setbacks = new ConcurrentHashMap<>();
  private boolean surveyed;
  private long rounds;
  private final AtomicLong bytesThisRound = new AtomicLong();
  private volatile long roundBegan;
  private long deletedAt = System.nanoTime();

  private volatile int shortSegments = 1;
  private volatile List<String> problems = List.of();

  Repair(
      LedgerLogStore store,
      OwnFleet fleet,
      GuardedBookie bookie,
      Disk disk,
      Duration replaceAfter) {
    this.store = store;
    this.fleet = fleet;
    this.bookie = bookie;
    this.disk = disk;
    this.replaceAfter = replaceAfter;
    this.scrubber = new Scrubber(bookie::check, 0);
    thread.start();
  }

  int shortSegments() {
    return shortSegments;
  }

  long uncheckedMs() {
    return scrubber.uncheckedMs(Futures.millisSince(startedAt));
  }

  List<String> problems() {
    return problems;
  }

  /** Does not interrupt the thread, which would close the file that it is reading. */
  @Override
  public void close() {
    closing.complete(null);
    try {
      thread.join();
      workers.shutdown();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void run() {
    while (!closing.isDone()) {
      roundBegan = System.nanoTime();
      bytesThisRound.set(0);
      try {
        round();
      } catch (IOException | RuntimeException e) {
        LOG.debug("Repair is held up", e);
        problems = List.of("cannot repair: " + Futures.messageOf(e));
      }
      pause(ROUND_MS - Futures.millisSince(roundBegan));
    }
  }

  private void round() throws IOException {
    List<String> logs = await(fleet.ids().read(!surveyed)).logs();
    List<Manifest> manifests = readManifests(logs).stream().map(this::await).toList();
    surveyed = true;
    collectGarbage(manifests);
    WriteOffs.Listing writeOffs = await(fleet.writeOffs().read());
    if (writeOffs.isGone(fleet.self())) {
      // Nobody will wait for its copies of the older ledgers, so it must take no more of them.
      long boundary = await(fleet.ids().boundary());
      if (bookie.hearOf(fleet.ids().runOf(fleet.self()))) {
        throw new LogException("a later run must end the write-off");
      }
      bookie.trustFrom(boundary);
      await(fleet.writeOffs().set(fleet.self(), boundary));
    }

    // However long that took, the copying gets a round of its own.
    roundBegan = System.nanoTime();
    List<Closed> closed = closedSegments(logs, manifests);
    Set<Long> listed = closed.stream().map(Closed::ledger).collect(Collectors.toSet());
    intactBelow.keySet().retainAll(listed);
    setbacks.keySet().retainAll(listed);
    List<Closed> mine = closed.stream().filter(c -> isMine(c.segment())).toList();
    // Damage seldom comes alone, so one bad entry casts doubt on those before it too.
    bookie
        .takeFoundWanting()
        .forEach(
            (ledger, entry) -> intactBelow.computeIfPresent(ledger, (id, n) -> entry < n ? 0 : n));
    for (Closed segment : mine) {
      intactBelow.computeIfAbsent(
          segment.ledger(),
          id -> bookie.hasTakenAll(id, segment.entries()) ? segment.entries() : 0);
    }
    // Said before the copying as well: an operator who sees 0 may touch the next disk.
    shortSegments =
        Math.max(shortSegments, (int) mine.stream().filter(segment -> !isWhole(segment)).count());
    complete(mine);
    List<Closed> orphans = adopt(closed, writeOffs);
    scrub(mine);

    long missing =
        mine.stream().filter(segment -> !isWhole(segment)).count()
            + orphans.size()
            + manifests.stream().map(Manifest::open).filter(this::isOpenAndDoubtful).count();
    shortSegments = (int) missing;
    problems = setbacks.values().stream().map(Setback::message).sorted().limit(3).toList();
    if (missing == 0) {
      Disk.delete(disk.setAside());
    }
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
      boolean due =
          !surveyed || open == null || isMine(open) || (rounds + reads.size()) % shares == 0;
      reads.add(
          due
              ? (surveyed ? all.read(log) : all.readLatest(log))
                  .thenApply(Manifests.Versioned::manifest)
              : CompletableFuture.completedFuture(known));
    }
    return reads;
  }

  private void collectGarbage(List<Manifest> manifests) throws IOException {
    List<LongPredicate> garbage = manifests.stream().map(Manifest::garbage).toList();
    for (long ledger : bookie.ledgers()) {
      int log = LedgerIds.logNumberOf(ledger);
      if (log < garbage.size() && garbage.get(log).test(ledger)) {
        bookie.delete(ledger);
        deletedAt = System.nanoTime();
      }
    }
    // While trims keep coming, a half-empty file will soon be empty, and is not worth rewriting.
    // Garbage that piles up all the same shares its files with a log that is kept for longer.
    long quietMs = Futures.millisSince(deletedAt);
    if (quietMs < 2 * QUIET_MS) {
      boolean due = quietMs > QUIET_MS || bookie.isMostlyGarbage() || !disk.hasRoom();
      bookie.reclaim(due && !disk.isNearlyFull());
    }
  }

  /** Newest first, since those are the likeliest to be missing and the first to be read. */
  private static List<Closed> closedSegments(List<String> logs, List<Manifest> manifests) {
    List<Closed> closed = new ArrayList<>();
    for (int log = 0; log < logs.size(); log++) {
      Manifest manifest = manifests.get(log);
      for (int place = 0; place < manifest.segments().size() - 1; place++) {
        Segment segment = manifest.segments().get(place);
        closed.add(new Closed(logs.get(log), segment, segment.entryOf(manifest.endOf(place))));
      }
    }
    closed.sort(Comparator.comparingLong(Closed::ledger).reversed());
    return closed;
  }

  private boolean isMine(Segment segment) {
    return segment.members().contains(fleet.self());
  }

  private boolean isOpenAndDoubtful(@Nullable Segment open) {
    return open != null && isMine(open) && !bookie.isTrusted(open.ledger());
  }

  private long failedAt(Closed segment) {
    Setback setback = setbacks.get(segment.ledger());
    return setback == null ? Long.MIN_VALUE : setback.at();
  }

  private boolean isWhole(Closed segment) {
    return intactBelow.getOrDefault(segment.ledger(), 0L) >= segment.entries();
  }

  /** Checks and fetches until the copies are whole, or the round's time is up. */
  private void complete(List<Closed> segments) {
    // Those that failed go last and in turns, so that their timeouts starve no other.
    Futures.all(
            segments.stream()
                .filter(segment -> !isWhole(segment))
                .sorted(Comparator.comparing(this::failedAt))
                .map(segment -> CompletableFuture.runAsync(() -> complete(segment), workers))
                .toList())
        .join();
  }

  private void complete(Closed segment) {
    long ledger = segment.ledger();
    Setback setback = setbacks.get(ledger);
    if (setback != null && Futures.millisSince(setback.at()) < RETRY_MS) {
      return;
    }
    try {
      while (!isWhole(segment) && hasTime()) {
        long entry = intactBelow.getOrDefault(ledger, 0L);
        int size = bookie.check(ledger, entry);
        intactBelow.put(ledger, entry + (size < 0 ? fetch(segment, entry) : 1));
        setbacks.remove(ledger);
        spend(Math.max(0, size));
      }
    } catch (IOException | CompletionException | LogException e) {
      String message = "cannot repair log " + segment.log() + ": " + Futures.messageOf(e);
      setbacks.put(ledger, new Setback(message, System.nanoTime()));
    }
  }

  /** Copies some entries from another member, and says how many. */
  private int fetch(Closed segment, long from) {
    if (!disk.hasRoom()) {
      throw new LogException("the disk has no room");
    }
    List<LedgerEntry> entries =
        await(
            store
                .reader()
                .readFromOthers(fleet.self(), segment.segment(), from, segment.entries()));
    List<CompletableFuture<Bookies.Added>> copies =
        entries.stream().map(entry -> fleet.bookies().restore(fleet.self(), entry)).toList();
    if (!copies.stream().allMatch(copy -> await(copy) == Bookies.Added.SYNCED)) {
      throw new LogException("the disk does not take the copy");
    }
    spend(entries.stream().mapToLong(LedgerEntry::size).sum());
    return entries.size();
  }

  /**
   * Takes the place of members that are gone or draining: copy first, manifest second. Gives those
   * left.
   */
  private List<Closed> adopt(List<Closed> closed, WriteOffs.Listing writeOffs) {
    Map<Closed, List<String>> newMembers = new LinkedHashMap<>();
    for (Closed orphan : closed) {
      if (isMine(orphan.segment())) {
        continue;
      }
      List<String> members = new ArrayList<>(orphan.segment().members());
      Optional<String> leaver =
          members.stream()
              .filter(node -> isGone(node, writeOffs))
              .findFirst()
              .or(
                  () ->
                      members.stream()
                          .filter(node -> store.health().of(node).isDraining())
                          .findFirst());
      leaver.ifPresent(members::remove);
      if (leaver.isPresent()
          && store.health().heirOf(orphan.ledger(), members).filter(Site::local).isPresent()) {
        members.add(fleet.self());
        newMembers.put(orphan, members);
      } else {
        setbacks.remove(orphan.ledger());
      }
    }
    complete(List.copyOf(newMembers.keySet()));
    List<Closed> left = newMembers.keySet().stream().filter(orphan -> !isWhole(orphan)).toList();
    left.forEach(newMembers::remove);
    for (String log : newMembers.keySet().stream().map(Closed::log).distinct().toList()) {
      await(store.manifests().update(log, manifest -> enter(manifest, log, newMembers)));
    }
    return left;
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

  private void scrub(List<Closed> mine) throws IOException {
    NavigableMap<Long, Long> whole = new TreeMap<>();
    mine.stream().filter(this::isWhole).forEach(copy -> whole.put(copy.ledger(), copy.entries()));
    scrubber
        .step(whole, disk.storedBytes(), Futures.millisSince(startedAt))
        .ifPresent(
            ledger -> {
              LOG.warn("Found damage in this node's copy of ledger {}; fetching it again", ledger);
              intactBelow.put(ledger, 0L);
            });
  }

  private boolean hasTime() {
    return !closing.isDone() && Futures.millisSince(roundBegan) < ROUND_MS;
  }

  private void spend(long bytes) {
    long dueMs = bytesThisRound.addAndGet(bytes) * 1000 / BYTES_PER_SECOND;
    long aheadMs = dueMs - Futures.millisSince(roundBegan);
    if (aheadMs >= SHORTEST_PAUSE_MS) {
      pause(aheadMs);
    }
  }

  private void pause(long millis) {
    if (millis > 0) {
      await(Futures.after(millis), closing);
    }
  }

  private <T> T await(CompletableFuture<T> future) {
    await(future, closing);
    if (!future.isDone()) {
      throw new LogException("the node is stopping");
    }
    return future.join();
  }

  private static void await(CompletableFuture<?> one, CompletableFuture<?> other) {
    CompletableFuture.anyOf(one, other).join();
  }
}
