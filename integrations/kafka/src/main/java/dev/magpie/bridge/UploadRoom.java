package dev.magpie.bridge;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes of the batches that are under way. If all partitions shared a slow link at once,
 * every try would time out and be sent again. The room grows with each quick answer, and halves
 * with each slow one. Thread-safe.
 */
final class UploadRoom {
  static final long LEAST_BYTES = 1 << 20;

  private static final long MOST_BYTES = 64 << 20;

  /** A partition that keeps up has such batches, and should not wait behind others' backlogs. */
  private static final int SMALL_BYTES = 16 << 10;

  /** Less than a first try is given. */
  private static final long SLOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final Deque<Thread> line = new ArrayDeque<>();
  private long roomBytes = LEAST_BYTES;
  private long takenBytes;

  /** Waits for its turn. A batch that is larger than the room goes alone. */
  synchronized void take(int bytes) throws InterruptedException {
    if (bytes <= SMALL_BYTES) {
      return;
    }
    Thread self = Thread.currentThread();
    line.add(self);
    try {
      while (!self.equals(line.peek()) || (takenBytes > 0 && takenBytes + bytes > roomBytes)) {
        wait();
      }
      takenBytes += bytes;
    } finally {
      line.remove(self);
      notifyAll();
    }
  }

  synchronized void giveBack(int bytes, long tookNanos) {
    if (bytes <= SMALL_BYTES) {
      return;
    }
    // Room that is not used shows nothing about the link.
    long grown = Math.max(roomBytes, Math.min(MOST_BYTES, takenBytes + bytes));
    roomBytes = tookNanos > SLOW_NANOS ? Math.max(LEAST_BYTES, roomBytes / 2) : grown;
    takenBytes -= bytes;
    notifyAll();
  }
}
