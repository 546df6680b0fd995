package dev.magpie.lab.verify;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Region;
import dev.magpie.protocol.WindowResult.Suspect;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Of 100 events, source a has 20 and 10 slow ones. Merchant m0 has 10, and all failed. */
class SuspectTallyTest {
  private static final Layout LAYOUT = new Layout(1000, 1, 1, 1);

  @ParameterizedTest
  @CsvSource({
    "a,   , slow,   10, 10, 20,  5, true",
    " , m0, failed,  8, 12, 15, 10, true",
    "a,   , slow,   11, 20, 20,  5, false",
    "a,   , slow,    5,  9, 20,  5, false",
    "a,   , slow,   10, 10, 19,  5, false",
    "a,   , slow,   10, 10, 20,  6, false",
    "a,   , failed, 10, 10, 20,  5, false",
    " ,  a, slow,    0, 10, 20,  5, false",
    "a, m0, slow,   10, 10, 20,  5, false",
    " , m0, failed, 10, 10, 10, 11, false"
  })
  void onlyATrueClaimPasses(
      String source,
      String merchant,
      String kind,
      long lower,
      long upper,
      long eventsUpper,
      long times,
      boolean isTrue) {
    WindowResult result =
        Json.MAPPER
            .convertValue(
                Map.of(
                    "missing_shards", List.of(), "status", "complete", "top_merchants", List.of()),
                WindowResult.class)
            .with(
                List.of(new Region("eu", 100, 10, 500L, List.of())),
                List.of(new Suspect(source, merchant, kind, lower, upper, eventsUpper, times)),
                List.of());
    ExactTally truth =
        new ExactTally().addAll(replay(result, "a", 20, 10)).addAll(replay(result, "b", 80, 0));

    assertThat(ResultChecker.check(LAYOUT, result, truth).violations())
        .filteredOn(violation -> violation.startsWith("Suspect"))
        .hasSize(isTrue ? 0 : 1);
  }

  private static ExactTally replay(WindowResult result, String source, int size, int slow) {
    List<Event> events =
        IntStream.range(0, size)
            .mapToObj(i -> new Event(0, "m" + i % 10, "eu", i < slow ? 501 : 500, i % 10 == 0))
            .toList();
    GroupReplay replay = new GroupReplay(LAYOUT, 0, result);
    replay.accept(new SavedBatch(OpenWindows.ALL, Batch.of(new BatchId(source, "s", 0), events)));
    return replay.tally();
  }
}
