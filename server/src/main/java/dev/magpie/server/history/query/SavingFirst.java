package dev.magpie.server.history.query;

import dev.magpie.server.contracts.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Gives readers the time that saving leaves. While anyone reads, it keeps asking the threads that
 * save for a turn, and no step of reading begins while they are slow to give it. That holds however
 * the processors are shared, be it with other processes or under a quota. Thread-safe.
 */
public final class SavingFirst {
  /** Threads that keep up give a turn within this time, though the port's sleep between rounds. */
  private static final long PROMPT_MS = 15;

  /** While they do not, readers still get that much of each such span, and so never starve. */
  private static final long SPAN_MS = 10 * PROMPT_MS;

  private static final long POLL_MS = 5;

  private final Loop loop;
  private final Supplier<CompletableFuture<?>> askForTurn;
  private CompletableFuture<?> turn = CompletableFuture.completedFuture(null);
  private long askedMs = Long.MIN_VALUE / 2;

  /** The supplier's future completes once each thread that saves has done the work before it. */
  public SavingFirst(Loop loop, Supplier<CompletableFuture<?>> askForTurn) {
    this.loop = loop;
    this.askForTurn = askForTurn;
  }

  /** Runs steps of reading on these threads. They may overtake each other. */
  public Executor on(Executor threads) {
    return step -> offer(step, threads);
  }

  private void offer(Runnable step, Executor threads) {
    threads.execute(
        () -> {
          if (mayRead()) {
            step.run();
          } else {
            loop.schedule(POLL_MS, () -> offer(step, threads));
          }
        });
  }

  private synchronized boolean mayRead() {
    long nowMs = loop.nowMs();
    if (turn.isDone() && nowMs - askedMs >= POLL_MS) {
      askedMs = nowMs;
      turn = askForTurn.get();
    }
    return (nowMs - askedMs) % SPAN_MS < PROMPT_MS;
  }
}
