package dev.magpie.client;

import java.util.ArrayList;
import java.util.List;

/** What a spool adds to the {@link Outbox}'s counts, and takes from them. Thread-safe. */
final class SpoolCounts {
  // Events that have a file, and that the outbox holds too, and so counts as pending.
  private long copied;
  // Events that only a file has.
  private long backlog;
  private ClientStats settled = ClientStats.NONE;
  private List<DiskCopy> evicted = new ArrayList<>();
  private boolean closed;

  synchronized void noteWritten(DiskCopy copy) {
    if (copy.inMemory && !closed) {
      copy.written = true;
      copied += copy.events;
    }
  }

  /** The outbox no longer holds these events. Allocates nothing. */
  synchronized void release(DiskCopy copy) {
    copied -= copy.inMemory && copy.written ? copy.events : 0;
    copy.inMemory = false;
  }

  /** Likewise, and they are now backlog. If it throws, nothing has changed. */
  synchronized void evict(DiskCopy copy) {
    evicted.add(copy);
    release(copy);
    backlog += copy.events;
  }

  synchronized List<DiskCopy> takeEvicted() {
    List<DiskCopy> taken = evicted;
    evicted = new ArrayList<>();
    return taken;
  }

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

  synchronized boolean hasCopies() {
    return copied > 0;
  }

  synchronized boolean hasBacklog() {
    return backlog > 0;
  }

  /** Makes the counts final, and returns how many pending events are left to their files. */
  synchronized long close() {
    long left = copied;
    backlog += left;
    copied = 0;
    closed = true;
    return left;
  }

  /** To be added to the outbox's own, under its lock. */
  synchronized ClientStats stats() {
    return settled.plus(new ClientStats(0, 0, -copied, 0, 0, 0, 0, 0, 0, 0, 0, copied + backlog));
  }
}
