package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.QueryAnswer;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Retry;
import dev.magpie.server.history.rollup.LatencyQuestion;
import dev.magpie.server.node.Core;
import java.util.Collections;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A backlog is published, and a node that has not heard of it is asked about its time. */
class StaleRangeScenariosTest {
  private final Simulation world = Scenario.settled(1, Plan.of(3, 1000, 8000));
  private final Host publisher = world.ownerOf(Context.RESULTS_LOG);
  private final Host other = world.hosts.get((world.hosts.indexOf(publisher) + 1) % 3);

  @Test
  void aNodeThatIsCutOffDoesNotPassARangeAsCompleteUntilItIsBack() {
    long window = aCompleteWindow();
    world.cutFromPeers(other, 40_000);
    other.noLogs.lastFor(40_000);
    other.noDirectory.lastFor(40_000);
    publishBacklogFor(window);

    Rollup stale = rollup(other, window);
    assertThat(stale.cutShort()).containsExactly(new Windows(window, window));
    assertThat(stale.lateEventsExact()).isFalse();

    world.scheduler.runFor(40_000);
    world.demandRecovery();
    Rollup current = rollup(other, window);
    assertThat(current.lateEvents()).isEqualTo(1000);
    assertThat(current.lateEventsExact()).isTrue();
  }

  @Test
  void aNodeThatIsCutOffRefusesToFindEventsByTheirOwnTime() {
    long window = aCompleteWindow();
    world.cutFromPeers(other, 40_000);
    publishBacklogFor(window);

    CompletableFuture<Integer> status =
        coreOf(other)
            .rollups()
            .findRedated(window, window, true)
            .handle((found, failure) -> failure == null ? 200 : Retry.asRefusal(failure).status());
    assertThat(await(status)).isEqualTo(Refusal.UNAVAILABLE);
  }

  @Test
  void aQueryIsCutShortWhileItsNodeCannotLearnWhichWindowIsTheLatest() {
    long window = aCompleteWindow();
    world.hosts.forEach(host -> host.noDirectory.lastFor(30_000));
    publisher.noLogs.lastFor(30_000);
    world.scheduler.runFor(4000);

    QueryAnswer answer =
        await(coreOf(other).queries().ask(window, window, EventFilter.ALL, LatencyQuestion.USUAL));
    assertThat(answer.cutShort()).containsExactly(new Windows(window, window));
    assertThat(answer.lateEventsExact()).isFalse();
  }

  private long aCompleteWindow() {
    world.scheduler.runFor(20_000);
    long window = world.model.latest() - 2;
    assertThat(rollup(other, window).cutShort()).isEmpty();
    return window;
  }

  private void publishBacklogFor(long window) {
    Source source = new Source(world, "backlog", "t", 0);
    world.sources.add(source);
    long timeMs = world.plan.layout().startOf(window);
    source.send(Collections.nCopies(1000, new Event(timeMs, "m", "r", 5)));
    world.scheduler.runFor(25_000);
    assertThat(rollup(publisher, window).lateEvents()).isEqualTo(1000);
  }

  private Rollup rollup(Host host, long window) {
    return await(
        coreOf(host)
            .rollups()
            .rollup(window, window, LatencyQuestion.USUAL)
            .thenApply(RangeReaders.as(Rollup.class)));
  }

  private static Core coreOf(Host host) {
    return requireNonNull(host.core());
  }

  private <A> A await(CompletableFuture<A> answer) {
    world.await("it is answered", 20_000, answer::isDone);
    return answer.join();
  }
}
