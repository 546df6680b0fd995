package dev.magpie.server.contracts.runtime;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * This process's calls to its disks that are under way. A disk that hangs fails no call, so only
 * their age shows it. Thread-safe.
 */
public final class DiskCalls {
  private static final long OVERDUE_SECONDS = 3;
  private static final Set<Call> UNDER_WAY = ConcurrentHashMap.newKeySet();

  private DiskCalls() {}

  public static final class Call {
    private final String caller;
    private final long beganNanos = System.nanoTime();

    private Call(String caller) {
      this.caller = caller;
    }

    /** The disk has answered, or nobody waits for that any more. May be repeated. */
    public void end() {
      UNDER_WAY.remove(this);
    }
  }

  /**
   * Notes a call until it is ended.
   *
   * @param caller the part of the node that makes it
   */
  public static Call begin(String caller) {
    Call call = new Call(caller);
    UNDER_WAY.add(call);
    return call;
  }

  /** One sentence for each part of the node that has a call overdue. */
  public static List<String> overdue() {
    return UNDER_WAY.stream()
        .filter(call -> Futures.millisSince(call.beganNanos) > 1000 * OVERDUE_SECONDS)
        .map(
            call ->
                "its %s has waited for the disk for over %d s"
                    .formatted(call.caller, OVERDUE_SECONDS))
        .distinct()
        .sorted()
        .toList();
  }
}
