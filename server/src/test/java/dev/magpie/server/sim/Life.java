package dev.magpie.server.sim;

import dev.magpie.server.clock.ClusterClock;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.node.Core;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One process on a host, from its start to its end. Nothing of it runs afterwards. */
final class Life {
  final Host host;
  final Map<Class<?>, Function<Peers.Request<?>, CompletableFuture<?>>> handlers = new HashMap<>();
  @Nullable Core core;
  boolean stopping;
  // Once it knows the time.
  @Nullable ClusterClock clock;
  // The same, but also before it knows the time.
  @Nullable ClusterClock startingClock;

  private final Scheduler scheduler;
  private final Consumer<Core> afterEachStep;
  private long originMs;
  private long suspendedAtMs;

  Life(Scheduler scheduler, Host host, Consumer<Core> afterEachStep) {
    this.scheduler = scheduler;
    this.host = host;
    this.afterEachStep = afterEachStep;
    this.originMs = scheduler.nowMs() - scheduler.between(0, 2000);
  }

  boolean isAlive() {
    return equals(host.life);
  }

  /** Runs the task on some thread of this process, after the delay and any pause. */
  void later(long delayMs, Runnable task) {
    scheduler.after(delayMs, () -> now(task));
  }

  void compute(Runnable task) {
    if (!host.computeHangs) {
      later(host.taskDelayMs() + scheduler.between(0, 2) + host.fold(), task);
    }
  }

  /** A pause in which its elapsed time stands still too. */
  void suspend(long ms) {
    suspendedAtMs = elapsedMs();
    originMs = scheduler.nowMs() + ms - suspendedAtMs;
    host.paused.lastFor(ms);
  }

  /** Its elapsed time jumps ahead, as with a faulty clock source. */
  void jump(long ms) {
    originMs -= ms;
  }

  private long elapsedMs() {
    return Math.max(suspendedAtMs, scheduler.nowMs() - originMs);
  }

  Loop newLoop() {
    return new SimulatedLoop(new Spell(scheduler));
  }

  Loop newGroupLoop() {
    return new SimulatedLoop(host.groupsHang);
  }

  StorageLoop newStorageLoop() {
    return new StorageLoop();
  }

  /** Runs the task within this step, unless the process is paused or dead. */
  void now(Runnable task) {
    if (!isAlive()) {
      return;
    }
    if (host.paused.isOn()) {
      later(host.paused.leftMs(), task);
      return;
    }
    task.run();
    if (core != null) {
      afterEachStep.accept(core);
    }
  }

  /** Its tasks are tiny, so once it has a processor it runs all that are waiting. */
  final class StorageLoop implements Loop {
    // The task that is running stays at the head.
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private boolean stopped;

    @Override
    public long nowMs() {
      return scheduler.nowMs() - originMs;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        later(host.taskDelayMs(), this::runAll);
      }
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      if (delayMs <= 0) {
        execute(task);
      } else {
        later(
            delayMs + host.taskDelayMs(),
            () -> {
              tasks.add(task);
              runAll();
            });
      }
    }

    void stop() {
      stopped = true;
    }

    boolean isStopped() {
      return stopped;
    }

    private void runAll() {
      while (!tasks.isEmpty() && !stopped && isAlive()) {
        tasks.element().run();
        tasks.remove();
      }
    }
  }

  private final class SimulatedLoop implements Loop {
    // The task that is running stays at the head.
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final Spell hangs;

    SimulatedLoop(Spell hangs) {
      this.hangs = hangs;
    }

    @Override
    public long nowMs() {
      return elapsedMs();
    }

    @Override
    public long workedMs() {
      return host.groupsWorkedMs;
    }

    @Override
    public void execute(Runnable task) {
      tasks.add(task);
      if (tasks.size() == 1) {
        later(host.taskDelayMs(), this::runNext);
      }
    }

    @Override
    public void schedule(long delayMs, Runnable task) {
      if (delayMs <= 0) {
        execute(task);
      } else {
        scheduler.after(delayMs, () -> execute(task));
      }
    }

    private void runNext() {
      if (hangs.isOn()) {
        later(hangs.leftMs(), this::runNext);
        return;
      }
      tasks.element().run();
      tasks.remove();
      if (!tasks.isEmpty()) {
        later(host.taskDelayMs(), this::runNext);
      }
    }
  }
}
