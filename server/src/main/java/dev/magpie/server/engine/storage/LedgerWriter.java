package dev.magpie.server.engine.storage;

import static com.google.common.base.Verify.verify;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Sends one ledger's entries to its members, and counts how many are durable. Each member is fed at
 * its own pace, so a slow one holds up nothing; one that falls too far behind is left to repair.
 * Confined to the store's loop.
 *
 * <p>If the writer's machine is resumed from a snapshot, the writer uses ids again, and a member on
 * that machine has forgotten them too. Four members outvote it. Among three, it is sent an entry
 * only once another member has synced it, since only a member elsewhere can refuse the new bytes.
 * If a receipt needs all three, one such member is sent each entry first, so that no two can hold
 * different versions.
 */
final class LedgerWriter {
  private static final int IN_FLIGHT_BYTES = 4 << 20;
  private static final int IN_FLIGHT_ENTRIES = 1024;
  // How much that is durable already is kept for a member that has not got it yet.
  private static final int LAG_BYTES = 8 << 20;
  private static final int LAG_ENTRIES = 10_000;
  // A little longer than standbys bear a stall that most owners share.
  private static final long SLOW_SPELL_MS = 15_000;

  private final long ledger;
  private final Bookies bookies;
  private final Health health;
  private final Loop loop;
  private final List<Copy> copies;
  private final Ensemble ensemble;
  private final PaceWatch pace;
  private final @Nullable SpareCopy spare;
  private final List<String> members;
  private final int quorum;
  // Two quorums may share only a resumed machine, so a member that may have missed news is dropped.
  private final boolean wary;
  private final long createdMs;
  private final TreeMap<Long, LedgerEntry> kept = new TreeMap<>();
  private final CompletableFuture<Void> opened = new CompletableFuture<>();
  // Each completes once so many entries are durable.
  private final TreeMap<Long, CompletableFuture<Void>> flushes = new TreeMap<>();
  private Runnable onChange = () -> {};
  private List<String> leftOut = List.of();
  private long added;
  // A member that comes first has synced the entries below this. The marker needs none.
  private long syncedElsewhere = 1;
  private LedgerEntry last;
  private int durableChecksum;
  private long durable;
  // Rises with each announcement. Members refuse appends that count less than they have heard.
  private int rollOvers;
  private long durableAtLastNotice;
  private boolean fenced;
  private boolean alwaysSpent;

  /** Begins with the marker. */
  LedgerWriter(
      String log,
      long ledger,
      List<String> members,
      int quorum,
      Fleet fleet,
      Health health,
      Loop loop) {
    this.ledger = ledger;
    this.bookies = fleet.bookies();
    this.health = health;
    this.loop = loop;
    this.createdMs = loop.nowMs();
    List<String> first =
        members.stream()
            .filter(node -> !fleet.isOnThisMachine(node))
            .limit(quorum == members.size() ? 1 : members.size())
            .toList();
    boolean holdBack = !first.isEmpty() && !Segment.hasSpare(members.size());
    this.copies =
        members.stream()
            .map(node -> new Copy(node, health.of(node), holdBack && !first.contains(node)))
            .toList();
    verify(Set.copyOf(members).size() == members.size(), "one node would count as two copies");
    copies.forEach(copy -> copy.inTouchMs = createdMs);
    this.wary = quorum == 2 && members.size() == 3 && fleet.takesAnnouncements();
    this.members = List.copyOf(members);
    this.quorum = quorum;
    this.ensemble = new Ensemble(copies, quorum);
    this.alwaysSpent = ensemble.isSpent();
    byte[] name = log.getBytes(UTF_8);
    LedgerEntry marker = LedgerEntry.of(ledger, 0, -1, name.length, name);
    this.pace = new PaceWatch(ensemble, copy -> send(copy, marker), loop);
    this.spare =
        fleet.takesAnnouncements()
            ? new SpareCopy(
                ensemble, id -> requireNonNull(kept.get(id)), fleet, health, loop, this::advance)
            : null;
    this.last = marker;
    add(marker);
  }

  long ledger() {
    return ledger;
  }

