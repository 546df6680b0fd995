package dev.magpie.server.result.publish;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.group.senders.SenderRoster;
import dev.magpie.server.group.window.WindowCounts;

/**
 * Marks the windows that may have closed before their time. If the cluster's time is ahead, each
 * window loses its events to a later one, and gets an earlier one's instead. So where the nodes'
 * clocks do not vouch for the time, the senders' must.
 */
final class EarlyWindows {
  private EarlyWindows() {}

  static WindowCounts mark(Context context, long window, long events, WindowCounts counts) {
    return mayBeEarly(context, window, events, counts.redated()) ? counts.asCutShort() : counts;
  }

  private static boolean mayBeEarly(Context context, long window, long events, long redated) {
    double behind = context.clock().shareOfClocksBehind();
    if (events == 0) {
      // No sender can break the tie, and the clocks that set the time do not outvote the others.
      boolean onTrust = followsATrustedStep(context, window) || !context.clock().wasBorneOut();
      return behind >= 0.5 || (behind > 0 && onTrust);
    }
    return behind > 0
        ? 100 * redated >= events
        : redated >= events
            && followsATrustedStep(context, window)
            && context.layout().startOf(window)
                < context.clock().takenOnTrustMs() + SenderRoster.CHRONIC_MS;
  }

  /** The clocks that set the time after an outage, or in a leap, are no witnesses for it. */
  private static boolean followsATrustedStep(Context context, long window) {
    Layout layout = context.layout();
    long trustedMs = context.clock().takenOnTrustMs();
    return trustedMs >= layout.endOf(context.firstWindow()) && layout.endOf(window) > trustedMs;
  }
}
