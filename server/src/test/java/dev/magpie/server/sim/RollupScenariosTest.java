package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.rollup.Rollups;
import dev.magpie.server.runtime.Retry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Crowds of readers. The random runs judge the answers themselves. */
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

  private List<CompletableFuture<Rollups.Answer>> askAtOnce(LongUnaryOperator length) {
    world.scheduler.runFor(20_000);
    Rollups rollups = requireNonNull(world.hosts.get(0).core()).rollups();
    long to = world.model.latest() - 5;
    List<CompletableFuture<Rollups.Answer>> answers =
        LongStream.range(0, 300)
            .mapToObj(reader -> rollups.rollup(to - length.applyAsLong(reader), to))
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
