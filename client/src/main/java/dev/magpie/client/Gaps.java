package dev.magpie.client;

/**
 * The sequence numbers that stand for lost events. While the client does not call such a number
 * settled, the cluster sees a missing batch, and does not take the windows around it as complete.
 */
final class Gaps {
  /** Long enough for those windows to close, once the batch after the gap is saved. */
  static final long OPEN_MS = 60_000;

  private static final long NONE = Long.MAX_VALUE;

  private long openMs = OPEN_MS;
  private long first = NONE;
  private long last;
  private long closeAtMs;

  /**
   * For a cluster that remembers a gap once it has seen it, as from format 11 on. An open gap holds
   * each window until its grace, which a spool's return must not do.
   */
  void closePromptly() {
    openMs = 0;
  }

  void add(long sequence) {
    first = Math.min(first, sequence);
    last = Math.max(last, sequence);
    closeAtMs = NONE;
  }

  /** The lowest number that must not be called settled yet, or {@code Long.MAX_VALUE}. */
  long firstOpen(long oldestUnanswered, long nowMs) {
    if (closeAtMs == NONE && oldestUnanswered > last + 1) {
      closeAtMs = nowMs + openMs;
    }
    if (nowMs >= closeAtMs) {
      first = NONE;
    }
    return first;
  }
}
