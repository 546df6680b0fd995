package dev.magpie.compare;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.openjdk.jmh.infra.BenchmarkParams;
import org.openjdk.jmh.results.RunResult;
import org.openjdk.jmh.runner.Runner;
import org.openjdk.jmh.runner.RunnerException;
import org.openjdk.jmh.runner.options.Options;
import org.openjdk.jmh.runner.options.OptionsBuilder;
import org.openjdk.jmh.runner.options.VerboseMode;

/**
 * Prints the table of {@link RecordBenchmark}. Arguments: the seed, and the number of rounds. Each
 * round runs every benchmark once, so a machine whose load drifts slows them all alike.
 */
public final class Speed {
  private Speed() {}

  public static void main(String[] args) throws RunnerException {
    Options options =
        new OptionsBuilder()
            .include(RecordBenchmark.class.getName())
            .param("seed", args[0])
            .verbosity(VerboseMode.SILENT)
            .shouldFailOnError(true)
            .build();
    int rounds = Integer.parseInt(args[1]);
    Map<String, List<Double>> scores = new LinkedHashMap<>();
    for (int round = 1; round <= rounds; round++) {
      System.err.println("compare: round " + round + " of " + rounds);
      for (RunResult run : new Runner(options).run()) {
        scores
            .computeIfAbsent(nameOf(run.getParams()), unused -> new ArrayList<>())
            .add(run.getPrimaryResult().getScore());
      }
    }
    System.out.println(rounds + " rounds, seed " + args[0] + "\n");
    System.out.println("| ns an event | Median | Fastest | Slowest |\n|---|--:|--:|--:|");
    scores.forEach(
        (name, all) -> {
          all.sort(null);
          System.out.printf(
              Locale.ROOT,
              "| %s | %.0f | %.0f | %.0f |%n",
              name,
              all.get(rounds / 2),
              all.get(0),
              all.get(rounds - 1));
        });
  }

  private static String nameOf(BenchmarkParams run) {
    StringBuilder name = new StringBuilder(run.getBenchmark().replaceAll(".*\\.", ""));
    for (String key : run.getParamsKeys()) {
      if (!key.equals("seed")) {
        name.append(' ').append(run.getParam(key));
      }
    }
    return name.toString();
  }
}
