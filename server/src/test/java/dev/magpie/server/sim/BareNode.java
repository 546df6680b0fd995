package dev.magpie.server.sim;

import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A loop in simulated time and a list of handlers, for a test of one part without a whole node. */
abstract class BareNode implements Peers, Loop {
  final Map<Class<?>, Function<Object, CompletableFuture<?>>> handlers = new HashMap<>();
  private final Scheduler time;

  BareNode(Scheduler time) {
    this.time = time;
  }

  @Override
  public <R, Q extends Request<R>> void serve(
      Class<Q> type, Function<Q, CompletableFuture<R>> handler) {
    handlers.put(type, request -> handler.apply(type.cast(request)));
  }

  @Override
  public long nowMs() {
    return time.nowMs();
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    time.after(delayMs, task);
  }

  @Override
  public void execute(Runnable task) {
    schedule(0, task);
  }
}
