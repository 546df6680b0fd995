package dev.magpie.server.contracts.runtime;

import dev.magpie.protocol.Refusal;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Carries a reader's question across a takeover. */
public final class Retry {
  private static final long PAUSE_MS = 100;

  private Retry() {}

  /** Tries until an answer or a final {@link Refusal} comes; if time runs out, refuses with 503. */
  public static <T> CompletableFuture<T> within(
      long patienceMs, Loop loop, Supplier<CompletableFuture<T>> attempt) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    tryUntil(loop.nowMs() + patienceMs, loop, attempt, outcome);
    return outcome;
  }

  /** Any failure that is not already a refusal means that the caller should try again later. */
  public static Refusal asRefusal(Throwable failure) {
    Throwable cause = Loop.cause(failure);
    return cause instanceof Refusal refusal && refusal.status() != Refusal.MOVED
        ? refusal
        : Refusal.unavailable(reasonOf(cause));
  }

  /** The same outcome, but any failure {@linkplain #asRefusal as a refusal}. */
  public static <T> CompletableFuture<T> refusing(CompletableFuture<T> work) {
    return work.exceptionallyCompose(failure -> CompletableFuture.failedFuture(asRefusal(failure)));
  }

  public static String reasonOf(Throwable failure) {
    return Futures.messageOf(failure);
  }

  private static <T> void tryUntil(
      long deadlineMs,
      Loop loop,
      Supplier<CompletableFuture<T>> attempt,
      CompletableFuture<T> outcome) {
    loop.after(
        attempt.get(),
        outcome::complete,
        failure -> {
          Refusal refusal = asRefusal(failure);
          if (refusal.retryable() && loop.nowMs() < deadlineMs) {
            loop.schedule(PAUSE_MS, () -> tryUntil(deadlineMs, loop, attempt, outcome));
          } else {
            outcome.completeExceptionally(refusal);
          }
        });
  }
}
