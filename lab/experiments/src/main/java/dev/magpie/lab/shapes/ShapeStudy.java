package dev.magpie.lab.shapes;

import dev.magpie.lab.shapes.Measurement.Family;
import dev.magpie.protocol.Layout;
import dev.magpie.summary.tree.MergePlan;
import dev.magpie.summary.tree.TreeShape;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Folds one sample through every combination of summary type, tree and spread. A tree here spans
 * all the shards; a cluster's stages correspond to a two-level shape such as {@code
 * chain/16/chain}.
 *
 * @param summaries some of {@link #SUMMARIES}; exact counting is added to each family among them
 * @param capacity the keys that a shard's counter table holds
 * @param keep the keys that a shard ships
 * @param mergeKeep the keys that a merge keeps
 */
public record ShapeStudy(
    List<Layout> layouts,
    List<TreeShape> trees,
    List<String> summaries,
    int capacity,
    int keep,
    int mergeKeep) {
  public static final List<String> SUMMARIES =
      Stream.concat(CountSubjects.NAMES.stream(), LatencySubjects.NAMES.stream()).toList();

  private static final ThreadMXBean CPU = ManagementFactory.getThreadMXBean();

  public ShapeStudy {
    for (String summary : summaries) {
      if (!SUMMARIES.contains(summary)) {
        throw new IllegalArgumentException(
            "unknown summary '" + summary + "'; use " + String.join(", ", SUMMARIES));
      }
    }
  }

  public List<Measurement> run(Sample sample, Consumer<String> progress) {
    if (sample.size() == 0) {
      throw new IllegalArgumentException("there are no events to compare trees on");
    }
    List<Measurement> all = new ArrayList<>();
    if (CountSubjects.NAMES.stream().anyMatch(summaries::contains)) {
      all.addAll(
          run(
              Family.COUNTS,
              new CountSubjects(sample, capacity, keep, mergeKeep).all(),
              sample,
              progress));
    }
    if (LatencySubjects.NAMES.stream().anyMatch(summaries::contains)) {
      all.addAll(run(Family.LATENCY, new LatencySubjects(sample).all(), sample, progress));
    }
    return all;
  }

  private List<Measurement> run(
      Family family, List<Subject<?>> subjects, Sample sample, Consumer<String> progress) {
    List<Measurement> rows = new ArrayList<>();
    for (Layout layout : layouts) {
      progress.accept("folding " + family.title() + " at spread " + layout.spread());
      int[][] shards = sample.split(layout);
      for (Subject<?> subject : subjects) {
        if (subject.name().equals(Subject.EXACT)) {
          rows.addAll(measure(family, subject, layout, shards, List.of(new TreeShape.Flat())));
        } else if (summaries.contains(subject.name())) {
          rows.addAll(measure(family, subject, layout, shards, trees));
        }
      }
    }
    return rows;
  }

  private static <T> List<Measurement> measure(
      Family family, Subject<T> subject, Layout layout, int[][] shards, List<TreeShape> trees) {
    List<T> leaves =
        IntStream.range(0, shards.length)
            .parallel()
            .mapToObj(shard -> subject.record(shards[shard], shard, layout))
            .toList();
    long shardBytes = leaves.parallelStream().mapToLong(subject::wireBytes).max().orElseThrow();
    long[] weights = Arrays.stream(shards).mapToLong(events -> events.length).toArray();
    List<Measurement> rows = new ArrayList<>();
    for (TreeShape tree : trees) {
      MergePlan plan = tree.plan(weights);
      // This first run also warms the code up for the timed one.
      long peakBytes = new PeakMeter<>(subject).measure(plan, leaves);
      long start = CPU.getCurrentThreadCpuTime();
      T root = plan.execute(leaves, subject::merge);
      double foldMs = (CPU.getCurrentThreadCpuTime() - start) / 1e6;
      rows.add(
          new Measurement(
              family,
              layout.spread(),
              subject.name(),
              tree.name(),
              plan.depth(),
              subject.judge(root),
              subject.items(root),
              subject.wireBytes(root),
              shardBytes,
              peakBytes,
              foldMs));
    }
    return rows;
  }

  /** Follows the heap of a fold that fetches each leaf only when a step needs it. */
  private static final class PeakMeter<T> {
    private record Node<T>(T summary, boolean inner) {}

    private final Subject<T> subject;
    private long held;
    private long peak;

    PeakMeter(Subject<T> subject) {
      this.subject = subject;
    }

    long measure(MergePlan plan, List<T> leaves) {
      List<Node<T>> nodes = leaves.stream().map(leaf -> new Node<>(leaf, false)).toList();
      T root = plan.execute(nodes, this::merge).summary();
      return Math.max(peak, subject.heapBytes(root));
    }

    private Node<T> merge(List<Node<T>> inputs, double share) {
      T result = subject.merge(inputs.stream().map(Node::summary).toList(), share);
      held += subject.heapBytes(result) + bytes(inputs.stream().filter(node -> !node.inner));
      peak = Math.max(peak, held);
      held -= bytes(inputs.stream());
      return new Node<>(result, true);
    }

    private long bytes(Stream<Node<T>> nodes) {
      return nodes.mapToLong(node -> subject.heapBytes(node.summary)).sum();
    }
  }
}
