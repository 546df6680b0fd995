package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.RandomHistory.DAY;
import static dev.magpie.cli.backup.RandomHistory.HOUR;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.backup.AnswerJudge.Span;
import dev.magpie.cli.backup.RandomHistory.Trouble;
import dev.magpie.protocol.SloStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random histories, and every answer that summaries and views give about them. The simulation's
 * scenarios hold scans to the saved events.
 */
@Tag("slow")
class AnswerPropertiesTest {
  private static final List<String> STEPS = List.of("1", "8", "1h", "6h", "1d");

  @TempDir Path folder;

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", 16));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  @Execution(ExecutionMode.CONCURRENT)
  void noAnswerClaimsMoreThanIsTrue(long seed) throws Exception {
    SplittableRandom dice = new SplittableRandom(seed);
    // Few at once, since the worst of them leaves nothing to claim.
    Set<Trouble> troubles = EnumSet.noneOf(Trouble.class);
    List<Trouble> kinds = List.of(Trouble.values());
    dice.ints(seed % 5, 0, kinds.size()).mapToObj(kinds::get).forEach(troubles::add);
    if (seed % 2 == 1) {
      troubles.add(Trouble.LATE);
    }

    try (RandomHistory history = new RandomHistory(dice, troubles)) {
      AnswerJudge judge = new AnswerJudge(history);
      history.live(dice.nextInt(1, 6));
      history.defineAll();
      for (int round = 0; round < 3; round++) {
        history.live(dice.nextInt(3, round == 2 && seed % 8 == 7 ? 12 * DAY : DAY));
        if (round == 1 && troubles.contains(Trouble.RESTORED)) {
          history.moveToAnHeir(folder);
        }
        judge.period();
        for (int i = 0; i < 3; i++) {
          askAll(
              judge,
              spanIn(new Span(history.first, history.latest()), history, dice),
              history,
              dice);
        }
      }
    }
  }

  private static void askAll(
      AnswerJudge judge, Span span, RandomHistory history, SplittableRandom dice)
      throws IOException {
    String step = STEPS.get(dice.nextInt(STEPS.size()));
    judge.objective(span, step, "");
    judge.objective(span, step, "m1");
    judge.rollupAndSeries(span, step);
    judge.merchant(span, step, "m" + dice.nextInt(6));
    judge.report(span);
    judge.bestSource(span, spanIn(span, history, dice));
    judge.breakdown(span, List.of("endpoint"), dice.nextBoolean() ? "listed" : "wide");
    judge.filteredSeries(span, "6h", dice.nextBoolean() ? "view=wide" : "where=version:v1");
    judge.table(span);
  }

  /** An old end is mostly on the hour, since it would otherwise have expired. */
  private static Span spanIn(Span all, RandomHistory history, SplittableRandom dice) {
    long from = dice.nextLong(all.from(), all.to() + 1);
    long to = Math.min(all.to(), from + dice.nextInt(dice.nextBoolean() ? 9 : 12 * DAY));
    if (from < history.latest() - DAY && dice.nextInt(8) > 0) {
      return new Span(
          Math.max(all.from(), from - from % HOUR), Math.min(all.to(), to - to % HOUR + HOUR - 1));
    }
    return new Span(from, to);
  }

  @Test
  void aSampledSpanThatCameLateLeavesItsOwnRangeUnproven() throws IOException {
    try (RandomHistory history =
        new RandomHistory(
            new SplittableRandom(0), Set.of(Trouble.LATE, Trouble.EARLY, Trouble.SAMPLED))) {
      history.defineAll();
      history.live(DAY);

      history.sampledWindows.removeIf(own -> own > history.latest());
      assertThat(history.sampledWindows).hasSizeGreaterThan(2);
      for (long own : history.sampledWindows) {
        SloStatus status = history.cluster.api.slo("pay", null, new Span(own, own).parameters());
        assertThat(status.sampledEvents() > 0 || !status.missing().isEmpty())
            .as("%s", status)
            .isTrue();
        assertThat(status.verdict()).isEqualTo(SloStatus.UNPROVEN);
      }
    }
  }

