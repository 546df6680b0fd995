package dev.magpie.server.group.owner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.server.contracts.runtime.Backlog;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.ingest.credit.Capacity;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class InboxTest {
  private static final long ROOM_BYTES = 2 << 20;

  private final Inbox inbox = new Inbox(() -> {});

  /** Or its owner would refuse batches that it has just given credit to, and read. */
  @Test
  void takesAllThatHasCreditOnALargeNode() {
    Capacity credit =
        Capacity.of(new HeapShares(8L << 30), true, 8, new Layout(10_000, 256, 16, 16));
    List<Event> events = Collections.nCopies(750, new Event(0, "m", "r", 0));
    Inbox inbox = new Inbox(() -> {});
    for (long granted = 0; granted < credit.groupBytes(); ) {
      Batch batch = Batch.of(new BatchId("api-" + granted, "s", 0), events);
      assertThat(inbox.post(batch, Long.MAX_VALUE)).isNotDone();
      granted += Backlog.weightOf(batch.wireBytes(), batch.size());
    }
  }

  @Test
  void itHoldsNoMoreThanItsRoomAndAllOfThatAgainOnceItHasAnswered() {
    int most = fill();
    assertThat((long) most * batchOf("api").wireBytes())
        .isBetween(ROOM_BYTES * 9 / 10, ROOM_BYTES * 11 / 10);

    inbox.answered(inbox.takeAll());

    assertThat(fill()).isEqualTo(most);
  }

  @ParameterizedTest
  @CsvSource({"500, 1", "500, 500", "4000, 1000"})
  void aLightSenderGetsInBesideAFlood(int floodEvents, int lightEvents) {
    while (!inbox.post(batchOf("flood", floodEvents), ROOM_BYTES).isCompletedExceptionally()) {
      inbox.takeAll();
    }

    assertThat(inbox.post(batchOf("light", lightEvents), ROOM_BYTES)).isNotDone();
    assertThat(inbox.post(batchOf("flood", floodEvents), ROOM_BYTES)).isCompletedExceptionally();
  }

  @Test
  void whatAFloodHoldsStillCountsWhenTheNodesRoomShrinks() {
    while (!inbox.post(batchOf("flood"), Long.MAX_VALUE).isCompletedExceptionally()) {
      inbox.takeAll();
    }

    assertThat(inbox.post(batchOf("light"), 4 << 20)).isCompletedExceptionally();
  }

  private static Batch batchOf(String source) {
    return batchOf(source, 500);
  }

  private static Batch batchOf(String source, int events) {
    return Batch.of(
        new BatchId(source, "session", 0),
        Collections.nCopies(events, new Event(0, "s".repeat(128), "eu", 1)));
  }

  private int fill() {
    int admitted = 0;
    while (!inbox.post(batchOf("api-" + admitted), ROOM_BYTES).isCompletedExceptionally()) {
      admitted++;
    }
    return admitted;
  }
}
