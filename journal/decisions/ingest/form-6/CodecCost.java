import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.function.IntToLongFunction;

/**
 * CodecCost KIND BATCH LIST [SEED]: what form 6 takes on one group's window of generated traffic.
 * Run it as a source file, with the classes of protocol and lab, and their jars. Times are ns of
 * the thread's CPU for each event. The steps take turns, each on the next 200,000 of 2 million
 * events, and the tenth-best of 150 turns is shown, since busy neighbours only ever add time.
 */
public class CodecCost {
  static final long NOW_MS = 1_800_000_000_000L;
  static final int TURNS = Integer.getInteger("turns", 150);
  static long sink;
  static int events;

  public static void main(String[] args) {
    String kind = args[0];
    int size = Integer.parseInt(args[1]);
    long seed = args.length > 3 ? Long.parseLong(args[3]) : 11;
    Mix reference = Mix.REFERENCE;
    Mix mix = switch (kind) {
      case "10m" -> reference.withMerchants(10_000_000, 1.1);
      case "flat" -> reference.withMerchants(1_000_000, 0).withShares(0, 0);
      case "flood" -> reference.withShares(0.1, 0.8);
      case "words" -> reference.withNaming(Mix.Naming.WORDS);
      case "regions" -> new Mix(6000, 1000, 1_000_000, 1.1, 0.2, 0, reference.latency());
      default -> reference;
    };
    Traffic traffic = new Traffic(mix, seed);
    NameList list = learn(kind.equals("stale") ? new Traffic(mix, seed + 1) : traffic, Integer.parseInt(args[2]));
    Traffic.Generator draw = traffic.generator(0);
    SplittableRandom random = new SplittableRandom(seed);
    int count = 2_000_000 / size;
    BatchBuilder[] builders = new BatchBuilder[count];
    BatchId[] ids = new BatchId[count];
    byte[][] coded = new byte[count][], rows = new byte[count][], columns = new byte[count][];
    Batch[] parsedRows = new Batch[count], parsedColumns = new Batch[count];
    CodedEvents[] bodies = new CodedEvents[count];
    long sent = 0, stored = 0, old = 0, spelt = 0;
    for (int b = 0; b < count; b++) {
      int source = random.nextInt(6000);
      int n = Math.min(Batch.MAX_LISTED_EVENTS, (int) (traffic.sourceShare(source) * 6000 * size + random.nextDouble()));
      var times = random.longs(n, NOW_MS - 500, NOW_MS);
      List<Event> batch = new ArrayList<>();
      (kind.equals("unsorted") ? times : times.sorted()).forEach(time -> batch.add(draw.next(source).event(time)));
      batch.forEach((builders[b] = new BatchBuilder())::add);
      ids[b] = new BatchId(traffic.sourceName(source), BatchId.RAW + "0123456789abcdef", 1000);
      coded[b] = builders[b].toCoded(ids[b], 999, NOW_MS, NOW_MS, list, list.progress());
      columns[b] = builders[b].toColumns(ids[b], 999, NOW_MS, NOW_MS);
      rows[b] = builders[b].toBytes(new BatchId(ids[b].source(), "json", 1000), 0);
      parsedRows[b] = Batch.parse(rows[b]);
      parsedColumns[b] = Batch.parse(columns[b]);
      Batch parsed = Batch.parse(coded[b]).withList(list);
      if (!parsed.events().equals(batch)) throw new AssertionError("wrong events");
      bodies[b] = parsed.coded();
      events += n;
      sent += 4 + coded[b].length;
      stored += bodies[b].length();
      spelt += bodies[b].ownCount();
      old += 4 + columns[b].length;
    }
    System.out.printf("%s, %d, list of %d: sent %.2f B (form 5: %.2f), body %.2f B, %.1f%% spelt%n", kind, size,
        list.merchantCount(), 1.0 * sent / events, 1.0 * old / events, 1.0 * stored / events, 100.0 * spelt / events);
    DecodedEvents decoded = new DecodedEvents();
    Map<String, IntToLongFunction> steps = new LinkedHashMap<>();
    steps.put("encode5", b -> builders[b].toColumns(ids[b], 999, NOW_MS, NOW_MS).length);
    steps.put("encode6", b -> builders[b].toCoded(ids[b], 999, NOW_MS, NOW_MS, list, null).length);
    steps.put("parseRows", b -> Batch.parse(rows[b]).size());
    steps.put("parse5", b -> Batch.parse(columns[b]).size());
    steps.put("parse6", b -> Batch.parse(coded[b]).withList(list).size());
    steps.put("fromRows", b -> CodedEvents.of(parsedRows[b], list).size());
    steps.put("from5", b -> CodedEvents.of(parsedColumns[b], list).size());
    steps.put("check", b -> CodedEvents.parse(coded[b], coded[b].length - bodies[b].length(), coded[b].length).size());
    steps.put("latencies", b -> decoded.load(bodies[b]).smallLatenciesUs().length);
    steps.put("merchants", b -> decoded.load(bodies[b]).merchants().length);
    steps.put("names", b -> decoded.load(bodies[b]).ownNames().length);
    steps.put("sparse", b -> decoded.load(bodies[b]).roamingEvents().length + decoded.flags().length);
    steps.put("times", b -> decoded.load(bodies[b]).timesMs().length);
    steps.put("replay", b -> decoded.load(CodedEvents.parse(coded[b], coded[b].length - bodies[b].length(), coded[b].length))
        .smallLatenciesUs().length + decoded.merchants().length + decoded.ownNames().length
        + decoded.roamingEvents().length + decoded.flags().length);
    steps.keySet().removeIf(name -> !name.matches(System.getProperty("only", ".*")));
    Map<String, double[]> times = new LinkedHashMap<>();
    for (int turn = 0; turn < TURNS; turn++) {
      int from = turn % 10 * (count / 10), to = from + count / 10;
      int size10 = Arrays.stream(bodies, from, to).mapToInt(CodedEvents::size).sum();
      for (var step : steps.entrySet()) {
        times.computeIfAbsent(step.getKey(), name -> new double[TURNS])[turn] = time(step.getValue(), from, to) / size10;
      }
    }
    times.forEach((name, all) -> System.out.printf("  %s %.2f", name, Arrays.stream(all).sorted().toArray()[9]));
    System.out.println();
  }

  static double time(IntToLongFunction step, int from, int to) {
    long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    for (int b = from; b < to; b++) sink += step.applyAsLong(b);
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start;
  }

  /** From another window of one group at the reference load. */
  static NameList learn(Traffic traffic, int most) {
    Map<String, Integer> merchants = new HashMap<>(), regions = new HashMap<>();
    Traffic.Generator draw = traffic.generator(1);
    for (int i = 0; i < 1_875_000; i++) {
      merchants.merge(draw.next().merchant(), 1, Integer::sum);
      regions.merge(draw.region(), 1, Integer::sum);
    }
    return most == 0 ? NameList.NONE : NameList.of(1, top(regions, 1024), top(merchants, most), List.of());
  }

  static List<String> top(Map<String, Integer> counts, int most) {
    return counts.entrySet().stream().sorted((a, b) -> b.getValue() - a.getValue()).limit(most).map(Map.Entry::getKey).toList();
  }
}
