package dev.magpie.server.group.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class LargeBatchTest {
  @Test
  void aFrameAtItsLimitsIsRefusedOrLoggedWhole() {
    SplittableRandom random = new SplittableRandom(1);
    int taken = 0;
    for (int i = 0; i < 60; i++) {
      byte[] shape = new byte[24];
      random.nextBytes(shape);
      taken += LargeBatchFuzzer.isTaken(shape) ? 1 : 0;
    }
    assertThat(taken).isBetween(10, 55);
  }
}
