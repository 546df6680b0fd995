package dev.magpie.client;

import org.jspecify.annotations.Nullable;

/** Ties the events of a draft or a batch in memory to their file in the {@link Spool}. */
final class DiskCopy {
  /** About a window. Events that have had a file for longer are no part of the live traffic. */
  private static final long RECENT_MS = 10_000;

  final int events;
  private final long madeAtMs = EventLoop.nowMs();

  /** Null unless this process has the file. Belongs to the spool's thread. */
  @Nullable SpoolName name;

  /** Whether it is certain that no file has these events, so that memory alone decides. */
  volatile boolean failed;

  // Only the SpoolCounts change these.
  volatile boolean written;
  boolean inMemory = true;

  DiskCopy(int events) {
    this.events = events;
  }

  /** Whether a file has the events, or may come to have them. */
  static boolean exists(@Nullable DiskCopy copy) {
    return copy != null && !copy.failed;
  }

  boolean isRecent() {
    return EventLoop.nowMs() - madeAtMs < RECENT_MS;
  }
}
