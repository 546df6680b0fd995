package dev.magpie.bridge;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Limits the bytes of the batches that are under way. If all partitions shared a slow link at once,
 * every try would time out and be sent again. The room grows while answers come as quickly as they
 * did for a batch alone, and halves with each that is slower. Thread-safe.
 */
final class UploadRoom {
  static final long LEAST_BYTES = 1 << 20;

  private static final long MOST_BYTES = 64 << 20;

  /** A partition that keeps up has such batches, and should not wait behind others' backlogs. */
  private static final int SMALL_BYTES = 16 << 10;

  /** An answer that takes this much longer has waited for the link. */
  private static final long QUEUED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final Deque<Thread> line = new ArrayDeque<>();
  private long roomBytes = LEAST_BYTES;
  private long takenBytes;
  private long mostTakenBytes;
  // The quickest answer since the room was last at its least. A slow node is not a full link.
  private long usualNanos;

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
    usualNanos = roomBytes == LEAST_BYTES ? tookNanos : Math.min(usualNanos, tookNanos);
    // Room that is not used shows nothing about the link.
    mostTakenBytes = Math.max(mostTakenBytes, takenBytes);
    long grown =
        Math.max(roomBytes, Math.min(MOST_BYTES, Math.min(roomBytes + bytes, 2 * mostTakenBytes)));
    roomBytes =
        tookNanos > usualNanos + QUEUED_NANOS ? Math.max(LEAST_BYTES, roomBytes / 2) : grown;
    takenBytes -= bytes;
    notifyAll();
  }
}