  @Test
  void lateEventsOfWindowsThatAnObjectiveLacksLowerNoBound() throws IOException {
    try (RandomHistory history = new RandomHistory(new SplittableRandom(0), Set.of(Trouble.LATE))) {
      history.live(DAY / 2);
      long since = history.latest() + 1;
      history.defineAll();
      history.live(DAY / 4);

      for (long from = history.first; from < since; from++) {
        Span span = new Span(from, history.latest());
        SloStatus status = history.cluster.api.slo("pay", null, span.parameters());
        long counted =
            history.saved.stream()
                .filter(one -> one.window() >= since && span.has(one.own()))
                .count();
        assertThat(status.events().lower()).as("%s", status).isEqualTo(counted);
      }
    }
  }

  @Test
  void aFormerDefinitionKeepsItsPeriodThroughARestore() throws Exception {
    try (RandomHistory history =
        new RandomHistory(new SplittableRandom(0), Set.of(Trouble.REDEFINED))) {
      long firstUnderUs = history.underUs;
      history.defineAll();
      history.live(2);
      history.underUs = 1;
      history.setObjective();
      history.moveToAnHeir(folder);
      history.underUs = firstUnderUs;
      history.setObjective();

      assertThat(history.cluster.api.slos().slos().get(0).since()).isEqualTo(history.first);
    }
  }

  @Test
  void aRangeHasAllThatItsPartsHaveThoughAViewWasAwayForAWhile() throws IOException {
    try (RandomHistory history = new RandomHistory(new SplittableRandom(0), Set.of())) {
      List<String> by = List.of("endpoint", "region");
      history.define("old", by, List.of());
      history.live(9);
      history.remove("old");
      history.define("young", List.of("region", "endpoint"), List.of());
      history.live(4);
      history.define("old", by, List.of());
      history.live(1);

      assertThat(
              new AnswerJudge(history)
                  .breakdown(new Span(history.first, history.latest()), by, "")
                  .get("missing"))
          .isEmpty();
    }
  }

  /** By then only whole hours can be read, and the view went and came in the midst of two. */
  @Test
  void soHasARangeThatIsOld() throws IOException {
    try (RandomHistory history = new RandomHistory(new SplittableRandom(0), Set.of())) {
      List<String> by = List.of("endpoint", "region");
      history.define("old", by, List.of());
      history.live(4 * HOUR - (int) (history.first % HOUR));
      history.define("young", List.of("region", "endpoint", "version"), List.of());
      history.live(HOUR + 1);
      history.remove("old");
      history.live(2 * HOUR);
      history.define("old", by, List.of());
      history.live(HOUR);
      history.remove("young");
      history.live(2 * DAY);
      history.define("young", List.of("region", "endpoint", "version"), List.of());

      AnswerJudge judge = new AnswerJudge(history);
      Span all = new Span(history.first, history.latest());
      assertThat(judge.breakdown(all, by, "").get("missing")).isEmpty();
      assertThat(judge.breakdown(all, by, "old").get("missing")).hasSize(1);
      judge.bestSource(all, all);
    }
  }

  /** One window in ten gets a late batch, which is mostly far over 1% of its own window. */
  @Test
  void aFewLateBatchesLeaveMostVerdictsDecided() throws IOException {
    Map<String, Integer> verdicts = new TreeMap<>();
    for (int seed = 0; seed < 4; seed++) {
      try (RandomHistory history =
          new RandomHistory(new SplittableRandom(seed), Set.of(Trouble.LATE))) {
        AnswerJudge judge = new AnswerJudge(history);
        history.defineAll();
        history.live(8 * DAY);
        Span days =
            new Span(
                history.first - history.first % DAY + DAY,
                history.latest() - history.latest() % DAY - 1);
        for (String merchant : List.of("", "m0", "m1")) {
          judge.objective(days, "1d", merchant);
        }
        judge.verdicts.forEach((verdict, count) -> verdicts.merge(verdict, count, Integer::sum));
      }
    }
    assertThat(verdicts).containsKeys("met", "missed");
    assertThat(4 * verdicts.getOrDefault("unproven", 0))
        .isLessThan(verdicts.values().stream().mapToInt(count -> count).sum());
  }
}
