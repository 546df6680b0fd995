package dev.magpie.server.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.clock.ClusterClock.Times;
import dev.magpie.server.contracts.runtime.IdleLoop;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Three voters start after a brief outage, and the first has been up for a minute. */
class StartingTimeTest {
  private static final long STOPPED_MS = 1_000_000_000;
  private static final long DAY_MS = 86_400_000;

  private long nowMs;
  private final StartingTime start = new StartingTime(new IdleLoop(() -> nowMs), 10_000);

  @Test
  void theLastVoterIsAwaitedHoweverLongTheFirstWasAlone() {
    assertWaitsFor(60_000, DAY_MS);
    assertWaitsFor(2000, DAY_MS, DAY_MS);
    assertThat(poll(DAY_MS, DAY_MS, 0)).hasValue(STOPPED_MS + nowMs);
  }

  @Test
  void aQuorumStartsWithoutAVoterThatStaysAway() {
    assertWaitsFor(60_000, 0);
    assertWaitsFor(2000, 0, 0);
    nowMs += 1000;
    assertThat(poll(0, 0)).hasValue(STOPPED_MS + nowMs);
  }

  private void assertWaitsFor(long ms, long... clocksAheadMs) {
    for (long endMs = nowMs + ms; nowMs < endMs; nowMs += ClusterClock.POLL_MS) {
      assertThat(poll(clocksAheadMs)).isEmpty();
    }
  }

  private OptionalLong poll(long... clocksAheadMs) {
    return start.from(
        new Poll(
            LongStream.of(clocksAheadMs)
                .mapToObj(ms -> new Times("", STOPPED_MS + nowMs + ms, 0, null, 0, STOPPED_MS, 0))
                .map(times -> new Poll.Reply("", times, nowMs, nowMs))
                .toList(),
            3));
  }
}
