package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.contracts.runtime.DiskCalls;
import org.jspecify.annotations.Nullable;

/**
 * For how long a voter's oldest write has been under way. It counts in ticks, so that a pause of
 * the process is not blamed on the disk.
 */
final class DiskWatch {
  private DiskCalls.@Nullable Call watched;
  private volatile long waitedMs;

  /** For one thread only. */
  void tick(DiskCalls.@Nullable Call oldestWrite, long tickMs) {
    long longerMs = waitedMs + tickMs;
    waitedMs = oldestWrite != null && oldestWrite.equals(watched) ? longerMs : 0;
    watched = oldestWrite;
  }

  long waitedMs() {
    return waitedMs;
  }
}
