package dev.magpie.client;

import dev.magpie.client.DiskCopy.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** What a spool adds to the {@link Outbox}'s counts, and takes from them. Thread-safe. */
final class SpoolCounts {
  /** In place of a position. */
  static final long NOT_OURS = Long.MAX_VALUE;

  // Events that have a file, and that the outbox holds too, and so counts as pending.
  private long copied;
  // Events that the outbox does not hold.
  private long backlog;
  private long unwrittenAtClose;
  private ClientStats settled = ClientStats.NONE;
  // Until the backlog has taken them.
  private final List<DiskCopy> evicted = new ArrayList<>();
  private long firstInBacklog = NOT_OURS;
  private boolean closed;

  SpoolCounts() {
    // Initialized now, since a class whose initializer runs out of memory is unusable for good.
    Objects.requireNonNull(State.NONE);
  }

  synchronized void note(DiskCopy copy, State next) {
    if (!closed) {
      copied -= countOf(copy);
      copy.become(next);
      copied += countOf(copy);
    }
  }

  private static long countOf(DiskCopy copy) {
    return copy.inMemory && copy.is(State.WRITTEN) ? copy.events : 0;
  }

  /** The outbox no longer holds these events. Allocates nothing. */
  synchronized void release(DiskCopy copy) {
    copied -= countOf(copy);
    copy.inMemory = false;
  }

  /** Likewise, and they are now backlog. If it throws, nothing has changed. */
  synchronized void evict(DiskCopy copy) {
    evicted.add(copy);
    release(copy);
    backlog += copy.events;
  }

  synchronized boolean isInMemory(DiskCopy copy) {
    return copy.inMemory;
  }

  /** The evicted ones for which no write is still to come. */
  synchronized List<DiskCopy> evicted() {
    return evicted.stream().filter(copy -> !copy.is(State.PLACING)).toList();
  }

  synchronized void noteHandedOver(DiskCopy copy) {
    evicted.remove(copy);
  }

  /** The number is negative for events that have gone to another process, or back to memory. */
  synchronized void noteAdopted(int events) {
    backlog += closed ? 0 : events;
  }

  /** Some of the backlog has come to these ends. */
  synchronized void noteSettled(ClientStats ends) {
    if (!closed) {
      settled = settled.plus(ends);
      backlog -= ends.saved() + ends.lost();
    }
  }

  void noteLost(long dropped, long unknown) {
    noteSettled(new ClientStats(0, 0, 0, dropped, 0, 0, unknown, 0, 0, 0));
  }

  synchronized void noteFirstInBacklog(long position) {
    firstInBacklog = position;
  }

  /** The lowest position of this client's own events in the backlog, or {@link #NOT_OURS}. */
  synchronized long firstInBacklog() {
    long first = firstInBacklog;
    for (int i = 0; i < evicted.size(); i++) {
      first = Math.min(first, evicted.get(i).position);
    }
    return first;
  }

  synchronized boolean hasCopies() {
    return copied > 0;
  }

  synchronized boolean hasBacklog() {
    return backlog > 0;
  }

  /** Makes the counts final, and returns how many pending events are left to their files. */
  synchronized long close() {
    for (int i = 0; !closed && i < evicted.size(); i++) {
      unwrittenAtClose += evicted.get(i).is(State.WRITTEN) ? 0 : evicted.get(i).events;
    }
    long left = copied;
    backlog += left;
    copied = 0;
    closed = true;
    return left;
  }

  /** To be added to the outbox's own, under its lock. */
  synchronized ClientStats stats() {
    long spooled = copied + backlog - unwrittenAtClose;
    return settled.plus(
        new ClientStats(0, 0, -copied, 0, 0, 0, unwrittenAtClose, 0, 0, 0, 0, spooled));
  }
}
