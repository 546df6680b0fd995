package dev.magpie.peer.driver;

/** What one API server would embed. */
interface Sender extends Workload.Recorder {
  /** Follows the events of each tick. */
  default void ticked(long tickMs) {}

  /** Sends what is still held. */
  default void flush() {}
}
