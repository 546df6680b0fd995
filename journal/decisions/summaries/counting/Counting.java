package dev.magpie.server.group.window;

import dev.magpie.lab.traffic.*;
import dev.magpie.protocol.*;
import dev.magpie.summary.*;
import dev.magpie.summary.counter.*;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.util.*;
import java.util.stream.*;

/**
 * Counting speed|width RATE TRAFFIC...: one thread takes groups' entries in turn. The class Path is that of old/ or new/.
 * A traffic with "-" after it has no list. Batches lie across both ends of the window, and 4 MB are read between entries.
 */
public class Counting {
  static final Layout LAYOUT = new Layout(10_000, 256, 16, 16);
  static final FoldSettings FOLD = FoldSettings.of(256, 16);
  static final long WINDOW = 180_000_000, SEED = Long.getLong("seed", 11);
  static final OpenWindows OPEN = new OpenWindows(WINDOW, WINDOW + 1);
  static final long[] OTHER_WORK = new long[Integer.getInteger("otherKb", 4096) << 7];
  static final Map<String, Long> SLOW_US = new HashMap<>(); // Each region's p99.
  static long sink;

  static long cpu() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); }

  public static void main(String[] args) {
    for (int i = 2; i < args.length; i++) {
      if (args[0].equals("speed")) speed(Long.parseLong(args[1]) * 1000, args[i]); else width(Long.parseLong(args[1]) * 1000, args[i]);
    }
  }

  static Mix mixOf(String kind) {
    Mix r = Mix.REFERENCE;
    if (kind.startsWith("flood")) { double share = Double.parseDouble("0." + kind.substring(5)); return r.withShares(0.2 * (1 - share), share); }
    return switch (kind) {
      case "flat" -> r.withMerchants(1_000_000, 0).withShares(0, 0);
      case "flat25k" -> r.withMerchants(25_000, 0).withShares(0, 0);
      case "zipf8", "shift8" -> r.withMerchants(1_000_000, 0.8);
      case "10m" -> r.withMerchants(10_000_000, 1.1);
      case "narrow" -> new Mix(6000, 16, 1_000_000, 1.1, 0.2, 0, Mix.Latency.NARROW);
      case "regions" -> new Mix(6000, 1000, 1_000_000, 1.1, 0.2, 0, r.latency());
      case "ref", "stale", "shift" -> r;
      default -> throw new IllegalArgumentException(kind);
    };
  }

  /** The merchants that recur in one group's window of earlier events, up to a hundredth of those events. */
  static List<String> listOf(Traffic traffic, long rate) {
    Map<String, Integer> counts = new HashMap<>();
    Traffic.Generator earlier = traffic.generator(99);
    long events = rate * 10 / 16;
    for (int i = 0; i < Math.min(events, Integer.getInteger("sample", 4_000_000)); i++) counts.merge(earlier.next().merchant(), 1, Integer::sum);
    return counts.entrySet().stream().filter(e -> e.getValue() >= Integer.getInteger("least", 2)).sorted((a, b) -> b.getValue() - a.getValue())
        .limit(Math.min(Integer.getInteger("list", 16_383), events / 100)).map(Map.Entry::getKey).toList();
  }

  /** "stale" has the list of other merchants, and in a "shift" all merchants change halfway. */
  static Path pathOf(long rate, String name, int groups, Map<String, Long> truth) {
    String kind = name.replace("-", "");
    Traffic traffic = new Traffic(mixOf(kind), SEED), other = new Traffic(mixOf(kind), SEED + 1);
    Map<String, List<Long>> sample = new HashMap<>();
    Traffic.Generator earlier = traffic.generator(98);
    for (int i = 0; i < 1_000_000; i++) sample.computeIfAbsent(earlier.next().region(), any -> new ArrayList<>()).add(earlier.latencyUs());
    sample.forEach((region, us) -> SLOW_US.put(region, us.stream().sorted().skip(us.size() * 99L / 100).findFirst().orElseThrow()));
    Path path = new Path(groups, name.endsWith("-") || !Path.HAS_LISTS ? List.of() : listOf(kind.equals("stale") ? other : traffic, rate));
    Traffic.Generator draw = traffic.generator(0), later = other.generator(0);
    SplittableRandom random = new SplittableRandom(SEED);
    int[] groupOf = IntStream.range(0, 6000).map(s -> LAYOUT.groupOf(LAYOUT.rowStartOf(traffic.sourceName(s)))).toArray();
    for (int beat = 0; beat < 210; beat++) for (int group = 0; group < groups; group++) {
      List<Batch> batches = new ArrayList<>();
      for (int s = beat % 10; s < 6000; s += 10) {
        if (groupOf[s] != group) continue;
        int n = (int) (rate * traffic.sourceShare(s) / 2 + random.nextDouble());
        List<Event> events = new ArrayList<>();
        for (int i = 0; i < n; i++) {
          long timeMs = LAYOUT.startOf(WINDOW) + beat * 50 - 475 + 500L * i / n;
          Event event = draw.next(s).event(timeMs);
          if (kind.startsWith("shift") && beat > 105) event = new Event(timeMs, later.next(s).merchant(), event.region(), event.latencyUs(), event.failed());
          if (timeMs < LAYOUT.startOf(WINDOW)) continue;
          events.add(event);
          if (truth != null && timeMs < LAYOUT.endOf(WINDOW)) truth.merge(event.merchant(), 1L, Long::sum);
        }
        if (!events.isEmpty()) batches.add(Batch.of(new BatchId(traffic.sourceName(s), "s", beat), events));
      }
      path.prepare(group, batches);
    }
    return path;
  }

  static void speed(long rate, String kind) {
    int groups = Integer.getInteger("groups", 4), rounds = Integer.getInteger("rounds", 9);
    Path path = pathOf(rate, kind, groups, null);
    double[][] figures = new double[4][rounds];
    long bytes = 0;
    for (int round = 0; round < rounds; round++) {
      long events = 0, decoding = 0, all = 0, sealing = 0, writing = 0;
      path.begin();
      for (int e = 0; e < 210 * groups; e++) {
        for (int i = 0; i < OTHER_WORK.length; i += 8) sink += OTHER_WORK[i]++;
        decoding += path.timeOfDecoding(e);
        long start = cpu();
        events += path.add(e);
        all += cpu() - start;
      }
      for (int g = 0; g < groups; g++) {
        long start = cpu();
        WindowPart part = path.recorders[g].seal();
        long sealed = cpu();
        bytes = part.toBytes().length;
        sealing += sealed - start;
        writing += cpu() - sealed;
      }
      figures[0][round] = (double) (all - decoding) / events;
      figures[1][round] = (double) decoding / events;
      figures[2][round] = sealing / 1e6 / groups;
      figures[3][round] = writing / 1e6 / groups;
    }
    for (double[] each : figures) Arrays.sort(each);
    System.out.printf("%-9s count %5.1f (best %5.1f) decode %4.1f ns an event | seal %5.2f (best %5.2f) write %4.2f ms, %d KB%n",
        kind, figures[0][rounds / 2], figures[0][0], figures[1][rounds / 2], figures[2][rounds / 2], figures[2][0], figures[3][rounds / 2], bytes >> 10);
  }

  static void width(long rate, String kind) {
    Map<String, Long> truth = new HashMap<>();
    Path path = pathOf(rate, kind, 16, truth);
    path.begin();
    for (int e = 0; e < 210 * 16; e++) path.add(e);
    List<WindowPart> nodes = new ArrayList<>();
    for (int node = 0; node < 4; node++) {
      nodes.add(WindowPart.fold(Arrays.stream(path.recorders, 4 * node, 4 * node + 4).map(r -> WindowPart.fromBytes(r.seal().toBytes())).toList(), FOLD, Stage.NODE, Runnable::run));
    }
    Contribution root = WindowPart.fold(nodes, FOLD, Stage.ROOT, Runnable::run).summaries();
    List<ShardTable> tables = Arrays.stream(path.recorders).flatMap(r -> r.tables().stream()).toList();
    Ceilings ceilings = new Ceilings(16);
    tables.forEach(table -> table.addTo(ceilings));
    Shortlist shortlist = ceilings.shortlist(root.answer(100).top().get(99).lower(), Contribution.MERGE_KEEP);
    int[] cells = shortlist.cells();
    Contribution second = root.narrowed(shortlist, Recount.merge(tables.stream().map(table -> table.recount(cells)).toList()));
    double percentiles = root.answer(1, 0.5, 0.9, 0.99, 0.999).regions().stream().flatMap(r -> r.percentiles().stream())
        .mapToDouble(p -> 100.0 * (p.upper() - p.lower()) / p.lower()).average().orElse(0);
    System.out.printf("%-9s first %s | second %s | percentiles %.3f%%, %d tuples%n", kind, judge(root, truth), judge(second, truth), percentiles, root.tuples());
  }

  static String judge(Contribution root, Map<String, Long> truth) {
    List<KeyCount> top = root.answer(100).top();
    long widest = 0;
    double share = 0;
    for (KeyCount line : top) {
      long count = truth.get(new String(line.key(), StandardCharsets.UTF_8));
      if (count < line.lower() || count > line.upper()) throw new AssertionError(line + " misses " + count);
      widest = Math.max(widest, line.upper() - line.lower());
      share = Math.max(share, 100.0 * (line.upper() - line.lower()) / count);
    }
    return "100th %5d widest %4d (%6.2f%%) certain %3d".formatted(top.get(99).lower(), widest, share, top.stream().filter(KeyCount::certain).count());
  }
}
