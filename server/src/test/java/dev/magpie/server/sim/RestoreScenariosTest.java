package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.history.restore.RestoredPast;
import dev.magpie.server.history.rollup.LatencyQuestion;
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

  @Test
  void aNodeThatIsCutOffDuringARestoreNeverDeniesAWindowThatAnotherShows() {
    Host apart = bystander();
    RestoredPast itsPast = requireNonNull(apart.core()).past();
    assertThat(insist(() -> itsPast.lookFor(WINDOW))).isGreaterThan(WINDOW);
    world.cutFromPeers(apart, 60_000);
    apart.noDirectory.lastFor(60_000);

    beginRestore();
    for (int tries = 0; tries < 5; tries++) {
      outcomeOf(addPiece());
    }
    // The simulation's documents can only be out of reach for all nodes.
    world.metadata.down.lastFor(5000);
    assertThat(outcomeOf(itsPast.lookFor(WINDOW))).contains("cannot tell");
    world.scheduler.runFor(5000);

    // Or another reader might make it look first.
    world.calls.mute();
    world.scheduler.runFor(60_000);
    assertThat(insist(this::addPiece).done()).isTrue();
    // It is back, but has not read the record.
    world.metadata.down.lastFor(5000);
    assertThat(outcomeOf(itsPast.lookFor(WINDOW))).contains("cannot tell");
    assertThat(insist(() -> itsPast.lookFor(WINDOW))).isEqualTo(WINDOW);
  }

  @Test
  void aRestoreEndsWithoutASilentMemberWhichThenDeniesNothing() {
    Host apart = bystander();
    RestoredPast itsPast = requireNonNull(apart.core()).past();
    assertThat(insist(() -> itsPast.lookFor(WINDOW))).isGreaterThan(WINDOW);
    world.cutFromPeers(apart, 60_000);

    beginRestore();

    assertThat(insist(this::addPiece).done()).isTrue();
    assertThat(outcomeOf(itsPast.lookFor(WINDOW))).isEqualTo(Long.toString(WINDOW));
  }

  /** Any number of nodes may have missed a restore, or forgotten it. */
  @Test
  void onlyTheVotersCanRuleARestoreOut() {
    long first = core().context().firstWindow();
    world.hosts.forEach(host -> insist(() -> requireNonNull(host.core()).past().lookFor(WINDOW)));
    world.metadata.down.lastFor(Scenario.HOUR_MS);
    world.hosts.get(1).crash();

    assertThat(outcomeOf(core().past().lookFor(WINDOW))).contains("cannot tell");
    assertThat(outcomeOf(core().past().lookFor(first))).isEqualTo(Long.toString(first));
  }

  @Test
  void aQueryDoesNotPlaceRestoredWindowsBeforeTheFirst() {
    restoreOneWindow();

    QueryAnswer answer =
        insist(
            () -> core().queries().ask(WINDOW - 1, WINDOW, EventFilter.ALL, LatencyQuestion.USUAL));

    assertThat(answer.missing())
        .extracting(Missing::reason)
        .containsExactly(Missing.BEFORE_FIRST, Missing.EXPIRED);
  }

  private Host bystander() {
    return world.hosts.stream()
        .filter(host -> !host.equals(node) && !host.equals(world.ownerOf(Context.RESULTS_LOG)))
        .findFirst()
        .orElseThrow();
  }

  private String outcomeOf(CompletableFuture<?> answer) {
    world.await("an answer", 10_000, answer::isDone);
    return answer
        .handle((value, failure) -> failure == null ? value.toString() : Retry.reasonOf(failure))
        .join();
  }

  @Test
  void aWindowThatLacksWhatTheOldClusterCountedHasOnlyALowerBoundOfLateEvents() {
    world.scheduler.runFor(10_000);
    long marked = world.model.latest() - 2;
    world.model.lastMarkedByRestore = marked;
    beginRestore(List.of(new Windows(WINDOW, marked)));
    insist(this::addPiece);
    assertThat(insist(() -> core().past().lookFor(WINDOW))).isEqualTo(WINDOW);

    for (long window : List.of(marked, marked + 1)) {
      Rollup rollup =
          insist(
              () ->
                  core()
                      .rollups()
                      .rollup(window, window, LatencyQuestion.USUAL)
                      .thenApply(RangeReaders.as(Rollup.class)));
      assertThat(List.of(rollup.lateEventsExact(), query(window).lateEventsExact()))
          .containsOnly(window > marked);
    }
  }

  @Test
  void aQueryWithoutKeptWindowsListsNoneAsCutShort() {
    beginRestore(List.of(new Windows(WINDOW, WINDOW + 1)));
    insist(this::addPiece);

    assertThat(query(WINDOW).cutShort()).isEmpty();
  }

  private QueryAnswer query(long window) {
    return insist(
        () -> core().queries().ask(window, window, EventFilter.ALL, LatencyQuestion.USUAL));
  }

  private void restoreOneWindow() {
    beginRestore();
    insist(this::addPiece);
    assertThat(insist(() -> core().past().lookFor(WINDOW))).isEqualTo(WINDOW);
  }

  private void beginRestore() {
    beginRestore(List.of());
  }

  private void beginRestore(List<Windows> cutShort) {
    world.model.restoresAnOldBackup = true;
    Restore.Run run = new Restore.Run(Restore.Kind.RESULTS, WINDOW, 1, 1);
    insist(
        () ->
            core()
                .restores()
                .begin(new Restore.Plan("b", 1000, null, List.of(run), cutShort, null)));
  }

  private CompletableFuture<Restore> addPiece() {
    List<String> results = List.of("{\"window\":%d,\"start_ms\":%<d000}".formatted(WINDOW));
    return core().restores().add(new Restore.Piece("b", 0, results, null, null));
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
