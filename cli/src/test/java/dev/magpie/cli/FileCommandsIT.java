package dev.magpie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.WindowResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code fold} and {@code shapes} as a user runs them: their streams and their exit status. */
class FileCommandsIT {
  private static final String EVENTS = "20000,s,café,eu,5\n0,s,café,eu,7\n9999,t,café,eu,9\n";

  private record Outcome(int status, String out, String err) {}

  @Test
  void foldPrintsOnlyResults(@TempDir Path folder) throws Exception {
    Outcome outcome = run(folder, EVENTS, "fold - --shards 12 --latency-tree flat");
    assertThat(outcome.status).isZero();
    assertThat(outcome.err).isEmpty();
    List<WindowResult> results =
        outcome
            .out
            .lines()
            .map(line -> Json.read(line.getBytes(UTF_8), WindowResult.class))
            .toList();
    assertThat(results).extracting(WindowResult::events).containsExactly(2L, 0L, 1L);
    assertThat(results.get(0).topMerchants())
        .containsExactly(new WindowResult.Merchant("café", 2, 2, 2, true));
    assertThat(results.get(0).fold().latency())
        .extracting(WindowResult.Tree::shape, WindowResult.Tree::depth)
        .containsExactly("flat", 1);
  }

  @Test
  void shapesPrintsTablesAndWritesPlots(@TempDir Path folder) throws Exception {
    Outcome outcome = run(folder, "", "shapes --events 20k --shards 8 --svg plots");
    assertThat(outcome.status).isZero();
    assertThat(outcome.out).startsWith("20,000 events").contains("misra-gries", "histogram");
    assertThat(folder.resolve("plots").toFile().list())
        .containsExactlyInAnyOrder("counts.svg", "latency.svg");
  }

  @ParameterizedTest
  @CsvSource({
    "fold events.csv, line 4: latency_us",
    "shapes events.csv, line 4: latency_us",
    "fold absent.csv, absent.csv",
    "fold events.csv --spread 3, spread must divide",
    "fold events.csv --counter-tree bushy, unknown tree shape",
    "shapes --summaries kll, unknown summary"
  })
  void badInputGivesAReasonAndStatusTwo(String command, String reason, @TempDir Path folder)
      throws Exception {
    Outcome outcome = run(folder, EVENTS + "1,s,m,eu,slow\n", command);
    assertThat(outcome.status).isEqualTo(2);
    assertThat(outcome.out).isEmpty();
    assertThat(outcome.err).contains(reason).doesNotContain("\tat ");
  }

  @Test
  void aPathThatCannotBeUsedGetsAReason(@TempDir Path folder) throws Exception {
    Outcome outcome = run(folder, EVENTS, "cluster start --dir events.csv");
    assertThat(outcome.status).isEqualTo(1);
    assertThat(outcome.err).contains("events.csv: a file of that name is in the way");
  }

  private static Outcome run(Path folder, String events, String arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Path lib = Path.of("target/lib").toAbsolutePath();
    command.addAll(List.of("-cp", lib + "/*:" + lib + "/experiments/*", Magpie.class.getName()));
    command.addAll(List.of(arguments.split(" ")));
    Path out = folder.resolve("out");
    Path err = folder.resolve("err");
    int status =
        new ProcessBuilder(command)
            .directory(folder.toFile())
            .redirectInput(Files.writeString(folder.resolve("events.csv"), events).toFile())
            .redirectOutput(out.toFile())
            .redirectError(err.toFile())
            .start()
            .waitFor();
    return new Outcome(status, Files.readString(out), Files.readString(err));
  }
}
