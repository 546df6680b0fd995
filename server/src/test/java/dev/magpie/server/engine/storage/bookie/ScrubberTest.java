package dev.magpie.server.engine.storage.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ScrubberTest {
  private static final int MB = 1 << 20;
  private static final long ENTRIES = 200;
  private static final long HOUR_MS = 3_600_000;

  private final TreeMap<Long, Long> whole = new TreeMap<>();
  private final Map<Long, Long> checkedAtMs = new HashMap<>();
  private long nowMs;

  /** Events come at 20 MB/s and stay for an hour. One segment in a hundred is kept for good. */
  @Test
  void checksEveryCopyWithinTwoHoursAtTheReferenceLoad() throws IOException {
    Scrubber scrubber = new Scrubber(this::check, 0);
    for (; nowMs < 12 * HOUR_MS; nowMs += 1000) {
      if (nowMs % 10_000 == 0) {
        long newest = nowMs / 10_000;
        whole.put(newest, ENTRIES);
        checkedAtMs.put(newest, nowMs);
        if (newest % 100 != 0) {
          whole.remove(newest - 400);
        }
        long oldestMs = whole.keySet().stream().mapToLong(checkedAtMs::get).min().orElseThrow();
        assertThat(scrubber.uncheckedMs(nowMs)).isBetween(nowMs - oldestMs, 2 * HOUR_MS);
      }
      assertThat(scrubber.step(whole, whole.size() * ENTRIES * MB, nowMs)).isEmpty();
    }
  }

  @Test
  void namesEveryDamagedCopyThatOneStepMeets() throws IOException {
    whole.putAll(Map.of(1L, 5L, 2L, 5L, 3L, 5L));
    Scrubber scrubber = new Scrubber((ledger, entry) -> ledger < 3 && entry == 4 ? -1 : 100, 0);
    assertThat(scrubber.step(whole, 1500, 0).keySet()).containsExactly(2L, 1L);
  }

  @Test
  void anOpenCopyThatGrowsFasterThanItIsReadHoldsUpNoOther() throws IOException {
    whole.putAll(Map.of(1L, 5L, 2L, 300L));
    Scrubber scrubber = new Scrubber((ledger, entry) -> ledger == 1 ? -1 : 100, 0);
    assertThat(scrubber.step(whole, 0, 0)).isEmpty();

    whole.put(2L, 3000L);
    assertThat(scrubber.step(whole, 0, 1000)).containsOnlyKeys(1L);
  }

  private int check(long ledger, long entry) {
    if (entry == ENTRIES - 1) {
      checkedAtMs.put(ledger, nowMs);
    }
    return MB;
  }
}
