package dev.magpie.server.retention;

import dev.magpie.server.runtime.Loop;
import java.util.function.BooleanSupplier;

/**
 * Makes the last room on the disks last until something expires, however long that takes. Belongs
 * to the owner's loop.
 *
 * <p>Data ages only while its log is served, and expires only through a new entry. So an owner
 * whose disks are spent stays, but writes ever more rarely: each pause is a quarter of the time for
 * which they have been spent. A month then takes about sixty entries at ten seconds a window.
 *
 * <p>An owner hears only a few times a second whether the disks are spent. So it works off the
 * backlog at a measured pace, or the burst would take the last room before it could be told.
 */
public final class Ration {
  private static final int PAUSES_IN_SPELL = 4;
  private static final long CATCH_UP_PAUSE_MS = 100;
  private static final long NOT_SPENT = Long.MIN_VALUE;

  private final Loop loop;
  private final long windowMs;
  private final BooleanSupplier isSpent;
  private long spentSinceMs = NOT_SPENT;
  private long nextMs = Long.MIN_VALUE;
  // By then the backlog is worked off, at twice the pace of the windows or more.
  private long caughtUpMs = Long.MIN_VALUE;

  public Ration(Loop loop, long windowMs, BooleanSupplier isSpent) {
    this.loop = loop;
    this.windowMs = windowMs;
    this.isSpent = isSpent;
  }

  /** Whether a seal or a result may be written now. If so, it counts as written. */
  public boolean take() {
    long nowMs = loop.nowMs();
    boolean spent = isSpent.getAsBoolean();
    if (spent && spentSinceMs == NOT_SPENT) {
      spentSinceMs = nowMs;
    } else if (!spent && spentSinceMs != NOT_SPENT) {
      caughtUpMs = Math.max(caughtUpMs, spentSinceMs) + 2 * (nowMs - spentSinceMs);
      spentSinceMs = NOT_SPENT;
    } else if (nowMs < nextMs) {
      return false;
    }
    nextMs = nowMs + pauseMs(nowMs);
    return true;
  }

  private long pauseMs(long nowMs) {
    if (spentSinceMs != NOT_SPENT) {
      return Math.max(windowMs, (nowMs - spentSinceMs) / PAUSES_IN_SPELL);
    }
    return nowMs < caughtUpMs ? Math.min(CATCH_UP_PAUSE_MS, windowMs / 4) : 0;
  }
}
