package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.history.rollup.Rollups;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Crowds of readers. The random runs judge the answers themselves. */
@Tag("slow")
class RollupScenariosTest {
  private final Simulation world = Scenario.settled(1, Plan.of(3, 200, 8000));

  @Test
  void readersOfOneRangeShareOneAnswer() {
    List<CompletableFuture<Rollups.Answer>> answers = askAtOnce(reader -> 30);
    assertThat(answers)
        .allSatisfy(
            answer ->
                assertThat(answer.getNow(null)).isNotNull().isSameAs(answers.get(0).getNow(null)));
  }

  @Test
  void readersOfTooManyRangesAreToldToWaitAndTheOthersAreAnswered() {
    List<CompletableFuture<Rollups.Answer>> answers = askAtOnce(reader -> reader);
    assertThat(answers).allMatch(CompletableFuture::isDone);
    assertThat(answers.stream().map(RollupScenariosTest::statusOf))
        .containsOnly(200, Refusal.OVERLOADED);
  }

  @Test
  void aRangeOfOneWindowSaysWhatItsResultDoesThoughItsSummaryIsStoredWithoutRanks() {
    Simulation wide = Scenario.settled(1, Plan.of(3, 10_000, 8000));
    wide.scheduler.runFor(11_000 - wide.scheduler.timeOfDayMs() % 10_000);
    long nowMs = wide.scheduler.timeOfDayMs();
    Source source = new Source(wide, "wide", "t", 0);
    wide.sources.add(source);
    SplittableRandom dice = new SplittableRandom(0);
    for (int batch = 0; batch < 8; batch++) {
      source.send(
          IntStream.range(0, 40_000)
              .mapToObj(i -> new Event(nowMs, "m", "r" + i % 400, dice.nextLong(1L << 40)))
              .toList());
      wide.scheduler.runFor(200);
    }
    long window = wide.plan.layout().windowOf(nowMs);
    wide.await("it is published", 15_000, () -> wide.model.latest() >= window);

    Rollups rollups = requireNonNull(wide.hosts.get(0).core()).rollups();
    CompletableFuture<Rollup> rollup =
        rollups
            .rollup(window, window, LatencyQuestion.USUAL)
            .thenApply(RangeReaders.as(Rollup.class));
    wide.await("the rollup is made", 10_000, rollup::isDone);

    WindowResult result =
        wide.model.published().get((int) (window - wide.model.firstWindow)).result();
    assertThat(result.regions()).hasSizeGreaterThanOrEqualTo(400);
    assertThat(rollup.join().regions()).isEqualTo(result.regions());
  }

  private List<CompletableFuture<Rollups.Answer>> askAtOnce(LongUnaryOperator length) {
    world.scheduler.runFor(20_000);
    Rollups rollups = requireNonNull(world.hosts.get(0).core()).rollups();
    long to = world.model.latest() - 5;
    List<CompletableFuture<Rollups.Answer>> answers =
        LongStream.range(0, 300)
            .mapToObj(
                reader ->
                    rollups.rollup(to - length.applyAsLong(reader), to, LatencyQuestion.USUAL))
            .toList();
    Scenario.assertCompleteFor(world, 10_000, Scenario.PROMPT_MS);
    return answers;
  }

  private static int statusOf(CompletableFuture<?> answer) {
    return answer
        .handle((value, failure) -> failure == null ? 200 : Retry.asRefusal(failure).status())
        .join();
  }
}
