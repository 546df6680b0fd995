package dev.magpie.lab.offline;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.csv.EventCsv;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.lab.verify.ResultChecker;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.summary.FoldSettings;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FileFoldTest {
  private final List<String> notes = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"256, 16", "256, 1", "30, 30", "1, 1"})
  void anUnsortedFileGivesEveryWindowInOrder(int shards, int spread) throws IOException {
    Layout layout = Layout.of(1000, shards, spread);
    Traffic.Generator events = new Traffic(Mix.REFERENCE, shards + spread).generator(0);
    Random random = new Random(spread);
    Map<Long, ExactTally> truth = new HashMap<>();
    ByteArrayOutputStream csv = new ByteArrayOutputStream();
    try (EventCsv.Writer out = new EventCsv.Writer(csv, EventCsv.COLUMNS_WITH_FAILED)) {
      for (int i = 0; i < 100_000; i++) {
        Event event = events.next().event(random.nextInt(-1001, 1001) + (i % 9 == 0 ? 6000 : 0));
        out.write(events.source(), event);
        long window = layout.windowOf(event.timeMs());
        truth.computeIfAbsent(window, unused -> new ExactTally()).add(event, false);
      }
    }

    List<WindowResult> results = fold(csv.toByteArray(), layout);

    assertThat(results.stream().map(result -> (int) result.window()))
        .containsExactly(-2, -1, 0, 1, 2, 3, 4, 5, 6, 7);
    for (WindowResult result : results) {
      ExactTally tally = truth.getOrDefault(result.window(), new ExactTally());
      assertThat(result.complete()).isTrue();
      assertThat(ResultChecker.check(layout, result, tally).violations()).isEmpty();
    }
    assertThat(results).anyMatch(result -> result.failedEvents() > 0);
    assertThat(notes).noneMatch(note -> note.contains("empty windows"));
  }

  @Test
  void aFileWithoutEventsHasNoWindows() throws IOException {
    byte[] header = String.join(",", EventCsv.COLUMNS).getBytes(UTF_8);
    assertThat(fold(header, Layout.of(1000, 4, 2))).isEmpty();
  }

  @Test
  void aLongGapIsFilledAndPointedOut() throws IOException {
    byte[] csv = "20000000,s,m,r,1\n0,s,m,r,1".getBytes(UTF_8);
    assertThat(fold(csv, Layout.of(1000, 1, 1))).hasSize(20_001);
    assertThat(notes)
        .contains("no events from time_ms 1000 to 20000000: writing 19999 empty windows");
  }

  private List<WindowResult> fold(byte[] csv, Layout layout) throws IOException {
    List<WindowResult> results = new ArrayList<>();
    FoldSettings settings = FoldSettings.of(layout.shards(), layout.spread());
    FileFold.run(new ByteArrayInputStream(csv), layout, settings, results::add, notes::add);
    return results;
  }
}
