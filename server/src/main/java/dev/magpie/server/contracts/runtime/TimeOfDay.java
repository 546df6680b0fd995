package dev.magpie.server.contracts.runtime;

/** The cluster's time, as one node knows it. */
public interface TimeOfDay {
  /** The time has come at least this far, so windows may be sealed by it. */
  long timeMs();

  /** Whether it may be much later: the node seems to have been paused, and has yet to ask. */
  default boolean mayBeBehind() {
    return false;
  }

  /** The share of the clocks that this node hears which have not come that far. */
  default double shareOfClocksBehind() {
    return 0;
  }

  /** Whether this node has ever heard every voter's clock to have come as far as the time. */
  default boolean wasBorneOut() {
    return true;
  }

  /** The time to which it was last set on the clocks' word alone, at a start or in a leap. */
  default long takenOnTrustMs() {
    return 0;
  }

  /**
   * The share of this node's elapsed time that has lately passed for most voters too. It is below 1
   * if this node's clock source may be fast, and 0 while they are out of reach.
   */
  default double pace() {
    return 1;
  }

  /** Grows whenever the whole process has stood still for over a second. */
  default long pausedMs() {
    return 0;
  }

  /** For how long it has neither stood still like that, nor been cut off from the voters. */
  default long runningForMs() {
    return Long.MAX_VALUE;
  }
}
