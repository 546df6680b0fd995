package dev.magpie.server.group.entry;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.WindowResult;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * What one window still lacked when some groups closed it.
 *
 * @param largest the first ten of the sources that were still awaited, in order
 * @param interrupted whether it may lack any number of events, since a group's disks were full
 */
public record Shortfall(Totals totals, List<Source> largest, boolean interrupted) {
  public static final Shortfall NONE = new Shortfall(Totals.NONE, List.of(), false);

  /**
   * Sums over the sources that were still awaited.
   *
   * @param owedEvents about how many events they owe, rounded up in each group
   * @param offset what is added to the window's events before a hundredth of those is held against
   *     the owed ones: those events themselves, and a hundred times what was rounded up
   */
  public record Totals(long sources, long owedEvents, long offset) {
    public static final Totals NONE = new Totals(0, 0, 0);

    /** So little that it marks only a window that is all but empty. */
    public static final double LEAST_OWED = 0.01;

    public static Totals owing(double events) {
      long whole = (long) Math.ceil(events);
      return new Totals(0, whole, 100 * whole - Math.round(99 * events));
    }

    public Totals plus(Totals other) {
      return new Totals(
          sources + other.sources, owedEvents + other.owedEvents, offset + other.offset);
    }

    public Totals negated() {
      return new Totals(-sources, -owedEvents, -offset);
    }

    void writeTo(ByteSink out) {
      out.unsigned(sources).unsigned(owedEvents).unsigned(offset);
    }

    static Totals readFrom(ByteSource in) {
      return new Totals(in.unsigned(), in.unsigned(), in.unsigned());
    }
  }

  /** One without watermarks is always awaited, so it comes after those that are overdue. */
  public record Source(String name, boolean overdue, long usualEvents) {
    static final Comparator<Source> ORDER =
        Comparator.comparing(Source::overdue)
            .thenComparingLong(Source::usualEvents)
            .reversed()
            .thenComparing(Source::name);

    void writeTo(ByteSink out) {
      out.text(name).unsigned(overdue ? 1 : 0).unsigned(usualEvents);
    }

    static Source readFrom(ByteSource in) {
      return new Source(in.text(), in.unsigned() != 0, in.unsigned());
    }
  }

  /** The two must have no group in common. */
  public Shortfall plus(Shortfall other) {
    return new Shortfall(
        totals.plus(other.totals),
        Stream.concat(largest.stream(), other.largest.stream())
            .sorted(Source.ORDER)
            .limit(WindowResult.Sources.NAMED)
            .toList(),
        interrupted || other.interrupted);
  }

  public boolean isNothing() {
    return !interrupted && totals.owedEvents == 0;
  }

  /** The share is that of the whole window, which has these events of its own time. */
  public boolean cutsShort(long events) {
    return interrupted || 100 * totals.owedEvents > events + totals.offset;
  }

  public void writeTo(ByteSink out) {
    totals.writeTo(out);
    out.unsigned(largest.size());
    largest.forEach(source -> source.writeTo(out));
    out.unsigned(interrupted ? 1 : 0);
  }

  public static Shortfall readFrom(ByteSource in) {
    return new Shortfall(
        Totals.readFrom(in),
        Stream.generate(() -> Source.readFrom(in)).limit(in.count()).toList(),
        in.unsigned() != 0);
  }
}
