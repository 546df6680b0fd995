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
      send("busy", window, window, LAYOUT.endOf(window));
    }
    send("busy", 100, 100, LAYOUT.endOf(100));
    send("late", 0, 100, LAYOUT.startOf(100));
    assertThat(senders.awaited(100, LAYOUT)).containsExactly("late/s");
  }

  @Test
  void everyLateSenderIsAwaited() {
    send("busy", 0, 0, LAYOUT.endOf(0));
    assertThat(senders.awaited(0, LAYOUT)).isEmpty();
    send("one", 0, 0, LAYOUT.endOf(0) - 1);
    send("two", 0, 0, LAYOUT.startOf(0));
    assertThat(senders.awaited(0, LAYOUT)).containsExactly("one/s", "two/s");
  }

  private void send(String source, long sequence, long window, long markMs) {
    senders.note(new BatchId(source, "s", sequence), 0, markMs, window);
  }
}
