package dev.magpie.server.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.storage.fleet.Bookies.Knows;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TombstoneTest {
  private static final long LEDGER = 200_000;

  /** A takeover that was paused may write back a tombstone which it has read from another node. */
  @Test
  void anEntryReplacesItsTombstoneAndNeverTheOtherWayRound(@TempDir Path folder) throws Exception {
    try (TestBookie bookie = new TestBookie(folder)) {
      assertThat(bookie.addTombstone(LEDGER, 0).join()).isTrue();
      assertThat(bookie.add(LEDGER, 0, 100).join()).isTrue();
      assertThat(bookie.addTombstone(LEDGER, 0).join()).isTrue();
      assertThat(bookie.ask(LEDGER, 0, 100)).isEqualTo(Knows.HAS_IT);
    }
    try (TestBookie restarted = new TestBookie(folder)) {
      assertThat(restarted.ask(LEDGER, 0, 100)).isEqualTo(Knows.HAS_IT);
    }
  }
}
