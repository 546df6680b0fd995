import dev.magpie.lab.traffic.*;
import dev.magpie.protocol.*;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.*;
import dev.magpie.server.contracts.runtime.*;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.state.GroupState;
import dev.magpie.server.group.window.SlowLimits;
import com.google.common.reflect.Reflection;
import java.lang.management.ManagementFactory;
import java.util.*;

/**
 * Four groups of the reference load take turns on one thread, for two windows, with an entry every
 * 50 ms. It prints the CPU time of the check, of the owner's append, and of a replay of its entries.
 *
 * <p>Arguments: traffic (ref, flat, flood), events a batch, and cases such as 6:list:11, which is
 * the form sent (1, 5 or 6), whether the group has a list, and the log's format.
 */
public class EntryBench {
  static final Layout LAYOUT = new Layout(10_000, 256, 16, 16);
  static final long WINDOW = 180_000_000, START = WINDOW * 10_000;
  static final int GROUPS = 4, STEPS = 400, ROUNDS = Integer.getInteger("rounds", 7), MEDIAN = ROUNDS / 2 + 1;
  static long nowMs;

  static long cpu() { return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime(); }

  static GroupState state(int group, int format) {
    ClusterView view = new ClusterView(new TreeMap<>(), Set.of(), new TreeMap<>(), Guidance.NONE);
    Context context = new Context("n", new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 3_600_000), WINDOW,
        Reflection.newProxy(Directory.class, (p, m, a) -> view), null, Reflection.newProxy(Peers.class, (p, m, a) -> format),
        () -> nowMs, Runnable::run, new HeapShares(4L << 30));
    return new GroupState(context, group, WINDOW);
  }

  public static void main(String[] args) {
    int size = Integer.parseInt(args[1]);
    Mix r = Mix.REFERENCE;
    Traffic traffic = new Traffic(switch (args[0]) {
      case "flat" -> r.withMerchants(1_000_000, 0).withShares(0, 0);
      case "flood" -> r.withShares(0.1, 0.8);
      default -> r;
    }, 11);
    Map<String, int[]> counts = new HashMap<>();
    Set<String> regions = new LinkedHashSet<>();
    Traffic.Generator earlier = traffic.generator(1);
    for (int i = 0; i < 1_875_000; i++) {
      var next = earlier.next();
      counts.computeIfAbsent(next.merchant(), k -> new int[1])[0]++;
      regions.add(next.region());
    }
    List<String> top = counts.entrySet().stream().sorted((a, b) -> b.getValue()[0] - a.getValue()[0]).limit(16_383).map(Map.Entry::getKey).toList();
    counts = null;
    for (String name : Arrays.asList(args).subList(2, args.length)) {
      String[] what = name.split(":");
      Object list = Forms.list(what[1].equals("list"), List.copyOf(regions), top);
      List<List<byte[]>> sent = new ArrayList<>();
      Traffic.Generator draw = traffic.generator(0);
      SplittableRandom random = new SplittableRandom(7);
      long events = 0, sentBytes = 0;
      for (int i = 0; i < STEPS * GROUPS; i++) sent.add(new ArrayList<>());
      for (int source = 0; source < 6000; source++) {
        int group = LAYOUT.groupOf(LAYOUT.rowStartOf(traffic.sourceName(source)));
        for (int step = source % 10; group < GROUPS && step < STEPS; step += 10) {
          long endMs = START + 50L * step + 50;
          int n = (int) (traffic.sourceShare(source) * 6000 * size + random.nextDouble());
          BatchBuilder builder = new BatchBuilder();
          for (long time : random.longs(n, Math.max(START, endMs - 500), endMs).sorted().toArray()) builder.add(draw.next(source).event(time));
          BatchId id = new BatchId(traffic.sourceName(source), "stamped:raw:" + HexFormat.of().toHexDigits(source * 0x9E3779B97F4A7C15L), step / 10);
          byte[] bytes = what[0].equals("1") ? builder.toBytes(id, step / 10, endMs, endMs)
              : what[0].equals("5") ? builder.toColumns(id, step / 10, endMs, endMs) : Forms.coded(builder, id, endMs, list);
          sent.get(step * GROUPS + group).add(bytes);
          events += n;
          sentBytes += bytes.length;
        }
      }
      double[][] ns = new double[3][ROUNDS];
      long stored = 0;
      for (int round = 0; round < ROUNDS; round++) {
        int format = Integer.parseInt(what[2]);
        List<List<byte[]>> logs = new ArrayList<>();
        GroupState[] owners = new GroupState[GROUPS];
        nowMs = START;
        for (int g = 0; g < GROUPS; g++) {
          List<byte[]> log = new ArrayList<>();
          logs.add(log);
          owners[g] = state(g, format);
          owners[g].sealBelow(WINDOW, 0, true, Long.MAX_VALUE, below -> SourcesBehind.NONE).forEach(e -> log.add(e.toBytes()));
          Forms.logList(owners[g], list, log);
        }
        for (int i = 0; i < sent.size(); i++) {
          nowMs = START + 50L * (i / GROUPS) + 50;
          GroupState owner = owners[i % GROUPS];
          List<byte[]> log = logs.get(i % GROUPS);
          long t0 = cpu();
          List<Batch> batches = new ArrayList<>();
          for (byte[] bytes : sent.get(i)) batches.add(Batch.parse(bytes));
          long t1 = cpu();
          OpenWindows open = owner.openWindows();
          batches.replaceAll(batch -> Forms.bind(owner, batch, open, list, log));
          for (Batch batch : batches) owner.saved().add(batch, open, log.size());
          owner.append(batches, open, SlowLimits.NONE.orElse(region -> 150_000L), entry -> log.add(entry.toBytes()));
          if (i / GROUPS == 210) owner.sealBelow(WINDOW + 1, log.size(), true, Long.MAX_VALUE, below -> SourcesBehind.NONE).forEach(e -> log.add(e.toBytes()));
          ns[0][round] += (t1 - t0) / (double) events;
          ns[1][round] += (cpu() - t1) / (double) events;
        }
        stored = 0;
        for (int g = 0; g < GROUPS; g++) {
          long t0 = cpu();
          GroupState.Replayer replayer = state(g, format).new Replayer(0);
          for (byte[] entry : logs.get(g)) replayer.apply(GroupEntry.parse(entry), WINDOW - 1);
          ns[2][round] += (cpu() - t0) / (double) events;
          stored += logs.get(g).stream().mapToLong(e -> e.length).sum();
        }
      }
      for (double[] runs : ns) Arrays.sort(runs, 2, ROUNDS);
      System.out.printf("%s %d %-10s sent %.2f stored %.2f  check %.1f  owner %.1f (%.1f-%.1f)  replay %.1f (%.1f-%.1f)%n", args[0], size, name,
          sentBytes / (double) events, stored / (double) events, ns[0][MEDIAN], ns[1][MEDIAN], ns[1][2], ns[1][ROUNDS - 1], ns[2][MEDIAN], ns[2][2], ns[2][ROUNDS - 1]);
    }
  }
}
