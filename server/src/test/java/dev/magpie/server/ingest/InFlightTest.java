package dev.magpie.server.ingest;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.runtime.IdleLoop;
import dev.magpie.server.runtime.Loop;
import java.util.List;
import org.junit.jupiter.api.Test;

class InFlightTest {
  private static final Layout LAYOUT = Layout.of(10_000, 256, 16);
  private static final int MB = 1 << 20;
  private static final int BATCH_BYTES = 8 << 10;

  private long nowMs;
  private int sources;
  private final Loop loop = new IdleLoop(() -> nowMs);
  private final InFlight inFlight = new InFlight(LAYOUT, loop, 2, 80 * MB);

  @Test
  void aGroupThatAnswersGetsOnlyAFractionOfASecondOfWork() {
    InFlight.Ticket first = requireNonNull(inFlight.tryAdd(batchFor(0), BATCH_BYTES));
    assertThat(fill(0)).isBetween(11L * MB, 12L * MB);

    nowMs += 1000;
    inFlight.remove(first, null);

    assertThat(fill(0)).isLessThanOrEqualTo(BATCH_BYTES);
  }

  @Test
  void batchesForAGroupThatIsChangingHandsMayFillTheHeapsShareAndHoldUpNoOthers() {
    InFlight.Ticket first = requireNonNull(inFlight.tryAdd(batchFor(0), BATCH_BYTES));
    nowMs += 1000;
    inFlight.remove(first, Refusal.unavailable("the owner does not answer"));

    for (int i = 0; i < 60 * MB / BATCH_BYTES; i++) {
      assertThat(inFlight.tryAdd(batchFor(0), BATCH_BYTES)).isNotNull();
    }

    assertThat(fill(1)).isBetween(11L * MB, 12L * MB);
    assertThat(fill(0)).isBetween(7L * MB, 9L * MB);
  }

  @Test
  void itTellsHowLongAgoABatchWaitedForAGroupThatHadStalled() {
    InFlight.Ticket ticket = requireNonNull(inFlight.tryAdd(batchFor(0), BATCH_BYTES));
    nowMs += 100;
    assertThat(inFlight.heldAgoMs()).isGreaterThan(60_000);
    nowMs += 900;
    assertThat(inFlight.heldAgoMs()).isZero();
    inFlight.remove(ticket, Refusal.unavailable("the owner does not answer"));
    nowMs += 2000;
    assertThat(inFlight.heldAgoMs()).isEqualTo(2000);
  }

  private long fill(int group) {
    long bytes = 0;
    while (inFlight.tryAdd(batchFor(group), BATCH_BYTES) != null) {
      bytes += BATCH_BYTES;
    }
    return bytes;
  }

  /** From a new source each time. */
  private Batch batchFor(int group) {
    String source;
    do {
      source = "api-" + sources++;
    } while (LAYOUT.groupOf(LAYOUT.rowStartOf(source)) != group);
    return Batch.of(new BatchId(source, "s", 0), List.of());
  }
}
