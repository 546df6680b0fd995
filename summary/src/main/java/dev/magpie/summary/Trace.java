package dev.magpie.summary;

import dev.magpie.summary.tree.MergePlan;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** The levels of the tree that made one summary, from the leaves up. No bound rests on it. */
record Trace(List<Level> levels) {
  private static final int MIN_LEVEL_BYTES = 11;
  private static final List<Stage> STAGES = List.of(Stage.values());
  private static final Comparator<Level> UPWARDS =
      Comparator.comparingInt(Trace::heightOf).thenComparingInt(Level::number);

  /** How to measure one type of summary. */
  interface Gauge<T> {
    long size(T summary);

    /** A leaf has no inputs. */
    default long errorAdded(List<T> inputs, T output) {
      return 0;
    }

    default double rankError(T summary) {
      return 0;
    }
  }

  record Traced<T>(T summary, Trace trace) {}

  /** {@code level} is 0 for the plan's leaves, and {@code depth} counts within that level. */
  private record Node<T>(T summary, int level, int depth) {}

  static <T> Trace ofLeaf(T leaf, Gauge<T> gauge) {
    long error = gauge.errorAdded(List.of(), leaf);
    return new Trace(
        List.of(
            new Level(null, 0, 0, 0, 1, 0, 0, 0, gauge.size(leaf), error, gauge.rankError(leaf))));
  }

  /** Runs the plan, and puts its levels on top of those of the parts. */
  static <T> Traced<T> execute(
      MergePlan plan,
      List<Traced<T>> parts,
      MergePlan.Merge<T> merge,
      Stage stage,
      Gauge<T> gauge) {
    SortedMap<Level, Level> levels = new TreeMap<>(UPWARDS);
    parts.forEach(part -> part.trace.levels.forEach(l -> levels.merge(l, l, Level::plus)));
    // A relay runs the same stage again.
    int below =
        levels.isEmpty() || levels.lastKey().stage() != stage ? 0 : levels.lastKey().number();
    Node<T> root =
        plan.execute(
            parts.stream().map(part -> new Node<>(part.summary, 0, 0)).toList(),
            (inputs, share) -> {
              List<T> summaries = inputs.stream().map(Node::summary).toList();
              T output = merge.apply(summaries, share);
              int level = (int) Math.round(share * plan.levels());
              // An input that this level made itself is no longer one of its outputs.
              List<Node<T>> own = inputs.stream().filter(input -> input.level == level).toList();
              long ownSize = own.stream().mapToLong(input -> gauge.size(input.summary)).sum();
              int depth = 1 + own.stream().mapToInt(Node::depth).max().orElse(0);
              Level step =
                  new Level(
                      stage,
                      below + level,
                      1,
                      inputs.size() - own.size(),
                      1 - own.size(),
                      inputs.size(),
                      depth,
                      summaries.stream().mapToLong(gauge::size).sum() - ownSize,
                      gauge.size(output) - ownSize,
                      gauge.errorAdded(summaries, output),
                      gauge.rankError(output));
              levels.merge(step, step, Level::plus);
              return new Node<>(output, level, depth);
            });
    return new Traced<>(root.summary, new Trace(List.copyOf(levels.values())));
  }

  void writeTo(WireWriter out) {
    out.writeVarint(levels.size());
    for (Level level : levels) {
      long[] fields = {
        heightOf(level),
        level.number(),
        level.merges(),
        level.inputs(),
        level.outputs(),
        level.fanIn(),
        level.depth(),
        level.sizeIn(),
        level.sizeOut(),
        level.errorAdded(),
        Double.doubleToLongBits(level.rankError())
      };
      for (long field : fields) {
        out.writeVarint(field);
      }
    }
  }

  static Trace readFrom(WireReader in) {
    List<Level> levels = new ArrayList<>();
    for (int left = in.readCount("the number of levels", MIN_LEVEL_BYTES); left > 0; left--) {
      int height = in.readInt("a stage", 0, STAGES.size());
      levels.add(
          new Level(
              height == 0 ? null : STAGES.get(height - 1),
              readCount(in),
              readCount(in),
              readCount(in),
              readCount(in),
              readCount(in),
              readCount(in),
              readSum(in),
              readSum(in),
              readSum(in),
              Double.longBitsToDouble(in.readLong("an error", 0, Double.doubleToLongBits(1)))));
    }
    return new Trace(List.copyOf(levels));
  }

  private static int readCount(WireReader in) {
    return in.readInt("a level's count", 0, ShardSet.MAX_SHARDS);
  }

  private static long readSum(WireReader in) {
    return in.readLong("a level's sum", 0, Long.MAX_VALUE);
  }

  private static int heightOf(Level level) {
    Stage stage = level.stage();
    return stage == null ? 0 : 1 + STAGES.indexOf(stage);
  }
}
