package dev.magpie.server.storage.bookie;

import dev.magpie.server.storage.StorageCluster;
import dev.magpie.server.storage.fleet.Addressee;
import dev.magpie.server.storage.fleet.Bookies.Added;
import dev.magpie.server.storage.fleet.Bookies.Knows;
import dev.magpie.server.storage.fleet.LedgerEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One run of a real bookie, without the network. Its journal has files of 1 MB. */
final class TestBookie implements AutoCloseable {
  private static final Addressee SELF = new Addressee(StorageCluster.ID, "a");

  final Disk disk;
  final BookieRun run;

  TestBookie(Path folder) throws IOException {
    this(folder, 1);
  }

  /** Tries so many times to open the store, as a node goes on doing. */
  TestBookie(Path folder, int starts) throws IOException {
    StorageSettings settings = new StorageSettings(folder, "127.0.0.1", 1, 64 << 20, Duration.ZERO);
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
