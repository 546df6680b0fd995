package dev.magpie.server.engine.storage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.result.publish.SteppedLoop;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class AppendQueueTest {
  private final SteppedLoop loop = new SteppedLoop();
  private final AppendQueue queue = new AppendQueue(loop);
  private final List<String> sent = new ArrayList<>();

  @Test
  void appendsLeaveTogetherAndInOrderWhenTheFirstIsDue() {
    queue.add(() -> sent.add("a"), 10);
    queue.add(() -> sent.add("b"), 5);
    queue.add(() -> sent.add("c"), 20);

    loop.runUntil(4);
    assertThat(sent).isEmpty();
    loop.runUntil(6);
    assertThat(sent).containsExactly("a", "b", "c");

    queue.add(() -> sent.add("d"), 30);
    loop.runUntil(37);
    assertThat(sent).containsExactly("a", "b", "c", "d");
  }

  @Test
  void aSealNeitherWaitsNorOvertakes() {
    queue.add(() -> sent.add("events"), 10);
    queue.add(() -> sent.add("seal"), 0);

    loop.runUntil(1);

    assertThat(sent).containsExactly("events", "seal");
  }
}
