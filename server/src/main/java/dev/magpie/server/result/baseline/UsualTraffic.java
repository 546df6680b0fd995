package dev.magpie.server.result.baseline;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.result.baseline.ChangeList.Verdict;
import dev.magpie.summary.latency.CountBounds;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.List;
import java.util.function.DoubleFunction;
import java.util.function.LongFunction;
import java.util.stream.Stream;

/** The usual number, share of failures and percentiles of the events of one region or label. */
final class UsualTraffic {
  /** One window's events. There is at least one. */
  record Sample(
      long events,
      long failed,
      long doubtful,
      long doubtfulFailed,
      DoubleFunction<Percentile> quantile,
      LongFunction<CountBounds> countAbove) {}

  // Multiples of a usual percentile.
  private static final double SLOW_BEGINS = 2;
  private static final double SLOW_LASTS = 1.5;

  // Multiples of the usual share of failures, and the least by which the share must exceed it.
  private static final double FAILING_BEGINS = 2;
  private static final double FAILING_LASTS = 1.5;
  private static final double FAILING_EXCESS = 0.01;

  /** The p99 of fewer events is too rough to judge many more by. */
  private static final int FEW_EVENTS = 1000;

  private static final int MANY_MORE = 4;

  // A window that is so many times below an average counts for at most so many usual ones.
  private static final double FAR_BELOW = 1.5;
  private static final double MAX_WEIGHT = 2;

  private int windows;
  private Average events = Average.NONE;
  private Average failedShare = Average.NONE;
  private final List<Latency> latencies;

  /** It follows the percentiles above which these shares of the events lie. */
  UsualTraffic(Double... tails) {
    latencies = Stream.of(tails).map(Latency::new).toList();
  }

  /** The last of them. */
  Latency highest() {
    return latencies.get(latencies.size() - 1);
  }

  /** In a window. */
  Average events() {
    return events;
  }

  boolean isSettled() {
    return windows >= ChangeList.MIN_WINDOWS;
  }

  /** Whether a window without any of its events is more than luck. */
  boolean isMissed() {
    return isSettled() && Chance.isTooFew(0, events.value());
  }

  void learnSilence() {
    events = events.plus(0, 1);
  }

  /**
   * Windows that teach nothing give a region its limit until it has had one that teaches. A first
   * one that had far fewer events does not count.
   */
  void learnFromPart(Sample now) {
    if (!isSettled() && highest().isOutgrownBy(now.events)) {
      windows = 0;
    }
    if (windows == 0) {
      latencies.forEach(latency -> latency.learn(now));
    }
  }

  /** Learns from a window that teaches, as far as it is usual. */
  void learn(Sample now, Verdict failing, Verdict slow) {
    if (failing != Verdict.CHANGED) {
      Average before = failing == Verdict.ACCEPTED ? Average.NONE : failedShare;
      double share = (double) now.failed / now.events;
      double count = weightOf(now, share, before);
      failedShare = before.plusShare(share * count, count);
    }
    if (slow == Verdict.ACCEPTED || windows == 0) {
      latencies.forEach(Latency::forget);
    }
    // Requests that fail may do so far faster than usual.
    if (slow == Verdict.ACCEPTED || (slow == Verdict.USUAL && failing != Verdict.CHANGED)) {
      latencies.forEach(latency -> latency.learn(now));
    }
    // The first window had traffic for only a part of its time.
    events = (windows == 1 ? Average.NONE : events).plus((double) now.events, 1);
    windows = Math.min(windows + 1, ChangeList.MIN_WINDOWS);
  }

  /** For how many events a window with this figure counts in that average. */
  private double weightOf(Sample now, double figure, Average average) {
    double count = (double) now.events;
    return isSettled() && figure * FAR_BELOW < average.value()
        ? Math.min(count, Math.max(1, MAX_WEIGHT * average.weight() / events.weight()))
        : count;
  }

  /** The events, if a window that may lack some had their usual number. */
  private double withMissing(Sample now, WindowQuality quality) {
    return Math.max((double) now.events, quality.mayLackEvents() ? events.value() : 0);
  }

  /** The share of bad events in the window's own time, if all that are missing are bad too. */
  private double highestShare(double bad, Sample now, WindowQuality quality) {
    double missing = quality.missingFrom((double) now.events, events.value());
    double all = quality.ownAmong((double) now.events) + missing;
    return all == 0 ? 1 : (bad + missing) / all;
  }

