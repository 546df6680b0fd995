package dev.magpie.server.clock;

/**
 * How one node turns its elapsed time into the cluster's time. A start of the whole cluster, a leap
 * and a change of speed each begin a new timeline, which spreads to the nodes that have an older
 * one.
 *
 * @param beganMs the cluster's time when the timeline began. It is the same on every node, and
 *     since that time does not go back, it tells which of two timelines is the newer
 * @param halfSpeed whether the time runs at half speed, to let the clocks catch up with it
 * @param offsetMs differs from node to node, as their elapsed times do
 * @param trustedMs where the last start or leap took the time. A node of 0.4.0 sends none
 */
record Timeline(long beganMs, boolean halfSpeed, long offsetMs, long trustedMs) {
  Timeline {
    trustedMs = trustedMs == 0 ? beganMs : trustedMs;
  }

  long timeAt(long elapsedMs) {
    return (halfSpeed ? Math.floorDiv(elapsedMs, 2) : elapsedMs) + offsetMs;
  }

  /** The same timeline, moved so that it shows this time at that moment. */
  Timeline through(long timeMs, long elapsedMs) {
    return plus(timeMs - timeAt(elapsedMs));
  }

  Timeline plus(long ms) {
    return new Timeline(beganMs, halfSpeed, offsetMs + ms, trustedMs);
  }

  boolean isSameAs(Timeline other) {
    return beganMs == other.beganMs && halfSpeed == other.halfSpeed;
  }
}
