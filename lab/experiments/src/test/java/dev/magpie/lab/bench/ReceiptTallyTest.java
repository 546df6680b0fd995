package dev.magpie.lab.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.Outcome;
import dev.magpie.client.SentBatch;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReceiptTallyTest {
  private static final long WAIT_MS = 60_000;
  private static final Layout LAYOUT = Layout.of(10_000, 256, 16);

  private final long window = LAYOUT.windowOf(System.currentTimeMillis()) - 2;
  private final ReceiptTally tally = new ReceiptTally(LAYOUT, 3);

  @AfterEach
  void close() {
    tally.close();
  }

  /** Announces a batch with an event in each of these windows. */
  private SentBatch send(String source, long... windows) {
    List<Event> events =
        LongStream.of(windows).mapToObj(w -> new Event(LAYOUT.startOf(w), "m", "r", 5)).toList();
    SentBatch batch = SentBatch.of(Batch.of(new BatchId(source, "x", 0), events));
    tally.sending(batch);
    return batch;
  }

  private void save(SentBatch batch, Receipt.Redated... redated) {
    tally.settled(batch, new Outcome.Saved(new Receipt(batch.size(), List.of(redated))));
  }

  @Test
  void eventsCountWhereTheirReceiptsPutThem() throws InterruptedException {
    save(send("a", window, window, window + 1), new Receipt.Redated(1, window + 1));
    save(send("b", window));
    tally.settled(send("c", window), new Outcome.Refused(Refusal.invalid("region", "is new")));

    assertThat(tally.take(window, WAIT_MS).orElseThrow().countOf("m")).isEqualTo(2);
    ExactTally next = tally.take(window + 1, WAIT_MS).orElseThrow();
    assertThat(next.events()).isEqualTo(2);
    assertThat(next.redatedEvents()).isEqualTo(1);
    assertThat(tally.misplaced()).isZero();
  }

  @Test
  void withoutEveryReceiptThereIsNoTruth() throws InterruptedException {
    SentBatch late = send("a", window);
    assertThat(tally.take(window, 20)).isEmpty();
    tally.settled(late, new Outcome.Unknown("too old"));
    assertThat(tally.take(window + 1, WAIT_MS)).isEmpty();
  }

  @Test
  void aReceiptForAPublishedWindowIsCaught() throws InterruptedException {
    tally.take(window, WAIT_MS);
    save(send("a", window, window + 1));
    tally.take(window + 1, WAIT_MS);
    assertThat(tally.misplaced()).isEqualTo(1);
  }

  @Test
  void onlyTheShardsThatAPartialResultLacksMayTakeMoreEvents() throws InterruptedException {
    assertThat(LAYOUT.shardOf("a", "m")).isNotEqualTo(LAYOUT.shardOf("b", "m"));
    tally.leaveOpen(window, List.of(LAYOUT.shardOf("a", "m")));
    tally.take(window, WAIT_MS);
    save(send("a", window, window));
    save(send("b", window));
    tally.take(window + 1, WAIT_MS);
    assertThat(tally.misplaced()).isEqualTo(1);
  }
}
