package dev.magpie.summary.counter;

import static dev.magpie.summary.counter.Fixtures.leaf;
import static dev.magpie.summary.counter.Fixtures.wire;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import dev.magpie.summary.wire.DamagedBytesException;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class CounterCodecTest {
  @Test
  void writesTheDocumentedForm() {
    CounterTable table = new CounterTable(4);
    List.of("abc", "abd", "abd", "ab").forEach(key -> Fixtures.add(table, key));
    WireWriter out = new WireWriter();

    CounterSummary.merge(List.of(table.summarize(5, 8, 9), leaf("xxxy", 7, 8, 1)), 9).writeTo(out);

    assertThat(out.toByteArray())
        .isEqualTo(
            wire(
                8, 2, 5, 4, 0, 7, 4, 1, 4, 0, 2, "ab", 0, 1, 0, 2, 1, "c", 0, 1, 0, 2, 1, "d", 0, 2,
                0, 0, 1, "x", 1, 3, 0));
  }

  static Stream<Arguments> impossibleSummaries() {
    String longest = "k".repeat(128);
    return Stream.of(
        arguments("the number of columns is 0", wire(0, 0, 0)),
        arguments("more than the bytes can hold", wire(1, Integer.MAX_VALUE, 0)),
        arguments("more than the bytes can hold", wire(1, 1, 0, 5, 5, Integer.MAX_VALUE)),
        arguments("a column is 2", wire(2, 1, 2, 5, 1, 0)),
        arguments("a column is 1", wire(4, 2, 1, 5, 1, 1, 5, 1, 0)),
        arguments("total is 0", wire(1, 1, 0, 0, 0, 0)),
        arguments("total is 1", wire(2, 2, 0, Long.MAX_VALUE, 1, 1, 1, 1, 0)),
        arguments("a floor is 6", wire(1, 1, 0, 5, 6, 0)),
        arguments("keys but no events", wire(1, 0, 1, 0, 1, "a", 1, 0)),
        arguments("lost events", wire(1, 1, 0, 5, 0, 1, 0, 1, "a", 4, 0)),
        arguments("column is 2", wire(2, 2, 0, 5, 1, 1, 5, 1, 1, 0, 1, "a", 2, 1, 0)),
        arguments("lower count is 0", wire(1, 1, 0, 5, 1, 1, 0, 1, "a", 0, 0)),
        arguments("lower count is 3", wire(1, 1, 0, 5, 1, 2, 0, 1, "a", 3, 0, 0, 1, "b", 3, 0)),
        arguments("width is 2", wire(1, 1, 0, 5, 1, 1, 0, 1, "a", 1, 2)),
        arguments("width is 2", wire(1, 1, 0, 5, 3, 1, 0, 1, "a", 4, 2)),
        arguments("shared length is 1", wire(1, 1, 0, 5, 1, 1, 1, 1, "a", 1, 0)),
        arguments("further length is 0", wire(1, 1, 0, 5, 1, 1, 0, 0, 1, 0, 0)),
        arguments(
            "further length is 1",
            wire(1, 1, 0, 5, 1, 2, 0, 128, longest, 1, 0, 128, 1, "a", 1, 0)),
        arguments("out of order", wire(1, 1, 0, 5, 1, 2, 0, 1, "b", 1, 0, 0, 1, "a", 1, 0)),
        arguments("out of order", wire(1, 1, 0, 5, 1, 2, 0, 1, "a", 1, 0, 0, 1, "a", 1, 0)));
  }

  @ParameterizedTest
  @MethodSource("impossibleSummaries")
  void refusesAnImpossibleSummary(String reason, byte[] body) {
    assertThatThrownBy(() -> CounterSummary.readFrom(new WireReader(body)))
        .isInstanceOf(DamagedBytesException.class)
        .hasMessageContaining(reason);
  }

  static Stream<Arguments> impossibleMisraGriesSummaries() {
    return Stream.of(
        arguments("capacity is 0", wire(0, 1, 0, 0)),
        arguments("has columns", wire(1, 2, 0, 0)),
        arguments("more keys", wire(1, 1, 1, 0, 2, 0, 2, 0, 1, "a", 1, 0, 0, 1, "b", 1, 0)),
        arguments("not the error", wire(1, 1, 1, 0, 3, 1, 1, 0, 1, "a", 1, 0)),
        arguments("too large", wire(2, 1, 1, 0, 3, 1, 1, 0, 1, "a", 1, 1)));
  }

  @ParameterizedTest
  @MethodSource("impossibleMisraGriesSummaries")
  void refusesAnImpossibleMisraGriesSummary(String reason, byte[] body) {
    assertThatThrownBy(() -> MisraGriesSummary.readFrom(new WireReader(body)))
        .isInstanceOf(DamagedBytesException.class)
        .hasMessageContaining(reason);
  }

  @Test
  void everyChangedByteAndEveryTruncationIsRefusedAndHarmlessBehindTheChecksum() {
    for (byte[] sample : CounterFuzzer.samples()) {
      assertThat(CounterFuzzer.accepts(sample)).isTrue();
      for (int i = 0; i < sample.length; i++) {
        for (int change : new int[] {0, 1, 2, 0x40, 0x7F, 0x80, 0xFF}) {
          byte[] damaged = change == 0 ? Arrays.copyOf(sample, i) : flip(sample, i, change);
          assertThat(CounterFuzzer.accepts(damaged)).isFalse();
          CounterFuzzer.fuzzerTestOneInput(damaged);
        }
      }
    }
  }

  /** One input a line: those with which Jazzer reached each branch. */
  @Test
  void survivesTheFuzzersCorpus() throws IOException {
    try (InputStream in = Objects.requireNonNull(getClass().getResourceAsStream("corpus.hex"))) {
      List<String> inputs =
          new String(in.readAllBytes(), StandardCharsets.US_ASCII).lines().toList();
      assertThat(inputs).isNotEmpty();
      inputs.forEach(hex -> CounterFuzzer.fuzzerTestOneInput(HexFormat.of().parseHex(hex)));
    }
  }

  private static byte[] flip(byte[] bytes, int position, int bits) {
    byte[] copy = bytes.clone();
    copy[position] ^= (byte) bits;
    return copy;
  }
}
