package dev.magpie.peer.flink;

/** A summary of some of a window's events. */
interface Part {
  /** In the form that {@link Total#merge} takes. */
  byte[] toBytes();
}
