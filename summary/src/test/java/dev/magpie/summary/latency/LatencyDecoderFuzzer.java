package dev.magpie.summary.latency;

import dev.magpie.summary.latency.LatencySettings.Parts;
import dev.magpie.summary.wire.DamagedBytesException;
import dev.magpie.summary.wire.Forgery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Any bytes, with their checksum as it is and made right, are either refused or give a summary that
 * answers, merges and encodes to the same bytes. Run with {@code scripts/fuzz latency}.
 */
public final class LatencyDecoderFuzzer {
  private LatencyDecoderFuzzer() {}

  public static void fuzzerTestOneInput(byte[] bytes) {
    accepts(bytes);
    accepts(Forgery.withValidChecksum(bytes));
  }

  public static void main(String[] args) throws IOException {
    int number = 0;
    for (byte[] seed : seeds()) {
      Files.write(Path.of(args[0], "seed-" + number++), seed);
    }
  }

  /** Small valid summaries: exact and compressed, with few values and with nearly 2^56. */
  static List<byte[]> seeds() {
    List<byte[]> seeds = new ArrayList<>();
    SplittableRandom random = new SplittableRandom(1);
    for (Parts parts : Parts.values()) {
      LatencySettings settings = new LatencySettings(0.4, parts);
      seeds.add(LatencySummary.empty(settings).toBytes());
      seeds.add(Exact.summarize(settings, Streams.NARROW.generate(2_000, random)).toBytes());
      for (Streams stream : List.of(Streams.EVERY_MAGNITUDE, Streams.EXTREMES)) {
        LatencySummary summary = Exact.summarize(settings, stream.generate(15, random));
        for (int doublings = 0; doublings <= 52; doublings++) {
          if (doublings % 26 == 0) {
            seeds.add(summary.toBytes());
          }
          summary = doublings < 52 ? LatencySummary.merge(List.of(summary, summary)) : summary;
        }
      }
    }
    return seeds;
  }

  static boolean accepts(byte[] bytes) {
    LatencySummary summary;
    try {
      summary = LatencySummary.fromBytes(bytes);
    } catch (DamagedBytesException refused) {
      return false;
    }
    require(Arrays.equals(summary.toBytes(), bytes), "it encodes to other bytes");
    checkAnswers(summary);
    if (summary.count() < LatencySummary.MAX_COUNT / 2) {
      LatencySummary honest = Exact.summarize(summary.settings(), 0, 1_000);
      LatencySummary merged = LatencySummary.merge(List.of(summary, honest, summary));
      checkAnswers(LatencySummary.fromBytes(merged.toBytes()));
    }
    return true;
  }

  private static void checkAnswers(LatencySummary summary) {
    LatencySettings settings = summary.settings();
    require(!settings.keepsRanks() || summary.rankError() <= settings.rankError(), "past ε");
    Percentile previous = new Percentile(0, 0, 0);
    for (int i = 0; i <= 16 && summary.count() > 0; i++) {
      Percentile answer = summary.atRank(1 + (summary.count() - 1) * i / 16);
      require(answer.upper() <= LatencySummary.MAX_VALUE, "an answer is out of range");
      require(answer.lower() >= previous.lower() && answer.upper() >= previous.upper(), "it falls");
      previous = answer;
    }
  }

  private static void require(boolean holds, String complaint) {
    if (!holds) {
      throw new AssertionError(complaint);
    }
  }
}
