package dev.magpie.server.sim;

import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.log.LogException;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.engine.storage.manifest.Manifest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Stands between a node and its production {@link LedgerLogStore}, and shows the checker all that
 * passes. While the logs are flaky, it also fails calls and writers as {@link LogStore} allows: the
 * real store outlasts most short faults, and its callers would seldom see a failure. For the same
 * reason, in random runs, reads often stop early and trims take single entries and not only whole
 * segments.
 */
final class WatchedLogStore implements LogStore {
  private final Scheduler scheduler;
  private final Model model;
  private final Logs logs;
  private final LogChecker checker;
  private final Life life;
  private final LogStore store;

  WatchedLogStore(Scheduler scheduler, Model model, Logs logs, Life life, LogStore store) {
    this.scheduler = scheduler;
    this.model = model;
    this.logs = logs;
    this.checker = logs.checker;
    this.life = life;
    this.store = store;
  }

  @Override
  public CompletableFuture<LogWriter> takeOver(String log, long epoch) {
    return watch(log, epoch, () -> store.takeOver(log, epoch));
  }

  @Override
  public CompletableFuture<LogWriter> takeOver(String log, long epoch, LongUnaryOperator pastLoss) {
    logs.pastLoss.put(log, pastLoss);
    return watch(log, epoch, () -> store.takeOver(log, epoch, pastLoss));
  }

  private CompletableFuture<LogWriter> watch(
      String log, long epoch, Supplier<CompletableFuture<LogWriter>> takeover) {
    if (life.host.takeoversFail) {
      return LogException.failed("no new connection");
    }
    if (life.host.takeoversHang || life.host.cannotOpen.test(log)) {
      return new CompletableFuture<>();
    }
    if (life.host.takeoverDelayMs > 0) {
      CompletableFuture<Boolean> delay = new CompletableFuture<>();
      life.later(life.host.takeoverDelayMs, () -> delay.complete(true));
      return delay.thenCompose(over -> watchNow(log, epoch, takeover));
    }
    return watchNow(log, epoch, takeover);
  }

  private CompletableFuture<LogWriter> watchNow(
      String log, long epoch, Supplier<CompletableFuture<LogWriter>> takeover) {
    Manifest before = checker.manifestOf(log);
    long committedBefore = checker.committedIn(log);
    if (epoch < before.epoch()) {
      scheduler.reach(Rare.TAKEOVER_BY_A_LOSER);
    }
    return takeover
        .get()
        .thenApply(
            writer -> {
              scheduler.note(life.host + " writes " + log + " from " + writer.start());
              scheduler.check(
                  committedBefore <= writer.start() && writer.start() <= checker.committedIn(log),
                  Promise.DURABLE,
                  () -> log + " does not end at " + writer.start());
              if (before.open() != null) {
                scheduler.reach(
                    epoch == before.epoch() ? Rare.TAKEOVER_AT_THE_SAME_EPOCH : Rare.TAKEOVER);
              }
              // A node that was paused may hear of its takeover long after the next one.
              if (writer.mark().segment() == checker.manifestOf(log).openLedger()) {
                model.tookOver(log);
              }
              if (logs.flakes()) {
                writer.close();
                throw new Outage("logs");
              }
              return new Writer(log, writer);
            });
  }

  @Override
  public CompletableFuture<List<byte[]>> read(String log, long from, long to) {
    scheduler.check(
        0 <= from && from < to && to <= checker.committedIn(log),
        Promise.NO_SURPRISE,
        () -> log + " has no [" + from + ", " + to + ")");
    if (logs.unreadable.test(log)) {
      return LogException.failed("no copy can be reached");
    }
    long givenUpBelow = logs.givenUpBelow.getOrDefault(log, 0L);
    long regained = logs.regained.getOrDefault(log, -1L);
    if (from == regained && to > from + 1) {
      return read(log, from, from + 1);
    }
    if (from < givenUpBelow && from != regained) {
      return CompletableFuture.failedFuture(
          new LostEntries(log, from, from < regained ? regained : givenUpBelow));
    }
    long hole = logs.givenUpAt.getOrDefault(log, -1L);
    if (from == hole) {
      return CompletableFuture.failedFuture(new LostEntries(log, hole, hole + 1));
    }
    long end = scheduler.chance(0.5) || to <= from ? to : scheduler.between(from + 1, to);
    return flaky(store.read(log, from, from < hole ? Math.min(end, hole) : end))
        .thenCompose(
            entries ->
                from < logs.trimOf(log).below
                    ? LogException.<List<byte[]>>failed("trimmed")
                    : CompletableFuture.completedFuture(entries))
        .thenCompose(entries -> workOff(log, entries))
        .whenComplete(
            (entries, failure) -> {
              if (failure == null) {
                scheduler.check(
                    !entries.isEmpty() && entries.size() <= end - from,
                    Promise.NO_SURPRISE,
                    () -> "a read of " + (end - from) + " entries gives " + entries.size());
                for (int i = 0; i < entries.size(); i++) {
                  checker.checkUnchanged(log, from + i, entries.get(i));
                }
              } else if (from
                  < Math.max(logs.trimOf(log).below, checker.manifestOf(log).firstIndex())) {
                scheduler.reach(Rare.READ_OF_A_TRIMMED_ENTRY);
              }
            });
  }

  private CompletableFuture<List<byte[]>> workOff(String log, List<byte[]> entries) {
    long ms = life.host.replay(log, entries.size());
    if (ms == 0) {
      return CompletableFuture.completedFuture(entries);
    }
    CompletableFuture<List<byte[]>> done = new CompletableFuture<>();
    life.later(ms, () -> done.complete(entries));
    return done;
  }

