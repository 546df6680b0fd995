package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.LiveFolders;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.engine.storage.StorageCluster;
import dev.magpie.server.engine.storage.fleet.BookieIncarnation;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** One run of a real bookie, without the network. Its journal has files of 1 MB. */
final class TestBookie implements AutoCloseable {
  static final String LONG_LIVED_LOG = "results";
  private static final BookieIncarnation SELF = new BookieIncarnation(StorageCluster.ID, "a");

  final StorageSettings settings;
  final Disk disk;
  final BookieRun run;

  TestBookie(Path folder) throws IOException {
    this(folder, StorageEngine.DIRECT);
  }

  TestBookie(Path folder, StorageEngine engine) throws IOException {
    this(folder, engine, 1);
  }

  /** Tries so many times to open the store, as a node goes on doing. */
  TestBookie(Path folder, StorageEngine engine, int starts) throws IOException {
    settings =
        new StorageSettings(
            folder,
            "127.0.0.1",
            1,
            64 << 20,
            Duration.ZERO,
            engine,
            Set.of(LONG_LIVED_LOG),
            System::nanoTime);
    disk = new Disk(folder, StorageCluster.ID, settings.maxStoredBytes());
    try {
      run = open(settings, disk, starts);
    } catch (IOException e) {
      disk.close();
      throw e;
    }
  }

  private static BookieRun open(StorageSettings settings, Disk disk, int starts)
      throws IOException {
    try {
      return new BookieRun(settings, disk, SELF);
    } catch (IOException e) {
      if (starts == 1) {
        throw e;
      }
      return open(settings, disk, starts - 1);
    }
  }

  /** How the names of the files end that hold this engine's journal. */
  static String journalEnding(StorageEngine engine) {
    return engine == StorageEngine.BOOKKEEPER ? ".txn" : ".data";
  }

  /** Oldest first. */
  List<Path> journalFiles() {
    return LiveFolders.walk(disk.store()).stream()
        .filter(file -> file.toString().endsWith(journalEnding(settings.engine())))
        .sorted()
        .toList();
  }

  /** Throws if the store stops first. */
  void await(BooleanSupplier condition) throws IOException, InterruptedException {
    while (!condition.getAsBoolean()) {
      run.checkRunning();
      Thread.sleep(2);
    }
  }

  static ByteBuf entryOf(long ledger, long id, int size) {
    byte[] payload = new byte[size];
    new SplittableRandom(ledger + id).nextBytes(payload);
    return LedgerEntry.of(ledger, id, -1, 0, payload).writeTo(Unpooled.buffer());
  }

  /** Tells whether the entry was acknowledged. It may never complete if the store stops. */
  CompletableFuture<Boolean> add(long ledger, long id, int size) throws Exception {
    CompletableFuture<Boolean> synced = new CompletableFuture<>();
    add(ledger, id, size, synced::complete);
    return synced;
  }

  /** The answer comes on the thread that syncs the journal. */
  void add(long ledger, long id, int size, Consumer<Boolean> answer) throws Exception {
    run.bookie().restore(entryOf(ledger, id, size), added -> answer.accept(added == Added.SYNCED));
  }

  CompletableFuture<Boolean> addTombstone(long ledger, long id) throws Exception {
    CompletableFuture<Boolean> synced = new CompletableFuture<>();
    ByteBuf tombstone = LedgerEntry.tombstone(ledger, id).writeTo(Unpooled.buffer());
    run.bookie().restore(tombstone, added -> synced.complete(added == Added.SYNCED));
    return synced;
  }

  /** What it would tell a recovery. An entry that it serves must have the right bytes. */
  Knows ask(long ledger, long id, int size) throws IOException {
    GuardedBookie.Found found = run.bookie().find(ledger, id);
    ByteBuf entry = found.entry();
    if (entry != null) {
      if (!entry.equals(entryOf(ledger, id, size))) {
        throw new AssertionError("entry " + id + " of ledger " + ledger + " has changed");
      }
      entry.release();
    }
    return found.knows();
  }

  @Override
  public void close() throws IOException {
    try (disk) {
      run.close();
    }
  }
}
