package dev.magpie.summary.latency;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.magpie.summary.latency.LatencySettings.Parts;
import dev.magpie.summary.wire.DamagedBytesException;
import dev.magpie.summary.wire.Forgery;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BinaryFormTest {
  /** If this fails, nodes of two builds would disagree: the release needs a new format. */
  @Test
  void theSameInputGivesTheSameBytesInEveryBuild() {
    SplittableRandom random = new SplittableRandom(1);
    LatencySummary wide =
        Exact.summarize(LatencySettings.DEFAULT, Streams.EVERY_MAGNITUDE.generate(70_000, random));
    LatencySummary zoom =
        Exact.summarize(LatencySettings.DEFAULT, Streams.ZOOM_IN.generate(700_000, random));
    byte[] bytes = LatencySummary.merge(List.of(wide, zoom), 0.5).toBytes();

    assertThat(ByteBuffer.wrap(bytes).getInt(bytes.length - 4)).isEqualTo(1_710_736_399);
  }

  /** The fuzzer's checks, on every one-bit change and every truncation of its seeds. */
  @Test
  void damageIsCaughtByTheChecksumAndHarmlessBehindIt() {
    int forgeriesAccepted = 0;
    for (byte[] seed : LatencyDecoderFuzzer.seeds()) {
      assertThat(LatencyDecoderFuzzer.accepts(seed)).isTrue();
      for (int bit = 0; bit < seed.length * 8; bit++) {
        byte[] flipped = seed.clone();
        flipped[bit / 8] ^= (byte) (1 << (bit % 8));
        assertThat(LatencyDecoderFuzzer.accepts(flipped)).isFalse();
        forgeriesAccepted +=
            LatencyDecoderFuzzer.accepts(Forgery.withValidChecksum(flipped)) ? 1 : 0;
      }
      for (int length = 0; length < seed.length; length++) {
        byte[] cut = Forgery.withValidChecksum(Arrays.copyOf(seed, length));
        assertThat(LatencyDecoderFuzzer.accepts(cut)).isFalse();
      }
    }
    // Other valid summaries, so the checks on what is accepted did run.
    assertThat(forgeriesAccepted).isGreaterThan(4_800);
  }

  @Test
  void numbersOfEverySizeSurviveInAnyOrder() {
    SplittableRandom random = new SplittableRandom(2);
    long[] numbers = new long[20_000];
    Arrays.setAll(numbers, i -> (1L << (i / 100 % 2 == 0 ? random.nextInt(59) : i / 200 % 59)));
    Arrays.setAll(
        numbers, i -> numbers[i] - random.nextLong(random.nextBoolean() ? 1 : numbers[i] + 1));
    WireWriter out = new WireWriter();
    columns(out, 1, numbers);

    assertThat(PackedColumns.read(new WireReader(out.toByteArray()), numbers.length, 1, 0))
        .isEqualTo(numbers);
  }

  @Test
  void overlongCodesAndPaddingAreRefused() {
    byte[] widthOf63 = new byte[17];
    widthOf63[0] = 16;
    widthOf63[8] = (byte) 0x80;
    widthOf63[9] = 1;
    refused("too large", () -> PackedColumns.read(new WireReader(widthOf63), 1, 1, 0));
    byte[] widthOf64 = widthOf63.clone();
    widthOf64[8] = 0;
    refused("too large", () -> PackedColumns.read(new WireReader(widthOf64), 1, 1, 0));
    refused("bits follow", () -> PackedColumns.read(new WireReader(new byte[] {1, 0}), 0, 1, 0));
  }

  /** What a run of the fuzzer found worth keeping, in Base64, one input a line. */
  @Test
  void theFuzzersCorpusStillPasses() throws IOException {
    try (InputStream in = requireNonNull(getClass().getResourceAsStream("fuzz-corpus.txt"))) {
      List<String> lines = new String(in.readAllBytes(), US_ASCII).lines().toList();
      assertThat(lines).hasSizeGreaterThan(100);
      lines.stream()
          .map(Base64.getDecoder()::decode)
          .forEach(LatencyDecoderFuzzer::fuzzerTestOneInput);
    }
  }

  @Test
  void impossibleStaircasesAreRefused() {
    // At error 1/4. A step is: fall - 1, rise - 1, unused allowance.
    assertThat(ranks(2_000, 1 << 28, 10, 9, 999, 0).atRank(1)).isEqualTo(new Percentile(0, 0, 0));
    refused("out of range", () -> ranks(2_000, 1 << 28, 10, 10, 999, 0));
    refused("out of range", () -> ranks(2_000, 1 << 28, 10, 0, 1_999, 0));
    refused("out of order", () -> ranks(2_000, 1 << 28, 10, 0, 999, 251));
    refused("out of order", () -> ranks(2_000, 1 << 28, 10, 0, 1_599, 0));
    refused("out of order", () -> ranks(2_000, 1 << 28, 10, 0, 999, 0, 0, 3, 5));
    refused("the rank error", () -> ranks(2_000, (1 << 28) + 1, 10));
    refused("the rank error", () -> ranks(1_024, 1, 10));
    refused("the maximum", () -> ranks(1, 0, 1L << 40));
    refused("too large", () -> ranks(2_000, 0, 10, (1L << 58) + 1, 0, 0));
  }

  @Test
  void impossibleHistogramsAreRefused() {
    // A cell is: empty cells before it, twice its count's distance from the trend.
    assertThat(histogram(3, Cells.COUNT - 1, 6).cells()).isOne();
    refused("a cell is out of range", () -> histogram(3, Cells.COUNT, 6));
    refused("count is out of range", () -> histogram(3, 0, 8));
    refused("count is out of range", () -> histogram(3, 0, 0, 0, 6));
    refused("less than the total", () -> histogram(3, 0, 4));
  }

  @Test
  void partsThatContradictEachOtherAreRefused() {
    assertThat(both(new long[] {5, 9}, new long[] {5, 9}).count()).isEqualTo(2);
    for (long[] other : new long[][] {{4, 9}, {6, 9}, {5, 8}, {5, 10}, {5, 5}, {9, 9}}) {
      refused("contradicts", () -> both(new long[] {5, 9}, other));
    }
  }

  @Test
  void aFewBytesCannotAskForMuchMemory() {
    Consumer<WireWriter> manySteps =
        out -> {
          out.writeVarint(0);
          out.writeVarint(700_000_000);
          out.writeVarint(1L << 39);
          columns(out, 1, 0, 0, 0);
        };
    refused("than its bytes can hold", () -> read(Parts.RANKS_ONLY, 1L << 50, manySteps));
  }

  private static LatencySummary ranks(long count, int error, long maximum, long... steps) {
    return read(
        Parts.RANKS_ONLY,
        count,
        out -> {
          out.writeVarint(error);
          out.writeVarint(1 + steps.length / 3);
          out.writeVarint(maximum);
          columns(out, 3, steps);
        });
  }

  private static LatencySummary histogram(long count, long... cells) {
    return read(
        Parts.HISTOGRAM_ONLY,
        count,
        out -> {
          out.writeVarint(cells.length / 2);
          columns(out, 2, cells);
        });
  }

  private static LatencySummary both(long[] ranked, long[] counted) {
    return read(
        Parts.BOTH,
        ranked.length,
        out -> {
          RankSummary.EMPTY.plus(ranked, ranked.length, 0).writeTo(out);
          Exact.summarize(LatencySettings.DEFAULT, counted).histogram().writeTo(out);
        });
  }

  private static LatencySummary read(Parts parts, long count, Consumer<WireWriter> body) {
    WireWriter out = new WireWriter();
    out.writeByte(List.of(Parts.BOTH, Parts.RANKS_ONLY, Parts.HISTOGRAM_ONLY).indexOf(parts));
    out.writeVarint(Double.doubleToLongBits(0.25));
    out.writeVarint(count);
    body.accept(out);
    return LatencySummary.readFrom(new WireReader(out.toByteArray()));
  }

  private static void columns(WireWriter out, int width, long... numbers) {
    PackedColumns.write(numbers, numbers.length, width, out);
  }

  private static void refused(String reason, Runnable decoding) {
    assertThatExceptionOfType(DamagedBytesException.class)
        .isThrownBy(decoding::run)
        .withMessageContaining(reason);
  }
}
