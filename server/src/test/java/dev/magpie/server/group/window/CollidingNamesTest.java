package dev.magpie.server.group.window;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.server.group.window.WindowCharge.Growth;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CollidingNamesTest {
  private static final int BLOCKS = 16;

  /**
   * The two blocks weigh the same in a string's hash, or in a buffer's, which reads backwards. The
   * limit is on the thread's own processor time, which a busy machine does not lengthen.
   */
  @ParameterizedTest
  @CsvSource({"Aa,BB", "aA,BB"})
  void merchantsThatShareAHashCodeAreChargedQuickly(String zero, String one) {
    List<Event> events =
        IntStream.range(0, Batch.MAX_EVENTS)
            .mapToObj(i -> new Event(0, nameOf(i, zero, one), "r", 1))
            .toList();
    Batch batch = Batch.of(new BatchId("s", "t", 0), events);
    ThreadMXBean threads = ManagementFactory.getThreadMXBean();

    long beganNanos = threads.getCurrentThreadCpuTime();
    Growth growth = Growth.of(batch, 256, timeMs -> true);
    Duration took = Duration.ofNanos(threads.getCurrentThreadCpuTime() - beganNanos);

    assertThat(took).isLessThan(Duration.ofSeconds(3));
    assertThat(growth.keyBytes())
        .isEqualTo(WindowCharge.bytesForKeys(events.size(), 2L * BLOCKS * events.size()));
  }

  private static String nameOf(int number, String zero, String one) {
    StringBuilder name = new StringBuilder();
    for (int bit = 0; bit < BLOCKS; bit++) {
      name.append((number >> bit & 1) == 0 ? zero : one);
    }
    return name.toString();
  }
}
