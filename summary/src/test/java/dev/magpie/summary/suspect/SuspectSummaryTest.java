package dev.magpie.summary.suspect;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.suspect.Outcomes.Kind;
import dev.magpie.summary.suspect.SourceSummary.Line;
import dev.magpie.summary.tree.TreeShape;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SuspectSummaryTest {
  /** The largest number of names overflows every table, that of the sources too. */
  @ParameterizedTest
  @CsvSource({"chain,7,50", "balanced,7,5000", "chain,9,5000", "flat,2,2000000"})
  void everyBoundHoldsThroughTheTree(String tree, int groups, int names) {
    SplittableRandom dice = new SplittableRandom(Long.getLong("seed", 1));
    List<SuspectRecorder> recorders = Stream.generate(SuspectRecorder::new).limit(groups).toList();
    Map<String, Outcomes> sources = new HashMap<>();
    Map<String, Outcomes> merchants = new HashMap<>();
    for (int i = 0; i < 200_000; i++) {
      // The heavy names change, so that some first come when the tables are full.
      int number = skewed(dice, names) + i / 190_000 * names;
      boolean whole = number % 5 == 0;
      SuspectRecorder recorder = recorders.get(whole ? number % groups : dice.nextInt(groups));
      Outcomes event = new Outcomes(1, dice.nextInt(2), dice.nextInt(4) / 3);
      recorder.addSource("s" + number, whole, event);
      sources.merge("s" + number, event, Outcomes::plus);
      String merchant = "m" + skewed(dice, names);
      merchants.merge(merchant, event, Outcomes::plus);
      for (Kind kind : Kind.values()) {
        if (event.of(kind) == 1) {
          recorder.addMerchant(kind, merchant.getBytes(UTF_8), 0, merchant.length());
        }
      }
    }

    SuspectSummary root =
        SuspectSummary.fold(
            recorders.stream()
                .map(one -> SuspectSummary.fromBytes(one.summarize().toBytes()))
                .toList(),
            TreeShape.parse(tree));

    merchants.forEach(
        (name, truth) -> {
          for (Kind kind : Kind.values()) {
            KeyCount count = root.merchants(kind).countOf(name.getBytes(UTF_8), 0);
            assertThat(truth.of(kind)).isBetween(count.lower(), count.upper());
          }
        });
    assertThat(root.sources().lines()).anyMatch(Line::whole).anyMatch(line -> !line.whole());
    for (Line line : root.sources().lines()) {
      Outcomes truth = sources.getOrDefault(line.source(), Outcomes.NONE);
      sources.remove(line.source());
      assertAtMost(line.lower(), truth);
      assertAtMost(truth, line.whole() ? line.lower() : line.upper());
    }
    sources.keySet().removeIf(name -> name.endsWith("0") || name.endsWith("5"));
    sources.values().forEach(truth -> assertAtMost(truth, root.sources().unlisted()));
  }

  @Test
  void aSmallSourceThatAlwaysFailsIsKeptAmongLargerOnes() {
    SuspectRecorder recorder = new SuspectRecorder();
    for (int i = 0; i < 5000; i++) {
      recorder.addSource("large-" + i, true, new Outcomes(50_000, 500, 100));
    }
    recorder.addSource("small", true, new Outcomes(12, 0, 12));
    assertThat(recorder.summarize().sources().lines())
        .hasSizeLessThan(100)
        .anyMatch(line -> line.source().equals("small"));
  }

  @Test
  void aWholeSourceCannotBeCountedTwice() {
    SuspectRecorder recorder = new SuspectRecorder();
    recorder.addSource("api", true, new Outcomes(20, 20, 0));
    List<SuspectSummary> twice = List.of(recorder.summarize(), recorder.summarize());
    assertThatThrownBy(() -> SuspectSummary.fold(twice, TreeShape.parse("flat")))
        .hasMessageContaining("api");
  }

  private static int skewed(SplittableRandom dice, int names) {
    return (int) Math.pow(names, dice.nextDouble());
  }

  private static void assertAtMost(Outcomes lesser, Outcomes greater) {
    assertThat(lesser.max(greater)).isEqualTo(greater);
  }
}
