package dev.magpie.server.pipeline.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import dev.magpie.protocol.Layout;
import dev.magpie.server.pipeline.shard.session.Laggard;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class InterruptionsTest {
  private static final Laggard UNMARKED = new Laggard("json", 0, false, Long.MIN_VALUE, 100, 0);

  private final Interruptions interruptions = new Interruptions(Layout.of(10_000, 1, 1), 0);

  private Set<Range<Long>> cutOfTenWindows(Laggard... laggards) {
    return interruptions.cutShort(Range.closedOpen(0L, 10L), 0, 500, List.of(laggards)).asRanges();
  }

  private static Laggard sentBefore(long timeMs) {
    return new Laggard("java", timeMs / 10_000, true, timeMs, 1, 0);
  }

  @Test
  void aSenderOfAnySizeThatHasNotCaughtUpMarksOnlyTheWindowsThatItOwes() {
    interruptions.note(15_000, 45_000);
    assertThat(cutOfTenWindows(sentBefore(31_000))).containsExactly(Range.closedOpen(3L, 5L));
  }

  @Test
  void aSenderThatFellBehindAfterCatchingUpIsNotBlamedOnTheInterruption() {
    interruptions.note(15_000, 45_000);
    assertThat(cutOfTenWindows(sentBefore(46_000))).isEmpty();
  }

  @Test
  void manyShortPausesAreNoOutageToSendersWithoutWatermarks() {
    for (long atMs = 0; atMs < 90_000; atMs += 1000) {
      interruptions.note(atMs, atMs + 300);
    }
    assertThat(cutOfTenWindows(UNMARKED)).isEmpty();
  }

  @Test
  void refusalsThatGoOnAreOneOutage() {
    for (long atMs = 22_000; atMs < 27_000; atMs += 100) {
      interruptions.note(atMs, atMs + 100);
    }
    assertThat(cutOfTenWindows(UNMARKED)).containsExactly(Range.closedOpen(2L, 3L));
  }

  @Test
  void fullDisksMarkTheirWindowsEvenOnceTheSendersAreForgotten() {
    for (long atMs = 0; atMs < 100_000; atMs += 100) {
      interruptions.look(atMs, atMs < 25_000 || atMs > 72_000);
    }
    assertThat(cutOfTenWindows()).containsExactly(Range.closedOpen(2L, 8L));
  }
}
