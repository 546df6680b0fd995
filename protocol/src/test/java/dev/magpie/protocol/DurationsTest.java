package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurationsTest {
  @ParameterizedTest
  @CsvSource({
    "0ms, 0, 0s",
    "500ms, 500, 500ms",
    "1.001s, 1001, 1001ms",
    "10s, 10000, 10s",
    "120s, 120000, 2m",
    "1.5h, 5400000, 90m",
    "720h, 2592000000, 30d"
  })
  void readsAnyUnitAndWritesTheLargestThatIsExact(String text, long ms, String written) {
    assertThat(Durations.parseMs(text)).isEqualTo(ms);
    assertThat(Durations.format(ms)).isEqualTo(written);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "10",
        "s",
        "-1s",
        "1 s",
        "1S",
        "1e3s",
        "1h30m",
        "never",
        "9999999999d",
        "0.4ms"
      })
  void refusesAnythingElse(String text) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Durations.parseMs(text))
        .withMessageContaining("'" + text + "'");
  }

  @Test
  void aLimitMayBeEndless() {
    assertThat(Durations.parseLimitMs("never")).isEqualTo(Durations.FOREVER_MS);
    assertThat(Durations.format(Durations.parseLimitMs("forever"))).isEqualTo("forever");
    assertThat(Durations.parseLimitMs("999999999d")).isBetween(1L, Durations.FOREVER_MS - 1);
  }
}