  List<String> members() {
    return members;
  }

  /** Call it before any entry is added. It has an effect only if a receipt takes two of three. */
  LedgerWriter leavingOut(List<String> down) {
    leftOut = wary ? down : List.of();
    copies.forEach(copy -> copy.dropped |= leftOut.contains(copy.node));
    return this;
  }

  List<String> leftOut() {
    return leftOut;
  }

  /** Whether takeovers may wait for a member that a new ledger would leave out. */
  boolean countsOnAMemberAwayFor(Duration time) {
    return wary && leftOut.isEmpty() && ensemble.count(copy -> copy.health.isAwayFor(time)) > 0;
  }

  Ensemble ensemble() {
    return ensemble;
  }

  PaceWatch pace() {
    return pace;
  }

  int quorum() {
    return quorum;
  }

  /** How many members must be heard, and told, before its segment is closed. */
  int neededToClose() {
    return Segment.quorumOf(copies.size());
  }

  /** Whether two of those have each acknowledged entry. */
  boolean outvotesAResume() {
    return quorum == 3;
  }

  /** What a segment that ends with the durable entries is closed with. */
  @Nullable Integer digest() {
    return Segment.hasSpare(copies.size()) ? durableChecksum : null;
  }

  /** Completes when the marker is durable. */
  CompletableFuture<Void> opened() {
    return opened;
  }

  /** Completes when all that has been added so far is durable. */
  CompletableFuture<Void> flushed() {
    return durable == added
        ? CompletableFuture.completedFuture(null)
        : flushes.computeIfAbsent(added, count -> new CompletableFuture<>());
  }

  /**
   * Tells the members that are up that the segment may be closed, so that they refuse this writer
   * if it forgets that. Completes when they have answered, or once all but one have taken note if
   * it {@link #outvotesAResume}.
   */
  CompletableFuture<Void> announceRollOver() {
    // A resumed writer may have had one notice due, which must not make up for this.
    rollOvers += 2;
    List<CompletableFuture<Added>> answers =
        copies.stream()
            .filter(copy -> copy.health.isUp())
            .map(copy -> send(copy, LedgerEntry.announcement(ledger)))
            .toList();
    if (!outvotesAResume()) {
      return Futures.all(answers);
    }
    CompletableFuture<Void> noted = new CompletableFuture<>();
    AtomicInteger lacking = new AtomicInteger(neededToClose());
    for (CompletableFuture<Added> answer : answers) {
      answer.thenAccept(
          added -> {
            if (added == Added.SYNCED && lacking.decrementAndGet() == 0) {
              noted.complete(null);
            }
          });
    }
    return noted;
  }

  /**
   * Tells the members that are up, but have not been given all that is durable, that the log has
   * gone on without them. So they refuse this writer if it forgets that. It cannot count up to them
   * again, since each step needs another entry to have become durable.
   */
  void announceWithheldEntries() {
    Predicate<Copy> isLeftOut =
        copy ->
            copy.health.isUp()
                && (!ensemble.isFed(copy)
                    || copy.sentBelow < durable
                    || copy.synced < copy.failedBelow);
    if (wary && durable > durableAtLastNotice && ensemble.count(isLeftOut) > 0) {
      durableAtLastNotice = durable;
      rollOvers++;
      copies.stream()
          .filter(isLeftOut)
          .forEach(copy -> send(copy, LedgerEntry.announcement(ledger)));
    }
  }

  private CompletableFuture<Added> send(Copy copy, LedgerEntry entry) {
    return bookies.append(copy.node, entry, rollOvers);
  }

  /** Runs when more is durable, or a fence is met. */
  void onChange(Runnable listener) {
    onChange = listener;
  }

  /** How many entries are durable, counting the marker. */
  long durable() {
    return durable;
  }

  /** How many entries it has been given, counting the marker. */
  long added() {
    return added;
  }

  boolean isFenced() {
    return fenced;
  }

