package dev.magpie.server.engine.net;

import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the frames that all connections between nodes hold in one direction. Thread-safe.
 *
 * <p>A connection may take another frame while it holds less than is free. So slow links leave room
 * for the others, a frame of any size can pass, and only the last frame can exceed the budget.
 * Small frames have a part of their own, so that pings and refusals pass when large ones do not.
 */
final class FrameBudget {
  private static final int SMALL_BYTES = 4 << 10;

  /** What one connection holds. */
  final class Share {
    private final AtomicLong small = new AtomicLong();
    private final AtomicLong large = new AtomicLong();

    boolean tryTake(int bytes) {
      long free = Math.min(DirectShares.MOST_OF_A_CONNECTION, freeFor(bytes).get());
      if (heldLike(bytes).get() >= free) {
        refusals.incrementAndGet();
        return false;
      }
      heldLike(bytes).addAndGet(bytes);
      freeFor(bytes).addAndGet(-bytes);
      return true;
    }

    void giveBack(int bytes) {
      heldLike(bytes).addAndGet(-bytes);
      freeFor(bytes).addAndGet(bytes);
    }

    private AtomicLong heldLike(int bytes) {
      return bytes <= SMALL_BYTES ? small : large;
    }
  }

  private final AtomicLong freeForSmall;
  private final AtomicLong freeForLarge;
  private final AtomicLong refusals = new AtomicLong();

  FrameBudget(long bytes) {
    freeForSmall = new AtomicLong(bytes / 4);
    freeForLarge = new AtomicLong(bytes - bytes / 4);
  }

  Share newShare() {
    return new Share();
  }

  /** How many frames have found no room so far. */
  long refusals() {
    return refusals.get();
  }

  private AtomicLong freeFor(int bytes) {
    return bytes <= SMALL_BYTES ? freeForSmall : freeForLarge;
  }
}
