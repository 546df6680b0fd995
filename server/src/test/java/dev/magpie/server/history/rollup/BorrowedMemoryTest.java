package dev.magpie.server.history.rollup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Timestamps;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.result.publish.ArchiveRig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The ranges and the history of a small node whose groups are full. */
class BorrowedMemoryTest {
  private static final int PER_HOUR = 4;

  private final ArchiveRig rig = newRig();

  @Test
  void aRangeIsRefusedUntilTheGroupsShrink() {
    publishHours(rig, 2);
    rig.fillGroups(1);
    assertThatThrownBy(this::eventsOfAll).matches(Loans::isShortage);

    rig.fillGroups(0.5);

    assertThat(eventsOfAll()).isEqualTo(2 * PER_HOUR);
    assertThat(rig.lentBytes()).isZero();
  }

  @Test
  void aLargerNodeAnswersMeanwhileThoughTheFirstIsSilent() {
    publishHours(rig, 2);
    rig.fillGroups(1);
    rig.addSilentNode();
    rig.addLargeNode();

    assertThat(eventsOfAll()).isEqualTo(2 * PER_HOUR);
    assertThat(rig.lentBytes()).isZero();
  }

  @Test
  void theHistoryWaitsAndLeavesNothingOut() {
    publishHours(rig, 7);
    rig.fillGroups(1);
    rig.archive();
    assertThat(rig.entriesOf(Context.BLOCKS_LOG)).isEmpty();
    assertThat(rig.entriesOf(Context.HISTORY_LOG)).isEmpty();

    rig.fillGroups(0);
    rig.runFor(10_000);

    assertHasWholeHistory();
    assertThat(rig.entriesOf(Context.BLOCKS_LOG)).hasSize(3).allMatch(entry -> entry.length > 0);
  }

  @Test
  void orALargerNodeFoldsItsPeriods() {
    publishHours(rig, 7);
    rig.addLargeNode();
    // That leaves room for a block, and not for a period.
    rig.fillGroups(0.75);

    rig.archive();

    assertHasWholeHistory();
  }

  private void assertHasWholeHistory() {
    ArchiveRig roomy = newRig();
    publishHours(roomy, 7);
    roomy.archive();
    List<byte[]> periods = roomy.entriesOf(Context.HISTORY_LOG);
    assertThat(periods).hasSizeGreaterThan(6).allMatch(entry -> entry.length > 0);
    assertThat(rig.entriesOf(Context.HISTORY_LOG)).containsExactlyElementsOf(periods);
  }

  private long eventsOfAll() {
    return rig.ask(
            node -> node.rollup(rig.firstWindow, rig.latest(), LatencyQuestion.USUAL), Rollup.class)
        .events();
  }

  private static ArchiveRig newRig() {
    long midnightMs = Timestamps.parseMs("2026-12-20T00:00:00Z");
    return new ArchiveRig(Hours.HOUR_MS / PER_HOUR, midnightMs, 720 * Hours.HOUR_MS, 117 << 20);
  }

  private static void publishHours(ArchiveRig rig, int hours) {
    for (int window = 0; window < hours * PER_HOUR; window++) {
      rig.publish(shard -> shard.add("m", "eu", 5));
    }
  }
}