  /**
   * Only a closed segment can be trimmed, but each new one takes room. So on disks that are spent,
   * a ledger is closed at once, and its successor only if it has had a spell of room.
   */
  boolean isDue(long maxBytes, Duration maxAge) {
    boolean isOld =
        ensemble.isSpent() ? !alwaysSpent : loop.nowMs() - createdMs >= ageLimitMs(maxAge);
    return added > 1 && (last.ledgerBytes() >= maxBytes || isOld);
  }

  /** A roll-over makes pending entries wait again, so it gives a spell of delays time to pass. */
  private long ageLimitMs(Duration maxAge) {
    return maxAge.toMillis() + (pace.allAreSlow() ? SLOW_SPELL_MS : 0);
  }

  /** A member that has restarted cannot vouch for this ledger in a recovery. */
  boolean hasRestartedMember() {
    return copies.stream().anyMatch(copy -> copy.health.refuses(ledger));
  }

  /**
   * Whether a member has more entries than this writer remembers sending it.
   *
   * @param synced by member, how many it is known to have synced
   * @param unheard the members whose entries could not be compared. What they have beyond the
   *     durable ones may be forgotten entries, under the ids of newer ones.
   */
  boolean hasForgotten(Map<String, Long> synced, List<String> unheard) {
    for (Copy copy : copies) {
      long known =
          wary && unheard.contains(copy.node)
              ? Math.min(copy.sentBelow, Math.max(copy.synced, durable))
              : copy.sentBelow;
      if (synced.getOrDefault(copy.node, 0L) > known) {
        return true;
      }
    }
    return false;
  }

  /**
   * Whether a member's entries below this id are those of this writer, as far as they are not
   * durable. Fails if the member does not show them.
   */
  CompletableFuture<Boolean> isOwnVersion(String node, long below) {
    CompletableFuture<Boolean> same = new CompletableFuture<>();
    flushed().thenRun(() -> same.complete(true));
    compare(copies.get(members.indexOf(node)), 0, below, same);
    return same;
  }

  private void compare(Copy copy, long compared, long below, CompletableFuture<Boolean> same) {
    long from = Math.max(compared, Math.max(durable, copy.synced));
    if (from >= below) {
      same.complete(true);
      return;
    }
    List<Integer> own =
        kept.subMap(from, below).values().stream().map(LedgerEntry::checksum).toList();
    loop.after(
        bookies.read(copy.node, ledger, from, below),
        row -> {
          if (row.isEmpty()) {
            same.completeExceptionally(new LogException(copy.node + " does not answer"));
          } else if (row.stream()
              .map(LedgerEntry::checksum)
              .toList()
              .equals(own.subList(0, row.size()))) {
            compare(copy, from + row.size(), below, same);
          } else {
            same.complete(false);
          }
        },
        same::completeExceptionally);
  }

  /** The members that have not got all that was added. */
  List<String> laggards() {
    return copies.stream().filter(copy -> copy.synced < added).map(copy -> copy.node).toList();
  }

  void add(byte[] payload) {
    last = last.next(durable - 1, payload);
    add(last);
  }

  private void add(LedgerEntry entry) {
    kept.put(added++, entry);
    pace.noteAdded();
    copies.forEach(this::feed);
  }

  /** Sends again what has failed, and notes who is slow. */
  void tick() {
    alwaysSpent &= ensemble.isSpent();
    if (pace.hasTraffic()) {
      health.noteTraffic();
    }
    for (Copy copy : copies) {
      pace.tick(copy);
      health.use(copy.node);
      copy.dropped |= copy.health.refuses(ledger);
      // One that has taken nothing of the ledger cannot tell for how long it was out of touch.
      copy.dropped |= copy.synced == 0 && loop.nowMs() - createdMs > Bookies.OUT_OF_TOUCH_MS;
      if (copy.failed && copy.entriesInFlight == 0) {
        copy.failed = false;
        copy.next = copy.synced;
      }
      feed(copy);
      pace.sendStandIn(copy, syncedElsewhere);
    }
    pace.endTick();
    if (spare != null) {
      spare.tick();
      if (ensemble.onQuorum() > durable) {
        advance();
      }
    }
  }

