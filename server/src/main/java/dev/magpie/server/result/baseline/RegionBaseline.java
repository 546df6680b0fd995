package dev.magpie.server.result.baseline;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Region;
import dev.magpie.server.group.window.SlowLimits.Step;
import dev.magpie.server.result.baseline.ChangeList.Verdict;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One region's usual traffic, p99 and share of failures. */
final class RegionBaseline {
  /** The share of events above the p99. */
  static final double TAIL = 0.01;

  private static final int P99 = WindowResult.QUANTILES.indexOf(0.99);

  // Multiples of the usual p99.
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

  /** A limit stays while it is this near the usual p99, so a group that misses news seldom errs. */
  private static final double LIMIT_SLACK = 0.05;

  /** A limit's usual share is stated anew once it is too high by this factor. */
  private static final double SHARE_SLACK = 1.1;

  /** No name can triple such a share, so its limit would excuse every suspect. */
  private static final double USELESS_SHARE = 1.0 / 3;

  private int windows;
  private long lastSeen;
  private Average events = Average.NONE;
  private Average failedShare = Average.NONE;
  private Average p99 = Average.NONE;
  // The size of the windows behind the p99, weighted as they are in it.
  private Average sample = Average.NONE;

  /** Whether the windows behind the p99 were too small to say much about one of so many events. */
  private boolean isOutgrownBy(long count) {
    return sample.value() < FEW_EVENTS && count > MANY_MORE * (double) sample.value();
  }

  /** Every window after this one taught, and had no events of the region. See {@link #skip}. */
  long lastSeen() {
    return lastSeen;
  }

  /** The windows {@code [from, end)} taught nothing, so they are no part of a silence. */
  void skip(long from, long end) {
    lastSeen = Math.min(lastSeen, from - 1) + end - from;
  }

  /**
   * Windows that teach nothing give a region its limit until it has had one that teaches. A first
   * one that had far fewer events does not count.
   */
  private void observePart(Region region) {
    if (!isSettled() && isOutgrownBy(region.events())) {
      windows = 0;
    }
    if (windows == 0) {
      learnLatency(region);
    }
  }

  /** Judges a window that lacks no events, and has none of the region. */
  void observeSilence(String name, boolean teaches, ChangeList changes) {
    Verdict silent =
        changes.judge(
            Change.REGION_SILENT,
            name,
            events.value(),
            0,
            true,
            () -> true,
            () -> isSettled() && Chance.isTooFew(0, events.value()));
    if (silent == Verdict.USUAL && teaches) {
      events = events.plus(0, 1);
    }
  }

  /** Judges a window, and learns from it as far as it teaches and is usual. */
  void observe(
      Region region, Contribution root, Doubts doubts, WindowQuality quality, ChangeList changes) {
    long doubtfulFailures = doubts.among(Kind.FAILED).inRegion(region.region());
    Verdict failing = judgeFailures(region, doubtfulFailures, quality, changes);
    Verdict slow = judgeLatency(region, root.latenciesOf(region.region()), quality, changes);
    lastSeen = root.window();
    if (!quality.teaches()) {
      observePart(region);
      return;
    }
    double count = (double) region.events();
    if (failing != Verdict.CHANGED) {
      learnFailures(region, failing == Verdict.ACCEPTED ? Average.NONE : failedShare);
    }
    if (slow == Verdict.ACCEPTED || windows == 0) {
      forgetLatency();
    }
    // Requests that fail may do so far faster than usual.
    if (slow == Verdict.ACCEPTED || (slow == Verdict.USUAL && failing != Verdict.CHANGED)) {
      learnLatency(region);
    }
    // The first window had traffic for only a part of its time.
    events = (windows == 1 ? Average.NONE : events).plus(count, 1);
    windows = Math.min(windows + 1, ChangeList.MIN_WINDOWS);
  }

  /** For how many events a window with this figure counts in that average. */
  private double weightOf(Region region, double now, Average average) {
    double count = (double) region.events();
    return isSettled() && now * FAR_BELOW < average.value()
        ? Math.min(count, Math.max(1, MAX_WEIGHT * average.weight() / events.weight()))
        : count;
  }

  private void learnFailures(Region region, Average before) {
    double share = (double) region.failedEvents() / region.events();
    double count = weightOf(region, share, before);
    failedShare = before.plusShare(share * count, count);
  }

  private void forgetLatency() {
    p99 = Average.NONE;
    sample = Average.NONE;
  }

  private void learnLatency(Region region) {
    double nowUs = (double) region.percentiles().get(P99).valueUs();
    // The p99 of small windows errs low, so only a higher one shows a settled average to be wrong.
    if (isOutgrownBy(region.events()) && (!isSettled() || nowUs > p99.value())) {
      forgetLatency();
    }
    double count = weightOf(region, nowUs, p99);
    p99 = isSettled() ? p99.plusCapped(nowUs, count, noiseUs(count)) : p99.plus(nowUs, count);
    sample = sample.plus(count, count);
  }

  /** The p99 of a small window scatters, and a cap within that would pull the average down. */
  private double noiseUs(double count) {
    return 1 + p99.value() / Math.sqrt(TAIL * count);
  }

  /** The region's events, if a window that may lack some had its usual number. */
  private double withMissing(Region region, WindowQuality quality) {
    return Math.max((double) region.events(), quality.mayLackEvents() ? events.value() : 0);
  }

