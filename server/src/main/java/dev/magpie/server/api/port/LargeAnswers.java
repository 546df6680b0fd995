package dev.magpie.server.api.port;

import java.util.IdentityHashMap;
import java.util.List;

/**
 * Bounds the large answers that wait for their readers. An array that many read counts once. The
 * largest does not count at all, so that any result can be read from a node of any size.
 * Thread-safe.
 */
final class LargeAnswers {
  private final long limit;
  // Invariant: the counts are positive, and the arrays' lengths add up to total.
  private final IdentityHashMap<byte[], Integer> readers = new IdentityHashMap<>();
  private long total;

  LargeAnswers(long limit) {
    this.limit = limit;
  }

  /** Takes all of the parts or none. */
  synchronized boolean tryHold(List<byte[]> parts) {
    long before = total;
    for (byte[] part : parts) {
      total += readers.merge(part, 1, Integer::sum) == 1 ? part.length : 0;
    }
    boolean fits = before == 0 || total <= limit || total - largest() <= limit;
    if (!fits) {
      release(parts);
    }
    return fits;
  }

  synchronized void release(List<byte[]> parts) {
    for (byte[] part : parts) {
      Integer left = readers.computeIfPresent(part, (same, count) -> count == 1 ? null : count - 1);
      total -= left == null ? part.length : 0;
    }
  }

  private int largest() {
    return readers.keySet().stream().mapToInt(part -> part.length).max().orElse(0);
  }
}
