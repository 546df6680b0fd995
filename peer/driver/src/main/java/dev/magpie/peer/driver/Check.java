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
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Runs after the measurement, so that the check takes no CPU from either side. */
@Command(name = "check", description = "Makes the events again, and judges each window's result.")
final class Check implements Callable<Integer> {
  private static final int THREADS = 4;

  @Mixin Workload load = new Workload();

  @Parameters(description = "What the reader printed.")
  Path arrivals = Path.of(".");

  /**
   * @param rewrites how often a different result came later for the same window
   */
  record Row(long window, long freshnessMs, long rewrites, Judgement judgement) {}

  @Override
  public Integer call() throws IOException {
    Map<Long, List<JsonNode>> byWindow = new HashMap<>();
    for (String line : Files.readAllLines(arrivals)) {
      JsonNode arrival = Json.MAPPER.readTree(line);
      long window = arrival.at("/result/window").asLong();
      byWindow.computeIfAbsent(window, unused -> new ArrayList<>()).add(arrival);
    }
    Traffic traffic = load.traffic();
    List<Workload.Source> sources =
        IntStream.range(0, load.sources).mapToObj(i -> load.new Source(traffic, i)).toList();
    long lastWindow = byWindow.keySet().stream().reduce(0L, Math::max);
    for (long window = load.fromMs / Wire.WINDOW_MS;
        window <= lastWindow && window < load.toMs / Wire.WINDOW_MS;
        window++) {
      ExactTally truth = truthOf(sources, window * Wire.WINDOW_MS);
      if (byWindow.containsKey(window)) {
        System.out.println(
            Json.MAPPER.writeValueAsString(row(window, byWindow.get(window), truth)));
      }
    }
    return 0;
  }

  private static Row row(long window, List<JsonNode> arrivals, ExactTally truth) {
    JsonNode first = arrivals.get(0).get("result");
    return new Row(
        window,
        arrivals.get(0).get("arrived_ms").asLong() - (window + 1) * Wire.WINDOW_MS,
        arrivals.stream().filter(later -> !later.get("result").equals(first)).count(),
        new Judgement(first, truth));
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
