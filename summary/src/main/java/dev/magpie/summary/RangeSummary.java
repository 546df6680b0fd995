package dev.magpie.summary;

import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.counter.TopKeys;
import dev.magpie.summary.latency.LatencySettings;
import dev.magpie.summary.latency.LatencySummary;
import dev.magpie.summary.suspect.RangeLimits;
import dev.magpie.summary.tree.MergePlan;
import dev.magpie.summary.wire.Envelope;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/**
 * The counts and latencies of consecutive windows. Immutable.
 *
 * <p>Invariant: both summaries cover each event of those windows exactly once, apart from the
 * {@link #gaps}, and no other. It starts with one window's root; {@link #fold} and {@link
 * #interleave} keep it, as the only ways to combine ranges.
 *
 * <p>The summaries are held as bytes, a fifth of their size as objects, and are decoded only for
 * the merge or the question that needs them.
 */
public final class RangeSummary {
  /**
   * A window's root has spent all its rank slack, and a merge without slack cannot shrink. So each
   * fold of ranges is given this much more.
   */
  public static final double RANK_ERROR_PER_FOLD = 0.005;

  private static final int MAX_FOLDS = 64;

  /** Of all the parts of a fold. Beyond this, a summary is decoded a second time for its merge. */
  private static final int MAX_UNPACKED_BYTES = 8 << 20;

  // Version 1, that of 0.3, does not say which windows were cut short, or what was sampled or
  // failed. Version 2 has no late events, and is written for ranges that have no record of them.
  private static final Envelope ENVELOPE = new Envelope('R', 3, 1);
  private static final Envelope WITHOUT_LATE_EVENTS = new Envelope('R', 2);
  private static final Envelope LATENCIES = new Envelope('r', 1);

  /**
   * Windows, both ends included, that lack the same shards. With no shards, they lack a summary.
   *
   * @param lost they lack it because something that was stored is gone
   */
  public record Gap(long from, long to, ShardSet shards, boolean lost) {
    public Gap {
      if (lost && shards.size() > 0) {
        throw new IllegalArgumentException("a window is lost whole, or not at all");
      }
    }

    public Gap(long from, long to, ShardSet shards) {
      this(from, to, shards, false);
    }

    /** Whether the windows lack a summary, and not only some shards. */
    public boolean whole() {
      return shards.size() == 0;
    }

    Gap within(long first, long last) {
      return new Gap(Math.max(from, first), Math.min(to, last), shards, lost);
    }
  }

  /** Consecutive windows, both ends included. */
  public record Run(long from, long to) {}

  private final long from;
  private final long to;
  private final List<Gap> gaps;
  private final List<Run> cutShort;
  private final long events;
  private final long redated;
  private final long sampled;
  private final Failures failures;
  private final Doubts doubts;
  private final RangeLimits limits;
  private final LateEvents late;
  // The most folds between a window and this range.
  private final int folds;
  private final byte[] counters;
  private final byte[] latencies;

  private RangeSummary(
      long from,
      long to,
      List<Gap> gaps,
      List<Run> cutShort,
      long events,
      long redated,
      long sampled,
      Failures failures,
      Doubts doubts,
      RangeLimits limits,
      LateEvents late,
      int folds,
      byte[] counters,
      byte[] latencies) {
    this.from = from;
    this.to = to;
    this.gaps = gaps;
    this.cutShort = cutShort;
    this.events = events;
    this.redated = redated;
    this.sampled = sampled;
    this.failures = failures;
    this.doubts = doubts;
    this.limits = limits;
    this.late = late;
    this.folds = folds;
    this.counters = counters;
    this.latencies = latencies;
  }

  /** One window, whose answer is that of its root. */
  public static RangeSummary of(Contribution root, long redated) {
    long window = root.window();
    int[] missing =
        root.shards().missing(root.settings().shards()).stream().mapToInt(s -> s).toArray();
    List<Gap> gaps =
        missing.length == 0 ? List.of() : List.of(new Gap(window, window, ShardSet.of(missing)));
    return encode(
        window,
        window,
        gaps,
        List.of(),
        redated,
        0,
        Failures.NONE,
        Doubts.NONE,
        RangeLimits.NONE,
        LateEvents.NONE,
        0,
        root.counters(),
        root.latencies());
  }

  /** A window that was published without any of its shards. */
  public static RangeSummary withoutShards(FoldSettings settings, long window) {
    return empty(settings, new Gap(window, window, ShardSet.range(0, settings.shards())));
  }

