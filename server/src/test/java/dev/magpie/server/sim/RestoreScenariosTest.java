package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Restore;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.node.Core;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** What readers are told about restored windows while parts of the cluster fail. */
class RestoreScenariosTest {
  private static final long WINDOW = 7;

  private final Simulation world = Scenario.settled(1, Plan.of(3, 1000, 8000));
  private final Host node = world.hosts.get(0);

  @Test
  void aRestartedNodeThatCannotAskTheVotersDoesNotDenyARestoredWindow() {
    restoreOneWindow();
    node.crash();
    world.start(node);
    // Before any other reader has made it look.
    world.await("it has joined", 60_000, () -> node.core() != null);
    world.metadata.down.lastFor(5000);

    CompletableFuture<Boolean> denied =
        core()
            .past()
            .lookFor(WINDOW)
            .handle(
                (first, failure) ->
                    failure == null ? first > WINDOW : !Retry.asRefusal(failure).retryable());
    world.await("the node answers", 10_000, denied::isDone);

    assertThat(denied).isCompletedWithValue(false);
  }

  private void restoreOneWindow() {
    world.model.restoresAnOldBackup = true;
    Restore.Run run = new Restore.Run(Restore.Kind.RESULTS, WINDOW, 1, 1);
    List<String> results = List.of("{\"window\":%d,\"start_ms\":%<d000}".formatted(WINDOW));
    insist(() -> core().restores().begin(new Restore.Plan("b", 1000, null, List.of(run))));
    insist(() -> core().restores().add(new Restore.Piece("b", 0, results, null)));
    assertThat(insist(() -> core().past().lookFor(WINDOW))).isEqualTo(WINDOW);
  }

  private <T> T insist(Supplier<CompletableFuture<T>> request) {
    for (int tries = 1; ; tries++) {
      CompletableFuture<T> answer = request.get();
      world.await("an answer", 10_000, answer::isDone);
      world.scheduler.runFor(1000);
      if (!answer.isCompletedExceptionally() || tries == 10) {
        return answer.join();
      }
    }
  }

  private Core core() {
    return requireNonNull(node.core());
  }
}
