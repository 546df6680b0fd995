package dev.magpie.server.engine.storage.bookie;

import dev.magpie.server.engine.storage.bookie.LedgerFiles.DamagedException;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.ManifestTail;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** The newest {@link ManifestTail} of each log that this bookie has synced. Thread-safe. */
final class TailStore {
  private final LedgerStore store;
  private final Map<Long, ManifestTail> byKey = new ConcurrentHashMap<>();
  // With those that are superseded, and not deleted yet.
  private final Map<Long, ManifestTail> byId = new ConcurrentHashMap<>();

  TailStore(LedgerStore store) {
    this.store = store;
  }

  /** Reads those of earlier runs. One that is damaged counts as none, like that of an old disk. */
  void load() throws IOException {
    for (long id : storedIds()) {
      try {
        ByteBuf entry = store.read(id, 0);
        if (entry != null) {
          keep(ManifestTail.parse(LedgerEntry.payloadOf(entry)));
          entry.release();
        }
      } catch (DamagedException e) {
        store.delete(id);
      }
    }
  }

  /** A tail is true whatever has happened since, so no fence stops it. Never blocks. */
  void add(ByteBuf entry, Consumer<Boolean> whenDone) throws IOException, InterruptedException {
    ManifestTail tail = ManifestTail.parse(LedgerEntry.payloadOf(entry));
    store.add(
        entry,
        true,
        synced -> {
          if (synced) {
            keep(tail);
          }
          whenDone.accept(synced);
        });
  }

  /** The tail of the log with this key, or no bytes. */
  byte[] bytesOf(long key) {
    ManifestTail tail = byKey.get(key);
    return tail == null ? new byte[0] : tail.toBytes();
  }

  /** The newest ledger that it knows the log with this key to list, or 0. */
  long openLedgerOf(long key) {
    ManifestTail tail = byKey.get(key);
    return tail == null ? 0 : tail.open().ledger();
  }

  List<ManifestTail> all() {
    return List.copyOf(byKey.values());
  }

  Set<Long> ids() {
    return byKey.values().stream().map(ManifestTail::id).collect(Collectors.toSet());
  }

  /** With the superseded ones, which may name a segment that the metadata has lost. */
  List<ManifestTail> stored() {
    return List.copyOf(byId.values());
  }

  void deleteIfSuperseded(ManifestTail tail) {
    if (byKey.getOrDefault(ManifestTail.keyOf(tail.log()), tail).id() > tail.id()) {
      byId.remove(tail.id());
      store.delete(tail.id());
    }
  }

  private List<Long> storedIds() {
    return store.ledgers().stream().filter(ManifestTail::isStoredAs).toList();
  }

  private void keep(ManifestTail tail) {
    byId.put(tail.id(), tail);
    byKey.merge(ManifestTail.keyOf(tail.log()), tail, (a, b) -> a.id() >= b.id() ? a : b);
  }
}
