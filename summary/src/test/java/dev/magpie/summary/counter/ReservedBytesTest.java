package dev.magpie.summary.counter;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReservedBytesTest {
  /** The first growth, which the table leaves to its caller. */
  private static final int FIRST_BYTES = 400;

  private final CounterTable table = new CounterTable(CounterTable.DEFAULT_CAPACITY);

  /** The keys' lengths change from the first range to the second after so many. */
  @ParameterizedTest
  @CsvSource({
    "8, 24, 20000, 8, 24",
    "128, 128, 20000, 128, 128",
    "8, 128, 20000, 8, 128",
    "48, 48, 20000, 48, 48",
    "8, 24, 6000, 128, 128",
    "8, 24, 9000, 25, 128",
    "128, 128, 1400, 8, 24",
    "128, 128, 1500, 8, 24"
  })
  void itCoversTheTableAndNoKeyRaisesItByMoreThanItsCharge(
      int least, int most, int keys, int laterLeast, int laterMost) {
    SplittableRandom dice = new SplittableRandom(1);
    for (int i = 0; i < 20_000; i++) {
      int length =
          i < keys ? dice.nextInt(least, most + 1) : dice.nextInt(laterLeast, laterMost + 1);
      long before = table.reservedBytes();

      add(i, length);

      assertThat(table.reservedBytes())
          .as("after %d keys", i)
          .isBetween(
              table.memoryBytes() - FIRST_BYTES, before + CounterTable.bytesForKeys(1, length));
    }
  }

  @Test
  void ordinaryNamesReserveLittleMoreThanTheyHold() {
    for (int i = 0; i < 20_000; i++) {
      add(i, 21);
      if (i > 2048) {
        assertThat(table.reservedBytes()).isLessThan(table.memoryBytes() * 14 / 10);
      }
    }
  }

  /** More often than any key before it, so that it always gets an entry. */
  private void add(int number, int length) {
    byte[] key = ("%0" + length + "d").formatted(number).getBytes(US_ASCII);
    table.add(key, 0, length, 1 + number);
  }
}
