package dev.magpie.server.ingest.credit;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * How long batches wait until this node reads them: in their senders' sockets, in the network, in
 * its own sockets and for credit. A client stamps a batch as it first sends it, so a sender that is
 * slow to make its batches adds nothing. Thread-safe.
 */
public final class BatchAges {
  /** So that a few senders with poor links, or with false stamps, do not speak for the node. */
  static final int LEAST_SENDERS = 12;

  private static final int MOST_SENDERS = 1024;

  /** Senders that take longer to add up are too few to tell. */
  private static final long GATHER_MS = 1000;

  /** A stamp may be any number. */
  private static final long LONGEST_MS = 3_600_000;

  /** A sender's clock may lose a millisecond in so many. */
  private static final long DRIFT_ONE_IN = 4000;

  /**
   * One connection. Its stamps are off by an unknown amount, which stays the same while it lasts.
   * So the quickest of its batches counts as not having waited.
   */
  public static final class Sender {
    private long leastMs = Long.MAX_VALUE;
    private long round = -1;

    private long waitMs(long stampMs, long nowMs) {
      long ageMs = nowMs - nowMs / DRIFT_ONE_IN - stampMs;
      leastMs = Math.min(leastMs, ageMs);
      return Longs.constrainToRange(ageMs - leastMs, 0, LONGEST_MS);
    }
  }

  private record Sample(int group, long waitMs) {}

  // One for each sender that has had a batch in this round.
  private final List<Sample> samples = new ArrayList<>();
  private long round;
  private long roundBeganMs;
  private long lastRoundMs;
  private long typicalMs;
  private long holdsUntilMs;

  /** A stamped batch has been read. {@code nowMs} is elapsed time, from any fixed moment. */
  public synchronized void note(Sender sender, int group, long stampMs, long nowMs) {
    long waitMs = sender.waitMs(stampMs, nowMs);
    if (sender.round != round && samples.size() < MOST_SENDERS) {
      sender.round = round;
      samples.add(new Sample(group, waitMs));
    }
  }

  /**
   * The wait of the latest batches of these groups, for their middle sender; or 0 if too few have
   * come. To be called at every tick.
   */
  public synchronized long typicalMs(IntPredicate groups, long nowMs) {
    long[] waitsMs =
        samples.stream()
            .filter(sample -> groups.test(sample.group))
            .mapToLong(Sample::waitMs)
            .sorted()
            .toArray();
    boolean isEnough = waitsMs.length >= LEAST_SENDERS;
    if (isEnough) {
      typicalMs = waitsMs[waitsMs.length / 2];
      // Until the next round should be complete. One long round may have been a pause.
      holdsUntilMs = nowMs + Math.min(lastRoundMs, nowMs - roundBeganMs) * 3 / 4;
    }
    if (isEnough || samples.size() == MOST_SENDERS || nowMs - roundBeganMs >= GATHER_MS) {
      samples.clear();
      round++;
      lastRoundMs = Math.min(GATHER_MS, nowMs - roundBeganMs);
      roundBeganMs = nowMs;
    }
    return nowMs <= holdsUntilMs ? typicalMs : 0;
  }
}
