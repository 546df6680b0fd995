package dev.magpie.summary.tree;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TreeShapeTest {
  @ParameterizedTest
  @CsvSource({
    "chain,            (((((0 1) 2) 3) 4) 5), 5, 2",
    "heaviest-first,   (((((1 4) 2) 3) 0) 5), 5, 2",
    "balanced,         ((0 (1 2)) (3 (4 5))), 3, 2",
    "kary:4,           ((0 1 2) (3 4 5)),     2, 3",
    "huffman,          (((3 ((0 5) 2)) 4) 1), 5, 2",
    "flat,             (0 1 2 3 4 5),         1, 6",
    "huffman/3/flat,   (((0 2) 1) ((5 3) 4)), 3, 2",
    "heaviest-first/3/flat, (((1 2) 0) ((4 3) 5)), 3, 2",
    "flat/4/chain,     ((0 1 2 3) (4 5)),     2, 4",
    "chain/2/huffman,  (((2 3) (4 5)) (0 1)), 3, 2"
  })
  void shapesDrawTheirTrees(String name, String tree, int depth, int fanIn) {
    TreeShape shape = TreeShape.parse(name);
    MergePlan plan = shape.plan(1, 90, 3, 3, 10, 1);
    assertThat(shape.name()).isEqualTo(name);
    assertThat(plan).hasToString(tree);
    assertThat(plan.depth()).isEqualTo(depth);
    assertThat(plan.fanIn()).isEqualTo(fanIn);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "chain",
        "heaviest-first",
        "balanced",
        "kary:7",
        "huffman",
        "flat",
        "flat/1/chain"
      })
  void everyLeafReachesTheRootOnce(String name) {
    SplittableRandom random = new SplittableRandom(name.hashCode());
    for (int leaves = 1; leaves <= 130; leaves++) {
      MergePlan plan = TreeShape.parse(name).plan(random.longs(leaves, 0, 5).toArray());
      List<Integer> all = IntStream.range(0, leaves).boxed().toList();
      List<Integer> reached =
          plan.execute(
              all.stream().map(List::of).toList(),
              (inputs, share) -> inputs.stream().flatMap(List::stream).sorted().toList());
      assertThat(reached).isEqualTo(all);
    }
  }

  @Test
  void aKaryTreeIsAsShallowAsItsFanInAllows() {
    for (int fanIn : new int[] {2, 3, 16}) {
      for (int leaves = 1; leaves <= 300; leaves++) {
        int least = 0;
        for (int reach = 1; reach < leaves; reach *= fanIn) {
          least++;
        }
        MergePlan plan = new TreeShape.Kary(fanIn).plan(new long[leaves]);
        assertThat(plan.depth()).isEqualTo(least);
        assertThat(plan.fanIn()).isLessThanOrEqualTo(fanIn);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "chain,         1 1 1 1 1 1 1",
    "flat,          1",
    "balanced,      1 1 2 1 1 2 3",
    "chain/4/chain, 1 1 1 1 1 1 2",
    "flat/2/chain,  1 1 1 1 2 2 2"
  })
  void stepsShareABudgetByLevel(String name, String levels) {
    MergePlan plan = TreeShape.parse(name).plan(new long[8]);
    StringJoiner seen = new StringJoiner(" ");
    plan.execute(
        Collections.nCopies(8, seen),
        (inputs, share) -> seen.add(Long.toString(Math.round(share * plan.levels()))));
    assertThat(seen).hasToString(levels);
  }

  @Test
  void aLongChainNeedsNoDeepStack() {
    assertThat(new TreeShape.Chain().plan(new long[65_536]).depth()).isEqualTo(65_535);
  }

  @Test
  void depthCountsTheTreesBelowTheLeaves() {
    assertThat(new TreeShape.Chain().plan(1, 1, 1).depth(new int[] {2, 0, 7})).isEqualTo(8);
  }

  @Test
  void aPlanCannotMergeALeafTwiceOrSkipOne() {
    assertThatIllegalArgumentException().isThrownBy(() -> MergePlan.over(2).merge(0, 0));
    assertThatIllegalArgumentException().isThrownBy(() -> MergePlan.over(2).merge(0, 2));
    assertThatIllegalArgumentException().isThrownBy(() -> MergePlan.over(2).merge(0, -1));
    MergePlan.Builder plan = MergePlan.over(3);
    int pair = plan.merge(0, 1);
    assertThatIllegalArgumentException().isThrownBy(() -> plan.merge(1, 2));
    assertThatIllegalArgumentException().isThrownBy(plan::build);
    plan.merge(pair, 2);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> plan.build().execute(List.of(1, 2), (inputs, share) -> 0));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "tree",
        "kary:1",
        "kary:",
        "kary:-2",
        "kary:99999999999",
        "flat/0/flat",
        "a/b"
      })
  void badNamesAreRefused(String name) {
    assertThatIllegalArgumentException().isThrownBy(() -> TreeShape.parse(name));
  }
}
