package dev.magpie.summary;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** A positive count for each of some windows, held in a few bytes a window. Immutable. */
public final class WindowTally {
  public static final WindowTally NONE = new Builder().build();

  /** Is given windows in order. */
  public interface Visitor {
    void visit(long window, long count);
  }

  /** Takes windows in any order. Not thread-safe. */
  public static final class Recorder {
    /** A window takes about a hundred bytes until it is packed. */
    private static final int MAX_UNPACKED = 1024;

    private final SortedMap<Long, long[]> counts = new TreeMap<>();
    private WindowTally packed = NONE;

    // Most events are of the same window as the one before.
    private long lastWindow;
    private long[] last = {};

    public void add(long window, long count) {
      if (last.length == 0 || window != lastWindow) {
        if (counts.size() >= MAX_UNPACKED) {
          packed = summarize();
          counts.clear();
        }
        lastWindow = window;
        last = counts.computeIfAbsent(window, first -> new long[1]);
      }
      last[0] += count;
    }

    public long heapBytes() {
      return 96L * counts.size() + packed.bytes.length;
    }

    public WindowTally summarize() {
      Builder all = new Builder();
      counts.forEach((window, count) -> all.add(window, count[0]));
      return packed.plus(all.build());
    }
  }

  private static final class Builder {
    private final WireWriter out = new WireWriter();
    private long first = Long.MAX_VALUE;
    private long last;
    private long total;

    void add(long window, long count) {
      if (count > 0) {
        out.writeSignedVarint(window - last);
        out.writeVarint(count);
        first = Math.min(first, window);
        last = window;
        total = Math.addExact(total, count);
      }
    }

    WindowTally build() {
      return new WindowTally(out.toByteArray(), first, last, total);
    }
  }

  /** After the last window, it stands at {@link Long#MAX_VALUE}. */
  private static final class Cursor {
    private final WireReader in;
    private long window;
    private long count;

    Cursor(byte[] bytes) {
      in = new WireReader(bytes);
      advance();
    }

    void advance() {
      boolean ended = in.remaining() == 0;
      window = ended ? Long.MAX_VALUE : Math.addExact(window, in.readSignedVarint());
      count = ended ? 0 : in.readLong("a window's count", 1, Long.MAX_VALUE);
    }

    /** The count of a window that no earlier call has passed. */
    long countAt(long wanted) {
      while (window < wanted) {
        advance();
      }
      return window == wanted ? count : 0;
    }
  }

  // For each window, its distance from the one before, and its count.
  private final byte[] bytes;
  private final long first;
  private final long last;
  private final long total;

  private WindowTally(byte[] bytes, long first, long last, long total) {
    this.bytes = bytes;
    this.first = first;
    this.last = last;
    this.total = total;
  }

  public static WindowTally of(long window, long count) {
    Builder one = new Builder();
    one.add(window, count);
    return one.build();
  }

  public static WindowTally sum(List<WindowTally> parts) {
    if (parts.size() < 2) {
      return parts.isEmpty() ? NONE : parts.get(0);
    }
    int half = parts.size() / 2;
    return sum(parts.subList(0, half)).plus(sum(parts.subList(half, parts.size())));
  }

  public WindowTally plus(WindowTally other) {
    if (total == 0 || other.total == 0) {
      return total == 0 ? other : this;
    }

    Builder sum = new Builder();
    Cursor mine = new Cursor(bytes);
    Cursor theirs = new Cursor(other.bytes);
    while (mine.count + theirs.count > 0) {
      long window = Math.min(mine.window, theirs.window);
      long count = 0;
      if (mine.window == window) {
        count += mine.count;
        mine.advance();
      }
      if (theirs.window == window) {
        count += theirs.count;
        theirs.advance();
      }
      sum.add(window, count);
    }
    return sum.build();
  }

  /** Both ends are included. */
  public WindowTally within(long from, long to) {
    if (total == 0 || last < from || to < first) {
      return NONE;
    }
    if (from <= first && last <= to) {
      return this;
    }

    Builder part = new Builder();
    forEach((window, count) -> part.add(window, from <= window && window <= to ? count : 0));
    return part.build();
  }

  public long total() {
    return total;
  }

  public void forEach(Visitor visitor) {
    for (Cursor next = new Cursor(bytes); next.count > 0; next.advance()) {
      visitor.visit(next.window, next.count);
    }
  }

  /** Visits the windows whose count is over 1% of their count here and in the other together. */
  void forEachOverOnePercentWith(WindowTally other, Visitor visitor) {
    Cursor theirs = new Cursor(other.bytes);
    forEach(
        (window, count) -> {
          if (LateEvents.cutShort(count, theirs.countAt(window))) {
            visitor.visit(window, count);
          }
        });
  }

  public long heapBytes() {
    return 64L + bytes.length;
  }

  public void writeTo(WireWriter out) {
    out.writeVarint(bytes.length);
    out.writeBytes(bytes, 0, bytes.length);
  }

  public static WindowTally readFrom(WireReader in) {
    Builder all = new Builder();
    byte[] bytes = in.readBytes(in.readCount("a tally's length", 1));
    for (Cursor next = new Cursor(bytes); next.count > 0; next.advance()) {
      WireReader.check(all.total == 0 || next.window > all.last, "windows are out of order");
      all.add(next.window, next.count);
    }
    return all.build();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof WindowTally tally && Arrays.equals(bytes, tally.bytes);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(bytes);
  }
}
