package dev.magpie.server.group.closing;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Range;
import dev.magpie.protocol.Layout;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class InterruptionsTest {
  private final Interruptions interruptions = new Interruptions(Layout.of(10_000, 1, 1), 0);

  private LongStream outagesOfTenWindows() {
    return LongStream.range(0, 10).filter(interruptions::hadOutageIn);
  }

  @Test
  void manyShortPausesAreNoOutageAndMakeNobodyBackOff() {
    for (long atMs = 0; atMs < 90_000; atMs += 1000) {
      interruptions.note(atMs, atMs + 300);
    }
    assertThat(outagesOfTenWindows()).isEmpty();
    assertThat(interruptions.lastNoticedMs()).isZero();
  }

  @Test
  void refusalsThatGoOnAreOneOutage() {
    for (long atMs = 22_000; atMs < 27_000; atMs += 100) {
      interruptions.note(atMs, atMs + 100);
    }
    assertThat(outagesOfTenWindows()).containsExactly(2L);
    assertThat(interruptions.lastNoticedMs()).isEqualTo(27_000);
  }

  @Test
  void fullDisksMarkTheirWindowsEvenOnceTheSendersAreForgotten() {
    for (long atMs = 0; atMs < 100_000; atMs += 100) {
      interruptions.look(atMs, atMs < 25_000 || atMs > 72_000);
    }
    assertThat(interruptions.withoutRoomIn(Range.closedOpen(0L, 10L)).asRanges())
        .containsExactly(Range.closedOpen(2L, 8L));
  }
}
