package dev.magpie.server.result.baseline;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Change;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Region;
import dev.magpie.server.group.window.SlowLimits.Step;
import dev.magpie.server.result.baseline.ChangeList.Verdict;
import dev.magpie.server.result.baseline.UsualTraffic.Sample;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Doubts;
import dev.magpie.summary.latency.Percentile;
import dev.magpie.summary.suspect.Outcomes.Kind;
import org.jspecify.annotations.Nullable;

/** One region's usual traffic, and the limit for its slow events. */
final class RegionBaseline {
  /** The share of events above the p99. */
  static final double TAIL = 0.01;

  private static final int P99 = WindowResult.QUANTILES.indexOf(0.99);

  /** A limit stays while it is this near the usual p99, so a group that misses news seldom errs. */
  private static final double LIMIT_SLACK = 0.05;

  /** A limit's usual share is stated anew once it is too high by this factor. */
  private static final double SHARE_SLACK = 1.1;

  /** No name can triple such a share, so its limit would excuse every suspect. */
  private static final double USELESS_SHARE = 1.0 / 3;

  private final UsualTraffic usual = new UsualTraffic(TAIL);
  private final UsualTraffic.Latency p99 = usual.highest();
  private long lastSeen;

  /** Every window after this one taught, and had no events of the region. See {@link #skip}. */
  long lastSeen() {
    return lastSeen;
  }

  /** The windows {@code [from, end)} taught nothing, so they are no part of a silence. */
  void skip(long from, long end) {
    lastSeen = Math.min(lastSeen, from - 1) + end - from;
  }

  /** Judges a window that lacks no events, and has none of the region. */
  void observeSilence(String name, boolean teaches, ChangeList changes) {
    Verdict silent =
        changes.judge(
            Change.REGION_SILENT,
            name,
            usual.events().value(),
            0,
            true,
            () -> true,
            usual::isMissed);
    if (silent == Verdict.USUAL && teaches) {
      usual.learnSilence();
    }
  }

  /** Judges a window, and learns from it as far as it teaches and is usual. */
  void observe(
      Region region, Contribution root, Doubts doubts, WindowQuality quality, ChangeList changes) {
    String name = region.region();
    WindowResult.Percentile now = region.percentiles().get(P99);
    Sample sample =
        new Sample(
            region.events(),
            region.failedEvents(),
            region.doubtfulEvents(),
            doubts.among(Kind.FAILED).inRegion(name),
            q -> new Percentile(now.valueUs(), now.lowerUs(), now.upperUs()),
            root.latenciesOf(name)::countAbove);
    Verdict failing = usual.judgeFailures(Change.REGION_FAILING, name, sample, quality, changes);
    Verdict slow = usual.judgeLatency(Change.REGION_SLOW, name, sample, quality, changes);
    lastSeen = root.window();
    if (quality.teaches()) {
      usual.learn(sample, failing, slow);
    } else {
      usual.learnFromPart(sample);
    }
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
    if (!usual.isSettled() || last == null) {
      return learntLimit(last, fromWindow);
    }
    boolean mayLend =
        now != null
            && p99.isOutgrownBy(now.events())
            && (!teaches || p99.usualShare() > USELESS_SHARE);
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
    long usualUs = Math.round((double) p99.usualUs());
    float share = (float) p99.usualShare();
    if (last == null || Math.abs(last.slowUs() - usualUs) > LIMIT_SLACK * (double) usualUs) {
      return new Step(fromWindow, usualUs, share);
    }
    return last.usualShare() > SHARE_SLACK * share
        ? new Step(fromWindow, last.slowUs(), share)
        : null;
  }

  void writeTo(ByteSink out) {
    usual.writeTo(out, lastSeen);
  }

  static RegionBaseline readFrom(ByteSource in) {
    RegionBaseline region = new RegionBaseline();
    region.lastSeen = region.usual.readFrom(in);
    return region;
  }
}
