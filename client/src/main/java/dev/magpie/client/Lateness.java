package dev.magpie.client;

/**
 * Measures how late, and how far out of order, the application records its events. A rare stray
 * event is ignored: the cluster counts those exactly, and they must not mark a minute of windows.
 * The outbox's lock guards it.
 */
final class Lateness {
  /**
   * What had been recorded at a cut.
   *
   * @param lastAtMs when the last event was recorded
   * @param newestMs the greatest time of an event, or when it was recorded if that is less
   * @param latenessMs the most by which an event since the cut before was recorded after its time
   * @param disorderMs the most by which an event since the cut before was older than an earlier one
   */
  record Seen(long accepted, long lastAtMs, long newestMs, long latenessMs, long disorderMs) {}

  /** An event that is later than this misses a window with the default grace. */
  private static final long STRAY_MS = 400;

  /** So many punctual events excuse one stray, which is half the share that marks a window. */
  private static final int PUNCTUAL_PER_STRAY = 200;

  private static final int MOST_CREDIT = 5 * PUNCTUAL_PER_STRAY;

  private long presentMs = Long.MIN_VALUE;
  private long lastAtMs;
  private long newestMs = Long.MIN_VALUE;
  private long latenessMs;
  private long disorderMs;
  private int credit;

  long newestMs() {
    return newestMs;
  }

  /** Allocates nothing. */
  void note(long wallClockMs, long timeMs) {
    lastAtMs = wallClockMs;
    // The recording thread may have been held up since it read the clock.
    presentMs = Math.max(presentMs, wallClockMs);
    if (presentMs - timeMs <= STRAY_MS) {
      credit = Math.min(MOST_CREDIT, credit + 1);
    } else if (credit >= PUNCTUAL_PER_STRAY) {
      credit -= PUNCTUAL_PER_STRAY;
      return;
    }
    // Or one event that is dated far ahead would make all others seem out of order.
    newestMs = Math.max(newestMs, Math.min(timeMs, wallClockMs));
    latenessMs = Math.max(latenessMs, presentMs - timeMs);
    disorderMs = Math.max(disorderMs, newestMs - timeMs);
  }

  /** Ends the time between two cuts. */
  Seen take(long wallClockMs, long accepted) {
    // The clock may have been set back.
    presentMs = wallClockMs;
    newestMs = Math.min(newestMs, wallClockMs);
    Seen seen = new Seen(accepted, lastAtMs, newestMs, latenessMs, disorderMs);
    latenessMs = 0;
    disorderMs = 0;
    return seen;
  }
}
