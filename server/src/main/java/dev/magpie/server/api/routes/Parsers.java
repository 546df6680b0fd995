package dev.magpie.server.api.routes;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.api.Limits;
import dev.magpie.server.runtime.HeapShares;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.Supplier;

/**
 * The threads that inflate and parse senders' bodies. A small body can be dear, and its sender can
 * hang up and send another. So few may wait, none for long, and no reader waits behind them.
 */
final class Parsers {
  private final ThreadPoolExecutor threads;
  private final long patienceNanos;

  Parsers(Limits limits) {
    long fitting =
        Math.round(HeapShares.ofThisProcess().requests() / (3.0 * Limits.MAX_BODY_BYTES));
    int count =
        (int)
            Math.min(Math.max(2, Math.min(4, fitting)), Runtime.getRuntime().availableProcessors());
    threads =
        new ThreadPoolExecutor(
            count,
            count,
            10,
            SECONDS,
            new LinkedBlockingQueue<>(Math.max(16, limits.connections() / 8)),
            new DefaultThreadFactory("magpie-parse", true),
            (task, full) -> {
              throw busy();
            });
    // So that there is nothing to close.
    threads.allowCoreThreadTimeOut(true);
    patienceNanos = MILLISECONDS.toNanos(limits.patienceMs() / 12);
  }

  /** Throws a {@link Refusal}, or fails with one, if there is too much to parse. */
  <T> CompletableFuture<T> run(Supplier<T> parse) {
    long queuedNanos = System.nanoTime();
    return CompletableFuture.supplyAsync(
        () -> {
          if (System.nanoTime() - queuedNanos > patienceNanos) {
            throw busy();
          }
          return parse.get();
        },
        threads);
  }

  private static Refusal busy() {
    return Refusal.overloaded("this node has too much to parse");
  }
}
