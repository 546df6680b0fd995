package dev.magpie.client;

import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Ties the events of a draft or a batch in memory to their file in the {@link Spool}. */
final class DiskCopy {
  /** About a window. Events that have had a file for longer are no part of the live traffic. */
  private static final long RECENT_MS = 10_000;

  /** Only the first can be left by the sender's thread, and all others only by the spool's. */
  enum State {
    /** Its bytes are being written, and the sender may still do without it. */
    DRAFTED,
    /** A file has the events or may come to have them, so they must not be sent yet. */
    PLACING,
    WRITTEN,
    /** It is certain that no file has the events, so memory alone decides. */
    NONE,
    /** Something has broken the lock, and another process may have the file. */
    TAKEN
  }

  final int events;
  final long position;
  private final long madeAtMs = EventLoop.nowMs();
  private final AtomicReference<State> state;

  // These belong to the spool's thread. The draft is kept until a file has its events.
  @Nullable SpoolName name;
  @Nullable Draft draft;

  /** Only the {@link SpoolCounts} use this. */
  boolean inMemory = true;

  DiskCopy(Draft draft, State first) {
    this(draft.events.size(), draft.position, first);
    this.draft = draft;
  }

  DiskCopy(int events, long position, State first) {
    this.events = events;
    this.position = position;
    state = new AtomicReference<>(first);
  }

  /** Whether a file has the events, or may come to have them. */
  static boolean exists(@Nullable DiskCopy copy) {
    return copy != null && !copy.is(State.NONE);
  }

  boolean is(State wanted) {
    return state.get() == wanted;
  }

  /** For the spool's thread, before the file gets its name. False if it is no longer wanted. */
  boolean beginPlacing() {
    return state.compareAndSet(State.DRAFTED, State.PLACING);
  }

  /** For the sender's thread. It does nothing once the file may have its name. */
  void doWithout() {
    state.compareAndSet(State.DRAFTED, State.NONE);
  }

  /** Only for the {@link SpoolCounts}, which change with it. */
  void become(State next) {
    state.set(next);
  }

  boolean isRecent() {
    return EventLoop.nowMs() - madeAtMs < RECENT_MS;
  }
}
