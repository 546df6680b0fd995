package dev.magpie.server.engine.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TombstoneTest {
  private static final long LEDGER = 200_000;

  /** A takeover that was paused may write back a tombstone which it has read from another node. */
  @ParameterizedTest
  @ValueSource(ints = {100, 10_000})
  void anEntryReplacesItsTombstoneAndNeverTheOtherWayRound(int size, @TempDir Path folder)
      throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.addTombstone(LEDGER, 0).join()).isTrue();
      assertThat(bookie.add(LEDGER, 0, size).join()).isTrue();
      assertThat(bookie.addTombstone(LEDGER, 0).join()).isTrue();
      assertThat(bookie.ask(LEDGER, 0, size)).isEqualTo(Knows.HAS_IT);
    }
    try (TestBookie restarted = new TestBookie(folder)) {
      assertThat(restarted.ask(LEDGER, 0, size)).isEqualTo(Knows.HAS_IT);
    }
  }

  /** Closing leaves the journal as a crash does, and its replay indexes the tombstone. */
  @ParameterizedTest
  @ValueSource(ints = {100, 10_000})
  void aCrashDoesNotBringBackATombstoneThatWasReplaced(int size, @TempDir Path folder)
      throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.addTombstone(LEDGER, 0).join()).isTrue();
    }
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.add(LEDGER, 0, size).join()).isTrue();
    }
    try (TestBookie restarted = new TestBookie(folder)) {
      assertThat(restarted.ask(LEDGER, 0, size)).isEqualTo(Knows.HAS_IT);
      assertThat(restarted.disk.hasSetAside()).isFalse();
    }
  }

  /** A bookie takes such a tombstone if the entry has rotted in its ledger's file. */
  @ParameterizedTest
  @ValueSource(ints = {100, 10_000})
  void aReplayDoesNotPreferATombstoneThatFollowsItsEntry(int size, @TempDir Path folder)
      throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      bookie.run.close();
      try (LedgerStore store = new LedgerStore(bookie.disk, bookie.settings)) {
        ByteBuf tombstone = LedgerEntry.tombstone(LEDGER, 0).writeTo(Unpooled.buffer());
        CompletableFuture<Boolean> synced = new CompletableFuture<>();
        store.add(TestBookie.entryOf(LEDGER, 0, size), true, ok -> {});
        store.add(tombstone, true, synced::complete);
        assertThat(synced.join()).isTrue();
      }
    }
    try (TestBookie restarted = new TestBookie(folder)) {
      assertThat(restarted.ask(LEDGER, 0, size)).isEqualTo(Knows.HAS_IT);
    }
  }
}
