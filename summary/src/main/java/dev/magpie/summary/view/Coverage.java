package dev.magpie.summary.view;

import static dev.magpie.summary.view.Selection.require;

import dev.magpie.summary.RangeSummary;
import dev.magpie.summary.RangeSummary.Gap;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The shards of each window whose events a summary holds. It lists what is there, so whatever
 * nobody gave is a gap, with no stand-in to forget.
 *
 * @param runs in order and disjoint, and neighbours differ
 */
record Coverage(List<Run> runs) {
  /** By the first window, and its first shard. No two that can merge are equal in that. */
  static final Comparator<Coverage> ORDER =
      Comparator.comparing(
          coverage -> coverage.runs.get(0),
          Comparator.comparingLong(Run::from).thenComparingInt(run -> run.shards.first()));

  /** Windows, both ends included, with these of all the shards that their cluster had. */
  record Run(long from, long to, ShardSet shards, int allShards) {
    Run {
      require(from <= to && to < Long.MAX_VALUE, "a run of windows ends before it begins");
      require(shards.size() > 0 && shards.stream().allMatch(s -> s < allShards), "no such shards");
    }

    boolean meets(Run other) {
      return other.from <= to && from <= other.to;
    }

    boolean isContinuedBy(Run next) {
      return to + 1 == next.from && shards.equals(next.shards) && allShards == next.allShards;
    }
  }

  static Coverage of(long window, ShardSet shards, int allShards) {
    return new Coverage(List.of(new Run(window, window, shards, allShards)));
  }

  /** Throws {@link IllegalArgumentException} if two of them have the same shard of a window. */
  static Coverage union(List<Coverage> parts) {
    List<Run> all =
        parts.stream()
            .flatMap(part -> part.runs.stream())
            .sorted(Comparator.comparingLong(Run::from))
            .toList();
    // From one edge to the next, no run begins or ends.
    NavigableSet<Long> edges = new TreeSet<>();
    all.forEach(run -> edges.addAll(List.of(run.from, run.to + 1)));
    List<Run> runs = new ArrayList<>();
    List<Run> present = new ArrayList<>();
    int next = 0;
    long from = edges.first();
    for (long end : edges.tailSet(from, false)) {
      for (; next < all.size() && all.get(next).from == from; next++) {
        present.add(all.get(next));
      }
      if (!present.isEmpty()) {
        append(runs, join(present, from, end - 1));
      }
      present.removeIf(run -> run.to < end);
      from = end;
    }
    return new Coverage(List.copyOf(runs));
  }

  private static Run join(List<Run> present, long from, long to) {
    int allShards = present.get(0).allShards;
    require(present.stream().allMatch(run -> run.allShards == allShards), "the layouts differ");
    ShardSet shards = present.stream().map(Run::shards).reduce(ShardSet.of(), ShardSet::plus);
    return new Run(from, to, shards, allShards);
  }

  private static void append(List<Run> runs, Run run) {
    boolean continues = !runs.isEmpty() && runs.get(runs.size() - 1).isContinuedBy(run);
    long from = continues ? runs.remove(runs.size() - 1).from : run.from;
    runs.add(new Run(from, run.to, run.shards, run.allShards));
  }

  /** What it lacks of these windows, which must include all of its own. */
  List<Gap> gapsIn(long from, long to) {
    require(
        from <= runs.get(0).from && runs.get(runs.size() - 1).to <= to,
        "the summary has windows outside the range");
    List<Gap> gaps = new ArrayList<>();
    long next = from;
    for (Run run : runs) {
      if (next < run.from) {
        gaps.add(new Gap(next, run.from - 1, ShardSet.of()));
      }
      int[] missing = run.shards.missing(run.allShards).stream().mapToInt(s -> s).toArray();
      if (missing.length > 0) {
        RangeSummary.extend(gaps, List.of(new Gap(run.from, run.to, ShardSet.of(missing))));
      }
      next = run.to + 1;
    }
    if (next <= to) {
      gaps.add(new Gap(next, to, ShardSet.of()));
    }
    return List.copyOf(gaps);
  }

  /** Whether both have something of the same window. */
  boolean meets(Coverage other) {
    return runs.stream().anyMatch(run -> other.runs.stream().anyMatch(run::meets));
  }

  /** Whether both have the same shard of a window. */
  boolean overlaps(Coverage other) {
    return runs.stream()
        .anyMatch(
            run ->
                other.runs.stream()
                    .filter(run::meets)
                    .anyMatch(it -> it.shards.stream().anyMatch(run.shards::contains)));
  }

  /** It may have no runs. */
  Coverage below(long end) {
    return new Coverage(
        runs.stream()
            .filter(run -> run.from < end)
            .map(run -> new Run(run.from, Math.min(run.to, end - 1), run.shards, run.allShards))
            .toList());
  }

  /** How many of these windows it holds, where one that lacks shards counts in part. */
  double windowsIn(long from, long to) {
    return runs.stream()
        .filter(run -> run.from <= to && from <= run.to)
        .mapToDouble(
            run ->
                (Math.min(to, run.to) - Math.max(from, run.from) + 1.0)
                    * run.shards.size()
                    / run.allShards)
        .sum();
  }

  long heapBytes() {
    return runs.stream().mapToLong(run -> 112L + run.allShards / Byte.SIZE).sum();
  }

  void writeTo(WireWriter out) {
    out.writeVarint(runs.size());
    for (Run run : runs) {
      out.writeSignedVarint(run.from);
      out.writeVarint(run.to - run.from);
      out.writeVarint(run.allShards);
      run.shards.writeTo(out);
    }
  }

  static Coverage readFrom(WireReader in) {
    List<Run> runs = new ArrayList<>();
    for (int left = in.readCount("the number of runs", 5); left > 0; left--) {
      long from = in.readSignedVarint();
      long to = Math.addExact(from, in.readVarint());
      int allShards = in.readInt("the number of shards", 1, ShardSet.MAX_SHARDS);
      Run run = new Run(from, to, ShardSet.readFrom(in, allShards), allShards);
      Run last = runs.isEmpty() ? null : runs.get(runs.size() - 1);
      WireReader.check(
          last == null || (last.to < from && !last.isContinuedBy(run)), "runs are out of order");
      runs.add(run);
    }
    WireReader.check(!runs.isEmpty(), "a view covers no window");
    return new Coverage(List.copyOf(runs));
  }
}
