package dev.magpie.lab.load;

/** Waits by the clock that windows follow. */
public final class WallClock {
  private WallClock() {}

  /** Returns by how many milliseconds that time has passed. */
  public static long sleepUntil(long timeMs) throws InterruptedException {
    long lateMs;
    while ((lateMs = System.currentTimeMillis() - timeMs) < 0) {
      Thread.sleep(-lateMs);
    }
    return lateMs;
  }
}
