package dev.magpie.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.server.api.Quota.Caller;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.ingest.credit.Capacity;
import dev.magpie.server.result.fold.FoldLimits;
import dev.magpie.server.result.publish.LargeSummaries;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapSharesTest {
  /** Adds up the limits as their users get them, so a minimum that exceeds its share would show. */
  @Test
  void theLimitsAddUpAtEveryHeapThatANodeStartsWith() {
    for (long bytes = HeapShares.LEAST_BYTES; bytes < 64L << 30; bytes += bytes / 50) {
      HeapShares heap = new HeapShares(bytes);
      heap.checkSize();
      Limits limits = Limits.of(heap);

      assertThat(mostHeld(heap, true)).as("of %d MB", bytes >> 20).isLessThanOrEqualTo(room(bytes));
      assertThat(mostHeld(heap, false)).isLessThanOrEqualTo(room(bytes));
      assertThat(mostHeld(new HeapShares(bytes, true), true)).isLessThanOrEqualTo(room(bytes));
      assertThat(heap.parsers()).isGreaterThanOrEqualTo(2);
      assertThat(limits.replays()).isGreaterThanOrEqualTo(2);
      assertThat(limits.connections()).isGreaterThan(400);
      assertThat(limits.bufferBytes())
          .isGreaterThanOrEqualTo(Math.max(Batch.MAX_BYTES, 2L * heap.largestBody()));
    }
  }

  @Test
  void aSmallNodeWhoseGroupsAreHalfFullCanLendForItsLargestFold() {
    HeapShares heap = new HeapShares(117 << 20);

    assertThat(heap.groups() / 2 + LargeSummaries.foldBytes(heap))
        .isLessThan(heap.groupsAndLoans(true));
  }

  @Test
  @ExpectedToFail(
      value = "The largest answer that is being read has no share",
      withExceptions = AssertionError.class)
  void theLargestAnswerFitsBesideAllElseThatASmallNodeHolds() {
    HeapShares heap = new HeapShares(120 << 20);
    long largestReport = 8 << 20;

    assertThat(mostHeld(heap, true) + largestReport).isLessThanOrEqualTo(room(heap.heapBytes()));
  }

  @Test
  void oneTokenCannotTakeAllReplaysOfASmallNode() {
    Quota replays = Quota.perToken(Limits.of(new HeapShares(120 << 20)).replays());
    for (int tries = 0; tries < 100; tries++) {
      replays.tryTake(Caller.of("flood"), 1);
    }
    assertThat(replays.tryTake(Caller.of("other"), 1)).isTrue();
  }

  /** Without what the program itself needs. */
  private static long room(long heapBytes) {
    return heapBytes - Math.max(14 << 20, heapBytes / 100 * 7);
  }

  private static long mostHeld(HeapShares heap, boolean ownsShards) {
    Limits limits = Limits.of(heap);
    FoldLimits fold = new FoldLimits(heap.publishing(), heap.heapBytes(), 3);
    long forLogs =
        heap.inboxes() + heap.publishing() * 2 / 5 + fold.heldBytes(true) + fold.largePartBytes();
    long forSenders =
        Capacity.of(heap, ownsShards, 1, Layout.of(10_000, 16, 4)).nodeBytes()
            + 3L * heap.parsers() * heap.largestBody();
    return Math.max(ownsShards ? heap.groups() : 0, heap.groupsAndLoans(ownsShards))
        + (ownsShards ? forLogs : 0)
        + (heap.onlyShards() ? 0 : forSenders)
        + heap.relayed()
        + heap.results()
        + heap.answers()
        + heap.rollups()
        + limits.bufferBytes() * 13 / 4
        + (long) limits.connections() * Limits.HEAP_BYTES_PER_CONNECTION;
  }

  @Test
  void aSmallerHeapIsRefused() {
    assertThatThrownBy(new HeapShares(64 << 20)::checkSize)
        .hasMessageContaining("at least 105 MB")
        .hasMessageContaining("-Xmx");
  }
}
