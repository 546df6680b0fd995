package dev.magpie.server.engine.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CleanStopTest {
  private static final long LEDGER = 200_000;

  @Test
  void aBookieThatIsStoppingNeitherAcknowledgesNorReportsADiskError(@TempDir Path folder)
      throws Exception {
    try (TestBookie stopping = new TestBookie(folder)) {
      GuardedBookie bookie = stopping.run.bookie();
      bookie.guard().trustFrom(LEDGER);
      assertThat(append(bookie, 0).get()).isEqualTo(Added.SYNCED);
      bookie.synced().stop();

      CompletableFuture<Added> late = append(bookie, 1);

      // The journal answers in order, so the append's turn has come when this is synced.
      assertThat(stopping.add(LEDGER + 1, 0, 100).get()).isTrue();
      assertThat(late).isNotDone();
    }
  }

  private CompletableFuture<Added> append(GuardedBookie bookie, long id) throws Exception {
    CompletableFuture<Added> answer = new CompletableFuture<>();
    bookie.append(TestBookie.entryOf(LEDGER, id, 100), 0, answer::complete);
    return answer;
  }
}
