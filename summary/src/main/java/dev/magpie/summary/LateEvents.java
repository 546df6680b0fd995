package dev.magpie.summary;

import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The redated events that count in a range of windows, by their own window. Immutable.
 *
 * <p>Only events that came up to a day late are counted by window. So a window that lies a day
 * before the range's end has all of its late events within the range. It is then <em>settled</em>:
 * judged once, and forgotten. A range of any length thus holds at most three days of counts.
 *
 * @param horizon a day, in windows; 0 if none of the windows has recorded anything
 * @param onTime the events in their own window, for the range's windows that are not settled
 * @param late the late events of those windows, and of the day before the range
 * @param settled how many late events the settled windows have
 * @param settledShort the settled windows of whose events over 1% came late
 * @param named the merchants of some of the late events. Those of all the range's own windows stand
 *     under its first
 * @param tooLate the events that came over a day late
 * @param early the events that count before their own window, since their sender's clock is fast
 * @param firstUnrecorded the first window that may hold late events of which nothing is known, or
 *     {@link #NO_WINDOW}
 */
public record LateEvents(
    long horizon,
    WindowTally onTime,
    WindowTally late,
    long settled,
    List<Run> settledShort,
    SortedMap<Key, Long> named,
    Strays tooLate,
    Strays early,
    long firstUnrecorded) {
  public static final long NO_WINDOW = Long.MAX_VALUE;
  public static final LateEvents NONE = unrecorded(WindowTally.NONE, NO_WINDOW);

  /**
   * Stands for the own window of events that are dated over ten years off, as in microseconds. No
   * range has it, so they stretch no span of {@link Strays} over the ranges that people ask about.
   */
  public static final long NO_TIME = -(1L << 62);

  private static final long DAY_MS = 86_400_000;
  private static final int MAX_NAMED = 512;

  /** A merchant in its events' own window. */
  public record Key(long window, String merchant) implements Comparable<Key> {
    @Override
    public int compareTo(Key other) {
      return window == other.window
          ? merchant.compareTo(other.merchant)
          : Long.compare(window, other.window);
    }
  }

  /** So many events, whose own windows lie somewhere in {@code [from, to]}. */
  public record Strays(long events, long from, long to) {
    static final Strays NONE = new Strays(0, Long.MAX_VALUE, Long.MIN_VALUE);

    public boolean mayLieIn(long first, long last) {
      return from <= last && first <= to;
    }

    Strays plus(Strays other) {
      return new Strays(events + other.events, Math.min(from, other.from), Math.max(to, other.to));
    }

    private void writeTo(WireWriter out) {
      out.writeVarint(events);
      if (events > 0) {
        out.writeSignedVarint(from);
        out.writeSignedVarint(to);
      }
    }

    private static Strays readFrom(WireReader in) {
      long events = in.readLong("the number of stray events", 0, Long.MAX_VALUE);
      return events == 0 ? NONE : new Strays(events, in.readSignedVarint(), in.readSignedVarint());
    }
  }

  /** Takes the redated events of one window. Not thread-safe. */
  public static final class Recorder {
    private final long window;
    private final long horizon;
    private final WindowTally.Recorder late = new WindowTally.Recorder();
    private final SortedMap<Key, Long> named = new TreeMap<>();
    // Kept as it grows, since a group asks for it at each batch.
    private long namedBytes;
    private Strays tooLate = Strays.NONE;
    private Strays early = Strays.NONE;

    public Recorder(long window, long windowMs) {
      this.window = window;
      this.horizon = horizonOf(windowMs);
    }

    /** Returns whether it wants to be told the event's merchant, through {@link #name}. */
    public boolean add(long ownWindow) {
      if (isAbsurd(ownWindow, window, horizon)) {
        late.add(NO_TIME, 1);
      } else if (ownWindow > window) {
        early = early.plus(new Strays(1, ownWindow, ownWindow));
      } else if (ownWindow < window - horizon) {
        tooLate = tooLate.plus(new Strays(1, ownWindow, ownWindow));
      } else {
        late.add(ownWindow, 1);
        return named.size() < MAX_NAMED;
      }
      return false;
    }

    public void name(long ownWindow, String merchant) {
      Key key = new Key(ownWindow, merchant);
      namedBytes += named.merge(key, 1L, Long::sum) == 1 ? heapBytesOf(key) : 0;
    }

    public long heapBytes() {
      return late.heapBytes() + namedBytes;
    }

    /** Makes an empty recorder go on as the one would whose summary this is. */
    public void load(LateEvents soFar) {
      soFar.late.forEach(late::add);
      named.putAll(soFar.named);
      namedBytes = named.keySet().stream().mapToLong(LateEvents::heapBytesOf).sum();
      tooLate = soFar.tooLate;
      early = soFar.early;
    }

    public LateEvents summarize() {
      return new LateEvents(
          0,
          WindowTally.NONE,
          late.summarize(),
          0,
          List.of(),
          new TreeMap<>(named),
          tooLate,
          early,
          NO_WINDOW);
    }
  }

  /** An event that comes a day late counts at most so many windows after its own. */
  public static long horizonOf(long windowMs) {
    return DAY_MS / windowMs + 1;
  }

  /** See {@link #NO_TIME}. */
  public static boolean isAbsurd(long ownWindow, long window, long horizon) {
    return Math.abs(ownWindow - window) > 3653 * horizon;
  }

  /** Whether over 1% of a window's events came late. */
  public static boolean cutShort(long late, long onTime) {
    return late > onTime / 99;
  }

  /** The windows of which that is true, in order. */
  public static List<Run> cutShort(WindowTally late, WindowTally onTime) {
    List<Run> runs = new ArrayList<>();
    late.forEachOverOnePercentWith(
        onTime, (window, count) -> RangeSummary.extendRuns(runs, List.of(new Run(window, window))));
    return runs;
  }

  /** So many further late events leave each of these windows within 1%, wherever they belong. */
  public static long slackOf(WindowTally late, WindowTally onTime, Run windows) {
    LongSummaryStatistics punctual = new LongSummaryStatistics();
    LongSummaryStatistics tardy = new LongSummaryStatistics();
    onTime.forEach((window, count) -> punctual.accept(count));
    late.forEach((window, count) -> tardy.accept(count));
    boolean knowsAll = punctual.getCount() > windows.to() - windows.from();
    return knowsAll ? Math.max(0, punctual.getMin() / 99 - Math.max(0, tardy.getMax())) : 0;
  }

  static LateEvents unrecorded(WindowTally onTime, long first) {
    return new LateEvents(
        0,
        onTime,
        WindowTally.NONE,
        0,
        List.of(),
        Collections.emptySortedMap(),
        Strays.NONE,
        Strays.NONE,
        first);
  }

  /** The parts must have no event in common. */
  public static LateEvents sum(List<LateEvents> parts) {
    SortedMap<Key, Long> named = new TreeMap<>();
    parts.forEach(part -> part.named.forEach((key, count) -> named.merge(key, count, Long::sum)));
    return new LateEvents(
        parts.stream().mapToLong(LateEvents::horizon).max().orElse(0),
        WindowTally.sum(parts.stream().map(LateEvents::onTime).toList()),
        WindowTally.sum(parts.stream().map(LateEvents::late).toList()),
        parts.stream().mapToLong(LateEvents::settled).sum(),
        RangeSummary.union(parts.stream().flatMap(part -> part.settledShort.stream()).toList()),
        named,
        parts.stream().map(LateEvents::tooLate).reduce(Strays.NONE, Strays::plus),
        parts.stream().map(LateEvents::early).reduce(Strays.NONE, Strays::plus),
        parts.stream().mapToLong(LateEvents::firstUnrecorded).min().orElse(NO_WINDOW));
  }

  /**
   * Makes a window's record from the sum of its groups'. A group whose log is still in an earlier
   * format has redated more events than it has recorded.
   */
  public LateEvents ofWindow(long window, long windowMs, long events, long redated) {
    return new LateEvents(
        horizonOf(windowMs),
        WindowTally.of(window, events - redated),
        late,
        0,
        List.of(),
        largest(named, key -> key),
        tooLate,
        early,
        events() < redated ? window : NO_WINDOW);
  }

  /** Settles what it can, given that it is the sum of all windows of {@code [from, to]}. */
  LateEvents ofRange(long from, long to) {
    long open = Math.max(from, to - horizon + 1);
    WindowTally done = late.within(from, open - 1);
    List<Run> runs = new ArrayList<>(settledShort);
    runs.addAll(cutShort(done, onTime));
    return new LateEvents(
        horizon,
        onTime.within(open, to),
        late.within(Long.MIN_VALUE, from - 1).plus(late.within(open, to)),
        settled + done.total(),
        RangeSummary.union(runs),
        largest(named, key -> new Key(Math.min(key.window, from), key.merchant)),
        tooLate,
        early,
        firstUnrecorded);
  }

  private static SortedMap<Key, Long> largest(SortedMap<Key, Long> all, Function<Key, Key> merge) {
    SortedMap<Key, Long> merged = new TreeMap<>();
    all.forEach((key, count) -> merged.merge(merge.apply(key), count, Long::sum));
    SortedMap<Key, Long> kept = new TreeMap<>();
    merged.entrySet().stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .limit(MAX_NAMED)
        .forEach(entry -> kept.put(entry.getKey(), entry.getValue()));
    return kept;
  }

  /** Those of the merchants that stand under the windows {@code [from, to]}. */
  public static SortedMap<Key, Long> within(SortedMap<Key, Long> named, long from, long to) {
    return new TreeMap<>(named.subMap(new Key(from, ""), new Key(to + 1, "")));
  }

  /** For an answer that takes none of its redated events. */
  public LateEvents onlyOnTime() {
    return unrecorded(onTime, NO_WINDOW);
  }

  /** Only what it says of other windows than the range's, which begins with this one. */
  public LateEvents withoutOwnWindows(long from) {
    return new LateEvents(
        horizon,
        WindowTally.NONE,
        late.within(Long.MIN_VALUE, from - 1),
        0,
        List.of(),
        within(named, Long.MIN_VALUE, from - 1),
        tooLate,
        early,
        firstUnrecorded);
  }

  /**
   * Whether it may hold late events of the windows {@code [from, to]} that it does not count.
   * Windows without a record are passed over if they lie after {@code last}.
   */
  public boolean mayHide(long from, long to, long last) {
    return firstUnrecorded <= last || tooLate.mayLieIn(from, to);
  }

  /** How many redated events it has recorded. */
  public long events() {
    return late.total() + settled + tooLate.events + early.events;
  }

  public long heapBytes() {
    long namedBytes = named.keySet().stream().mapToLong(LateEvents::heapBytesOf).sum();
    return onTime.heapBytes() + late.heapBytes() + 40L * settledShort.size() + namedBytes;
  }

  private static long heapBytesOf(Key key) {
    return 150 + 2L * key.merchant.length();
  }

  public void writeTo(WireWriter out) {
    out.writeVarint(horizon);
    onTime.writeTo(out);
    late.writeTo(out);
    out.writeVarint(settled);
    out.writeVarint(settledShort.size());
    for (Run run : settledShort) {
      out.writeSignedVarint(run.from());
      out.writeVarint(run.to() - run.from());
    }
    out.writeVarint(named.size());
    named.forEach(
        (key, count) -> {
          out.writeSignedVarint(key.window);
          out.writeString(key.merchant);
          out.writeVarint(count);
        });
    tooLate.writeTo(out);
    early.writeTo(out);
    out.writeVarint(firstUnrecorded == NO_WINDOW ? 0 : 1);
    if (firstUnrecorded != NO_WINDOW) {
      out.writeSignedVarint(firstUnrecorded);
    }
  }

  public static LateEvents readFrom(WireReader in) {
    long horizon = in.readLong("a day's windows", 0, DAY_MS + 1);
    WindowTally onTime = WindowTally.readFrom(in);
    WindowTally late = WindowTally.readFrom(in);
    long settled = in.readLong("the number of settled events", 0, Long.MAX_VALUE);
    List<Run> runs = new ArrayList<>();
    for (int left = in.readCount("the number of short runs", 2); left > 0; left--) {
      long from = in.readSignedVarint();
      runs.add(new Run(from, from + in.readLong("a run's length", 0, Integer.MAX_VALUE)));
    }
    SortedMap<Key, Long> named = new TreeMap<>();
    for (int left = in.readCount("the number of late merchants", 3); left > 0; left--) {
      named.put(
          new Key(in.readSignedVarint(), in.readString()),
          in.readLong("a merchant's late events", 1, Long.MAX_VALUE));
    }

    return new LateEvents(
        horizon,
        onTime,
        late,
        settled,
        List.copyOf(runs),
        named,
        Strays.readFrom(in),
        Strays.readFrom(in),
        in.readInt("whether a window is unrecorded", 0, 1) == 0
            ? NO_WINDOW
            : in.readSignedVarint());
  }
}
