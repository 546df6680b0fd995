package dev.magpie.server.group.closing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.closing.AnnouncedBatches.Announcement;
import dev.magpie.server.group.closing.AnnouncedBatches.Report;
import dev.magpie.server.group.owner.Inbox;
import dev.magpie.server.group.state.SavedBatches;
import java.util.List;
import org.junit.jupiter.api.Test;

class AnnouncedBatchesTest {
  private static final Layout LAYOUT = new Layout(1000, 1, 1, 1);
  private static final Batch BATCH =
      Batch.of(new BatchId("shop", "s", 0), List.of(new Event(7500, "m", "eu", 1)));
  private static final Announcement OF_BATCH = new Announcement("shop", BATCH.id(), 7, 7, 1);

  private final SavedBatches memory =
      new SavedBatches(new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 60_000), 1 << 20);
  private final Inbox inbox = new Inbox(() -> {});
  private final AnnouncedBatches announced = new AnnouncedBatches(inbox::waitingBatches, LAYOUT);

  @Test
  void aBatchThatCameWhileTheGroupWasBusyIsMissingFromItsOwnWindowOnly() {
    inbox.post(BATCH, 1 << 20);

    assertThat(announced.missingFrom(memory, 7, 7)).containsExactly(OF_BATCH);
    assertThat(announced.missingFrom(memory, 6, 6)).isEmpty();
    assertThat(announced.missingFrom(memory, 8, 8)).isEmpty();
  }

  @Test
  void aBatchThatTwoNodesHoldCountsOnceAndOnlyUntilItIsTaken() {
    announced.note(new Report(0, "a", List.of(OF_BATCH)));
    announced.note(new Report(0, "b", List.of(OF_BATCH)));
    assertThat(announced.missingFrom(memory, 7, 7)).containsExactly(OF_BATCH);

    memory.add(BATCH, new OpenWindows(7, 8), 0);
    assertThat(announced.missingFrom(memory, 7, 7)).isEmpty();
  }

  @Test
  void aBatchThatItsNodeNoLongerReportsIsNotMissing() {
    announced.note(new Report(0, "a", List.of(OF_BATCH)));
    announced.note(new Report(0, "a", List.of()));

    assertThat(announced.missingFrom(memory, 7, 7)).isEmpty();
  }
}
