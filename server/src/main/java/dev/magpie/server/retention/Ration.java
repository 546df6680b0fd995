package dev.magpie.server.retention;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.contracts.runtime.Loop;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/**
 * Makes the last room on the disks last until something expires, however long that takes. Belongs
 * to the owner's loop.
 *
 * <p>Data ages only while its log is served, and expires only through a new entry. So an owner
 * whose disks are spent stays, but writes ever more rarely: each pause is a quarter of the time for
 * which they have been spent. A month then takes about sixty entries at ten seconds a window.
 *
 * <p>Each entry records that time, and a new owner goes on with the pause that had begun. So
 * takeovers add no entries, and a segment that stays empty is deleted after the next one.
 *
 * <p>An owner hears only a few times a second whether the disks are spent. So it begins to work off
 * the backlog at a measured pace, or the burst would take the last room before it could be told.
 * Later the publisher keeps to that pace only while the disks are below their reserve.
 */
public final class Ration {
  private static final int PAUSES_IN_SPELL = 4;
  private static final int LARGE_ENTRY_PAUSES = 3;
  private static final long CATCH_UP_PAUSE_MS = 100;
  private static final long LONGEST_PACED_MS = 30_000;
  private static final long NOT_SPENT = Long.MIN_VALUE;

  /**
   * For how long a log had been rationed when an entry was made.
   *
   * @param timeMs the cluster's time then
   * @param retentionMs the log's retention meanwhile
   */
  public record Spell(long ms, long timeMs, long retentionMs) {
    public static final Spell NONE = new Spell(0, 0, 0);

    ByteSink writeTo(ByteSink out) {
      return ms == 0 ? out.unsigned(0) : out.unsigned(ms).signed(timeMs).unsigned(retentionMs);
    }

    static Spell readFrom(ByteSource in) {
      long ms = in.unsigned();
      return ms == 0 ? NONE : new Spell(ms, in.signed(), in.unsigned());
    }
  }

  private final Loop loop;
  private final LongSupplier timeMs;
  private final long windowMs;
  private final BooleanSupplier isSpent;
  private final LongSupplier retentionMs;
  private long spellsRetentionMs;
  private long spentSinceMs = NOT_SPENT;
  private long nextMs = Long.MIN_VALUE;
  // By then the backlog is worked off, at twice the pace of the windows or more.
  private long caughtUpMs = Long.MIN_VALUE;
  private long pacedUntilMs = Long.MIN_VALUE;

  /** {@code last} is that of the log's last entry. */
  public Ration(
      Loop loop,
      LongSupplier timeMs,
      long windowMs,
      BooleanSupplier isSpent,
      LongSupplier retentionMs,
      Spell last) {
    this.loop = loop;
    this.timeMs = timeMs;
    this.windowMs = windowMs;
    this.isSpent = isSpent;
    this.retentionMs = retentionMs;
    if (last.ms() > 0) {
      long pauseMs = last.ms() / PAUSES_IN_SPELL;
      long pausedMs = Math.max(0, Math.min(pauseMs, timeMs.getAsLong() - last.timeMs()));
      spellsRetentionMs = last.retentionMs();
      spentSinceMs = loop.nowMs() - last.ms() - pausedMs;
      nextMs = loop.nowMs() + pauseMs - pausedMs;
    }
  }

  /** For the next entry. A spell is never shorter than a window, so it grows with each owner. */
  public Spell spell() {
    return spentSinceMs == NOT_SPENT
        ? Spell.NONE
        : new Spell(
            Math.max(windowMs, loop.nowMs() - spentSinceMs), timeMs.getAsLong(), spellsRetentionMs);
  }

  /** Whether a seal or a result may be written now. If so, it counts as written. */
  public boolean take() {
    long nowMs = loop.nowMs();
    boolean spent = isSpent.getAsBoolean();
    // A shorter retention frees nothing until more entries are written, so the pauses begin anew.
    if (spentSinceMs != NOT_SPENT && (!spent || retentionMs.getAsLong() < spellsRetentionMs)) {
      caughtUpMs = Math.max(caughtUpMs, spentSinceMs) + 2 * (nowMs - spentSinceMs);
      pacedUntilMs = Math.min(caughtUpMs, nowMs + LONGEST_PACED_MS);
      spentSinceMs = NOT_SPENT;
      nextMs = nowMs;
    }
    if (spent && spentSinceMs == NOT_SPENT) {
      spentSinceMs = nowMs;
      spellsRetentionMs = retentionMs.getAsLong();
    } else if (nowMs < nextMs) {
      return false;
    }
    nextMs = nowMs + pauseMs(nowMs);
    return true;
  }

  /**
   * Notes that the entry just taken is a result with events. It takes three times the room of an
   * empty one or more, so the pause after it is three times as long.
   */
  public void noteLargeEntry() {
    if (spentSinceMs != NOT_SPENT) {
      long nowMs = loop.nowMs();
      nextMs = Math.max(nextMs, nowMs + LARGE_ENTRY_PAUSES * pauseMs(nowMs));
    }
  }

  /** Whether results may still be overdue because of a spell. */
  public boolean isCatchingUp() {
    return spentSinceMs != NOT_SPENT || loop.nowMs() < caughtUpMs;
  }

  private long pauseMs(long nowMs) {
    if (spentSinceMs != NOT_SPENT) {
      return Math.max(windowMs, (nowMs - spentSinceMs) / PAUSES_IN_SPELL);
    }
    return nowMs < pacedUntilMs ? catchUpPauseMs(windowMs) : 0;
  }

  /** The least time between two results of a backlog that might fill the disks. */
  public static long catchUpPauseMs(long windowMs) {
    return Math.min(CATCH_UP_PAUSE_MS, windowMs / 4);
  }
}