  /** Stands in for a window whose summary was not kept. */
  public static RangeSummary unknown(FoldSettings settings, long window) {
    return empty(settings, new Gap(window, window, ShardSet.of()));
  }

  /** Stands in for a window whose summary, or the result that led to it, is lost. */
  public static RangeSummary lost(FoldSettings settings, long window) {
    return empty(settings, new Gap(window, window, ShardSet.of(), true));
  }

  /**
   * Folds each summary type through its own tree, with ranges in the place of shards.
   *
   * @throws IllegalArgumentException unless there are parts, and each begins with the window after
   *     the last of the one before. So no window can count twice, or be passed over in silence
   */
  public static RangeSummary fold(List<RangeSummary> parts, FoldSettings settings) {
    return fold(parts, RangeGaps.ofConsecutive(parts), settings);
  }

  private static RangeSummary fold(
      List<RangeSummary> parts, List<Gap> gaps, FoldSettings settings) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    long[] weights = parts.stream().mapToLong(part -> part.events).toArray();
    long unpackedBytes = MAX_UNPACKED_BYTES / parts.size();
    int below = parts.stream().mapToInt(part -> part.folds).max().orElseThrow();
    long from = parts.stream().mapToLong(part -> part.from).min().orElseThrow();
    long to = parts.stream().mapToLong(part -> part.to).max().orElseThrow();
    LateEvents late =
        parts.stream().anyMatch(RangeSummary::recordsLateEvents)
            ? LateEvents.sum(parts.stream().map(RangeSummary::lateEventsOfShards).toList())
                .ofRange(from, to)
            : LateEvents.NONE;
    return encode(
        from,
        to,
        gaps,
        union(parts.stream().flatMap(part -> part.cutShort.stream()).toList()),
        parts.stream().mapToLong(part -> part.redated).sum(),
        parts.stream().mapToLong(part -> part.sampled).sum(),
        Failures.sum(parts.stream().map(part -> part.failures).toList()),
        Doubts.sum(parts.stream().map(part -> part.doubts).toList()),
        RangeLimits.sum(parts.stream().map(part -> part.limits).toList()),
        late,
        below + 1,
        execute(
            settings.counterShape().plan(weights),
            parts,
            RangeSummary::counters,
            (inputs, share) -> CounterSummary.merge(alike(inputs), Contribution.MERGE_KEEP)),
        RegionLatencies.fold(
                parts.stream().map(part -> part.latencies(unpackedBytes)).toList(),
                settings.latencyShape().plan(weights),
                (inputs, share) ->
                    RegionLatencies.mergeWithin(inputs, rankErrorAfter(below + share)),
                Contribution.MAX_UNPACKED_BYTES)
            .root());
  }

  private static List<CounterSummary> alike(List<CounterSummary> counts) {
    return counts.stream().allMatch(each -> each.columns() == counts.get(0).columns())
        ? counts
        : counts.stream().map(CounterSummary::inOneColumn).toList();
  }

  /**
   * The same for a cluster with these settings, whichever cluster made it. If their columns differ,
   * a merchant that is not listed is bounded by the highest floor, and not by that of its column.
   */
  public RangeSummary fittedTo(FoldSettings settings) {
    CounterSummary counts = counters();
    if (counts.columns() == settings.columns()) {
      return this;
    }
    byte[] fitted = counts.inOneColumn().toBytes();
    return new RangeSummary(
        from, to, gaps, cutShort, events, redated, sampled, failures, doubts, limits, late, folds,
        fitted, latencies);
  }

  /**
   * As {@link #fold}, for parts in any order, which may also lie in each other's gaps.
   *
   * @throws IllegalArgumentException unless there are parts, no two have a summary of the same
   *     window, and each window between the first and the last lies in the range of one
   */
  public static RangeSummary interleave(List<RangeSummary> parts, FoldSettings settings) {
    return fold(parts, RangeGaps.ofInterleaved(parts), settings);
  }

  /**
   * The same for a range that ends before this window. The caller must know that none of the events
   * lies in the windows that are left out, since the summary cannot tell.
   */
  public RangeSummary withoutIdleWindowsFrom(long end) {
    if (end <= from) {
      throw new IllegalArgumentException("no window would be left of " + this);
    }
    long last = Math.min(to, end - 1);
    List<Run> marks = within(cutShort, from, last);
    return new RangeSummary(
        from,
        last,
        gaps.stream().filter(gap -> gap.from <= last).map(gap -> gap.within(from, last)).toList(),
        marks,
        events,
        redated,
        sampled,
        failures,
        marks.equals(cutShort) ? doubts : doubts.withBehind(Blame.NONE),
        limits,
        late,
        folds,
        counters,
        latencies);
  }

  /** Adds gaps that follow those in the list, and joins neighbours that lack the same. */
  public static void extend(List<Gap> gaps, List<Gap> later) {
    for (Gap gap : later) {
      Gap last = gaps.isEmpty() ? gap : gaps.get(gaps.size() - 1);
      if (last.to + 1 == gap.from && last.shards.equals(gap.shards) && last.lost == gap.lost) {
        gaps.set(gaps.size() - 1, new Gap(last.from, gap.to, gap.shards, gap.lost));
      } else {
        gaps.add(gap);
      }
    }
  }

  /** Adds runs that follow those in the list, and joins neighbours. */
  public static void extendRuns(List<Run> runs, List<Run> later) {
    for (Run run : later) {
      boolean follows = !runs.isEmpty() && runs.get(runs.size() - 1).to + 1 == run.from;
      runs.add(follows ? new Run(runs.remove(runs.size() - 1).from, run.to) : run);
    }
  }

  /** The parts of the runs that lie in {@code [from, to]}. */
  public static List<Run> within(List<Run> runs, long from, long to) {
    return runs.stream()
        .filter(run -> Math.max(run.from, from) <= Math.min(run.to, to))
        .map(run -> new Run(Math.max(run.from, from), Math.min(run.to, to)))
        .toList();
  }

  /** The windows of runs that are in any order and may overlap, in order and in the fewest runs. */
  public static List<Run> union(List<Run> runs) {
    List<Run> all = new ArrayList<>();
    for (Run run : runs.stream().sorted(Comparator.comparingLong(Run::from)).toList()) {
      Run last = all.isEmpty() ? null : all.get(all.size() - 1);
      if (last != null && run.from <= last.to + 1) {
        all.set(all.size() - 1, new Run(last.from, Math.max(last.to, run.to)));
      } else {
        all.add(run);
      }
    }
    return List.copyOf(all);
  }

  /** The same, with all its windows marked as closed before their events had come. */
  public RangeSummary asCutShort() {
    return asCutShort(Blame.NONE);
  }

  /** Likewise, if only these sources had events still to come. */
  public RangeSummary asCutShort(Blame behind) {
    Doubts blamed = doubts.withBehind(behind.count() == 0 ? behind : behind.ofCount(to + 1 - from));
    return new RangeSummary(
        from,
        to,
        gaps,
        List.of(new Run(from, to)),
        events,
        redated,
        sampled,
        failures,
        blamed,
        limits,
        late,
        folds,
        counters,
        latencies);
  }

  /** Those of {@link #cutShort} that may lack events of these sources. No source stands for all. */
  public List<Run> cutShortFor(Set<String> sources) {
    long windows = cutShort.stream().mapToLong(run -> run.to + 1 - run.from).sum();
    return !sources.isEmpty() && doubts.behind().clears(sources, windows) ? List.of() : cutShort;
  }

  /** Likewise, at most so many of their events are {@link #sampled}. */
  public long sampledFor(Set<String> sources) {
    return doubts.sampled().within(sampled, sources);
  }

  /** The same, with so many of its events noted as sampled spans, as failed, and as doubtful. */
  public RangeSummary withFlagged(long spans, Failures failed, Doubts doubted) {
    return new RangeSummary(
        from, to, gaps, cutShort, events, redated, spans, failed, doubted, limits, late, folds,
        counters, latencies);
  }

  /** The same, with the limits for slow events that its result states. */
  public RangeSummary withLimits(RangeLimits stated) {
    return new RangeSummary(
        from, to, gaps, cutShort, events, redated, sampled, failures, doubts, stated, late, folds,
        counters, latencies);
  }

  /** The same, with its one window's record of redated events. Format 10 cannot read that. */
  public RangeSummary withLateEvents(LateEvents recorded) {
    return new RangeSummary(
        from, to, gaps, cutShort, events, redated, sampled, failures, doubts, limits, recorded,
        folds, counters, latencies);
  }

  public boolean recordsLateEvents() {
    return late.horizon() > 0;
  }

  /** What a gap holds of them is unknown. */
  public LateEvents lateEvents() {
    return gaps.isEmpty()
        ? lateEventsOfShards()
        : LateEvents.sum(
            List.of(
                lateEventsOfShards(), LateEvents.unrecorded(WindowTally.NONE, gaps.get(0).from)));
  }

  /** Without a record, the totals still tell the size of a single window, and whether any came. */
  private LateEvents lateEventsOfShards() {
    return recordsLateEvents()
        ? late
        : LateEvents.unrecorded(
            from == to ? WindowTally.of(from, events - redated) : WindowTally.NONE,
            redated > 0 ? from : LateEvents.NO_WINDOW);
  }

  public RangeLimits limits() {
    return limits;
  }

  public long from() {
    return from;
  }

  /** The last window, which is included. */
  public long to() {
    return to;
  }

  /** In order, and disjoint. */
  public List<Gap> gaps() {
    return gaps;
  }

  /** In order, and disjoint. Unlike a gap's, the events that these windows have are covered. */
  public List<Run> cutShort() {
    return cutShort;
  }

  /** The exact number of events. */
  public long events() {
    return events;
  }

  public long redated() {
    return redated;
  }

  /** How many events each stand for an unknown number of requests. */
  public long sampled() {
    return sampled;
  }

  public Doubts doubts() {
    return doubts;
  }

  public Failures failures() {
    return failures;
  }

  /** The ε of the rank guarantee, for the regions that have kept their GK summaries. */
  public double rankError() {
    return rankErrorAfter(folds);
  }

  public TopKeys top(int k) {
    return counters().top(k);
  }

  /** Bounds any merchant's count, listed or not. The caller knows the merchant's column. */
  public KeyCount countOf(byte[] merchant, int column) {
    return counters().countOf(merchant, column);
  }

  /** The same for many merchants at once. */
  public List<KeyCount> countsOf(List<byte[]> merchants, ToIntFunction<byte[]> columnOf) {
    CounterSummary decoded = counters();
    return merchants.stream()
        .map(name -> decoded.countOf(name, columnOf.applyAsInt(name)))
        .toList();
  }

  public List<Answer.Region> regions(double... quantiles) {
    return latencies().answer(quantiles);
  }

  /**
   * Shows each region's summary in turn, by name, and returns that of all together. That takes one
   * more fold, and so {@link #RANK_ERROR_PER_FOLD} more than {@link #rankError}.
   */
  public LatencySummary visitRegions(BiConsumer<String, LatencySummary> visitor) {
    return latencies().visitAndMerge(visitor, rankErrorAfter(folds + 1));
  }

  public void forEachRegion(BiConsumer<String, LatencySummary> visitor) {
    latencies().forEach(visitor);
  }

  /** Whether every region has kept its GK summary. */
  public boolean hasAllRanks() {
    return latencies().allHaveRanks();
  }

  /** The same with histograms alone: far smaller, and with the value guarantee only. */
  public RangeSummary withoutRanks() {
    return new RangeSummary(
        from,
        to,
        gaps,
        cutShort,
        events,
        redated,
        sampled,
        failures,
        doubts,
        limits,
        late,
        folds,
        counters,
        LATENCIES.wrapMeasured(latencies().withoutRanks()::writeTo));
  }

  public byte[] toBytes() {
    return (recordsLateEvents() ? ENVELOPE : WITHOUT_LATE_EVENTS).wrapMeasured(this::writeTo);
  }

  /**
   * Reads what {@link #toBytes} wrote. Each summary's own invariants are checked when it is used.
   *
   * @throws dev.magpie.summary.wire.DamagedBytesException if the bytes are anything else
   */
  public static RangeSummary fromBytes(byte[] bytes) {
    return ENVELOPE.unwrapAny(bytes, RangeSummary::readFrom);
  }

  /** The number of regions with events. */
  public int regionCount() {
    return LATENCIES.peek(latencies).readCount("the number of regions", 1);
  }

  /** About what this holds on the heap. */
  public long heapBytes() {
    return 200L
        + failures.heapBytes()
        + doubts.heapBytes()
        + limits.heapBytes()
        + (recordsLateEvents() ? late.heapBytes() : 0)
        + counters.length
        + latencies.length
        + 128L * gaps.size()
        + 40L * cutShort.size();
  }

  @Override
  public String toString() {
    return "windows " + from + " to " + to + ", " + events + " events";
  }

  private static double rankErrorAfter(double folds) {
    return LatencySettings.DEFAULT.rankError() + folds * RANK_ERROR_PER_FOLD;
  }

  /** Decodes a leaf only for its step, so a chain holds two summaries however long it is. */
  private static <T> T execute(
      MergePlan plan,
      List<RangeSummary> parts,
      Function<RangeSummary, T> decode,
      MergePlan.Merge<T> merge) {
    return plan.execute(
            parts.stream().<Supplier<T>>map(part -> () -> decode.apply(part)).toList(),
            (inputs, share) -> {
              T merged = merge.apply(inputs.stream().map(Supplier::get).toList(), share);
              return () -> merged;
            })
        .get();
  }

  /** Stands in for windows that lack all their shards, or a summary. */
  public static RangeSummary empty(FoldSettings settings, Gap gap) {
    Contribution none = new ShardRecorder(settings, 0).seal(gap.from);
    return encode(
        gap.from,
        gap.to,
        List.of(gap),
        List.of(),
        0,
        0,
        Failures.NONE,
        Doubts.NONE,
        RangeLimits.NONE,
        LateEvents.NONE,
        0,
        none.counters(),
        none.latencies());
  }

  private static RangeSummary encode(
      long from,
      long to,
      List<Gap> gaps,
      List<Run> cutShort,
      long redated,
      long sampled,
      Failures failures,
      Doubts doubts,
      RangeLimits limits,
      LateEvents late,
      int folds,
      CounterSummary counters,
      RegionLatencies latencies) {
    if (counters.total() != latencies.events()) {
      throw new IllegalArgumentException("the counts and the latencies cover different events");
    }
    return new RangeSummary(
        from,
        to,
        gaps,
        cutShort,
        counters.total(),
        redated,
        sampled,
        failures,
        doubts,
        limits,
        late,
        folds,
        counters.toBytes(),
        LATENCIES.wrapMeasured(latencies::writeTo));
  }

  private CounterSummary counters() {
    CounterSummary decoded = CounterSummary.fromBytes(counters);
    WireReader.check(decoded.total() == events, "the counts cover other events");
    return decoded;
  }

  private RegionLatencies latencies() {
    return latencies(Contribution.MAX_UNPACKED_BYTES);
  }

  private RegionLatencies latencies(long maxUnpackedBytes) {
    RegionLatencies decoded =
        LATENCIES.unwrap(
            latencies,
            in ->
                RegionLatencies.readFrom(
                    in, found -> found.rankError() <= rankError(), maxUnpackedBytes));
    WireReader.check(decoded.events() == events, "the latencies cover other events");
    return decoded;
  }

  private void writeTo(WireWriter out) {
    out.writeSignedVarint(from);
    out.writeVarint(to - from);
    RangeGaps.writeGaps(out, gaps, from);
    RangeGaps.writeRuns(out, cutShort, from);
    out.writeVarint(events);
    out.writeVarint(redated);
    out.writeVarint(sampled);
    failures.writeTo(out);
    limits.writeTo(out);
    if (recordsLateEvents()) {
      late.writeTo(out);
    }
    out.writeVarint(folds);
    for (byte[] summary : List.of(counters, latencies)) {
      out.writeVarint(summary.length);
      out.writeBytes(summary, 0, summary.length);
    }
    doubts.writeTo(out);
  }

  private static RangeSummary readFrom(WireReader in, int version) {
    long from = in.readSignedVarint();
    long span = in.readLong("the range's length", 0, Integer.MAX_VALUE);
    long to = Math.addExact(from, span);
    List<Gap> gaps = RangeGaps.readGaps(in, from, span);
    List<Run> cutShort = version > 1 ? RangeGaps.readRuns(in, from, span) : List.of();
    long events = in.readLong("the number of events", 0, Long.MAX_VALUE);
    long redated = in.readLong("the number of redated events", 0, events);
    long sampled = version > 1 ? in.readLong("the number of sampled events", 0, events) : 0;
    Failures failures = version > 1 ? Failures.readFrom(in) : Failures.NONE;
    RangeLimits limits = version > 1 ? RangeLimits.readFrom(in) : RangeLimits.NONE;
    LateEvents late = version > 2 ? LateEvents.readFrom(in) : LateEvents.NONE;
    WireReader.check(version < 3 || late.horizon() > 0, "its late events have no horizon");
    int folds = in.readInt("the number of folds", 0, MAX_FOLDS);
    byte[] counters = in.readBytes(in.readCount("the counts' length", 1));
    byte[] latencies = in.readBytes(in.readCount("the latencies' length", 1));
    return new RangeSummary(
        from,
        to,
        gaps,
        cutShort,
        events,
        redated,
        sampled,
        failures,
        Doubts.readFrom(in),
        limits,
        late,
        folds,
        counters,
        latencies);
  }
}