  @Override
  public boolean isWithinReach(String log, long from, long to) {
    return store.isWithinReach(log, from, to);
  }

  @Override
  public void expectReads(String log, DurableMark mark) {
    store.expectReads(log, mark);
  }

  @Override
  public void expectReadsByHearsay(String log, DurableMark mark) {
    store.expectReadsByHearsay(log, mark);
  }

  @Override
  public Map<String, Long> holdersOf(String log, long from, long to) {
    return store.holdersOf(log, from, to);
  }

  @Override
  public boolean canFence(String log) {
    return store.canFence(log);
  }

  @Override
  public long delayMs() {
    return store.delayMs();
  }

  @Override
  public CompletableFuture<Boolean> exists(String log) {
    return store.exists(log);
  }

  @Override
  public CompletableFuture<Long> firstIndex(String log) {
    return flaky(store.firstIndex(log))
        .thenApply(first -> Math.max(first, logs.trimOf(log).knownBelow));
  }

  @Override
  public CompletableFuture<Void> trim(String log, long before) {
    checker.trimming(log, before);
    return flaky(store.trim(log, before).thenRun(() -> hide(logs.trimOf(log), before)));
  }

  private void hide(Logs.Trim trim, long before) {
    if (before > trim.below) {
      long reached = scheduler.chance(0.7) ? before : scheduler.between(trim.below, before);
      trim.below = reached;
      scheduler.after(
          scheduler.upTo(500), () -> trim.knownBelow = Math.max(trim.knownBelow, reached));
    }
  }

  private <T> CompletableFuture<T> flaky(CompletableFuture<T> call) {
    return logs.flakes() ? call.thenCompose(value -> LogException.failed("flaky")) : call;
  }

  private final class Writer implements LogWriter {
    private record Append(long index, byte[] entry, CompletableFuture<Void> durable) {}

    private final String log;
    private final LogWriter writer;
    private final Queue<Append> held = new ArrayDeque<>();
    private long next;
    private long busyUntilMs;
    // Left to chance, a checkpoint tears in only one seed of a thousand.
    private @Nullable CompletableFuture<Void> tornAfter;

    Writer(String log, LogWriter writer) {
      this.log = log;
      this.writer = writer;
      this.next = writer.start();
    }

    @Override
    public long start() {
      return writer.start();
    }

    @Override
    public CompletableFuture<Void> append(byte[] entry) {
      scheduler.check(entry.length <= LogStore.MAX_ENTRY_BYTES, Promise.NO_SURPRISE, () -> "size");
      Append append = new Append(next++, entry, new CompletableFuture<>());
      held.add(append);
      life.host.listsAppended += model.statesLists(log, entry) ? 1 : 0;
      if (life.host.groupBytesPerMs > 0) {
        Spell busy = life.host.groupsHang;
        busy.lastFor(Math.max(0, busy.leftMs()) + entry.length / life.host.groupBytesPerMs);
      }
      if (life.host.entryMs == 0) {
        sendNext();
      } else {
        busyUntilMs = Math.max(busyUntilMs, scheduler.nowMs()) + life.host.entryMs;
        life.later(busyUntilMs - scheduler.nowMs(), this::sendNext);
      }
      return append.durable();
    }

    /** The entry leaves at once all the same. */
    @Override
    public CompletableFuture<Void> append(byte[] entry, long mayWaitMs) {
      model.onWaitingEntry.accept(mayWaitMs);
      return append(entry);
    }

    private void sendNext() {
      Append append = held.remove();
      if (tornAfter != null) {
        tornAfter =
            tornAfter.whenComplete(
                (done, failure) -> {
                  writer.close();
                  append.durable().completeExceptionally(new Outage("the writer has failed"));
                });
        return;
      }
      writer
          .append(append.entry())
          .whenComplete(
              (done, failure) -> {
                if (failure == null) {
                  checker.acknowledged(log, append.index(), append.entry());
                  append.durable().complete(null);
                } else {
                  append.durable().completeExceptionally(failure);
                }
              });
      if (logs.flaky.isOn() && model.leavesACheckpointOpen(log, append.entry())) {
        tornAfter = append.durable();
      } else if (logs.flaky.isOn() && scheduler.chance(0.1)) {
        life.later(scheduler.between(0, 6), writer::close);
      }
    }

    @Override
    public CompletableFuture<Long> confirmEnd() {
      return writer.confirmEnd();
    }

    @Override
    public DurableMark mark() {
      return writer.mark();
    }

    @Override
    public boolean follows(DurableMark earlier) {
      return writer.follows(earlier);
    }

    @Override
    public boolean isSpent() {
      return writer.isSpent();
    }

    @Override
    public long fittingBytes() {
      return writer.fittingBytes();
    }

    @Override
    public boolean hasRoom() {
      boolean hasRoom = writer.hasRoom();
      if (!hasRoom) {
        scheduler.reach(Rare.NO_ROOM);
        model.lackedRoom = true;
      }
      return hasRoom;
    }

    @Override
    public boolean hasFailed() {
      return writer.hasFailed();
    }

    @Override
    public boolean reachesQuorum() {
      return writer.reachesQuorum();
    }

    @Override
    public boolean tryDisks() {
      return writer.tryDisks();
    }

    @Override
    public int copies() {
      return writer.copies();
    }

    @Override
    public void close() {
      writer.close();
    }
  }
}
