package dev.magpie.summary.suspect;

import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The outcomes of those sources that may turn out to be suspects.
 *
 * <p>A source is <i>whole</i> if one group has all its events, as in the default layout, and
 * otherwise <i>split</i>. Nothing is ever added to a whole source's counts, so they are exact, and
 * only the highest rates need to leave the group.
 *
 * <p>Invariant: the outcomes of a listed source lie within its bounds, and those of a split source
 * that is not listed are at most {@code unlisted}.
 *
 * @param lines by name
 */
public record SourceSummary(List<Line> lines, Outcomes unlisted) {
  static final SourceSummary NONE = new SourceSummary(List.of(), Outcomes.NONE);

  // For each kind of bad event.
  private static final int WHOLE_KEPT = 32;
  private static final int SPLIT_KEPT = 1024;

  /** So many, at three times the fair share, come by luck with a chance below e^-20. */
  private static final int CONCLUSIVE_BAD_EVENTS = 47;

  /** A line and its bounds, without the name. */
  static final int LINE_BYTES = 4 + 32 + 2 * 40;

  public record Line(String source, boolean whole, Outcomes lower, Outcomes upper) {}

  /** Keeps the lines that matter, whatever their order. {@code unlisted} bounds all others. */
  static SourceSummary cut(Collection<Line> lines, Outcomes unlisted) {
    SortedMap<String, Line> kept = new TreeMap<>();
    for (Kind kind : Kind.values()) {
      Stream<Line> whole =
          lines.stream()
              .filter(line -> line.whole && line.lower.of(kind) >= SuspectSummary.MIN_BAD_EVENTS);
      Stream<Line> split = lines.stream().filter(line -> !line.whole);
      Stream.concat(
              contenders(whole, kind),
              highest(split, SPLIT_KEPT, line -> (double) line.lower.of(kind)))
          .forEach(line -> kept.put(line.source, line));
    }
    for (Line line : lines) {
      if (!line.whole && !kept.containsKey(line.source)) {
        unlisted = unlisted.max(line.upper);
      }
    }
    return new SourceSummary(List.copyOf(kept.values()), unlisted);
  }

  /**
   * A suspect needs both a high rate and enough bad events to rule out luck. So a source makes way
   * only for others that beat it in both.
   */
  private static Stream<Line> contenders(Stream<Line> whole, Kind kind) {
    List<Line> kept = new ArrayList<>();
    int[] keptWithAtLeast = new int[CONCLUSIVE_BAD_EVENTS + 1];
    highest(whole, Integer.MAX_VALUE, line -> (double) line.lower.of(kind) / line.upper.events())
        .forEachOrdered(
            line -> {
              int bad = (int) Math.min(line.lower.of(kind), CONCLUSIVE_BAD_EVENTS);
              if (keptWithAtLeast[bad] < WHOLE_KEPT) {
                kept.add(line);
                IntStream.rangeClosed(0, bad).forEach(fewer -> keptWithAtLeast[fewer]++);
              }
            });
    return kept.stream();
  }

  private static Stream<Line> highest(Stream<Line> lines, int count, ToDoubleFunction<Line> by) {
    return lines
        .sorted(Comparator.comparingDouble(by).reversed().thenComparing(Line::source))
        .limit(count);
  }

  /** A part that does not list a split source adds between nothing and its {@code unlisted}. */
  static SourceSummary merge(List<SourceSummary> parts) {
    Outcomes unlisted =
        parts.stream().map(SourceSummary::unlisted).reduce(Outcomes.NONE, Outcomes::plus);
    Map<String, Line> sums = new HashMap<>();
    for (SourceSummary part : parts) {
      for (Line line : part.lines) {
        Line sum = sums.get(line.source);
        if (sum != null && (sum.whole || line.whole)) {
          throw new IllegalArgumentException("two parts have the source " + line.source);
        }
        Outcomes lower = (sum == null ? Outcomes.NONE : sum.lower).plus(line.lower);
        Outcomes upper = (sum == null ? unlisted : sum.upper).minus(part.unlisted).plus(line.upper);
        sums.put(line.source, line.whole ? line : new Line(line.source, false, lower, upper));
      }
    }
    return cut(sums.values(), unlisted);
  }

  long heapBytes() {
    return lines.stream()
        .mapToLong(line -> LINE_BYTES + Names.heapBytes(line.source.length()))
        .sum();
  }

  void writeTo(WireWriter out) {
    out.writeVarint(lines.size());
    for (Line line : lines) {
      out.writeString(line.source);
      out.writeByte(line.whole ? 1 : 0);
      line.lower.writeTo(out);
      line.upper.writeTo(out);
    }
    unlisted.writeTo(out);
  }

  static SourceSummary readFrom(WireReader in) {
    List<Line> lines = new ArrayList<>();
    for (int left = in.readCount("sources", 8); left > 0; left--) {
      String source = in.readString();
      boolean whole = in.readInt("whether a source is whole", 0, 1) == 1;
      lines.add(new Line(source, whole, Outcomes.readFrom(in), Outcomes.readFrom(in)));
    }
    return new SourceSummary(List.copyOf(lines), Outcomes.readFrom(in));
  }
}
