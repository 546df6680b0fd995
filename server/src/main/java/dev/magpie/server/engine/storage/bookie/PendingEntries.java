package dev.magpie.server.engine.storage.bookie;

import static com.google.common.base.Verify.verify;
import static dev.magpie.server.engine.storage.bookie.JournalRecord.HEADER_BYTES;
import static java.util.Objects.requireNonNull;

import dev.magpie.server.engine.storage.bookie.LedgerFiles.Slot;
import dev.magpie.server.engine.storage.bookie.StoreJournal.Appended;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The entries of a {@link LedgerStore} that no index has yet. The store's lock guards it. */
final class PendingEntries {
  /** An entry is in memory until it has a slot, or until it is synced where its pointer leads. */
  static final class Pending {
    final long ledger;
    final long id;
    final long number;
    final int ledgerBytes;
    // It is synced elsewhere on this disk already.
    boolean moved;
    @Nullable ByteBuf record;
    @Nullable Pointer pointer;
    @Nullable Slot slot;

    Pending(JournalRecord header) {
      this.ledger = header.ledger();
      this.id = header.entryId();
      this.number = header.number();
      this.ledgerBytes = header.ledgerBytes();
    }

    ByteBuf entry() {
      ByteBuf bytes = requireNonNull(record);
      return bytes.slice(HEADER_BYTES, bytes.writerIndex() - HEADER_BYTES);
    }

    ByteBuf entryOrPointer() {
      return pointer == null ? entry() : pointer.toBytes();
    }
  }

  // Of two entries with the same id, this has the later.
  private final Map<Long, TreeMap<Long, Pending>> byLedger = new HashMap<>();
  // Those that no ledger's file has yet, in the journal's order.
  private final ArrayDeque<Pending> unwritten = new ArrayDeque<>();
  private long bytesInMemory;

  long bytesInMemory() {
    return bytesInMemory;
  }

  void add(Pending entry, Appended appended) {
    entry.record = appended.record();
    entry.pointer = appended.pointer();
    byLedger.computeIfAbsent(entry.ledger, unused -> new TreeMap<>()).put(entry.id, entry);
    unwritten.add(entry);
    bytesInMemory += appended.record().writerIndex();
  }

  /** By id. */
  NavigableMap<Long, Pending> of(long ledger) {
    TreeMap<Long, Pending> entries = byLedger.get(ledger);
    return entries == null ? Collections.emptyNavigableMap() : entries;
  }

  /** Those that are yet to be written, and come before the journal's record with this number. */
  List<Pending> unwrittenBefore(long number) {
    return unwritten.stream().takeWhile(entry -> entry.number < number).toList();
  }

  /** For the oldest of the unwritten ones. */
  void markWritten(Pending entry, long offset) {
    verify(unwritten.remove().equals(entry), "entries were written out of order");
    entry.slot = new Slot(offset, entry.ledgerBytes);
    dropFromMemory(entry);
  }

  void markIndexed(Pending entry) {
    byLedger.computeIfPresent(
        entry.ledger,
        (ledger, left) -> left.remove(entry.id, entry) && left.isEmpty() ? null : left);
  }

  void dropFromMemory(Pending entry) {
    if (entry.record != null) {
      bytesInMemory -= entry.record.writerIndex();
      entry.record.release();
      entry.record = null;
    }
  }

  /** Also releases the references that a journal holds when it stops. */
  void releaseAll() {
    for (Pending entry : unwritten) {
      if (entry.record != null && entry.record.refCnt() > 0) {
        entry.record.release(entry.record.refCnt());
      }
    }
    unwritten.clear();
  }
}
