package dev.magpie.server.sim;

import dev.magpie.server.log.DurableMark;
import dev.magpie.server.log.LogStore;
import dev.magpie.server.log.LogWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Logs that are as awkward as {@link LogStore} allows. An entry first lies on one copy, where a
 * takeover may or may not find it. Then it is durable, and only later is its writer told.
 */
final class Logs {
  private static final long PATIENCE_MS = 5000;

  final Spell down;
  final Spell full;
  final Spell flaky;

  /** Runs when an entry has become durable, with the log's name and its writer. */
  BiConsumer<String, Life> onDurable = (log, writer) -> {};

  private final Scheduler scheduler;
  private final Model model;
  private long writers;
  private final Map<String, Log> logs = new HashMap<>();

  Logs(Scheduler scheduler, Model model) {
    this.scheduler = scheduler;
    this.model = model;
    down = new Spell(scheduler);
    full = new Spell(scheduler);
    flaky = new Spell(scheduler);
  }

  LogStore storeOf(Life life) {
    return new LogStore() {
      @Override
      public CompletableFuture<LogWriter> takeOver(String log, long epoch) {
        return call(life, () -> log(log).takeOver(life, epoch));
      }

      @Override
      public CompletableFuture<List<byte[]>> read(String log, long from, long to) {
        return call(life, () -> log(log).read((int) from, (int) to));
      }

      @Override
      public void expectReads(String log, DurableMark mark) {}

      @Override
      public CompletableFuture<Long> firstIndex(String log) {
        return call(life, () -> log(log).firstKnown);
      }

      @Override
      public CompletableFuture<Void> trim(String log, long before) {
        return call(life, () -> log(log).trim(before)).thenAccept(first -> {});
      }
    };
  }

  private Log log(String name) {
    return logs.computeIfAbsent(name, Log::new);
  }

  private <T> CompletableFuture<T> call(Life life, Supplier<T> action) {
    CompletableFuture<T> outcome = new CompletableFuture<>();
    Runnable fail = () -> life.later(0, () -> outcome.completeExceptionally(new Outage("logs")));
    whenReached(
        life,
        scheduler.upTo(PATIENCE_MS),
        () -> {
          try {
            T value = action.get();
            life.later(delayMs(life), flakes() ? fail : () -> outcome.complete(value));
          } catch (Outage refused) {
            fail.run();
          }
        },
        fail);
    return outcome;
  }

  /** What is on its way arrives even if the sender has died since. */
  private void whenReached(Life life, long patienceMs, Runnable action, Runnable fail) {
    if (!down.isOn() && !life.host.noLogs.isOn()) {
      scheduler.after(delayMs(life), flakes() ? fail : action);
    } else if (patienceMs > 0) {
      life.later(100, () -> whenReached(life, patienceMs - 100, action, fail));
    } else {
      fail.run();
    }
  }

  private long delayMs(Life life) {
    long slowMs = life.host.slowLogs.isOn() ? life.host.logDelayMs : 0;
    return scheduler.between(slowMs / 2, slowMs + 6);
  }

  private boolean flakes() {
    return flaky.isOn() && scheduler.chance(0.05);
  }

  private final class Log {
    final String name;
    final List<byte[]> durable = new ArrayList<>();
    long first;
    long firstKnown;
    long epoch;
    @Nullable Writer writer;

    Log(String name) {
      this.name = name;
    }

    LogWriter takeOver(Life life, long newEpoch) {
      if (newEpoch < epoch) {
        scheduler.reach(Rare.TAKEOVER_BY_A_LOSER);
        throw new Outage("a higher epoch has the log");
      }
      if (writer != null) {
        scheduler.reach(newEpoch == epoch ? Rare.TAKEOVER_AT_THE_SAME_EPOCH : Rare.TAKEOVER);
        writer.fence();
      }
      epoch = newEpoch;
      model.tookOver(name);
      scheduler.note(life.host + " writes " + name + " from " + durable.size());
      writer = new Writer(this, life);
      return writer;
    }

    void add(byte[] entry) {
      durable.add(entry);
      scheduler.record(Arrays.hashCode(entry));
      model.durable(name, entry);
    }

