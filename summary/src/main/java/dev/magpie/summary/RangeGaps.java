package dev.magpie.summary;

import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.RangeSummary.Run;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;

/** Works out which windows a fold of ranges lacks, and writes and reads such lists of windows. */
final class RangeGaps {
  // The kinds of gap, as they are written.
  private static final int UNKNOWN = 0;
  private static final int LACKS_SHARDS = 1;
  private static final int LOST = 2;

  private RangeGaps() {}

  /** For {@link RangeSummary#fold}. */
  static List<Gap> ofConsecutive(List<RangeSummary> parts) {
    if (parts.isEmpty()) {
      throw new IllegalArgumentException("there is nothing to fold");
    }
    List<Gap> gaps = new ArrayList<>();
    long next = parts.get(0).from();
    for (RangeSummary part : parts) {
      if (part.from() != next) {
        throw new IllegalArgumentException(
            "window " + next + " must come next, not " + part.from());
      }
      next = Math.addExact(part.to(), 1);
      RangeSummary.extend(gaps, part.gaps());
    }
    return List.copyOf(gaps);
  }

  /** For {@link RangeSummary#interleave}. */
  static List<Gap> ofInterleaved(List<RangeSummary> parts) {
    if (parts.isEmpty()) {
      throw new IllegalArgumentException("there is nothing to fold");
    }
    // From one edge to the next, no part changes what it says of its windows.
    NavigableSet<Long> edges = new TreeSet<>();
    for (RangeSummary part : parts) {
      edges.addAll(List.of(part.from(), part.to() + 1));
      part.gaps().forEach(gap -> edges.addAll(List.of(gap.from(), gap.to() + 1)));
    }
    List<Gap> gaps = new ArrayList<>();
    long next = edges.first();
    for (long end : edges.tailSet(next, false)) {
      long first = next;
      gapAt(first, parts)
          .ifPresent(gap -> RangeSummary.extend(gaps, List.of(gap.within(first, end - 1))));
      next = end;
    }
    return List.copyOf(gaps);
  }

  /** What the part with this window's summary lacks of it, or else why no part has one. */
  private static Optional<Gap> gapAt(long window, List<RangeSummary> parts) {
    List<Optional<Gap>> said =
        parts.stream()
            .filter(part -> part.from() <= window && window <= part.to())
            .map(
                part ->
                    part.gaps().stream()
                        .filter(gap -> gap.from() <= window && window <= gap.to())
                        .findFirst())
            .toList();
    List<Optional<Gap>> covering =
        said.stream().filter(gap -> gap.filter(Gap::whole).isEmpty()).toList();
    if (said.isEmpty() || covering.size() > 1) {
      throw new IllegalArgumentException("window " + window + " must be in exactly one part");
    }
    return (covering.isEmpty() ? said : covering).get(0);
  }

  static void writeGaps(WireWriter out, List<Gap> gaps, long from) {
    out.writeVarint(gaps.size());
    for (Gap gap : gaps) {
      out.writeVarint(gap.from() - from);
      out.writeVarint(gap.to() - from);
      if (gap.shards().size() > 0) {
        out.writeByte(LACKS_SHARDS);
        gap.shards().writeTo(out);
      } else {
        out.writeByte(gap.lost() ? LOST : UNKNOWN);
      }
    }
  }

  static List<Gap> readGaps(WireReader in, long from, long span) {
    List<Gap> gaps = new ArrayList<>();
    long end = -1;
    for (int left = in.readCount("the number of gaps", 3); left > 0; left--) {
      long start = in.readLong("a gap's start", end + 1, span);
      end = in.readLong("a gap's end", start, span);
      int kind = in.readInt("a gap's kind", UNKNOWN, LOST);
      gaps.add(
          new Gap(
              from + start,
              from + end,
              kind == LACKS_SHARDS ? ShardSet.readFrom(in, ShardSet.MAX_SHARDS) : ShardSet.of(),
              kind == LOST));
    }
    return List.copyOf(gaps);
  }

  static void writeRuns(WireWriter out, List<Run> runs, long from) {
    out.writeVarint(runs.size());
    for (Run run : runs) {
      out.writeVarint(run.from() - from);
      out.writeVarint(run.to() - from);
    }
  }

  static List<Run> readRuns(WireReader in, long from, long span) {
    List<Run> runs = new ArrayList<>();
    long end = -1;
    for (int left = in.readCount("the number of runs", 2); left > 0; left--) {
      long start = in.readLong("a run's start", end + 1, span);
      end = in.readLong("a run's end", start, span);
      runs.add(new Run(from + start, from + end));
    }
    return List.copyOf(runs);
  }
}
