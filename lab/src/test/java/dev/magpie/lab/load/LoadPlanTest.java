package dev.magpie.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class LoadPlanTest {
  @Test
  void ratesReadAsPeopleWriteThem() {
    assertThat(Stream.of("3000000", "3M", "1.5m", "20k").map(LoadPlan::parseRate))
        .containsExactly(3_000_000L, 3_000_000L, 1_500_000L, 20_000L);
    for (String bad : List.of("", "M", "-1", "3 M", "fast")) {
      assertThatIllegalArgumentException().isThrownBy(() -> LoadPlan.parseRate(bad));
    }
  }

  @Test
  void partsAreNumberedFromOne() {
    assertThat(Part.parse("3/3")).isEqualTo(new Part(3, 3));
    for (String bad : List.of("0/3", "4/3", "1", "1/0")) {
      assertThatIllegalArgumentException().isThrownBy(() -> Part.parse(bad));
    }
  }
}