    List<byte[]> read(int from, int to) {
      boolean sound = 0 <= from && from < to && to <= durable.size();
      scheduler.check(
          sound, Promise.NO_SURPRISE, () -> name + " has no [" + from + ", " + to + ")");
      if (from < first || !sound) {
        scheduler.reach(Rare.READ_OF_A_TRIMMED_ENTRY);
        throw new Outage("trimmed");
      }
      int end = scheduler.chance(0.5) ? to : (int) scheduler.between(from + 1, to);
      return List.copyOf(durable.subList(from, end));
    }

    long trim(long before) {
      if (before > first) {
        scheduler.reach(Rare.TRIM);
        model.trimmed(name, first, before);
        long reached = scheduler.chance(0.7) ? before : scheduler.between(first, before);
        first = reached;
        scheduler.after(scheduler.upTo(500), () -> firstKnown = Math.max(firstKnown, reached));
      }
      return first;
    }
  }

  private final class Writer implements LogWriter {
    private final Log log;
    private final Life life;
    private final long start;
    private final Queue<byte[]> onOneCopy = new ArrayDeque<>();
    private final Queue<CompletableFuture<Void>> untold = new ArrayDeque<>();
    private final long number = ++writers;
    private final long predecessor;
    private long toldBelow;
    private boolean fenced;
    private boolean failed;
    private long busyUntilMs;
    private boolean torn;

    Writer(Log log, Life life) {
      this.log = log;
      this.life = life;
      this.start = log.durable.size();
      this.predecessor = log.writer == null ? 0 : log.writer.number;
      this.toldBelow = start;
    }

    @Override
    public long start() {
      return start;
    }

    @Override
    public CompletableFuture<Void> append(byte[] entry) {
      if (failed) {
        return CompletableFuture.failedFuture(new Outage("the writer has failed"));
      }
      scheduler.check(entry.length <= LogStore.MAX_ENTRY_BYTES, Promise.NO_SURPRISE, () -> "size");
      CompletableFuture<Void> told = new CompletableFuture<>();
      untold.add(told);
      onOneCopy.add(entry);
      Runnable send =
          () -> whenReached(life, scheduler.upTo(2 * PATIENCE_MS), this::copyNext, this::failSoon);
      if (life.host.entryMs == 0) {
        send.run();
      } else {
        busyUntilMs = Math.max(busyUntilMs, scheduler.nowMs()) + life.host.entryMs;
        scheduler.after(busyUntilMs - scheduler.nowMs(), send);
      }
      return told;
    }

    private void copyNext() {
      if (fenced) {
        scheduler.reach(Rare.APPEND_FENCED);
        failSoon();
        return;
      }
      if (torn || (flaky.isOn() && model.endsInACheckpoint(log.name))) {
        // Left to chance, a checkpoint tears in only one seed of a thousand.
        torn = true;
        failSoon();
        return;
      }
      log.add(onOneCopy.remove());
      life.later(delayMs(life), flakes() ? this::close : this::tellNext);
      onDurable.accept(log.name, life);
    }

    private void tellNext() {
      if (!untold.isEmpty()) {
        toldBelow++;
        untold.remove().complete(null);
      }
    }

    void fence() {
      fenced = true;
      for (long found = scheduler.between(0, onOneCopy.size()); found > 0; found--) {
        scheduler.reach(Rare.UNCONFIRMED_ENTRY_KEPT);
        log.add(onOneCopy.remove());
      }
      onOneCopy.forEach(entry -> scheduler.reach(Rare.UNCONFIRMED_ENTRY_DROPPED));
    }

    private void failSoon() {
      life.later(delayMs(life), this::close);
    }

    @Override
    public DurableMark mark() {
      return new DurableMark(number, toldBelow, number);
    }

    @Override
    public boolean follows(DurableMark earlier) {
      return earlier.segment() == predecessor;
    }

    @Override
    public boolean hasRoom() {
      if (full.isOn()) {
        scheduler.reach(Rare.NO_ROOM);
        model.lackedRoom = true;
      }
      return !full.isOn();
    }

    @Override
    public int copies() {
      return 3;
    }

    @Override
    public void close() {
      failed = true;
      while (!untold.isEmpty()) {
        untold.remove().completeExceptionally(new Outage("the writer has failed"));
      }
    }
  }
}