  /** A change begins only if it would with every missing event a success. */
  Verdict judgeFailures(
      String kind, String name, Sample now, WindowQuality quality, ChangeList changes) {
    double usual = failedShare.value();
    double count = withMissing(now, quality);
    double failed = (double) (now.failed - now.doubtfulFailed);
    double share = failed / count;
    double lasting = Math.max(FAILING_LASTS * usual, usual + FAILING_EXCESS / 2);
    return changes.judge(
        kind,
        name,
        usual,
        failed / (double) now.events,
        share >= lasting,
        () -> highestShare(failed, now, quality) >= lasting,
        () ->
            isSettled()
                && failed >= SuspectSummary.MIN_BAD_EVENTS
                && share >= Math.max(FAILING_BEGINS * usual, usual + FAILING_EXCESS)
                && failedShare.rulesOut(share)
                && Chance.isTooMany(
                    failed, count * Chance.highestLikely(usual, failedShare.weight())));
  }

  /** The first percentile that has risen, or else the last. A change has its figures. */
  Latency telling(Sample now, WindowQuality quality) {
    return latencies.stream()
        .filter(latency -> latency.exceeds(SLOW_LASTS, now, quality))
        .findFirst()
        .orElse(highest());
  }

  /** A change begins only if it would with every missing event a fast one. */
  Verdict judgeLatency(
      String kind, String name, Sample now, WindowQuality quality, ChangeList changes) {
    Latency told = telling(now, quality);
    return changes.judge(
        kind,
        name,
        told.usualUs(),
        (double) now.quantile.apply(told.q()).lower(),
        told.exceeds(SLOW_LASTS, now, quality),
        () -> latencies.stream().anyMatch(latency -> latency.mayLast(now, quality)),
        () -> isSettled() && latencies.stream().anyMatch(latency -> latency.begins(now, quality)));
  }

  /** One usual percentile. */
  final class Latency {
    private final double tail;
    private Average usual = Average.NONE;
    // The size of the windows behind it, weighted as they are in it.
    private Average sample = Average.NONE;

    private Latency(double tail) {
      this.tail = tail;
    }

    double q() {
      return 1 - tail;
    }

    float usualUs() {
      return usual.value();
    }

    /** About how many events are behind it. */
    float weight() {
      return usual.weight();
    }

    /** Whether the windows behind it were too small to say much about one of so many events. */
    boolean isOutgrownBy(long count) {
      return sample.value() < FEW_EVENTS && count > MANY_MORE * (double) sample.value();
    }

    /**
     * At most this share of ordinary events exceeds it. The events of a window that teaches nothing
     * are no fair sample, and say nothing about it.
     */
    double usualShare() {
      return windows == 0
          ? 1
          : Math.min(1, Chance.highestLikely(tail + 1 / sample.value(), usual.weight()));
    }

    private CountBounds countAbove(double times, Sample now) {
      return now.countAbove.apply((long) (times * usual.value()));
    }

    private boolean exceeds(double times, Sample now, WindowQuality quality) {
      return now.quantile.apply(q()).lower() > (long) (times * usual.value())
          && (!quality.mayLackEvents()
              || (double) countAbove(times, now).lower() > tail * withMissing(now, quality));
    }

    private boolean mayLast(Sample now, WindowQuality quality) {
      return highestShare((double) countAbove(SLOW_LASTS, now).upper(), now, quality) > tail;
    }

    /** In a small window, two or three unlucky events double the p99. */
    private boolean begins(Sample now, WindowQuality quality) {
      double count = withMissing(now, quality);
      long above = Math.max(0, countAbove(SLOW_LASTS, now).lower() - now.doubtful);
      return exceeds(SLOW_BEGINS, now, quality)
          && Chance.isTooManyOf((double) above, usualShare() * count, count);
    }

    private void forget() {
      usual = Average.NONE;
      sample = Average.NONE;
    }

    private void learn(Sample now) {
      double nowUs = (double) now.quantile.apply(q()).value();
      // The p99 of small windows errs low, so only a higher one shows a settled average to be
      // wrong. One that is too high for that is an incident, even if no single row shows it.
      if (isOutgrownBy(now.events)
          && (!isSettled() || (nowUs > usual.value() && !begins(now, WindowQuality.WHOLE)))) {
        forget();
      }
      double count = weightOf(now, nowUs, usual);
      // That of a small window scatters, and a cap within that would pull the average down.
      double noiseUs = 1 + usual.value() / Math.sqrt(tail * count);
      usual = isSettled() ? usual.plusCapped(nowUs, count, noiseUs) : usual.plus(nowUs, count);
      sample = sample.plus(count, count);
    }
  }

  /** {@code own} is a number of the holder's, which is stored within. */
  void writeTo(ByteSink out, long own) {
    out.unsigned(windows).signed(own);
    events.writeTo(out);
    failedShare.writeTo(out);
    for (Latency latency : latencies) {
      latency.usual.writeTo(out);
      latency.sample.writeTo(out);
    }
  }

  /** Returns the holder's number. */
  long readFrom(ByteSource in) {
    windows = (int) in.unsigned();
    long own = in.signed();
    events = Average.readFrom(in);
    failedShare = Average.readFrom(in);
    for (Latency latency : latencies) {
      latency.usual = Average.readFrom(in);
      latency.sample = Average.readFrom(in);
    }
    return own;
  }
}
