package dev.magpie.compare;

import static dev.magpie.compare.Row.EVENTS;
import static dev.magpie.compare.Row.NAME_BYTES;
import static dev.magpie.compare.Row.REGIONS;
import static dev.magpie.compare.Row.SHARDS;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.ShardRecorder;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.apache.datasketches.common.ArrayOfStringsSerDe;
import org.apache.datasketches.frequencies.ItemsSketch;
import org.apache.datasketches.kll.KllFloatsSketch;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/** Nanoseconds an event for a whole window: new summaries, every event, and the bytes to ship. */
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(EVENTS)
@Warmup(iterations = 3, time = 1)
@Measurement(iterations = 3, time = 1)
// A heap that is fixed and already touched keeps the cost of fresh pages out of the times.
@Fork(
    value = 1,
    jvmArgsAppend = {"-Xms1g", "-Xmx1g", "-XX:+AlwaysPreTouch"})
public class RecordBenchmark {
  /** Which latency summary {@link #latencyAlone} runs. */
  @State(Scope.Benchmark)
  public static class Choice {
    @Param public Rival rival = Rival.MAGPIE;
  }

  /** The size of an ItemsSketch: a small one, and one that holds as many keys as Magpie's table. */
  @State(Scope.Benchmark)
  public static class Table {
    @Param({"1024", "8192"})
    public int slots;
  }

  @Benchmark
  public long bothMagpie(Row row) {
    ShardRecorder[] shards = new ShardRecorder[SHARDS];
    Arrays.setAll(shards, shard -> new ShardRecorder(FoldSettings.of(256, 16), shard));
    ShardRecorder.Region[] regions = new ShardRecorder.Region[SHARDS * REGIONS];
    Arrays.setAll(regions, i -> shards[i / REGIONS].region("region-" + i % REGIONS));
    for (int i = 0; i < EVENTS; i++) {
      int shard = row.shards[i];
      ShardRecorder.Region region = regions[shard * REGIONS + row.regions[i]];
      shards[shard].add(row.merchantBytes, i * NAME_BYTES, NAME_BYTES, region, row.latencies[i]);
    }
    return Arrays.stream(shards).mapToLong(shard -> shard.seal(0).toBytes().length).sum();
  }

  /** From the same bytes, so it must make a String of each merchant. */
  @Benchmark
  public long bothDataSketches(Row row, Table table) {
    return dataSketches(
        row, table, i -> new String(row.merchantBytes, i * NAME_BYTES, NAME_BYTES, UTF_8));
  }

  @Benchmark
  public long bothDataSketchesGivenStrings(Row row, Table table) {
    return dataSketches(row, table, i -> row.merchants[i]);
  }

  @Benchmark
  public long latencyAlone(Row row, Choice choice) {
    Rival.Sketch[] sketches = new Rival.Sketch[SHARDS * REGIONS];
    Arrays.setAll(sketches, i -> choice.rival.create());
    for (int i = 0; i < EVENTS; i++) {
      sketches[row.shards[i] * REGIONS + row.regions[i]].add(row.latencies[i]);
    }
    return Arrays.stream(sketches).mapToLong(Rival.Sketch::ship).sum();
  }

  private static long dataSketches(Row row, Table table, IntFunction<String> merchant) {
    List<ItemsSketch<String>> counts =
        Stream.generate(() -> new ItemsSketch<String>(table.slots)).limit(SHARDS).toList();
    KllFloatsSketch[] latencies = new KllFloatsSketch[SHARDS * REGIONS];
    Arrays.setAll(latencies, i -> KllFloatsSketch.newHeapInstance(200));
    for (int i = 0; i < EVENTS; i++) {
      int shard = row.shards[i];
      counts.get(shard).update(merchant.apply(i));
      latencies[shard * REGIONS + row.regions[i]].update((float) row.latencies[i]);
    }
    return counts.stream().mapToLong(s -> s.toByteArray(new ArrayOfStringsSerDe()).length).sum()
        + Arrays.stream(latencies).mapToLong(sketch -> sketch.toByteArray().length).sum();
  }
}
