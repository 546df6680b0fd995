package dev.magpie.summary.suspect;

import static dev.magpie.summary.suspect.SuspectSummary.KEEP;

import dev.magpie.summary.counter.CountQueue;
import dev.magpie.summary.counter.CounterTable;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SourceSummary.Line;
import dev.magpie.summary.suspect.SuspectSummary.Limits;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts the slow and the failed events of one window in one group. The same calls in the same
 * order give the same summary. Not thread-safe.
 */
public final class SuspectRecorder {
  /** What {@link #limitOf} gives before a region's first event. Every latency exceeds it. */
  public static final long UNSET = -1;

  /** Sources that come later in the window are counted together, and cannot be named by it. */
  static final int MAX_SOURCES = 1 << 15;

  /** An entry of a hash map, even among colliding hash codes. */
  private static final int MAP_ENTRY_BYTES = 56 + 11;

  /** A source's sum, and a line whose two bounds are one object. */
  private static final int EXACT_LINE_BYTES = 40 + 4 + 32 + 40;

  /**
   * What a region adds to the recorder and its summary, which share the caller's copy of its name.
   */
  public static final long REGION_BYTES = MAP_ENTRY_BYTES + Limits.BYTES;

  /** The most that a source adds to {@link #sourceBytes}. */
  public static final long MAX_SOURCE_BYTES = bytesOfSource(CounterTable.MAX_KEY_BYTES);

  /** What they take without any events, and with the first growth of the tables. */
  public static final int EMPTY_BYTES = 3000;

  /** A merchant in the summary, without its name. */
  private static final int LISTED_BYTES = 72;

  private static final long MAX_LIST_BYTES =
      (long) KEEP * (LISTED_BYTES + CounterTable.MAX_KEY_BYTES);
  private static final long MAX_TABLE_BYTES = newTable().maxMemoryBytes();

  /** The most that the merchants of one kind take in the recorder and its summary. */
  public static final long MAX_MERCHANT_BYTES = MAX_TABLE_BYTES + MAX_LIST_BYTES;

  /** Changed in place, since a new object for each batch would keep the collector busy. */
  private static final class Sum {
    private final boolean whole;
    private long events;
    private long slow;
    private long failed;

    Sum(boolean whole, Outcomes first) {
      this.whole = whole;
      add(first);
    }

    void add(Outcomes more) {
      events += more.events();
      slow += more.slow();
      failed += more.failed();
    }

    Line asLine(String source) {
      Outcomes all = new Outcomes(events, slow, failed);
      return new Line(source, whole, all, all);
    }
  }

  private final CounterTable slowMerchants = newTable();
  private final CounterTable failedMerchants = newTable();
  private final Map<String, Sum> sources = new HashMap<>();
  private final Map<String, Limits> limits = new HashMap<>();
  private Outcomes beyondLimit = Outcomes.NONE;
  private long sourceBytes;

  private static CounterTable newTable() {
    return new CounterTable(CounterTable.DEFAULT_CAPACITY);
  }

  /** An event of the region is slow if it took more microseconds than this. */
  public long limitOf(String region) {
    Limits known = limits.get(region);
    return known == null ? UNSET : known.lowest();
  }

  /** To be called at a region's first event, and only then. */
  public void setLimit(String region, long slowUs) {
    if (slowUs < 0 || limits.put(region, new Limits(slowUs, slowUs)) != null) {
      throw new IllegalStateException("cannot give " + region + " the limit " + slowUs);
    }
  }

  /** Counts one bad event for its merchant. */
  public void addMerchant(Kind kind, byte[] name, int offset, int length) {
    tableOf(kind).add(name, offset, length);
  }

  /** For many such events. It must be released before anything else is asked of this recorder. */
  public CountQueue newCountQueue(Kind kind) {
    return new CountQueue(tableOf(kind));
  }

  /**
   * Counts events for their source, be they bad or not.
   *
   * @param whole whether no other group can have events of this source
   * @return false only if the source has been counted before
   */
  public boolean addSource(String source, boolean whole, Outcomes outcomes) {
    Sum known = sources.get(source);
    if (known != null) {
      known.add(outcomes);
    } else if (sources.size() < MAX_SOURCES) {
      sourceBytes += bytesOfSource(source.length());
      sources.put(source, new Sum(whole, outcomes));
    } else if (!whole) {
      beyondLimit = beyondLimit.plus(outcomes);
    }
    return known == null;
  }

  /** Changes nothing. */
  public SuspectSummary summarize() {
    List<Line> lines = new ArrayList<>(sources.size());
    sources.forEach((source, sum) -> lines.add(sum.asLine(source)));
    return new SuspectSummary(
        slowMerchants.summarize(0, 1, KEEP),
        failedMerchants.summarize(0, 1, KEEP),
        SourceSummary.cut(lines, beyondLimit),
        new TreeMap<>(limits));
  }

  /** Writes all its state but the regions' limits, which their caller knows. */
  public void writeTo(WireWriter out) {
    slowMerchants.writeTo(out);
    failedMerchants.writeTo(out);
    beyondLimit.writeTo(out);
    out.writeVarint(sources.size());
    sources.forEach(
        (source, sum) -> {
          out.writeString(source);
          out.writeFlag(sum.whole);
          new Outcomes(sum.events, sum.slow, sum.failed).writeTo(out);
        });
  }

  /** Makes an empty recorder go on exactly as the one would that wrote this. */
  public void load(WireReader in) {
    slowMerchants.load(in);
    failedMerchants.load(in);
    beyondLimit = Outcomes.readFrom(in);
    for (int left = in.readInt("the number of sources", 0, MAX_SOURCES); left > 0; left--) {
      addSource(in.readString(), in.readFlag(), Outcomes.readFrom(in));
    }
  }

  /** What the sources take in the recorder and its summary. */
  public long sourceBytes() {
    return sourceBytes;
  }

  private static long bytesOfSource(int nameLength) {
    return MAP_ENTRY_BYTES + EXACT_LINE_BYTES + Names.heapBytes(nameLength);
  }

  /** The most that so many merchants add to {@link #reservedMerchantBytes} of one kind. */
  public static long bytesForMerchants(long merchants, long nameBytes) {
    return CounterTable.bytesForKeys(merchants, nameBytes) + LISTED_BYTES * merchants + nameBytes;
  }

  /** An upper bound on what the merchants of one kind take in the recorder and its summary. */
  public long reservedMerchantBytes(Kind kind) {
    CounterTable table = tableOf(kind);
    long listBytes = (long) LISTED_BYTES * table.size() + table.keyBytes();
    return table.reservedBytes() + Math.min(listBytes, MAX_LIST_BYTES);
  }

  private CounterTable tableOf(Kind kind) {
    return kind == Kind.SLOW ? slowMerchants : failedMerchants;
  }
}
