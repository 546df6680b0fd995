package dev.magpie.server.history.query;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.history.replay.WindowEntries;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/**
 * Reads some entries of one log in order, and summarises the events that pass a filter. It ends at
 * an earlier window once it has read or recorded much, so that it holds a thread only for a moment.
 */
final class LogScan {
  /** About half a second of work. */
  private static final long MAX_READ_BYTES = 256 << 20;

  private final LongFunction<CompletableFuture<List<byte[]>>> log;
  private final Executor threads;
  private final WindowEntries entries;
  private final EntryTally tally;
  private final QueryMemory.Charge charge;
  private final BooleanSupplier isWanted;
  private final CompletableFuture<Scans.Part> outcome = new CompletableFuture<>();
  private final ByteSink seals = new ByteSink(16);
  private long sealedBelow;
  private long next;
  private long readBytes;

  /** {@code log} reads one or more of the entries, from an index on. */
  LogScan(
      WindowEntries entries,
      LongFunction<CompletableFuture<List<byte[]>>> log,
      EntryTally tally,
      Executor threads,
      QueryMemory.Charge charge,
      BooleanSupplier isWanted) {
    this.entries = entries;
    this.log = log;
    this.tally = tally;
    this.threads = threads;
    this.charge = charge;
    this.isWanted = isWanted;
    this.next = entries.start();
    this.sealedBelow = entries.from();
  }

  CompletableFuture<Scans.Part> run() {
    await(read());
    return outcome.whenComplete((part, failure) -> charge.set(0));
  }

  private CompletableFuture<List<byte[]>> read() {
    return next >= entries.end() ? completedFuture(List.of()) : log.apply(next);
  }

  private void await(CompletableFuture<List<byte[]>> read) {
    Futures.passFailure(read.thenAcceptAsync(this::take, threads), outcome);
  }

  private void take(List<byte[]> read) {
    if (!isWanted.getAsBoolean()) {
      throw Refusal.unavailable("the scan was stopped, since nobody waited for it");
    }
    next += read.size();
    CompletableFuture<List<byte[]>> ahead = read();
    if (!read.isEmpty() && addAll(read)) {
      await(ahead);
    } else {
      outcome.complete(
          new Scans.Part(
              tally.selection().lastWindow(),
              tally.summarize().toBytes(),
              seals.toBytes(),
              tally.dates().toBytes(),
              tally.viewBytes()));
    }
  }

  /** False once an entry has sealed the last window. */
  private boolean addAll(List<byte[]> read) {
    long reached = entries.from();
    for (byte[] stored : read) {
      GroupEntry entry = GroupEntry.parse(stored);
      long below = Math.min(entry.open().oldest(), tally.selection().lastWindow() + 1);
      for (; sealedBelow < below; sealedBelow++) {
        ScannedSeals.write(seals, sealedBelow, entry.behind().at(sealedBelow));
      }
      if (entry.open().oldest() > tally.selection().lastWindow()) {
        return false;
      }
      tally.add(entry);
      reached = entry.reached();
      readBytes += stored.length;
    }
    charge.set(tally.heapBytes());
    charge.check();
    if (readBytes > MAX_READ_BYTES || charge.isTight()) {
      tally.selection().stopAfter(reached);
    }
    return true;
  }
}
