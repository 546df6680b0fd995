package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TimestampsTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08 09:30:00.123 +0000 UTC",
        "2027-01-08 10:30:00.123456789 +0100 CET m=+0.000012345",
        "2027-01-08 15:15:00.123 +0545 +0545",
        "2027-01-08T10:30:00.123+01:00[Europe/Paris]",
        "2027-01-08T09:30:00.123Z[UTC]",
        "2027-01-08T10:30:00,123+01:00"
      })
  void theUsualFormsOfOtherProgramsAreRead(String text) {
    assertThat(Timestamps.parseMs(text))
        .isEqualTo(Instant.parse("2027-01-08T09:30:00.123Z").toEpochMilli());
  }

  /** A name alone can stand for two offsets. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "2027-01-08 09:30:00 CST",
        "2026-10-25T02:30:00[Europe/Berlin]",
        "2027-01-08T09:30:00,123",
        "2027-01-08 09:30:00 +0000 UTC and more"
      })
  void aTimeWithoutAnOffsetOrWithOtherTextIsRefused(String text) {
    assertThatIllegalArgumentException().isThrownBy(() -> Timestamps.parseMs(text));
  }
}
