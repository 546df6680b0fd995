package dev.magpie.server.engine.storage.bookie;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;

/**
 * Reads a node's copies again and again, to find damage that no reader has met.
 *
 * <p>A pass goes from the newest ledger to the oldest, at the pace that would cover all that was
 * stored at its start within {@link #PASS}. A copy that just misses one pass is read by the next,
 * so none goes unchecked for more than two. Steps must not overlap; any thread may ask for {@link
 * #uncheckedMs}.
 */
final class Scrubber {
  static final Duration PASS = Duration.ofHours(1);

  // A step is about a second. The cap leaves most of the disk to the writers.
  private static final long MAX_STEP_BYTES = 64 << 20;
  // A small store is gone through far sooner than it must be, since that costs next to nothing.
  private static final long MIN_STEP_BYTES = 1 << 20;
  private static final long MIN_STEP_ENTRIES = 256;

  interface Copies {
    /** The size of the entry on this disk, or -1 if it is missing or damaged. */
    int check(long ledger, long entryId) throws IOException;
  }

  private final Copies copies;
  private boolean inPass;
  private long passBeganMs;
  private long passBytes;
  private long bytesRead;
  private long ledger;
  private long entry;
  // Where that copy ended when the pass came to it. An open one may grow faster than it is read.
  private long end;
  private volatile long lastPassBeganMs;

  Scrubber(Copies copies, long nowMs) {
    this.copies = copies;
    this.lastPassBeganMs = nowMs;
  }

  /** Every whole copy has been written or read within this time. */
  long uncheckedMs(long nowMs) {
    return nowMs - lastPassBeganMs;
  }

  /**
   * Reads what is due by now, and gives the first damaged entry of each ledger that has one.
   *
   * @param whole by ledger, the number of entries in each copy that is believed to be whole
   */
  Map<Long, Long> step(NavigableMap<Long, Long> whole, long storedBytes, long nowMs)
      throws IOException {
    if (!inPass) {
      inPass = true;
      passBeganMs = nowMs;
      passBytes = storedBytes;
      bytesRead = 0;
      ledger = Long.MAX_VALUE;
    }
    long dueBytes = (long) ((double) passBytes * (nowMs - passBeganMs) / PASS.toMillis());
    Map<Long, Long> damaged = new LinkedHashMap<>();
    long before = bytesRead;
    long until = Math.min(dueBytes, before + MAX_STEP_BYTES);
    for (int read = 0;
        bytesRead < until || (read < MIN_STEP_ENTRIES && bytesRead < before + MIN_STEP_BYTES);
        read++) {
      Map.Entry<Long, Long> copy = whole.floorEntry(ledger);
      if (copy == null) {
        inPass = false;
        lastPassBeganMs = passBeganMs;
        break;
      }
      if (copy.getKey() != ledger || entry == 0) {
        ledger = copy.getKey();
        entry = 0;
        end = copy.getValue();
      }
      // It may have been closed since, short of what it held.
      int size = entry < copy.getValue() ? copies.check(ledger, entry) : 0;
      bytesRead += Math.max(0, size);
      if (size < 0) {
        damaged.put(ledger, entry);
      }
      if (size < 0 || ++entry >= end) {
        entry = 0;
        ledger--;
      }
    }
    return damaged;
  }
}
