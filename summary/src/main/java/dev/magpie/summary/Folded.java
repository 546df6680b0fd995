package dev.magpie.summary;

import dev.magpie.summary.tree.MergePlan;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * One type's summary of some shards, and the story of the tree that made it.
 *
 * @param depth the most merges between a shard and this summary
 * @param levels from the leaves up
 */
record Folded<T>(T summary, int depth, List<Level> levels) {
  /** {@code level} is 0 for the plan's leaves, and {@code depth} counts within that level. */
  private record Node<T>(T summary, int level, int depth) {}

  static <T> Folded<T> leaf(T summary, int depth, Gauge<T> gauge) {
    long error = gauge.errorAdded(List.of(), summary);
    Level leaves =
        new Level(null, 0, 0, 0, 1, 0, 0, 0, gauge.size(summary), error, gauge.rankError(summary));
    return new Folded<>(summary, depth, List.of(leaves));
  }

  /** Runs the plan, and puts its levels on top of those of the parts. */
  static <T> Folded<T> of(
      List<Folded<T>> parts,
      MergePlan plan,
      MergePlan.Merge<T> merge,
      Stage stage,
      Gauge<T> gauge) {
    SortedMap<Level, Level> levels = new TreeMap<>(Level.UPWARDS);
    parts.forEach(part -> part.levels.forEach(l -> levels.merge(l, l, Level::plus)));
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
    int rootDepth = plan.depth(parts.stream().mapToInt(Folded::depth).toArray());
    return new Folded<>(root.summary, rootDepth, List.copyOf(levels.values()));
  }

  /** The same story, with another summary of the same events. */
  <U> Folded<U> with(U other) {
    return new Folded<>(other, depth, levels);
  }
}
