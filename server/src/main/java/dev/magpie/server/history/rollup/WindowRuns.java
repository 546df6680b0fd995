package dev.magpie.server.history.rollup;

import dev.magpie.protocol.Lacks;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.summary.LateEvents;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.ShardSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The windows that were asked for, {@code [from, end)}, cut into runs, of which any may be empty:
 * before the cluster's first, expired, kept, expired again, and not yet published.
 *
 * @param hole expired windows among the kept ones. The range ends within their hour, so the history
 *     is of no use for them
 * @param needsHistory some of those that are kept are so only as whole hours. Only then can the
 *     range end within an hour whose windows have expired
 */
public record WindowRuns(
    long from,
    long expiredFrom,
    long keptFrom,
    long keptEnd,
    long publishedEnd,
    long end,
    boolean needsHistory,
    @Nullable Run hole) {
  public static WindowRuns of(long from, long to, long firstWindow, long oldestKept, long latest) {
    long end = to + 1;
    long expiredFrom = clamp(firstWindow, from, end);
    long keptFrom = clamp(oldestKept, expiredFrom, end);
    long keptEnd = clamp(latest + 1, keptFrom, end);
    return new WindowRuns(from, expiredFrom, keptFrom, keptEnd, keptEnd, end, false, null);
  }

  /** Also keeps the whole hours from this window on. */
  WindowRuns withHistory(Hours hours, long oldest) {
    long hoursFrom = hours.startOf(hours.firstFrom(Math.max(expiredFrom, oldest)));
    long hoursEnd = hours.startOf(hours.hourOf(keptEnd));
    boolean hasHole = hoursEnd < keptFrom && keptFrom < keptEnd;
    return hoursFrom >= Math.min(keptFrom, hoursEnd)
        ? this
        : new WindowRuns(
            from,
            expiredFrom,
            hoursFrom,
            hoursEnd < keptFrom && !hasHole ? hoursEnd : keptEnd,
            publishedEnd,
            end,
            true,
            hasHole ? new Run(hoursEnd, keptFrom - 1) : null);
  }

  /** Refuses a window so far out that its time could overflow. */
  public static void checkStart(long from, Layout layout) {
    long farthest = Long.MAX_VALUE / 2 / layout.windowMs();
    if (from < -farthest || from > farthest) {
      throw Refusal.invalid("from", "is not a window of any possible time");
    }
  }

  public long to() {
    return end - 1;
  }

  /** The runs of windows that have expired, in order. */
  Stream<Run> expired() {
    return missing(
            hole == null ? List.of() : List.of(new Gap(hole.from(), hole.to(), ShardSet.of())))
        .stream()
        .filter(run -> run.reason().equals(Missing.EXPIRED))
        .map(run -> new Run(run.from(), run.to()));
  }

  /** The same as gaps. */
  List<Gap> expiredGaps() {
    return expired().map(run -> new Gap(run.from(), run.to(), ShardSet.of())).toList();
  }

  /** Or {@link LateEvents#NO_WINDOW}. */
  public long firstExpired() {
    return expired().mapToLong(Run::from).findFirst().orElse(LateEvents.NO_WINDOW);
  }

  List<Block> blocks(long firstWindow, int maxLevel) {
    return Block.cover(keptFrom - firstWindow, keptEnd - firstWindow, maxLevel);
  }

  /** The parts of which a rollup is folded. */
  List<? extends FixedRange> parts(Hours hours) {
    return parts(
        hours, needsHistory, needsHistory ? Period.MAX_LEVEL : Block.MAX_LEVEL, any -> keptEnd);
  }

  /**
   * The cluster's own windows as periods or as blocks, of at most this level. Restored ones come
   * before them, and each of those parts ends where the function says, given its first window.
   */
  List<FixedRange> parts(Hours hours, boolean byHours, int maxLevel, LongUnaryOperator endFrom) {
    long first = hours.firstWindow();
    if (hole != null) {
      List<FixedRange> parts =
          keeping(keptFrom, hole.from()).parts(hours, byHours, maxLevel, endFrom);
      parts.add(new ExpiredRange(hole.from() - first, hole.to() + 1 - first));
      parts.addAll(keeping(hole.to() + 1, keptEnd).parts(hours, byHours, maxLevel, endFrom));
      return parts;
    }
    long ownFrom = clamp(first, keptFrom, keptEnd);
    List<FixedRange> parts =
        new ArrayList<>(
            RestoredRange.cut(
                keptFrom - first,
                ownFrom - first,
                start -> endFrom.applyAsLong(first + start) - first));
    if (ownFrom < keptEnd) {
      WindowRuns own = keeping(ownFrom, keptEnd);
      parts.addAll(byHours ? own.periods(hours, maxLevel) : own.blocks(first, maxLevel));
    }
    return parts;
  }

  /** The windows that are kept, as one run or as the two around the hole. */
  List<WindowRuns> keptRuns() {
    return hole == null
        ? List.of(this)
        : List.of(keeping(keptFrom, hole.from()), keeping(hole.to() + 1, keptEnd));
  }

  /** As if no summary had expired. */
  WindowRuns published() {
    return keeping(expiredFrom, publishedEnd);
  }

  WindowRuns keeping(long start, long below) {
    return new WindowRuns(from, expiredFrom, start, below, publishedEnd, end, needsHistory, null);
  }

  /** Periods for the whole hours, and blocks for the windows before and after those. */
  List<FixedRange> periods(Hours hours, int maxLevel) {
    long first = hours.firstWindow();
    long firstHour = hours.firstFrom(keptFrom);
    long endHour = hours.hourOf(keptEnd);
    long headEnd = clamp(hours.startOf(firstHour), keptFrom, keptEnd);
    long tailFrom = clamp(hours.startOf(endHour), headEnd, keptEnd);
    List<FixedRange> parts =
        new ArrayList<>(Block.cover(keptFrom - first, headEnd - first, Block.MAX_LEVEL));
    parts.addAll(Period.cover(hours, firstHour, endHour, maxLevel));
    parts.addAll(Block.cover(tailFrom - first, keptEnd - first, Block.MAX_LEVEL));
    return parts;
  }

  /** All that an answer lacks, given the gaps in the windows that are kept. */
  public List<Missing> missing(List<Gap> gaps) {
    List<Missing> missing = new ArrayList<>();
    missing.add(new Missing(from, expiredFrom - 1, Missing.BEFORE_FIRST, List.of()));
    missing.add(new Missing(expiredFrom, keptFrom - 1, Missing.EXPIRED, List.of()));
    for (Gap gap : gaps) {
      List<Integer> shards = gap.shards().stream().boxed().toList();
      long rest = gap.from();
      if (hole != null && gap.from() <= hole.from() && hole.to() <= gap.to()) {
        missing.add(new Missing(rest, hole.from() - 1, reasonOf(gap), shards));
        missing.add(new Missing(hole.from(), hole.to(), Missing.EXPIRED, List.of()));
        rest = hole.to() + 1;
      }
      missing.add(new Missing(rest, gap.to(), reasonOf(gap), shards));
    }
    missing.add(new Missing(keptEnd, publishedEnd - 1, Missing.EXPIRED, List.of()));
    missing.add(new Missing(publishedEnd, to(), Missing.NOT_PUBLISHED, List.of()));
    return missing.stream().filter(run -> run.from() <= run.to()).toList();
  }

  public static String reasonOf(Gap gap) {
    if (gap.lost()) {
      return Missing.LOST;
    }
    return gap.shards().size() == 0 ? Missing.NOT_STORED : Missing.SHARDS;
  }

  public static List<Windows> windowsOf(List<Run> runs) {
    return runs.stream().map(run -> new Windows(run.from(), run.to())).toList();
  }

  /** About what those lists hold on the heap. */
  static long bytesOf(Lacks lacks) {
    return lacks.missing().stream().mapToLong(run -> 80 + 20L * run.shards().size()).sum()
        + 40L * (lacks.cutShort().size() + lacks.lateHiddenIn().size());
  }

  private static long clamp(long value, long least, long most) {
    return Math.max(least, Math.min(most, value));
  }
}
