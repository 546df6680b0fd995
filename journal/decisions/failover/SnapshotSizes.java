package dev.magpie.server.group.state;

import com.google.common.reflect.Reflection;
import dev.magpie.protocol.*;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.Directories;
import dev.magpie.server.group.entry.*;
import dev.magpie.server.group.window.SlowLimits;
import java.util.*;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/** The sizes and times in snapshots.md. Compile and run it against the server's test classes. */
class SnapshotSizes {
  static final SplittableRandom RANDOM = new SplittableRandom(1);
  static long nowMs;

  public static void main(String[] arguments) {
    run("warm-up", 750_000, 16, true, () -> zipf(1e6));
    run("Zipf 1 M", 750_000, 16, true, () -> zipf(1e6));
    run("Zipf 10 M", 750_000, 16, true, () -> zipf(1e7));
    run("flat 1 M", 750_000, 16, false, () -> RANDOM.nextInt(1_000_000));
    run("flood", 750_000, 16, false, RANDOM::nextLong);
    run("Zipf 1 M, 1,000 regions", 750_000, 1000, true, () -> zipf(1e6));
    run("Zipf 1 M, 187,500/s", 187_500, 16, true, () -> zipf(1e6));
    run("Zipf 1 M, 1,000/s", 1000, 16, false, () -> zipf(1e6));
  }

  /** Exponent 1.1, and one merchant with a fifth of the events. */
  static long zipf(double merchants) {
    double u = RANDOM.nextDouble() * (1 - Math.pow(merchants, -0.1));
    return RANDOM.nextInt(5) == 0 ? 0 : (long) Math.pow(1 - u, -10);
  }

  static long cpuNs() {
    return java.lang.management.ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  static String name(long number) {
    return "acct_" + HexFormat.of().toHexDigits(number * 0x9E3779B97F4A7C15L);
  }

  static void run(String title, int rate, int regions, boolean listed, LongSupplier merchants) {
    nowMs = 0;
    List<byte[]> log = new ArrayList<>();
    GroupState owner = newState();
    owner.sealBelow(0, 0, true, Long.MAX_VALUE, w -> SourcesBehind.NONE).forEach(e -> log.add(e.toBytes()));
    NameList list = NameList.NONE;
    if (listed) {
      list = NameList.of(1, List.of("r0"), LongStream.range(0, 16_383).mapToObj(SnapshotSizes::name).toList(), List.of());
      log.add(owner.changeLists(new LiveLists(List.of(new LiveList("", list)))).toBytes());
    }
    int sources = 375;
    for (int batch = 0; batch < 18 * sources; batch++) {
      nowMs = 500L * batch / sources;
      BatchBuilder builder = new BatchBuilder();
      for (int i = Math.max(1, rate / 2 / sources); i > 0; i--) {
        int region = regions > 16 || RANDOM.nextInt(20) == 0 ? RANDOM.nextInt(regions) : batch % sources % regions;
        builder.add(new Event(nowMs, name(merchants.getAsLong()), "r" + region, (long) Math.exp(10 + 0.7 * RANDOM.nextGaussian())));
      }
      BatchId id = new BatchId("api-" + batch % sources, BatchId.RAW, batch / sources);
      Batch one = Batch.parse(builder.toCoded(id, id.sequence(), nowMs, nowMs, list, null)).withList(list);
      owner.saved().add(one, owner.openWindows(), log.size());
      owner.append(List.of(one), owner.openWindows(), SlowLimits.NONE.orElse(r -> 112_000L), e -> log.add(e.toBytes()));
    }

    double[] writes = new double[21];
    double[] loads = new double[21];
    byte[] bytes = {};
    for (int i = 0; i < writes.length; i++) {
      long began = cpuNs();
      bytes = Snapshot.write(owner, log.size(), size -> true).orElseThrow();
      long written = cpuNs();
      new Snapshot(new DurableMark(0, 0, 0), bytes).loadInto(newState(), -1);
      writes[i] = (written - began) / 1e6;
      loads[i] = (cpuNs() - written) / 1e6;
    }
    double firstWrite = writes[0];
    Arrays.sort(writes);
    Arrays.sort(loads);
    long began = cpuNs();
    Replayer replayer = new Replayer(newState(), 0);
    log.forEach(entry -> replayer.apply(GroupEntry.parse(entry), -1));
    System.out.printf(
        "%-26s snapshot %.2f MB, log %.1f MB; write %.1f ms at first, then %.1f; load %.1f; replay %.0f%n",
        title, bytes.length / 1e6, log.stream().mapToLong(e -> e.length).sum() / 1e6,
        firstWrite, writes[10], loads[10], (cpuNs() - began) / 1e6);
  }

  static GroupState newState() {
    ClusterSettings settings = new ClusterSettings(new Layout(10_000, 16, 1, 1), "auto", "auto", 500, 8000, 3_600_000);
    Peers peers = Reflection.newProxy(Peers.class, (proxy, method, arguments) -> Version.FORMAT);
    return new GroupState(
        new Context("n", settings, 0, Directories.empty(), null, peers, () -> nowMs, Runnable::run, new HeapShares(4L << 30)), 0, 0);
  }
}
