package dev.magpie.server.contracts.runtime;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Asks one question for many callers. A round serves all who asked before it began, so an answer is
 * never older than its question, and many callers cost no more than one. Thread-safe.
 */
public final class SharedQuestion<T> {
  private final Loop loop;
  private final long pauseMs;
  private final Supplier<CompletableFuture<T>> question;
  private final List<CompletableFuture<T>> waiting = new ArrayList<>();
  private boolean asking;

  /** After an answer, the next round waits for {@code pauseMs}. */
  public SharedQuestion(Loop loop, long pauseMs, Supplier<CompletableFuture<T>> question) {
    this.pauseMs = pauseMs;
    this.loop = loop;
    this.question = question;
  }

  public CompletableFuture<T> ask() {
    CompletableFuture<T> answer = new CompletableFuture<>();
    loop.execute(
        () -> {
          waiting.add(answer);
          serveWaiting();
        });
    return answer;
  }

  private void serveWaiting() {
    if (asking || waiting.isEmpty()) {
      return;
    }
    asking = true;
    List<CompletableFuture<T>> callers = List.copyOf(waiting);
    waiting.clear();
    loop.after(
        question.get(),
        value -> {
          callers.forEach(caller -> caller.complete(value));
          loop.schedule(pauseMs, this::nextRound);
        },
        failure -> {
          callers.forEach(caller -> caller.completeExceptionally(failure));
          nextRound();
        });
  }

  private void nextRound() {
    asking = false;
    serveWaiting();
  }
}
