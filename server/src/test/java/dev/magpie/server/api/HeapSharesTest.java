package dev.magpie.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Batch;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.pipeline.publish.LargeSummaries;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class HeapSharesTest {
  /** Adds up the limits as the port gets them, so a minimum that exceeds its share would show. */
  @Test
  void theLimitsAddUpAtEveryHeapThatANodeStartsWith() {
    for (long bytes = HeapShares.LEAST_BYTES; bytes < 64L << 30; bytes += bytes / 50) {
      HeapShares heap = new HeapShares(bytes);
      heap.checkSize();
      Limits limits = Limits.of(heap);
      long sum = sharesBesideQueries(heap);

      assertThat(sum).as("of %d MB", bytes >> 20).isLessThanOrEqualTo(bytes * 89 / 100);
      assertThat(sum + heap.queries()).isLessThanOrEqualTo(bytes * 93 / 100);
      assertThat(heap.parsers()).isGreaterThanOrEqualTo(2);
      assertThat(limits.replays()).isGreaterThanOrEqualTo(bytes < 200 << 20 ? 1 : 2);
      assertThat(limits.connections()).isGreaterThan(400);
      assertThat(limits.bufferBytes())
          .isGreaterThanOrEqualTo(Math.max(Batch.MAX_BYTES, 2L * heap.largestBody()));
    }
  }

  @Test
  @ExpectedToFail(
      value = "A publisher's least needs exceed their shares of a small heap",
      withExceptions = AssertionError.class)
  void theLimitsOfASmallNodeWithAllItsRolesFitItsHeap() {
    HeapShares heap = new HeapShares(120 << 20);
    long beyondShares = LargeSummaries.foldBytes(heap) - heap.rangeFold();

    assertThat(sharesBesideQueries(heap) + heap.queries() + beyondShares)
        .isLessThan(heap.heapBytes());
  }

  @Test
  @ExpectedToFail(
      value = "A small heap has room for one replay, and its reader never has to give way",
      withExceptions = AssertionError.class)
  void oneTokenCannotTakeAllReplaysOfASmallNode() {
    Budget replays = new Budget(Limits.of(new HeapShares(120 << 20)).replays());
    for (int tries = 0; tries < 100; tries++) {
      replays.tryTake("flood", 1);
    }
    assertThat(replays.tryTake("other", 1)).isTrue();
  }

  private static long sharesBesideQueries(HeapShares heap) {
    Limits limits = Limits.of(heap);
    return heap.groups()
        + heap.ingest()
        + heap.inboxes()
        + heap.publishing()
        + heap.results()
        + heap.rollups()
        + 2 * heap.rangeFold()
        + 3L * heap.parsers() * heap.largestBody()
        + limits.bufferBytes() * 13 / 4
        + (long) limits.connections() * Limits.HEAP_BYTES_PER_CONNECTION
        + (long) limits.replays() * HeapShares.BYTES_PER_REPLAY;
  }

  @Test
  void aSmallerHeapIsRefused() {
    assertThatThrownBy(new HeapShares(64 << 20)::checkSize)
        .hasMessageContaining("at least 105 MB")
        .hasMessageContaining("-Xmx");
  }
}
