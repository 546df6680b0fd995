package dev.magpie.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.backup.BackupFolder.Part;
import dev.magpie.protocol.Restore.Kind;
import dev.magpie.protocol.Restore.Plan;
import dev.magpie.protocol.Restore.Run;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RestorePlannerTest {
  @Test
  void aYearOfHourlyBackupsFitsOnePlan() {
    long hours = 365 * 24;
    List<Part> files =
        LongStream.range(0, hours)
            .mapToObj(hour -> new Part(new Run(Kind.RESULTS, 360 * hour, 1, 360), 10_000, ""))
            .toList();

    List<Run> runs = RestorePlanner.plan(files, 10_000, 360 * hours);

    assertThat(runs.size()).isLessThanOrEqualTo(Plan.MAX_RUNS);
    assertThat(runs.stream().mapToLong(run -> run.end() - run.from()).sum()).isEqualTo(360 * hours);
  }
}
