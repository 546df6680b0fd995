package dev.magpie.summary.counter;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import dev.magpie.summary.wire.DamagedBytesException;
import dev.magpie.summary.wire.Forgery;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Feeds both decoders, with the checksum as it is and mended. Bytes must be refused as damaged, or
 * give a summary that encodes to them again, answers sanely and can be merged.
 */
public final class CounterFuzzer {
  private CounterFuzzer() {}

  public static void fuzzerTestOneInput(byte[] input) {
    accepts(input);
    accepts(Forgery.withValidChecksum(input));
  }

  /** Writes the inputs to start from. */
  public static void main(String[] args) throws IOException {
    List<byte[]> samples = samples();
    for (int i = 0; i < samples.size(); i++) {
      Files.write(Path.of(args[0], "sample-" + i), samples.get(i));
    }
  }

  static List<byte[]> samples() {
    CounterTable table = new CounterTable(4);
    HostileStream.SKEWED
        .draw(900, 40, new SplittableRandom(1))
        .forEach(key -> Fixtures.add(table, key));
    List<CounterSummary> leaves =
        List.of(
            table.summarize(2, 4, 3),
            Fixtures.leaf("", 0, 4, 1),
            Fixtures.leaf("AAABBC", 0, 4, 9),
            Fixtures.leaf("XXXXYYZ", 3, 4, 2),
            Fixtures.leaf("WWZZZ", 3, 4, 1));
    List<byte[]> samples = new ArrayList<>();
    leaves.forEach(leaf -> samples.add(leaf.toBytes()));
    samples.add(CounterSummary.merge(leaves, 7).toBytes());
    samples.add(Fixtures.classic("aaaaaabbbbcdeccc", 3).toBytes());
    return samples;
  }

  static boolean accepts(byte[] input) {
    return acceptsAsCounters(input) || acceptsAsMisraGries(input);
  }

  private static boolean acceptsAsCounters(byte[] input) {
    CounterSummary summary;
    try {
      summary = CounterSummary.fromBytes(input);
    } catch (DamagedBytesException refused) {
      return false;
    }
    assertArrayEquals(input, summary.toBytes());
    checkSane(summary.top(3), summary.total(), summary.maxError());
    int copies = summary.total() <= Long.MAX_VALUE / 2 ? 2 : 1;
    CounterSummary merged = CounterSummary.merge(List.of(summary, summary).subList(0, copies), 2);
    checkSane(CounterSummary.fromBytes(merged.toBytes()).top(3), merged.total(), merged.maxError());
    return true;
  }

  private static boolean acceptsAsMisraGries(byte[] input) {
    MisraGriesSummary summary;
    try {
      summary = MisraGriesSummary.fromBytes(input);
    } catch (DamagedBytesException refused) {
      return false;
    }
    assertArrayEquals(input, summary.toBytes());
    checkSane(summary.top(3), summary.total(), summary.maxError());
    if (summary.total() <= Long.MAX_VALUE / 2) {
      MisraGriesSummary.fromBytes(MisraGriesSummary.merge(List.of(summary, summary)).toBytes());
    }
    return true;
  }

  private static void checkSane(TopKeys top, long total, long maxError) {
    assertTrue(maxError <= top.unlistedUpper() && top.unlistedUpper() <= total);
    for (KeyCount line : top.entries()) {
      assertTrue(line.key().length >= 1 && line.key().length <= CounterTable.MAX_KEY_BYTES);
      assertTrue(1 <= line.lower() && line.lower() <= line.upper() && line.upper() <= total);
      assertTrue(line.upper() - line.lower() <= maxError);
    }
  }
}
