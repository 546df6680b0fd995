package dev.magpie.server.contracts.cluster;

/**
 * How a node stands by for other nodes' logs. Every timing of the failure detector follows from the
 * one timeout, and none of them bears on safety.
 *
 * @param timeoutMs how long an owner may be silent on a cluster that has had no delays lately
 */
public record FailoverSettings(long timeoutMs, Readiness readiness) {
  public static final FailoverSettings DEFAULT = new FailoverSettings(400, Readiness.FOLLOW);

  public FailoverSettings {
    if (timeoutMs < 100 || timeoutMs > 60_000) {
      throw new IllegalArgumentException("failure_timeout must lie between 100ms and 1m");
    }
  }

  public long heartbeatMs() {
    return timeoutMs / 4;
  }

  /**
   * The timeout while a result waits. It leaves the witnesses one heartbeat to answer. A shorter
   * pause then costs an owner its logs, which is bearable only if results seldom wait.
   */
  public long hurriedTimeoutMs(long windowMs) {
    return windowMs < 10 * timeoutMs ? timeoutMs : timeoutMs - heartbeatMs();
  }

  /** How long an owner that answers may take over one step, such as an entry or a sync. */
  public long longestStepMs() {
    return 2 * timeoutMs;
  }

  /** A reply that takes longer is no news any more. */
  public long replyTimeoutMs() {
    return 5 * timeoutMs;
  }

  /** How long the first node that tries may take to open a log, before another has a try. */
  public long openingMs() {
    return 5 * timeoutMs;
  }

  /**
   * How long an owner that stalls may hold a window past its grace. By default that leaves a new
   * owner four seconds until the result is promised.
   */
  public long longestHoldMs() {
    return Math.max(6400, 16 * timeoutMs);
  }

  /** How long trouble is remembered. By default that spans a window, and so its busiest moment. */
  public long memoryMs() {
    return 30 * timeoutMs;
  }
}
