package dev.magpie.lab.load;

import java.time.Instant;
import java.time.InstantSource;
import java.util.SplittableRandom;

/**
 * How far generated senders are from being on time.
 *
 * @param clockErrorMs each sender's clock is fast or slow by up to this much
 * @param stallingOneIn one sender in so many stalls across each window's end; none if zero
 */
public record Punctuality(long clockErrorMs, int stallingOneIn, long stallMs) {
  public static final Punctuality PERFECT = new Punctuality(0, 0, 0);

  /** A stall begins this long before the window's end. */
  private static final long LEAD_MS = 10;

  /**
   * One sender's clock. A client's thread that reads it during a stall is held up until the stall
   * is over. The pacer's threads are not, since each records for many senders.
   */
  record SenderClock(long errorMs, long stallMs, long windowMs) implements InstantSource {
    /** For how long the sender still stalls, at this true time. */
    long stalledForMs(long timeMs) {
      return stallMs == 0 ? 0 : Math.max(0, stallMs - Math.floorMod(timeMs + LEAD_MS, windowMs));
    }

    @Override
    public long millis() {
      long nowMs = System.currentTimeMillis();
      if (stalledForMs(nowMs) > 0
          && !Thread.currentThread().getName().startsWith(Pacer.THREAD_NAME)) {
        try {
          WallClock.sleepUntil(nowMs + stalledForMs(nowMs));
        } catch (InterruptedException closed) {
          Thread.currentThread().interrupt();
        }
        nowMs = System.currentTimeMillis();
      }
      return nowMs + errorMs;
    }

    @Override
    public Instant instant() {
      return Instant.ofEpochMilli(millis());
    }
  }

  public Punctuality {
    if (clockErrorMs < 0 || stallingOneIn < 0 || stallMs < 0) {
      throw new IllegalArgumentException("clock errors and stalls cannot be negative");
    }
  }

  /** The seed chooses the errors and the stalling senders, the same in every part of a load. */
  SenderClock clockOf(int source, long seed, long windowMs) {
    if (stallingOneIn > 0 && stallMs >= windowMs) {
      throw new IllegalArgumentException("a stall must be shorter than a window");
    }
    long errorMs =
        new SplittableRandom(seed * 31 + source).nextLong(-clockErrorMs, clockErrorMs + 1);
    boolean stalls = stallingOneIn > 0 && Math.floorMod(seed + source, stallingOneIn) == 0;
    return new SenderClock(errorMs, stalls ? stallMs : 0, windowMs);
  }
}
