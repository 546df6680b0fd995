package dev.magpie.server.clock;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.clock.ClusterClock.Times;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RememberedTimeTest {
  @Test
  void theLatestTimeNeverCountsAlone() {
    assertThat(rememberedAmong(3, 10, 900)).hasValue(10);
    assertThat(rememberedAmong(5, 10, 11, 900)).hasValue(11);
    assertThat(rememberedAmong(5, 10, 11, 900, 901)).hasValue(900);
  }

  @Test
  void aTimeThatMostVotersDenyDoesNotCount() {
    assertThat(rememberedAmong(3, 10, 11, 900)).hasValue(11);
    assertThat(rememberedAmong(5, 10, 11, 12, 900)).hasValue(12);
  }

  private static OptionalLong rememberedAmong(int voters, long... timesMs) {
    return new Poll(
            LongStream.of(timesMs)
                .mapToObj(ms -> new Poll.Reply("", new Times("", 0, 0, null, 0, ms, 0), 0, 0))
                .toList(),
            voters)
        .rememberedMs();
  }
}
