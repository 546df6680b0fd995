package dev.magpie.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PackedNamesTest {
  private static final BatchId ID = new BatchId("a", "stamped:raw:s", 0);
  private static final List<String> PREFIXES =
      List.of("", "m", "acct_", "merchant", "händler-é", "sixteen-bytes-id", "x".repeat(68));
  // The two accents share their first byte, so a prefix may end within a character.
  private static final List<String> ALPHABETS =
      List.of("0123456789abcdef", "0123456789".repeat(9) + "G", "abcXYZ-_ \0", "éè");

  @Test
  void anyNamesComeBackAndEachTryHasTheSameBytes() {
    Random random = new Random(1);
    int packed = 0;
    for (int round = 0; round < 2000; round++) {
      List<Event> events = eventsWithLikeNames(random);
      byte[] sent = columnsOf(events);
      Batch first = Batch.parse(sent);
      Arrays.fill(EventArrays.text(1), (byte) round);
      Batch again = Batch.parse(sent);

      assertThat(first.events()).isEqualTo(events);
      assertThat(again.bytes()).isEqualTo(first.bytes());
      assertThat(Batch.parse(first.bytes()).retryInfo()).isEqualTo(first.retryInfo());
      assertThat(Batch.headOf(sent)).isEqualTo(Batch.headOf(first.bytes()));
      assertThat(sent.length).isLessThanOrEqualTo(first.bytes().length);
      packed += sent[0] == Batch.PACKED_VERSION ? 1 : 0;
    }
    assertThat(packed).isBetween(1000, 1999);
  }

  @Test
  void hexadecimalIdsTakeHalfAByteForEachDigit() {
    List<Event> events =
        new Random(2)
            .longs(1000)
            .mapToObj(id -> new Event(5, "acct_%016x".formatted(id), "r", 0))
            .toList();
    // Each event's place in the list takes ten bits.
    assertThat(columnsOf(events)).hasSizeLessThan(8000 + 1250 + 100);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0123456789abcdef0123456789", "Shop"})
  void damagedNamesAreRefusedOrAValidBatch(String rest) {
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 16; i++) {
      String name = "merchant_" + rest.substring(i % 4) + (i % 4 == 3 ? "X" : "");
      events.add(new Event(i, name, "r", 90_000L * i));
    }
    byte[] valid = columnsOf(events);
    assertThat(valid).startsWith(Batch.PACKED_VERSION);
    for (int at = 0; at < valid.length; at++) {
      byte[] cut = Arrays.copyOf(valid, at);
      assertThatThrownBy(() -> Batch.parse(cut)).isInstanceOf(Refusal.class);
      for (int value = 0; value < 256; value++) {
        byte[] changed = valid.clone();
        changed[at] = (byte) value;
        BatchFuzzer.fuzzerTestOneInput(changed);
      }
    }
  }

  private static List<Event> eventsWithLikeNames(Random random) {
    String prefix = PREFIXES.get(random.nextInt(PREFIXES.size()));
    String alphabet = ALPHABETS.get(random.nextInt(ALPHABETS.size()));
    int longest = 1 + random.nextInt(alphabet.length() == 2 ? 30 : 60);
    int shortest = random.nextBoolean() ? longest : prefix.isEmpty() ? 1 : 0;
    List<String> names = new ArrayList<>();
    for (int left = 1 + random.nextInt(30); left > 0; left--) {
      StringBuilder name = new StringBuilder(prefix);
      random
          .ints(random.nextInt(shortest, longest + 1), 0, alphabet.length())
          .forEach(letter -> name.append(alphabet.charAt(letter)));
      names.add(name.toString());
    }
    return random
        .ints(16 + random.nextInt(30), 0, names.size())
        .mapToObj(name -> new Event(5, names.get(name), "r", name))
        .toList();
  }

  private static byte[] columnsOf(List<Event> events) {
    BatchBuilder builder = new BatchBuilder();
    events.forEach(builder::add);
    builder.trim();
    return builder.toColumns(ID, 0, 77, 88);
  }
}
