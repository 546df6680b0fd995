package dev.magpie.summary.tree;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/**
 * A rule that turns parts, given in order and with their weights, into a {@link MergePlan}. Equal
 * weights are ordered by position, so the same parts always give the same plan.
 */
public sealed interface TreeShape {
  /** The names that {@link #parse} takes, for help texts. */
  String NAMES = "chain, heaviest-first, balanced, kary:N, huffman, flat or INNER/N/OUTER";

  /** A node of a plan under construction, with the number of events below it. */
  record Node(int id, long weight) {}

  /** The name that {@link #parse} turns back into this shape. */
  String name();

  /** Adds the steps that merge these nodes, at least one, and returns their root. */
  Node join(List<Node> nodes, MergePlan.Builder plan);

  default MergePlan plan(long... weights) {
    MergePlan.Builder plan = MergePlan.over(weights.length);
    join(IntStream.range(0, weights.length).mapToObj(i -> new Node(i, weights[i])).toList(), plan);
    return plan.build();
  }

  static TreeShape parse(String name) {
    String[] levels = name.split("/", -1);
    if (levels.length == 3) {
      return new TwoLevel(parse(levels[0]), number(levels[1], name), parse(levels[2]));
    }
    if (name.startsWith("kary:")) {
      return new Kary(number(name.substring("kary:".length()), name));
    }
    return switch (name) {
      case "chain" -> new Chain();
      case "heaviest-first" -> new HeaviestFirst();
      case "balanced" -> new Kary(2);
      case "huffman" -> new Huffman();
      case "flat" -> new Flat();
      default -> throw unknown(name);
    };
  }

  /** Each part in turn joins all those before it. */
  record Chain() implements TreeShape {
    @Override
    public String name() {
      return "chain";
    }

    @Override
    public Node join(List<Node> nodes, MergePlan.Builder plan) {
      Node root = nodes.get(0);
      for (Node next : nodes.subList(1, nodes.size())) {
        root = merge(List.of(root, next), plan);
      }
      return root;
    }
  }

  /** A chain from the heaviest part to the lightest, which makes every merge lopsided. */
  record HeaviestFirst() implements TreeShape {
    @Override
    public String name() {
      return "heaviest-first";
    }

    @Override
    public Node join(List<Node> nodes, MergePlan.Builder plan) {
      Comparator<Node> heavierFirst = Comparator.comparingLong(Node::weight).reversed();
      return new Chain().join(nodes.stream().sorted(heavierFirst).toList(), plan);
    }
  }

  /** The least depth that the fan-in allows, with neighbours together in even subtrees. */
  record Kary(int fanIn) implements TreeShape {
    public Kary {
      if (fanIn < 2) {
        throw new IllegalArgumentException("kary:N needs N of 2 or more, not " + fanIn);
      }
    }

    @Override
    public String name() {
      return fanIn == 2 ? "balanced" : "kary:" + fanIn;
    }

    @Override
    public Node join(List<Node> nodes, MergePlan.Builder plan) {
      long count = nodes.size();
      if (count <= fanIn) {
        return merge(nodes, plan);
      }
      // The most leaves that fit under a child without making the tree deeper.
      long perChild = fanIn;
      while (perChild * fanIn < count) {
        perChild *= fanIn;
      }
      long children = (count + perChild - 1) / perChild;
      List<Node> roots = new ArrayList<>();
      for (int child = 0; child < children; child++) {
        int from = (int) (child * count / children);
        int to = (int) ((child + 1) * count / children);
        roots.add(join(nodes.subList(from, to), plan));
      }
      return merge(roots, plan);
    }
  }

  /** Always merges the two lightest: the binary tree with the least sum of weight times depth. */
  record Huffman() implements TreeShape {
    @Override
    public String name() {
      return "huffman";
    }

    @Override
    public Node join(List<Node> nodes, MergePlan.Builder plan) {
      PriorityQueue<Node> waiting =
          new PriorityQueue<>(Comparator.comparingLong(Node::weight).thenComparingInt(Node::id));
      waiting.addAll(nodes);
      while (waiting.size() > 1) {
        waiting.add(merge(List.of(waiting.remove(), waiting.remove()), plan));
      }
      return waiting.remove();
    }
  }

  /** One merge of everything, which must hold all the parts at once. */
  record Flat() implements TreeShape {
    @Override
    public String name() {
      return "flat";
    }

    @Override
    public Node join(List<Node> nodes, MergePlan.Builder plan) {
      return merge(nodes, plan);
    }
  }

  /** Runs of {@code groupSize} parts fold by one shape, as on a node; their roots by another. */
  record TwoLevel(TreeShape inner, int groupSize, TreeShape outer) implements TreeShape {
    public TwoLevel {
      if (groupSize < 1 || inner instanceof TwoLevel || outer instanceof TwoLevel) {
        throw new IllegalArgumentException("INNER/N/OUTER needs plain shapes and N of 1 or more");
      }
    }

    @Override
    public String name() {
      return inner.name() + "/" + groupSize + "/" + outer.name();
    }

    @Override
    public Node join(List<Node> nodes, MergePlan.Builder plan) {
      List<Node> roots = new ArrayList<>();
      for (int from = 0; from < nodes.size(); from += groupSize) {
        roots.add(inner.join(nodes.subList(from, Math.min(from + groupSize, nodes.size())), plan));
      }
      return outer.join(roots, plan);
    }
  }

  private static Node merge(List<Node> inputs, MergePlan.Builder plan) {
    return new Node(
        plan.merge(inputs.stream().mapToInt(Node::id).toArray()),
        inputs.stream().mapToLong(Node::weight).reduce(0, Math::addExact));
  }

  private static int number(String digits, String name) {
    if (!digits.matches("[0-9]{1,9}")) {
      throw unknown(name);
    }
    return Integer.parseInt(digits);
  }

  private static IllegalArgumentException unknown(String name) {
    return new IllegalArgumentException("unknown tree shape '" + name + "'; use " + NAMES);
  }
}
