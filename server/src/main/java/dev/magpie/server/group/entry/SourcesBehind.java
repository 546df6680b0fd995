package dev.magpie.server.group.entry;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Version;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.group.entry.Shortfall.Source;
import dev.magpie.server.group.entry.Shortfall.Totals;
import dev.magpie.summary.Blame;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The {@link Shortfall} of each window that one entry seals. After an outage those are thousands,
 * and a source may be done with only the first of them.
 *
 * @param steps each holds from its window up to the next one's. Before the first nobody is behind
 * @param named in order, the sources that are among the largest in some window
 * @param interrupted ranges that include their first window, and not their last
 * @param owing the sources that owe events to any of the windows, from format 12 on
 */
public record SourcesBehind(
    NavigableMap<Long, Totals> steps, List<Named> named, RangeSet<Long> interrupted, Blame owing) {
  public static final SourcesBehind NONE =
      new SourcesBehind(
          Collections.emptyNavigableMap(), List.of(), ImmutableRangeSet.of(), Blame.NONE);

  /** Senders choose their watermarks, and so could make every source the largest of some window. */
  private static final int MAX_NAMED = 100;

  /** A source, with the first window that it is not done with. */
  public record Named(Source source, long from) {}

  /**
   * Keeps of the sources only those that some window may name.
   *
   * @param added what falls behind with each window
   * @param sources all that are behind, in any order
   */
  public static SourcesBehind of(
      NavigableMap<Long, Totals> added, List<Named> sources, RangeSet<Long> interrupted) {
    NavigableMap<Long, Totals> steps = new TreeMap<>();
    Totals sum = Totals.NONE;
    for (Map.Entry<Long, Totals> step : added.entrySet()) {
      sum = sum.plus(step.getValue());
      steps.put(step.getKey(), sum);
    }
    List<Named> named = new ArrayList<>();
    for (Named next :
        sources.stream().sorted(Comparator.comparing(Named::source, Source.ORDER)).toList()) {
      if (named.size() < MAX_NAMED
          && largestAt(next.from, named).size() < WindowResult.Sources.NAMED) {
        named.add(next);
      }
    }
    return new SourcesBehind(steps, named, interrupted, Blame.NONE);
  }

  /** The empty name stands for senders that nobody knows. */
  public SourcesBehind owedBy(Set<String> sources) {
    return new SourcesBehind(steps, named, interrupted, Blame.of(sources.size(), sources));
  }

  /** It counts the events that are owed. */
  public Blame owingAt(long window) {
    return owing.count() == 0 ? owing : owing.ofCount(at(window).totals().owedEvents());
  }

  public Shortfall at(long window) {
    Map.Entry<Long, Totals> step = steps.floorEntry(window);
    return new Shortfall(
        step == null ? Totals.NONE : step.getValue(),
        largestAt(window, named),
        interrupted.contains(window));
  }

  private static List<Source> largestAt(long window, List<Named> named) {
    return named.stream()
        .filter(one -> one.from <= window)
        .limit(WindowResult.Sources.NAMED)
        .map(Named::source)
        .toList();
  }

  void writeTo(ByteSink out, int format) {
    out.unsigned(steps.size());
    steps.forEach((window, totals) -> totals.writeTo(out.signed(window)));
    out.unsigned(named.size());
    for (Named one : named) {
      one.source.writeTo(out);
      out.signed(one.from);
    }
    out.unsigned(interrupted.asRanges().size());
    for (Range<Long> windows : interrupted.asRanges()) {
      out.signed(windows.lowerEndpoint()).signed(windows.upperEndpoint());
    }
    if (format >= Version.BLAME_SINCE) {
      out.sized(owing.count() == 0 ? new byte[0] : bytesOf(owing));
    }
  }

  private static byte[] bytesOf(Blame blame) {
    WireWriter out = new WireWriter();
    blame.writeTo(out);
    return out.toByteArray();
  }

  /** The entries of 0.3 have only the counts of sources. */
  static SourcesBehind readFrom(ByteSource in, int format, boolean onlyCounts) {
    NavigableMap<Long, Totals> steps = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      steps.put(in.signed(), onlyCounts ? new Totals(in.unsigned(), 0, 0) : Totals.readFrom(in));
    }
    if (onlyCounts) {
      return new SourcesBehind(steps, NONE.named, NONE.interrupted, Blame.NONE);
    }
    List<Named> named =
        Stream.generate(() -> new Named(Source.readFrom(in), in.signed()))
            .limit(in.count())
            .toList();
    RangeSet<Long> interrupted = TreeRangeSet.create();
    for (int left = in.count(); left > 0; left--) {
      interrupted.add(Range.closedOpen(in.signed(), in.signed()));
    }
    byte[] blame = format >= Version.BLAME_SINCE ? in.sized() : new byte[0];
    return new SourcesBehind(
        steps,
        named,
        interrupted,
        blame.length == 0 ? Blame.NONE : Blame.readFrom(new WireReader(blame)));
  }
}
