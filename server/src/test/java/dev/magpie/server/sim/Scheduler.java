package dev.magpie.server.sim;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The only source of time and chance. Tasks that are due in one millisecond run in any order. */
final class Scheduler {
  private static final int WHEEL_MS = 1024;

  private final SplittableRandom random;
  private final Consumer<String> story;
  private final List<List<Runnable>> wheel = new ArrayList<>();
  private final Map<Rare, Long> reached = new EnumMap<>(Rare.class);
  private long nowMs;
  private long originMs;
  private long trace;
  private @Nullable AssertionError broken;

  /** With {@code -Dsalt=N} each seed gives other numbers. A scenario must hold with any salt. */
  Scheduler(long seed, Consumer<String> story) {
    this.random = new SplittableRandom(seed + (Long.getLong("salt", 0) << 32));
    this.story = story;
    this.originMs = 1_799_000_000_000L + random.nextLong(10_000);
    for (int i = 0; i < WHEEL_MS; i++) {
      wheel.add(new ArrayList<>());
    }
  }

  /** Since the start of the run. */
  long nowMs() {
    return nowMs;
  }

  /** What a right clock shows. */
  long timeOfDayMs() {
    return originMs + nowMs;
  }

  /** The time of day moves on and elapsed time does not, as when all machines are suspended. */
  void leap(long ms) {
    originMs += ms;
  }

  void after(long delayMs, Runnable task) {
    if (delayMs < WHEEL_MS) {
      slot(nowMs + Math.max(0, delayMs)).add(task);
    } else {
      after(WHEEL_MS - 1, () -> after(delayMs - (WHEEL_MS - 1), task));
    }
  }

  /** Runs the task again and again, after pauses of up to twice the mean. */
  void every(long meanMs, Runnable task) {
    after(
        between(1, 2 * meanMs),
        () -> {
          task.run();
          every(meanMs, task);
        });
  }

  /** Stops at the first step that throws or breaks a promise. */
  void runFor(long ms) {
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs++) {
      List<Runnable> due = slot(nowMs);
      while (!due.isEmpty()) {
        int chosen = random.nextInt(due.size());
        Runnable task = due.set(chosen, due.get(due.size() - 1));
        due.remove(due.size() - 1);
        record(nowMs + chosen);
        task.run();
        throwIfBroken();
      }
    }
    // A check between two runs must not pass because no task happened to be due.
    throwIfBroken();
  }

  private void throwIfBroken() {
    if (broken != null) {
      throw broken;
    }
  }

  /** Does not throw, since a future would swallow that. The run ends after this step. */
  void check(boolean holds, Promise promise, Supplier<String> detail) {
    if (!holds && broken == null) {
      broken = new AssertionError(promise + " at " + nowMs + " ms: " + detail.get());
    }
  }

  void note(String what) {
    record(what.hashCode());
    story.accept(nowMs + " " + what);
  }

  void record(long value) {
    trace = (trace + value) * 0x9E3779B97F4A7C15L + (trace >>> 29);
  }

  /** A hash of every step, log entry and note so far. */
  long trace() {
    return trace;
  }

  void reach(Rare path) {
    reached.merge(path, 1L, Long::sum);
  }

  Map<Rare, Long> reached() {
    return reached;
  }

  /** Both ends included. */
  long between(long least, long most) {
    return random.nextLong(least, most + 1);
  }

  /** From 1 to {@code most}, with each order of magnitude as likely as the next. */
  long upTo(long most) {
    return Math.round(Math.pow((double) most, random.nextDouble()));
  }

  boolean chance(double probability) {
    return random.nextDouble() < probability;
  }

  <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private List<Runnable> slot(long ms) {
    return wheel.get((int) (ms % WHEEL_MS));
  }
}
