package dev.magpie.server.sim;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import org.junit.jupiter.api.Test;

/** The judge of early seals must excuse no more than the documents do. */
class LiveSendersTest {
  private static final Layout LAYOUT = new Layout(1000, 4, 4, 4);

  private final LiveSenders senders = new LiveSenders();

  @Test
  void itGrowsNoLaxerWithTheWindowsThatHavePassed() {
    for (int window = 0; window < 100; window++) {
      send("busy", window, 10_000, window, LAYOUT.endOf(window));
      senders.noteSeal(true);
    }
    send("busy", 100, 10_000, 100, LAYOUT.endOf(100));
    send("late", 0, 100, 100, LAYOUT.startOf(100));
    assertThat(senders.awaited(100, LAYOUT)).containsExactly("late/s");
  }

  @Test
  void whatLateSendersOweIsAddedUp() {
    send("busy", 0, 10_000, 0, LAYOUT.endOf(0));
    send("one", 0, 8, 0, LAYOUT.startOf(0));
    assertThat(senders.awaited(0, LAYOUT)).isEmpty();
    send("two", 0, 8, 0, LAYOUT.startOf(0));
    assertThat(senders.awaited(0, LAYOUT)).containsExactly("one/s", "two/s");
  }

  private void send(String source, long sequence, int events, long window, long markMs) {
    senders.note(new BatchId(source, "s", sequence), 0, events, markMs, window);
  }
}
