package dev.magpie.server.history.query;

import dev.magpie.protocol.Refusal;
import java.util.concurrent.atomic.AtomicLong;

/** Heap that all scans of a node share, or all its folds. Thread-safe. */
final class QueryMemory {
  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong queuedBytes = new AtomicLong();

  QueryMemory(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** What one of them holds. One thread at a time. */
  final class Charge {
    private long bytes;

    /** Set it to 0 at the end. */
    void set(long now) {
      usedBytes.addAndGet(now - bytes);
      bytes = now;
    }

    /** Whether all should now shrink what they hold, or soon stop adding to it. */
    boolean isTight() {
      return usedBytes.get() > maxBytes / 2;
    }

    /** Throws if the holder must give up. */
    void check() {
      if (bytes > maxBytes) {
        throw Refusal.invalid(
            "region",
            "or another filter is needed: a node has too little memory for so many regions, sources, rows or units");
      }
      if (usedBytes.get() > maxBytes) {
        throw Refusal.overloaded("a node's memory for queries is full; a filter would need less");
      }
    }
  }

  /** Parts that wait for a thread may take as much again, and the last of them may exceed that. */
  boolean tryQueue(long bytes) {
    return queuedBytes.getAndUpdate(now -> now < maxBytes ? now + bytes : now) < maxBytes;
  }

  void dequeue(long bytes) {
    queuedBytes.addAndGet(-bytes);
  }

  Charge newCharge() {
    return new Charge();
  }
}
