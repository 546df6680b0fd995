package dev.magpie.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RateLimitTest {
  private long nanos = Long.MAX_VALUE - 5_000_000_000L;

  @ParameterizedTest
  @ValueSource(ints = {1, 300, 50_000})
  void aSenderGetsItsRateAndOneSecondMoreWhateverItsBatchesAndItsPause(int batch) {
    RateLimit limit = new RateLimit(1000, () -> nanos);
    nanos += 3_600_000_000_000L;
    long taken = 0;
    for (int ms = 0; ms < 200_000; ms++, nanos += 1_000_000) {
      while (!limit.isEmpty()) {
        limit.take(batch);
        taken += batch;
      }
    }

    assertThat(taken).isBetween(200_000L, 201_000L + batch);
  }
}
