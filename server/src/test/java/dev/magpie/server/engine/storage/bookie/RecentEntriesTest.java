package dev.magpie.server.engine.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentEntriesTest {
  private static final long LEDGER = 7;
  private static final int ROOM = 4;

  private long nowMs;
  private final RecentEntries recent =
      new RecentEntries((long) ROOM * entry(0, 0).size(), () -> nowMs);

  @Test
  void itKeepsEntriesOnlyWhileTheirLedgerIsRead() {
    take(1, 1);
    assertThat(read(1, 5)).isEmpty();
    take(2, 2);
    take(3, 3);
    take(4, 4);

    assertThat(read(1, 5)).isEmpty();
    assertThat(read(2, 2)).containsExactly(2, 3);
    assertThat(read(3, 5)).containsExactly(3, 4);
    nowMs += RecentEntries.FOLLOWED_MS + 1;
    assertThat(read(3, 5)).isEmpty();
  }

  @Test
  void itNeverGivesAnEntryThatWasReplaced() {
    read(1, 1);
    for (int id = 1; id <= ROOM; id++) {
      take(id, id);
    }
    take(2, 22);

    assertThat(read(1, 5)).isEmpty();
    assertThat(read(2, 5)).containsExactly(22);
  }

  @Test
  void aReaderThatFallsBehindCostsNoMoreThanTheRoom() {
    read(1, 1);
    for (int id = 1; id <= ROOM + 1; id++) {
      take(id, id);
    }
    assertThat(read(1, 100)).hasSize(ROOM);

    take(ROOM + 2, 9);
    assertThat(read(ROOM + 1, 100)).isEmpty();
    assertThat(read(ROOM + 2, 100)).containsExactly(9);
  }

  private static LedgerEntry entry(long id, int content) {
    return LedgerEntry.of(LEDGER, id, id - 1, id, new byte[] {(byte) content});
  }

  private void take(long id, int content) {
    recent.note(entry(id, content).writeTo(Unpooled.buffer()));
  }

  private List<Integer> read(long from, int count) {
    return recent.read(LEDGER, from, count).stream().map(one -> (int) one.payload()[0]).toList();
  }
}
