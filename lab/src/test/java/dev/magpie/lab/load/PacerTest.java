package dev.magpie.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PacerTest {
  @Test
  void aGeneratorThatFellFarBehindIsAProblemAndAShortPauseIsNot() {
    assertThat(Pacer.lagProblem(47_000)).get().asString().contains("fell 47s behind");
    assertThat(Pacer.lagProblem(300)).isEmpty();
  }
}
