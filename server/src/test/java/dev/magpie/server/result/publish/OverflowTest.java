package dev.magpie.server.result.publish;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.retention.Stamp;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OverflowTest {
  private final SteppedLoop loop = new SteppedLoop();
  private final List<byte[]> entries = new ArrayList<>();
  private final LogStore logs =
      Reflection.newProxy(
          LogStore.class,
          (proxy, method, arguments) ->
              method.getName().equals("read")
                  ? completedFuture(List.of(entries.get(((Long) arguments[1]).intValue())))
                  : completedFuture(writer(entries.isEmpty())));

  @SuppressWarnings("NullAway")
  private final Overflow overflow =
      new Overflow(
          new Context("n", null, 0, null, logs, null, null, null, null),
          new OwnerTerm(Context.RESULTS_LOG, 1, loop));

  /** The log looks for a failed writer at about 3,000 ms. */
  @ParameterizedTest
  @ValueSource(longs = {2994, 2995, 2996, 2997, 2998, 2999, 3000, 3001, 3002, 3003})
  void aResultIsStoredWholeThoughItsWriterFailsBetweenTwoChunks(long putMs) {
    byte[] json = new byte[4_000_000];
    new Random(0).nextBytes(json);
    CompletableFuture<Overflow.Ref> stored = new CompletableFuture<>();

    loop.schedule(putMs, () -> overflow.put(json, 0, stored::complete));
    loop.runSlowlyUntil(10_000);

    assertThat(stored).isCompleted();
    assertThat(Overflow.read(logs, stored.join()).join()).isEqualTo(json);
  }

  private LogWriter writer(boolean failsAfterOneEntry) {
    long start = entries.size();
    AtomicBoolean failed = new AtomicBoolean();
    return Reflection.newProxy(
        LogWriter.class,
        (proxy, method, arguments) ->
            switch (method.getName()) {
              case "start" -> start;
              case "hasFailed" -> failed.get();
              case "append" ->
                  failed.getAndSet(failsAfterOneEntry)
                      ? CompletableFuture.failedFuture(new IllegalStateException("a member left"))
                      : CompletableFuture.runAsync(
                          () -> entries.add((byte[]) arguments[0]), Runnable::run);
              default -> null;
            });
  }

  @Test
  void aSummaryThatWaitsInItsResultsEntryIsNotCrowdedOut() {
    byte[] json = new byte[2_500_000];
    SummaryRef summary =
        new SummaryRef(SummaryRef.Place.HERE, 0, new byte[SummaryWriter.MAX_BYTES]);
    CompletableFuture<Overflow.Ref> stored = new CompletableFuture<>();

    loop.schedule(100, () -> overflow.put(json, summary.inline().length, stored::complete));
    loop.runSlowlyUntil(10_000);

    ResultEntry.Head head = new ResultEntry.Head(Stamp.NONE, new Expired(0, 0));
    byte[] entry = ResultEntry.of(7, head, json, summary, stored.join(), LoggedBaseline.Ref.NONE);
    assertThat(ResultEntry.summaryIn(entry, 7).inline().length).isEqualTo(SummaryWriter.MAX_BYTES);
    assertThat(entry.length).isLessThanOrEqualTo(LogStore.MAX_ENTRY_BYTES);
  }
}
