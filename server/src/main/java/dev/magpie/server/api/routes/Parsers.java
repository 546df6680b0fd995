package dev.magpie.server.api.routes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.FairBudget;
import dev.magpie.server.api.FairBudget.Caller;
import dev.magpie.server.api.Limits;
import dev.magpie.server.api.http.Request;
import dev.magpie.server.runtime.HeapShares;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.Comparator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;

/**
 * The threads that inflate and parse senders' bodies. A small body can be dear, and its sender can
 * hang up and send another. So few may wait, none for long, and no reader waits behind them. A body
 * goes ahead of those whose callers had more waiting.
 */
final class Parsers {
  private record Job(long turn, Runnable work) implements Runnable {
    @Override
    public void run() {
      work.run();
    }
  }

  private final ThreadPoolExecutor threads;
  private final FairBudget places;
  private final long patienceNanos;

  Parsers(Limits limits) {
    int count =
        Math.min(HeapShares.ofThisProcess().parsers(), Runtime.getRuntime().availableProcessors());
    places = new FairBudget(count + Math.max(16, limits.connections() / 8), 7);
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            10,
            SECONDS,
            new PriorityBlockingQueue<>(16, Comparator.comparingLong(job -> ((Job) job).turn)),
            new DefaultThreadFactory("magpie-parse", true));
    // So that there is nothing to close.
    threads.allowCoreThreadTimeOut(true);
    patienceNanos = MILLISECONDS.toNanos(limits.patienceMs() / 12);
  }

  /** Throws a {@link Refusal}, or fails with one, if there is too much to parse. */
  <T> CompletableFuture<T> run(Request request, Supplier<T> parse) {
    Caller caller = Caller.of(request.grant().token(), request.caller());
    if (!places.tryTake(caller, 0, 1)) {
      throw busy();
    }
    long queuedNanos = System.nanoTime();
    // Time is a part of the turn, so that no body is passed over for ever.
    long turn = queuedNanos + Math.min(16, places.turnOf(caller)) * (patienceNanos / 8);
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            if (System.nanoTime() - queuedNanos > patienceNanos) {
              throw busy();
            }
            return parse.get();
          } finally {
            places.giveBack(caller, 1);
          }
        },
        work -> threads.execute(new Job(turn, work)));
  }

  private static Refusal busy() {
    return Refusal.overloaded("this node has too much to parse");
  }
}