  /**
   * After a long silence, the member may have been fenced and then resumed. And one that has never
   * heard of the ledger could not tell that this writer was.
   */
  private boolean isOutOfTouch(Copy copy) {
    if (loop.nowMs() - copy.inTouchMs > Bookies.OUT_OF_TOUCH_MS) {
      return true;
    }
    copy.inTouchMs = Math.max(copy.inTouchMs, copy.health.heardAtMs());
    return copy.synced == 0 && !copy.health.isUp();
  }

  private void feed(Copy copy) {
    copy.dropped |= wary && isOutOfTouch(copy);
    while (copy.next < (copy.comesSecond ? syncedElsewhere : added)
        && copy.bytesInFlight < IN_FLIGHT_BYTES
        && copy.entriesInFlight < IN_FLIGHT_ENTRIES
        && !copy.failed
        && !fenced
        && ensemble.isFed(copy)) {
      long id = copy.next++;
      // Only what failed is sent again. A full disk would store the rest anew at each try.
      if (id < copy.synced || copy.syncedOutOfOrder.contains(id)) {
        continue;
      }
      LedgerEntry entry = requireNonNull(kept.get(id));
      int size = entry.size();
      copy.sentBelow = Math.max(copy.sentBelow, id + 1);
      copy.entriesInFlight++;
      copy.bytesInFlight += size;
      int counted = rollOvers;
      send(copy, entry)
          .thenAccept(answer -> loop.execute(() -> answered(copy, id, size, counted, answer)));
    }
  }

  private void answered(Copy copy, long id, int size, int countedRollOvers, Added answer) {
    if (answer != Added.FAILED) {
      pace.noteAnswered(id);
    }
    copy.entriesInFlight--;
    copy.bytesInFlight -= size;
    verify(copy.entriesInFlight >= 0 && copy.bytesInFlight >= 0, "an append was answered twice");
    switch (answer == Added.SYNCED && wary && isOutOfTouch(copy) ? Added.REFUSED : answer) {
      case SYNCED -> {
        copy.health.noteSynced();
        copy.syncedOutOfOrder.add(id);
        while (copy.syncedOutOfOrder.remove(copy.synced)) {
          copy.synced++;
        }
      }
      case FENCED -> {
        // An announcement may have overtaken the entry. A true fence stops the next try too.
        copy.failed |= countedRollOvers < rollOvers;
        fenced |= countedRollOvers == rollOvers;
      }
      case REFUSED -> copy.dropped = true;
      case FAILED -> {
        copy.failed = true;
        copy.failedBelow = Math.max(copy.failedBelow, id + 1);
      }
    }
    verify(copy.synced <= copy.sentBelow, "a member has synced what it was never sent");
    if (!copy.comesSecond) {
      syncedElsewhere = Math.max(syncedElsewhere, copy.synced);
    }
    advance();
  }

  private void advance() {
    long before = durable;
    while (ensemble.count(c -> c.synced > durable) >= quorum
        && (spare == null || spare.releases(durable))) {
      durableChecksum = requireNonNull(kept.get(durable++)).checksum();
    }
    forget();
    copies.forEach(this::feed);
    if (durable > before || fenced) {
      onChange.run();
    }
    if (durable > 0) {
      opened.complete(null);
    }
    while (!flushes.isEmpty() && flushes.firstKey() <= durable) {
      flushes.pollFirstEntry().getValue().complete(null);
    }
  }

  private void forget() {
    long needed = durable;
    for (Copy copy : copies) {
      if (!copy.dropped && copy.synced < durable && isTooFarBehind(copy)) {
        if (ensemble.isFed(copy)) {
          copy.health.markSlow();
        }
        copy.dropped = true;
      }
      needed = copy.dropped ? needed : Math.min(needed, copy.synced);
    }
    kept.headMap(needed).clear();
  }

  private boolean isTooFarBehind(Copy copy) {
    long from = requireNonNull(kept.get(copy.synced)).ledgerBytes();
    long to = requireNonNull(kept.get(durable - 1)).ledgerBytes();
    return to - from > (ensemble.isFed(copy) ? LAG_BYTES : LAG_BYTES / 4)
        || durable - copy.synced > LAG_ENTRIES;
  }
}
