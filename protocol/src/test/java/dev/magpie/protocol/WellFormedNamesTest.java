package dev.magpie.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class WellFormedNamesTest {
  /** Both sides of each border in the table of well-formed sequences. */
  private static final int[] BORDERS = {
    0x00, 0x7F, 0x80, 0x8F, 0x90, 0x9F, 0xA0, 0xBF, 0xC0, 0xC1, 0xC2, 0xDF, 0xE0, 0xE1, 0xEC, 0xED,
    0xEE, 0xEF, 0xF0, 0xF1, 0xF3, 0xF4, 0xF5, 0xFF
  };

  @Test
  void theCheckAgreesWithTheJdk() {
    for (int length = 1, names = BORDERS.length; length <= 4; length++, names *= BORDERS.length) {
      byte[] name = new byte[length];
      for (int number = 0; number < names; number++) {
        for (int at = 0, rest = number; at < length; at++, rest /= BORDERS.length) {
          name[at] = (byte) BORDERS[rest % BORDERS.length];
        }
        boolean survives = Arrays.equals(new String(name, UTF_8).getBytes(UTF_8), name);
        assertThat(Names.isValid(name, 0, length)).as("name %d", number).isEqualTo(survives);
      }
    }
  }

  @Test
  void aBadByteIsFoundAnywhereInAMerchant() {
    for (int length = 1; length <= Names.MAX_BYTES; length++) {
      for (int at = 0; at < length; at++) {
        byte[] name = "m".repeat(length).getBytes(UTF_8);
        name[at] = (byte) 0x80;
        BatchBuilder builder = new BatchBuilder();
        builder.add(0, name, 0, length, "r", 1);
        byte[] bytes = builder.toBytes(new BatchId("s", "t", 0), 0);

        assertThatThrownBy(() -> Batch.parse(bytes)).isInstanceOf(Refusal.class);
      }
    }
  }
}
