package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The newest entries of the ledgers that somebody follows. A standby reads each entry a moment
 * after it was written, past the page cache, and would otherwise fetch it from the disk.
 * Thread-safe.
 */
final class RecentEntries {
  /** A ledger is followed for so long after each read. */
  static final long FOLLOWED_MS = 500;

  private static final class Tail {
    // Their ids are consecutive.
    final Deque<LedgerEntry> entries = new ArrayDeque<>();
    long readMs;
  }

  private final long mostBytes;
  private final LongSupplier clockMs;
  private final Map<Long, Tail> tails = new HashMap<>();
  private long bytes;

  RecentEntries(long mostBytes, LongSupplier clockMs) {
    this.mostBytes = mostBytes;
    this.clockMs = clockMs;
  }

  /** It must hear of every entry that the store takes, or it could give one that was replaced. */
  synchronized void note(ByteBuf entry) {
    forgetUnread();
    Tail tail = tails.get(LedgerEntry.ledgerOf(entry));
    if (tail == null) {
      return;
    }
    if (!tail.entries.isEmpty() && tail.entries.getLast().id() + 1 != LedgerEntry.idOf(entry)) {
      dropBelow(tail, Long.MAX_VALUE);
    }
    LedgerEntry copy = bytes + entry.readableBytes() <= mostBytes ? LedgerEntry.parse(entry) : null;
    if (copy != null) {
      tail.entries.add(copy);
      bytes += copy.size();
    }
  }

  /** Up to so many entries from this one on, or none if that is not here. */
  synchronized List<LedgerEntry> read(long ledger, long from, int count) {
    forgetUnread();
    Tail tail = tails.computeIfAbsent(ledger, first -> new Tail());
    tail.readMs = clockMs.getAsLong();
    dropBelow(tail, from);
    return tail.entries.isEmpty() || tail.entries.getFirst().id() != from
        ? List.of()
        : tail.entries.stream().limit(count).toList();
  }

  private void forgetUnread() {
    long oldMs = clockMs.getAsLong() - FOLLOWED_MS;
    tails.values().removeIf(tail -> tail.readMs < oldMs && dropBelow(tail, Long.MAX_VALUE));
  }

  /** Returns whether none is left. */
  private boolean dropBelow(Tail tail, long id) {
    while (!tail.entries.isEmpty() && tail.entries.getFirst().id() < id) {
      bytes -= tail.entries.remove().size();
    }
    return tail.entries.isEmpty();
  }
}
