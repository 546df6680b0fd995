package dev.magpie.server.group.senders;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;

/**
 * A range of one session's sequence numbers in which batches are missing, and the windows that
 * their events may belong to: from the watermark before them, or else the start of the batch before
 * them, to the last event after them. All ends are included.
 *
 * @param first the first number that is still missing, or beyond {@code last} if none can come
 * @param resent whether the sender sends those events again before it settles their numbers
 * @param lost whether a number was settled without its batch, so that its events never come
 */
record Gap(long first, long last, long fromWindow, long lastWindow, boolean resent, boolean lost) {
  /** This object, its place in a list, and its part of a checkpoint. */
  static final int BYTES = 48 + 8 + 24;

  /** Stands for any window that has closed, or lies before a session's first watermark. */
  static final long PAST = 0;

  /** Whether a batch of it may still come. */
  boolean isOpen() {
    return first <= last;
  }

  boolean touches(long window) {
    return fromWindow <= window && window <= lastWindow;
  }

  Gap withNumbers(long newFirst, long newLast) {
    return new Gap(newFirst, newLast, fromWindow, lastWindow, resent, lost);
  }

  Gap withWindows(long from, long through) {
    return new Gap(first, last, from, Math.max(from, through), resent, lost);
  }

  Gap asLost() {
    return new Gap(first, last, fromWindow, lastWindow, resent, true);
  }

  /** Whether the two can be joined without losing what is known of either. */
  boolean isLike(Gap other) {
    return fromWindow == other.fromWindow
        && lastWindow == other.lastWindow
        && resent == other.resent
        && lost == other.lost;
  }

  Gap joinedWith(Gap later) {
    return new Gap(
        isOpen() ? first : later.first,
        later.isOpen() || !isOpen() ? later.last : last,
        Math.min(fromWindow, later.fromWindow),
        Math.max(lastWindow, later.lastWindow),
        resent && later.resent,
        lost || later.lost);
  }

  void writeTo(ByteSink out) {
    out.unsigned(first).signed(last - first).signed(fromWindow).signed(lastWindow - fromWindow);
    out.unsigned((resent ? 1 : 0) | (lost ? 2 : 0));
  }

  static Gap readFrom(ByteSource in) {
    long first = in.unsigned();
    long last = first + in.signed();
    long fromWindow = in.signed();
    long lastWindow = fromWindow + in.signed();
    long flags = in.unsigned();
    return new Gap(first, last, fromWindow, lastWindow, (flags & 1) != 0, (flags & 2) != 0);
  }
}
