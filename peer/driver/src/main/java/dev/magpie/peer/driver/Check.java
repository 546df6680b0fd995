package dev.magpie.peer.driver;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.peer.wire.Wire;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/**
 * Runs after the measurement or on a machine of its own, so that the check takes no CPU from either
 * side.
 */
@Command(name = "check", description = "Makes the events again, and judges each window's result.")
final class Check implements Callable<Integer> {
  private static final int THREADS = Math.min(4, Runtime.getRuntime().availableProcessors());
  private static final long POLL_MS = 1_000;

  @Mixin Workload load = new Workload();

  @Option(names = "--until", description = "Until when it waits for results, in ms since 1970.")
  long untilMs;

  @Parameters(description = "What the reader printed.")
  Path arrivals = Path.of(".");

  /**
   * @param rewrites how often a different result came later for the same window
   */
  record Row(long window, long freshnessMs, long rewrites, Judgement judgement) {}

  @Override
  public Integer call() throws IOException, InterruptedException {
    Traffic traffic = load.traffic();
    List<Workload.Source> sources =
        IntStream.range(0, load.sources).mapToObj(i -> load.new Source(traffic, i)).toList();
    Map<Long, Judgement> judgements = new TreeMap<>();
    for (long window = load.fromMs / Wire.WINDOW_MS;
        window < load.toMs / Wire.WINDOW_MS;
        window++) {
      ExactTally truth = truthOf(sources, window * Wire.WINDOW_MS);
      while (arrivalsOf(window).isEmpty() && System.currentTimeMillis() < untilMs) {
        Thread.sleep(POLL_MS);
      }
      List<JsonNode> results = arrivalsOf(window);
      if (!results.isEmpty()) {
        judgements.put(window, new Judgement(results.get(0).get("result"), truth));
      }
    }
    for (var judged : judgements.entrySet()) {
      Row row = row(judged.getKey(), arrivalsOf(judged.getKey()), judged.getValue());
      System.out.println(Json.MAPPER.writeValueAsString(row));
    }
    return 0;
  }

  /** The reader may be in the middle of its last line, which is then left out. */
  private List<JsonNode> arrivalsOf(long window) throws IOException {
    String text = new String(Files.readAllBytes(arrivals), UTF_8);
    List<JsonNode> found = new ArrayList<>();
    for (String line : text.substring(0, text.lastIndexOf('\n') + 1).lines().toList()) {
      JsonNode arrival = Json.MAPPER.readTree(line);
      if (arrival.at("/result/window").asLong() == window) {
        found.add(arrival);
      }
    }
    return found;
  }

  private static Row row(long window, List<JsonNode> arrivals, Judgement judgement) {
    JsonNode first = arrivals.get(0).get("result");
    return new Row(
        window,
        arrivals.get(0).get("arrived_ms").asLong() - (window + 1) * Wire.WINDOW_MS,
        arrivals.stream().filter(later -> !later.get("result").equals(first)).count(),
        judgement);
  }

  private static ExactTally truthOf(List<Workload.Source> sources, long startMs) {
    int size = sources.size();
    return IntStream.range(0, THREADS)
        .parallel()
        .mapToObj(
            i -> tally(sources.subList(size * i / THREADS, size * (i + 1) / THREADS), startMs))
        .reduce(ExactTally::addAll)
        .orElseThrow();
  }

  private static ExactTally tally(List<Workload.Source> sources, long startMs) {
    ExactTally tally = new ExactTally();
    Workload.Recorder count =
        (timeMs, merchant, region, latencyUs) -> {
          byte[] name = merchant.getBytes(UTF_8);
          tally.add(name, 0, name.length, region, latencyUs, false);
        };
    for (Workload.Source source : sources) {
      for (long tickMs = startMs; tickMs < startMs + Wire.WINDOW_MS; tickMs += Workload.TICK_MS) {
        source.play(tickMs, count);
      }
    }
    return tally;
  }
}
