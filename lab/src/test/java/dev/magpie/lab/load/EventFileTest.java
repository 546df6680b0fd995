package dev.magpie.lab.load;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.protocol.Event;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EventFileTest {
  @Test
  void thePartsTogetherGiveEveryRowOnceAndEachInOrder(@TempDir Path dir) throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    List<String> lines =
        IntStream.range(0, 5000)
            .mapToObj(i -> (i - random.nextInt(300)) + ",s" + random.nextInt(7) + ",m,r," + i)
            .toList();
    Path csv = Files.write(dir.resolve("events.csv"), lines);
    List<Long> seen = new ArrayList<>();
    for (int number = 1; number <= 3; number++) {
      try (EventFile file = EventFile.survey(csv, new Part(number, 3), warning -> {})) {
        List<Row> rows = Stream.generate(file::next).takeWhile(Objects::nonNull).toList();
        assertThat(rows.stream().map(row -> row.event().timeMs()).toList()).isNotEmpty().isSorted();
        rows.forEach(row -> seen.add(row.event().latencyUs()));
      }
    }
    assertThat(seen.stream().sorted().toList())
        .isEqualTo(LongStream.range(0, 5000).boxed().toList());
  }

  /** Sending begins then, and any reading that is left would make the first events late. */
  @Test
  void aFileThatIsNewestFirstIsInOrderOnceItIsSurveyed(@TempDir Path dir) throws IOException {
    Path csv =
        Files.write(
            dir.resolve("events.csv"),
            IntStream.range(0, 50_000).mapToObj(i -> 49_999 - i + ",s,m,r,7,true").toList());
    try (EventFile file = EventFile.survey(csv, Part.WHOLE, warning -> {})) {
      Files.write(csv, new byte[0]);

      assertThat(Stream.generate(file::next).takeWhile(Objects::nonNull).toList())
          .isEqualTo(
              IntStream.range(0, 50_000)
                  .mapToObj(ms -> new Row("s", new Event(ms, "m", "r", 7, true)))
                  .toList());
    }
  }

  @Test
  void aBadLastRowIsFoundBeforeTheFirstIsGiven(@TempDir Path dir) throws IOException {
    Path csv = Files.write(dir.resolve("events.csv"), List.of("1,s,m,r,1", "2,s,m,r,-1"));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> EventFile.survey(csv, Part.WHOLE, warning -> {}))
        .withMessageContaining("line 2");
  }

  @Test
  void aTimeThatWouldMakeItWaitForYearsGetsAWarning(@TempDir Path folder) throws IOException {
    Path csv = Files.writeString(folder.resolve("e.csv"), "1799000000100,s,m,r,7\n0,s,m,r,7\n");
    List<String> warnings = new ArrayList<>();
    EventFile.survey(csv, Part.WHOLE, warnings::add).close();
    assertThat(warnings).singleElement().asString().contains("from 1970-01-01", "to 2027-01-03");
  }
}