  /** The share of bad events in the window's own time, if all that are missing are bad too. */
  private double highestShare(double bad, Region region, WindowQuality quality) {
    double missing = quality.missingFrom((double) region.events(), events.value());
    double all = quality.ownAmong((double) region.events()) + missing;
    return all == 0 ? 1 : (bad + missing) / all;
  }

  /** A change begins only if it would with every missing event a success. */
  private Verdict judgeFailures(
      Region region, long doubtful, WindowQuality quality, ChangeList changes) {
    double usual = failedShare.value();
    double count = withMissing(region, quality);
    double failed = (double) (region.failedEvents() - doubtful);
    double share = failed / count;
    double lasting = Math.max(FAILING_LASTS * usual, usual + FAILING_EXCESS / 2);
    return changes.judge(
        Change.REGION_FAILING,
        region.region(),
        usual,
        failed / (double) region.events(),
        share >= lasting,
        () -> highestShare(failed, region, quality) >= lasting,
        () ->
            isSettled()
                && failed >= SuspectSummary.MIN_BAD_EVENTS
                && share >= Math.max(FAILING_BEGINS * usual, usual + FAILING_EXCESS)
                && failedShare.rulesOut(share)
                && Chance.isTooMany(
                    failed, count * Chance.highestLikely(usual, failedShare.weight())));
  }

  /** A change begins only if it would with every missing event a fast one. */
  private Verdict judgeLatency(
      Region region, LatencySummary latencies, WindowQuality quality, ChangeList changes) {
    long nowUs = region.percentiles().get(P99).lowerUs();
    double count = withMissing(region, quality);
    long beginsUs = (long) (SLOW_BEGINS * p99.value());
    long lastsUs = (long) (SLOW_LASTS * p99.value());
    LongPredicate p99Exceeds =
        barUs ->
            nowUs > barUs
                && (!quality.mayLackEvents()
                    || (double) latencies.countAbove(barUs).lower() > TAIL * count);
    // In a small window, two or three unlucky events double the p99.
    BooleanSupplier isTailTooHeavy =
        () -> {
          long above = latencies.countAbove(lastsUs).lower() - region.doubtfulEvents();
          return Chance.isTooMany((double) Math.max(0, above), usualShare() * count);
        };
    return changes.judge(
        Change.REGION_SLOW,
        region.region(),
        p99.value(),
        (double) nowUs,
        p99Exceeds.test(lastsUs),
        () -> highestShare((double) latencies.countAbove(lastsUs).upper(), region, quality) > TAIL,
        () -> isSettled() && p99Exceeds.test(beginsUs) && isTailTooHeavy.getAsBoolean());
  }

  /**
   * At most this share of ordinary events exceeds the learnt p99. The events of a window that
   * teaches nothing are no fair sample, and say nothing about it.
   */
  private double usualShare() {
    return windows == 0
        ? 1
        : Math.min(1, Chance.highestLikely(TAIL + 1 / sample.value(), p99.weight()));
  }

  private boolean isSettled() {
    return windows >= ChangeList.MIN_WINDOWS;
  }

  /**
   * The limit from this window on, or null if the last one is still good. A window that teaches a
   * settled region nothing still lends it a limit, if the learnt one is of no use for so many more
   * events. Such a limit claims no usual share.
   */
  @Nullable Step nextLimit(
      @Nullable Step last,
      long fromWindow,
      @Nullable Region now,
      Contribution root,
      boolean teaches) {
    if (!isSettled() || last == null) {
      return learntLimit(last, fromWindow);
    }
    boolean mayLend =
        now != null && isOutgrownBy(now.events()) && (!teaches || usualShare() > USELESS_SHARE);
    if (now != null && mayLend && isUseless(last, now, root)) {
      return new Step(fromWindow, now.percentiles().get(P99).valueUs(), 1);
    }
    return last.usualShare() >= 1 && (mayLend || !teaches) ? null : learntLimit(last, fromWindow);
  }

  private static boolean isUseless(Step limit, Region region, Contribution root) {
    return (double) root.latenciesOf(region.region()).countAbove(limit.slowUs()).lower()
        > USELESS_SHARE * (double) region.events();
  }

  private @Nullable Step learntLimit(@Nullable Step last, long fromWindow) {
    long usualUs = Math.round((double) p99.value());
    float share = (float) usualShare();
    if (last == null || Math.abs(last.slowUs() - usualUs) > LIMIT_SLACK * (double) usualUs) {
      return new Step(fromWindow, usualUs, share);
    }
    return last.usualShare() > SHARE_SLACK * share
        ? new Step(fromWindow, last.slowUs(), share)
        : null;
  }

  void writeTo(ByteSink out) {
    out.unsigned(windows).signed(lastSeen);
    events.writeTo(out);
    failedShare.writeTo(out);
    p99.writeTo(out);
    sample.writeTo(out);
  }

  static RegionBaseline readFrom(ByteSource in) {
    RegionBaseline region = new RegionBaseline();
    region.windows = (int) in.unsigned();
    region.lastSeen = in.signed();
    region.events = Average.readFrom(in);
    region.failedShare = Average.readFrom(in);
    region.p99 = Average.readFrom(in);
    region.sample = Average.readFrom(in);
    return region;
  }
}
