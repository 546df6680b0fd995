package dev.magpie.summary.counter;

import static dev.magpie.summary.counter.Fixtures.classic;
import static dev.magpie.summary.counter.Fixtures.leaf;
import static dev.magpie.summary.counter.Fixtures.lines;
import static dev.magpie.summary.counter.Fixtures.wire;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.summary.wire.WireReader;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Small cases, worked by hand. They pin down how tight the bounds are, not only that they hold. */
class CounterSummaryTest {
  @Test
  void aPartThatOmitsAKeyAddsItsFloorToTheUpperCountOnly() {
    CounterSummary merged = merge(9, leaf("aaaaabbbcc", 0, 1, 2), leaf("ccccbbba", 0, 1, 2));

    assertThat(lines(merged.top(3)))
        .containsExactly("b [6, 6] certain", "a [5, 6] certain", "c [4, 6] certain");
    assertThat(merged.top(3).unlistedUpper()).isEqualTo(3);
    assertThat(merged.total()).isEqualTo(18);
  }

  @Test
  void anotherColumnsFloorIsNotCharged() {
    CounterSummary merged = merge(9, leaf("aaaaabb", 0, 2, 1), leaf("xxxxyyy", 1, 2, 1));

    assertThat(lines(merged.top(2))).containsExactly("a [5, 5] certain", "x [4, 4] certain");
    assertThat(merged.maxError()).isEqualTo(3);
    assertThat(merged.columns()).isEqualTo(2);
    assertThat(merged.isWithinColumn(0)).isFalse();
  }

  @Test
  void aCutRaisesOnlyTheFloorOfTheDroppedKeysColumn() {
    CounterSummary row = merge(1, leaf("aaaaa", 0, 2, 9), leaf("xxx", 1, 2, 9));

    CounterSummary merged = merge(9, row, leaf("bb", 0, 2, 9), leaf("x", 1, 2, 9));

    assertThat(lines(merged.top(3))).containsExactly("a [5, 5] certain", "b [2, 2]", "x [1, 4]");
  }

  @Test
  void keysTiedAtTheLastPlaceAreCertain() {
    TopKeys top = leaf("aaabbccddd", 0, 1, 9).top(3);

    assertThat(lines(top))
        .containsExactly("a [3, 3] certain", "d [3, 3] certain", "b [2, 2] certain");
    assertThat(top.unlistedUpper()).isEqualTo(2);
  }

  @Test
  void aKeyIsNotItsOwnRival() {
    // a is in [5, 6] and b in [4, 4], so a is first. c in [4, 6] might be.
    CounterSummary first = leaf("aaaaa", 0, 1, 9);
    assertThat(lines(merge(9, first, leaf("bbbbz", 0, 1, 1)).top(1)))
        .containsExactly("a [5, 6] certain");

    CounterSummary contested = merge(9, leaf("aaaaazz", 0, 1, 1), leaf("ccccz", 0, 1, 1));
    assertThat(lines(contested.top(1))).containsExactly("a [5, 6]");
    assertThat(contested.top(1).unlistedUpper()).isEqualTo(6);
  }

  @Test
  void anExactKeyIsUncertainIfKOthersMayBeLarger() {
    CounterSummary merged =
        merge(9, leaf("aaa", 0, 2, 9), leaf("xxz", 1, 2, 1), leaf("yyzz", 1, 2, 1));

    assertThat(lines(merged.top(1))).containsExactly("a [3, 3]");
    assertThat(lines(merged.top(2))).containsExactly("a [3, 3] certain", "x [2, 4]");
  }

  @Test
  void anAnswerSharesNothingWithItsSummary() {
    CounterSummary summary = leaf("a", 0, 1, 1);
    KeyCount changed = summary.top(1).entries().get(0);
    KeyCount intact = summary.top(1).entries().get(0);
    assertThat(changed).isEqualTo(intact).hasSameHashCodeAs(intact);

    changed.key()[0] = 'z';

    assertThat(summary.top(1).entries()).containsExactly(intact).doesNotContain(changed);
  }

  @Test
  void refusesWhatCannotBeMerged() {
    CounterSummary a = leaf("a", 0, 2, 9);
    assertThatIllegalArgumentException().isThrownBy(() -> merge(9));
    assertThatIllegalArgumentException().isThrownBy(() -> merge(0, a));
    assertThatIllegalArgumentException().isThrownBy(() -> a.top(0));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> merge(9, a, leaf("b", 0, 4, 9)))
        .withMessageContaining("2 and 4 columns");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> merge(9, a, leaf("a", 1, 2, 9)))
        .withMessageContaining("columns 0 and 1");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MisraGriesSummary.merge(List.of(classic("a", 2), classic("a", 3))));
  }

  @Test
  void theLargestCountsWorkAndLargerOnesAreRefused() {
    long most = Long.MAX_VALUE;
    CounterSummary huge =
        CounterSummary.readFrom(
            new WireReader(
                wire(2, 1, 0, most, most, 2, 0, 1, "a", 1, most - 1, 0, 1, "b", 2, most - 2)));

    assertThat(lines(merge(1, huge).top(1))).containsExactly("b [2, " + most + "]");
    for (int column = 0; column < 2; column++) {
      CounterSummary one = leaf("c", column, 2, 9);
      assertThatThrownBy(() -> merge(9, huge, one)).isInstanceOf(ArithmeticException.class);
    }
  }

  @Test
  void misraGriesTakesTheSameOffEveryCounter() {
    MisraGriesSummary left = classic("aaaaabbbc", 2);
    assertThat(lines(left.top(2))).containsExactly("a [4, 5] certain", "b [2, 3] certain");

    MisraGriesSummary merged = MisraGriesSummary.merge(List.of(left, classic("ccc", 2)));

    assertThat(lines(merged.top(2))).containsExactly("a [2, 5]", "c [1, 4]");
    assertThat(merged.maxError()).isEqualTo(3);
    assertThat(merged.size()).isEqualTo(2);
  }

  private static CounterSummary merge(int keep, CounterSummary... parts) {
    return CounterSummary.merge(List.of(parts), keep);
  }
}
