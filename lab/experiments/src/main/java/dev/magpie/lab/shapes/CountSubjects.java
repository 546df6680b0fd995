package dev.magpie.lab.shapes;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.lab.shapes.Measurement.Accuracy;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.summary.counter.CounterSummary;
import dev.magpie.summary.counter.CounterTable;
import dev.magpie.summary.counter.KeyCount;
import dev.magpie.summary.counter.MisraGriesSummary;
import dev.magpie.summary.counter.MisraGriesTable;
import dev.magpie.summary.counter.TopKeys;
import dev.magpie.summary.wire.WireWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The ways to count merchants, and their judge. */
final class CountSubjects {
  static final List<String> NAMES = List.of("counters", "counters-blind", "misra-gries");

  /** An entry with a 21-byte name, its key's array and the reference to it, on a 64-bit JVM. */
  private static final int ENTRY_HEAP_BYTES = 84;

  private final Sample sample;
  private final int capacity;
  private final int keep;
  private final int mergeKeep;
  private final Map<String, Long> truth;
  private final List<Map.Entry<String, Long>> ranked;

  CountSubjects(Sample sample, int capacity, int keep, int mergeKeep) {
    this.sample = sample;
    this.capacity = capacity;
    this.keep = keep;
    this.mergeKeep = mergeKeep;
    this.truth = sample.exactCounts();
    this.ranked =
        truth.entrySet().stream()
            .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
            .limit(WindowResult.TOP + 1)
            .toList();
  }

  List<Subject<?>> all() {
    return Stream.concat(NAMES.stream(), Stream.of(Subject.EXACT))
        .<Subject<?>>map(this::named)
        .toList();
  }

  private Subject<?> named(String name) {
    return switch (name) {
      case "counters" -> new Counters(name, true);
      case "counters-blind" -> new Counters(name, false);
      case "misra-gries" -> new MisraGries();
      case Subject.EXACT -> new Exact();
      default -> throw new IllegalStateException(name + " has no subject");
    };
  }

  /** The largest unlisted merchant is among the true top 101, so checking those checks all. */
  private Accuracy judge(TopKeys top, TopKeys allKnown) {
    long threshold = ranked.get(Math.min(WindowResult.TOP, ranked.size()) - 1).getValue();
    boolean holds = true;
    int certain = 0;
    Map<String, KeyCount> listed = new HashMap<>();
    for (KeyCount line : top.entries()) {
      long count = truth.getOrDefault(line.name(), 0L);
      holds &= line.lower() <= count && count <= line.upper();
      holds &= !line.certain() || count >= threshold;
      certain += line.certain() ? 1 : 0;
      listed.put(line.name(), line);
    }
    for (Map.Entry<String, Long> heavy : ranked) {
      holds &= listed.containsKey(heavy.getKey()) || heavy.getValue() <= top.unlistedUpper();
    }
    allKnown.entries().forEach(line -> listed.putIfAbsent(line.name(), line));
    long stated = 0;
    long actual = 0;
    for (var heavy : ranked.subList(0, Math.min(WindowResult.TOP, ranked.size()))) {
      // A merchant that the summary has lost is known only to lie in [0, the floor].
      KeyCount line = listed.get(heavy.getKey());
      stated =
          Math.max(stated, line == null ? allKnown.unlistedUpper() : line.upper() - line.lower());
      actual = Math.max(actual, Math.abs(heavy.getValue() - (line == null ? 0 : line.count())));
    }
    return new Accuracy((double) stated, (double) actual, certain, holds);
  }

  /** Magpie's table; blind, it is not told that a merchant keeps to one column. */
  private final class Counters implements Subject<CounterSummary> {
    private final String name;
    private final boolean knowsPlacement;

    Counters(String name, boolean knowsPlacement) {
      this.name = name;
      this.knowsPlacement = knowsPlacement;
    }

    @Override
    public String name() {
      return name;
    }

    @Override
    public CounterSummary record(int[] events, int shard, Layout layout) {
      CounterTable table = new CounterTable(capacity);
      for (int event : events) {
        byte[] merchant = sample.merchantBytes(event);
        table.add(merchant, 0, merchant.length);
      }
      int columns = knowsPlacement ? layout.columns() : 1;
      return table.summarize(shard % columns, columns, keep);
    }

    @Override
    public CounterSummary merge(List<CounterSummary> inputs, double share) {
      return CounterSummary.merge(inputs, mergeKeep);
    }

    @Override
    public long items(CounterSummary summary) {
      return summary.size();
    }

    @Override
    public long wireBytes(CounterSummary summary) {
      return summary.toBytes().length;
    }

    @Override
    public long heapBytes(CounterSummary summary) {
      return items(summary) * ENTRY_HEAP_BYTES;
    }

    @Override
    public Accuracy judge(CounterSummary root) {
      return CountSubjects.this.judge(root.top(WindowResult.TOP), root.top(Integer.MAX_VALUE));
    }
  }

  /** The classic, with as many counters everywhere as the others ship from a shard. */
  private final class MisraGries implements Subject<MisraGriesSummary> {
    @Override
    public String name() {
      return "misra-gries";
    }

    @Override
    public MisraGriesSummary record(int[] events, int shard, Layout layout) {
      MisraGriesTable table = new MisraGriesTable(keep);
      for (int event : events) {
        byte[] merchant = sample.merchantBytes(event);
        table.add(merchant, 0, merchant.length);
      }
      return table.summarize();
    }

    @Override
    public MisraGriesSummary merge(List<MisraGriesSummary> inputs, double share) {
      return MisraGriesSummary.merge(inputs);
    }

    @Override
    public long items(MisraGriesSummary summary) {
      return summary.size();
    }

    @Override
    public long wireBytes(MisraGriesSummary summary) {
      return summary.toBytes().length;
    }

    @Override
    public long heapBytes(MisraGriesSummary summary) {
      return items(summary) * ENTRY_HEAP_BYTES;
    }

    @Override
    public Accuracy judge(MisraGriesSummary root) {
      return CountSubjects.this.judge(root.top(WindowResult.TOP), root.top(Integer.MAX_VALUE));
    }
  }

  private final class Exact implements Subject<Map<String, Long>> {
    @Override
    public String name() {
      return EXACT;
    }

    @Override
    public Map<String, Long> record(int[] events, int shard, Layout layout) {
      Map<String, Long> counts = new HashMap<>();
      for (int event : events) {
        counts.merge(sample.merchant(event), 1L, Long::sum);
      }
      return counts;
    }

    @Override
    public Map<String, Long> merge(List<Map<String, Long>> inputs, double share) {
      Map<String, Long> sum = new HashMap<>();
      inputs.forEach(part -> part.forEach((name, count) -> sum.merge(name, count, Long::sum)));
      return sum;
    }

    @Override
    public long items(Map<String, Long> counts) {
      return counts.size();
    }

    @Override
    public long wireBytes(Map<String, Long> counts) {
      WireWriter numbers = new WireWriter();
      counts.values().forEach(numbers::writeVarint);
      return numbers.size()
          + counts.keySet().stream().mapToLong(name -> 1L + name.getBytes(UTF_8).length).sum();
    }

    @Override
    public long heapBytes(Map<String, Long> counts) {
      return items(counts) * ENTRY_HEAP_BYTES;
    }

    @Override
    public Accuracy judge(Map<String, Long> root) {
      return new Accuracy(0, 0, Math.min(WindowResult.TOP, root.size()), root.equals(truth));
    }
  }
}
