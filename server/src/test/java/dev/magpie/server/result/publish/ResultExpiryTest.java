package dev.magpie.server.result.publish;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.retention.Ration;
import dev.magpie.server.retention.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** Windows are an hour long, and results are kept for 100. */
class ResultExpiryTest {
  private static final long HOUR_MS = 3_600_000;

  private final SteppedLoop loop = new SteppedLoop();
  private final List<byte[]> entries = new ArrayList<>();
  private final Context context = newContext();
  private final ResultFeed feed = new ResultFeed(context, new SteppedLoop(), 100 * HOUR_MS);
  private boolean hasRoom = true;
  private boolean historyKeepsUp = true;
  private ResultEntry.Head last = new ResultEntry.Head(Stamp.NONE, new Expired(0, 0));
  private ResultExpiry expiry = newTerm();

  @Test
  void aBusyClusterKeepsSummariesFor25Hours() {
    publish(60, 1);

    assertThat(60 - last.expired().summariesBelow()).isBetween(25L, 30L);
  }

  @Test
  void theLastBusyHoursStayWhileNoEventsComeEvenAcrossATakeover() {
    publish(40, 1);
    publish(3, 0);
    long oldest = last.expired().summariesBelow();
    assertThat(40 - oldest).isBetween(25L, 28L);

    publish(30, 0);
    expiry = newTerm();
    publish(30, 0);

    assertThat(last.expired().summariesBelow()).isEqualTo(oldest);
  }

  @Test
  void theyGoWhenEventsComeAgain() {
    publish(10, 1);
    publish(50, 0);
    publish(1, 1);
    publish(2, 0);

    assertThat(61 - last.expired().summariesBelow()).isBetween(25L, 28L);
  }

  @Test
  void theyGoWhenTheDisksAreShortOfRoom() {
    publish(10, 1);
    hasRoom = false;
    publish(50, 0);

    assertThat(60 - last.expired().summariesBelow()).isBetween(25L, 30L);
  }

  @Test
  void theHistoryIsAskedForThemBeforeTheirResultsGo() {
    publish(10, 1);
    historyKeepsUp = false;
    publish(110, 0);

    assertThat(last.expired().resultsBelow()).isPositive();
    assertThat(feed.summaryHold().dueBelow()).isGreaterThan(last.expired().resultsBelow() + 1);
  }

  private void publish(int windows, long events) {
    for (int i = 0; i < windows; i++) {
      long window = entries.size();
      Stamp stamp = new Stamp((window + 1) * HOUR_MS, window + 1);
      last = new ResultEntry.Head(stamp, expiry.head(Ration.Spell.NONE).expired());
      entries.add(
          ResultEntry.of(
              window,
              last,
              new byte[1],
              SummaryRef.nowhere(0),
              new Overflow.Ref(0, 0),
              LoggedBaseline.Ref.NONE));
      expiry.published(window, events, stamp);
      loop.runUntil(loop.nowMs() + 1);
      if (historyKeepsUp) {
        feed.summaryHold().releaseBelow(feed.summaryHold().dueBelow());
      }
    }
  }

  private ResultExpiry newTerm() {
    OwnerTerm term = new OwnerTerm(Context.RESULTS_LOG, 1, loop);
    term.takeOver(context.logs(), () -> {});
    loop.runUntil(loop.nowMs() + 1);
    return new ResultExpiry(term, context.clock(), feed, last);
  }

  @SuppressWarnings("NullAway")
  private Context newContext() {
    LogWriter writer =
        Reflection.newProxy(
            LogWriter.class,
            (proxy, method, given) ->
                switch (method.getName()) {
                  case "start" -> (long) entries.size();
                  case "copies" -> 3;
                  case "hasRoom" -> hasRoom;
                  default -> method.getReturnType() == boolean.class ? false : null;
                });
    ClusterView view = new ClusterView(new TreeMap<>(), Set.of(), new TreeMap<>(), Guidance.NONE);
    return new Context(
        "n",
        new ClusterSettings(Layout.of(HOUR_MS, 1, 1), "auto", "auto", 0, 8000, HOUR_MS),
        0,
        Reflection.newProxy(Directory.class, (proxy, method, given) -> view),
        Reflection.newProxy(
            LogStore.class,
            (proxy, method, given) ->
                completedFuture(
                    method.getName().equals("read")
                        ? List.of(entries.get(Math.toIntExact((Long) given[1])))
                        : writer)),
        Reflection.newProxy(Peers.class, (proxy, method, given) -> null),
        () -> 0,
        Runnable::run,
        new HeapShares(2L << 30));
  }
}
