package dev.magpie.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.RangeSet;
import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Restore.Run;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestorePlannerTest {
  @Test
  void aYearOfHourlyBackupsFitsOnePlan() {
    long hours = 365 * 24;
    Holdings held = holdingsOf(hours, 10_000, hour -> new Run(Kind.RESULTS, 360 * hour, 1, 360));

    List<Run> runs = RestorePlanner.plan(held, 10_000, 360 * hours);

    assertThat(runs.size()).isLessThanOrEqualTo(Plan.MAX_RUNS);
    assertThat(runs.stream().mapToLong(run -> run.end() - run.from()).sum()).isEqualTo(360 * hours);
  }

  static Holdings holdingsOf(long hours, long windowMs, LongFunction<Run> fileOf) {
    Map<Part, RangeSet<Long>> files = new LinkedHashMap<>();
    LongStream.range(0, hours)
        .mapToObj(fileOf)
        .forEach(
            run ->
                files.put(new Part(run, 0, "", 0), ImmutableRangeSet.of(WindowSets.spanOf(run))));
    return new Holdings(files, windowMs);
  }
}
