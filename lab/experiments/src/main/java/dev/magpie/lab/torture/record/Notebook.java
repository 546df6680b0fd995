package dev.magpie.lab.torture.record;

import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/** Where a recorder's parts write, and their clock and threads. Thread-safe. */
public final class Notebook implements AutoCloseable {
  /** Work that ends when its thread is interrupted, or finds the notebook closed. */
  public interface Job {
    void run() throws InterruptedException;
  }

  // A smaller difference does not make the cluster dispute its time.
  private static final long STEP_MS = 1000;

  private final long originMs = System.currentTimeMillis();
  private final long originNs = System.nanoTime();
  private final Consumer<Fact> sink;
  private final Consumer<String> progress;
  private final List<Thread> threads = new CopyOnWriteArrayList<>();
  private volatile boolean open = true;

  public Notebook(Consumer<Fact> sink, Consumer<String> progress) {
    this.sink = sink;
    this.progress = progress;
  }

  public long nowMs() {
    return originMs + (System.nanoTime() - originNs) / 1_000_000;
  }

  public void write(Fact fact) {
    sink.accept(fact);
  }

  public void say(String line) {
    progress.accept(String.format(Locale.ROOT, "%4d s: %s", (nowMs() - originMs) / 1000, line));
  }

  public void broken(Promise promise, String what) {
    say("BROKEN: " + what);
    write(new Fact.Trouble(nowMs(), promise, true, what));
  }

  public void cannotTell(Promise promise, String what) {
    say("cannot tell: " + what);
    write(new Fact.Trouble(nowMs(), promise, false, what));
  }

  /** Records it if this machine's clock has left its elapsed time since the run began. */
  void noteAnyStepOfTheClock() {
    long stepMs = System.currentTimeMillis() - nowMs();
    if (Math.abs(stepMs) > STEP_MS) {
      write(new Fact.ClockStepped(nowMs(), stepMs));
    }
  }

  boolean isOpen() {
    return open;
  }

  /** If the job fails, the promise that it was to watch can no longer pass. */
  public Thread start(String name, Promise watched, Job job) {
    Thread thread =
        new Thread(
            () -> {
              try {
                job.run();
              } catch (InterruptedException closed) {
                Thread.currentThread().interrupt();
              }
            },
            name);
    thread.setUncaughtExceptionHandler(
        (failed, failure) -> cannotTell(watched, name + " failed: " + failure));
    thread.setDaemon(true);
    threads.add(thread);
    thread.start();
    return thread;
  }

  @Override
  public void close() {
    open = false;
    threads.forEach(Thread::interrupt);
  }
}
