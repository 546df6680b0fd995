package dev.magpie.server.result.baseline;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.WindowResult;
import dev.magpie.server.result.baseline.Windows.Mix;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Each seed draws a mix and a rate. {@code -Dseeds=N} runs more of them. */
@Tag("slow")
class OrdinaryTrafficTest {
  private static final int WINDOWS = 25;

  @Test
  void namesNobodyAndShowsNoChange() {
    long first = Long.getLong("seed", 0);
    List<String> alarms =
        LongStream.range(first, first + Long.getLong("seeds", 20))
            .parallel()
            .boxed()
            .flatMap(OrdinaryTrafficTest::firstAlarm)
            .toList();
    assertThat(alarms).isEmpty();
  }

  private static Stream<String> firstAlarm(long seed) {
    SplittableRandom dice = new SplittableRandom(seed);
    Mix mix =
        new Mix(
            upTo(dice, 3000),
            upTo(dice, 60),
            upTo(dice, 1_000_000),
            dice.nextInt(3) / 2.0,
            dice.nextInt(2) * 0.2 / upTo(dice, 1000));
    int rate = upTo(dice, 50_000);
    Windows windows = new Windows(mix, seed);
    for (int i = 0; i < WINDOWS; i++) {
      // It begins anywhere in the first window, and then swells and ebbs by half.
      double part = i == 0 ? Math.pow(dice.nextDouble(), 3) : 1 + Math.sin(i / 3.0) / 2;
      WindowResult result = windows.next((int) (part * rate), usual -> {});
      if (!result.suspects().isEmpty() || !result.changes().isEmpty()) {
        return Stream.of(
            "%nseed %d, window %d, %d events of %s: %s %s"
                .formatted(seed, i, result.events(), mix, result.suspects(), result.changes()));
      }
    }
    return Stream.empty();
  }

  /** Each order of magnitude is as likely as any other. */
  private static int upTo(SplittableRandom dice, int limit) {
    return (int) Math.pow(limit, dice.nextDouble());
  }
}
