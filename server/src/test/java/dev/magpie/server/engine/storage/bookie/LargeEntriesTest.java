package dev.magpie.server.engine.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.server.contracts.log.StorageEngine;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An entry may be several times the size of a small store's journal files. */
class LargeEntriesTest {
  private static final long LEDGER = 100_000;

  @ParameterizedTest
  @EnumSource
  void theLargestEntrySurvivesACrash(StorageEngine engine, @TempDir Path folder) throws Exception {
    try (TestBookie bookie = new TestBookie(folder, engine)) {
      assertThat(bookie.add(LEDGER, 0, LogStore.MAX_ENTRY_BYTES).get()).isTrue();
    }
    try (TestBookie bookie = new TestBookie(folder, engine)) {
      assertThat(bookie.ask(LEDGER, 0, LogStore.MAX_ENTRY_BYTES)).isEqualTo(Knows.HAS_IT);
    }
  }
}
