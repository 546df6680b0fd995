package dev.magpie.summary;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What all the merges at one level of a tree did together. A chain is one level, however long.
 *
 * @param stage absent for the leaves, which have outputs only
 * @param number counts the levels within the stage, from 1
 * @param depth the most merges of this level on one path
 * @param sizeIn listed keys or GK tuples, summed over the inputs.
 * @param errorAdded for counts: by how much each cut raised the highest floor, summed
 * @param rankError for latency: the most that any output has spent
 */
public record Level(
    @Nullable Stage stage,
    int number,
    int merges,
    int inputs,
    int outputs,
    int fanIn,
    int depth,
    long sizeIn,
    long sizeOut,
    long errorAdded,
    double rankError) {
  static final Comparator<Level> UPWARDS =
      Comparator.comparingInt(Level::height).thenComparingInt(Level::number);

  private static final int MIN_BYTES = 11;
  private static final List<Stage> STAGES = List.of(Stage.values());

  /** The same level in two subtrees. */
  Level plus(Level other) {
    return new Level(
        stage,
        number,
        merges + other.merges,
        inputs + other.inputs,
        outputs + other.outputs,
        Math.max(fanIn, other.fanIn),
        Math.max(depth, other.depth),
        sizeIn + other.sizeIn,
        sizeOut + other.sizeOut,
        errorAdded + other.errorAdded,
        Math.max(rankError, other.rankError));
  }

  static void writeAll(List<Level> levels, WireWriter out) {
    out.writeVarint(levels.size());
    for (Level level : levels) {
      long[] fields = {
        level.height(),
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

  static List<Level> readAll(WireReader in) {
    List<Level> levels = new ArrayList<>();
    for (int left = in.readCount("the number of levels", MIN_BYTES); left > 0; left--) {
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
    return List.copyOf(levels);
  }

  private static int readCount(WireReader in) {
    return in.readInt("a level's count", 0, ShardSet.MAX_SHARDS);
  }

  private static long readSum(WireReader in) {
    return in.readLong("a level's sum", 0, Long.MAX_VALUE);
  }

  private int height() {
    return stage == null ? 0 : 1 + STAGES.indexOf(stage);
  }
}
