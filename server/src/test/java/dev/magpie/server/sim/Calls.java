package dev.magpie.server.sim;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.node.Core;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/** Clients' requests. A node that stays alive must answer each, well or with a refusal. */
final class Calls {
  private record Call(Life life, long startMs, CompletableFuture<?> answer) {}

  private boolean muted;
  private final Scheduler scheduler;
  private final List<Host> hosts;
  private final Queue<Call> calls = new ArrayDeque<>();

  Calls(Scheduler scheduler, List<Host> hosts) {
    this.scheduler = scheduler;
    this.hosts = hosts;
  }

  /** From now on {@link #askAny} asks nobody, for a fault that the model knows nothing of. */
  void mute() {
    muted = true;
  }

  /** Asks any node. If it is down or dies, no answer comes. */
  <T> void askAny(
      Function<Core, CompletableFuture<T>> request, Consumer<T> then, Consumer<Refusal> refused) {
    if (!muted) {
      ask(scheduler.pick(hosts), request, then, refused);
    }
  }

  <T> void ask(
      Host host,
      Function<Core, CompletableFuture<T>> request,
      Consumer<T> then,
      Consumer<Refusal> refused) {
    Life life = host.life;
    Core core = life == null ? null : life.core;
    if (life == null || core == null) {
      return;
    }
    life.later(
        scheduler.between(0, 3),
        () -> {
          CompletableFuture<T> answer =
              CompletableFuture.completedFuture(core).thenCompose(request);
          calls.add(new Call(life, scheduler.nowMs(), answer));
          answer.whenComplete(
              (value, failure) ->
                  scheduler.after(
                      0,
                      failure == null ? () -> then.accept(value) : () -> fail(failure, refused)));
        });
  }

  boolean areAnsweredUpTo(long ms) {
    calls.removeIf(call -> call.answer().isDone() || !call.life().isAlive());
    return calls.isEmpty() || calls.element().startMs() > ms;
  }

  private void fail(Throwable failure, Consumer<Refusal> refused) {
    if (Loop.cause(failure) instanceof Refusal refusal && refusal.status() != Refusal.MOVED) {
      refused.accept(refusal);
    } else {
      scheduler.check(false, Promise.NO_SURPRISE, () -> "a client gets " + failure);
    }
  }
}
