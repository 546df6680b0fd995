package dev.magpie.summary.tree;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A merge tree, as a list of steps. Nodes {@code 0..leaves-1} are the leaves; step {@code i} merges
 * earlier nodes into node {@code leaves + i}, and the last node is the root. Immutable.
 *
 * <p>Invariant: every node but the root is an input of exactly one step. So whatever the shape,
 * each leaf reaches the root exactly once.
 */
public final class MergePlan {
  private final int leaves;
  private final List<int[]> steps;
  private final int[] levels;

  private MergePlan(int leaves, List<int[]> steps) {
    this.leaves = leaves;
    this.steps = List.copyOf(steps);
    this.levels = new int[leaves + steps.size()];
    int node = leaves;
    for (int[] step : steps) {
      int[] below = Arrays.stream(step).map(input -> levels[input]).sorted().toArray();
      levels[node++] = Math.max(below[below.length - 1], below[below.length - 2] + 1);
    }
  }

  public static Builder over(int leaves) {
    return new Builder(leaves);
  }

  /** Merges the inputs of one step. */
  public interface Merge<T> {
    /**
     * Returns their union.
     *
     * @param share the step's level over the plan's {@link #levels}, in (0, 1]: how much of an
     *     error budget for the whole plan may be gone after this step
     */
    T apply(List<T> inputs, double share);
  }

  /** Runs the plan. An inner node is dropped as soon as it has been merged. */
  public <T> T execute(List<T> parts, Merge<T> merge) {
    if (parts.size() != leaves) {
      throw new IllegalArgumentException("a plan for " + leaves + " parts got " + parts.size());
    }
    List<T> nodes = new ArrayList<>(parts);
    for (int[] step : steps) {
      List<T> inputs = new ArrayList<>(step.length);
      for (int node : step) {
        inputs.add(nodes.set(node, null));
      }
      nodes.add(merge.apply(inputs, (double) levels[nodes.size()] / levels()));
    }
    return nodes.get(nodes.size() - 1);
  }

  /**
   * The tree's Strahler number: a leaf has level 0, and a step has its highest input's level, or
   * one more if two inputs are that high. An input below its step's level has budget left to spend,
   * so this is the number of shares that a budget must be cut into. A chain and a flat merge have
   * one level; a balanced tree has as many as it is deep.
   */
  public int levels() {
    return levels[levels.length - 1];
  }

  public int leaves() {
    return leaves;
  }

  /** The leaves and the steps together. */
  public int nodes() {
    return levels.length;
  }

  /** The most merges between a leaf and the root. */
  public int depth() {
    return depth(new int[leaves]);
  }

  /** The depth of the whole tree, when the leaves are roots of trees with the given depths. */
  public int depth(int[] leafDepths) {
    return execute(
        Arrays.stream(leafDepths).boxed().toList(),
        (inputs, share) -> 1 + inputs.stream().reduce(0, Math::max));
  }

  /** The most inputs of one step; 0 for a single leaf. */
  public int fanIn() {
    return steps.stream().mapToInt(step -> step.length).max().orElse(0);
  }

  /** The tree in brackets, such as {@code ((0 1) 2)}. */
  @Override
  public String toString() {
    List<String> names = new ArrayList<>();
    for (int leaf = 0; leaf < leaves; leaf++) {
      names.add(Integer.toString(leaf));
    }
    return execute(
        names, (inputs, share) -> inputs.stream().collect(Collectors.joining(" ", "(", ")")));
  }

  /** Collects steps, and refuses any that would merge a node twice. */
  public static final class Builder {
    private final int leaves;
    private final List<int[]> steps = new ArrayList<>();
    private final BitSet merged = new BitSet();

    private Builder(int leaves) {
      if (leaves < 1) {
        throw new IllegalArgumentException("a plan needs at least one leaf");
      }
      this.leaves = leaves;
    }

    /** Adds a step and returns its node. A single input is returned as it is, with no step. */
    public int merge(int... inputs) {
      if (inputs.length == 0) {
        throw new IllegalArgumentException("a step needs an input");
      }
      if (inputs.length == 1) {
        return inputs[0];
      }
      int result = leaves + steps.size();
      for (int node : inputs) {
        if (node < 0 || node >= result || merged.get(node)) {
          throw new IllegalArgumentException("node " + node + " is unknown or already merged");
        }
        merged.set(node);
      }
      steps.add(inputs.clone());
      return result;
    }

    public MergePlan build() {
      int unmerged = merged.nextClearBit(0);
      if (unmerged != leaves + steps.size() - 1) {
        throw new IllegalArgumentException("node " + unmerged + " does not reach the root");
      }
      return new MergePlan(leaves, steps);
    }
  }
}
