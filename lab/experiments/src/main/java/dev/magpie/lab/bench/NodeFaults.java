package dev.magpie.lab.bench;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.load.WallClock;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Layout;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Takes one node after another down around a window's close, beginning with the publisher. Each
 * comes back, and the cluster is ready again, before the next goes. Or it makes one owner slow for
 * the whole measurement.
 */
public final class NodeFaults {
  public enum Kind {
    KILL,
    PAUSE,
    SLOW
  }

  // A fault falls between this long before a window's end and this long after its grace.
  private static final long AROUND_MS = 100;
  private static final long DOWN_MS = 5_000;
  private static final long REST_MS = 2_000;

  private final LocalCluster cluster;
  private final Kind kind;
  private final double share;
  private final List<BenchReport.Fault> done = new CopyOnWriteArrayList<>();

  /** {@code share} is the part of its time for which a slow node runs. */
  public NodeFaults(LocalCluster cluster, Kind kind, double share) {
    this.share = share;
    this.cluster = cluster;
    this.kind = kind;
  }

  List<BenchReport.Fault> done() {
    return List.copyOf(done);
  }

  void run(Schedule schedule, long graceMs, long seed, Consumer<String> progress)
      throws IOException, InterruptedException {
    if (kind == Kind.SLOW) {
      slowOne(schedule, seed, progress);
    } else {
      failInTurns(schedule, graceMs, seed, progress);
    }
  }

  /** The owner of a random group, from the middle of the first window until the last has closed. */
  private void slowOne(Schedule schedule, long seed, Consumer<String> progress)
      throws IOException, InterruptedException {
    Layout layout = schedule.layout();
    long endMs = layout.endOf(schedule.measuredFrom());
    WallClock.sleepUntil(endMs - layout.windowMs() / 2);
    List<String> owners =
        new ClusterApi(cluster.urls())
            .read(NodeApi::status).groups().stream()
                .flatMap(group -> Stream.ofNullable(group.owner()))
                .toList();
    if (owners.isEmpty()) {
      throw new IOException("no group has an owner");
    }
    LocalNode node = cluster.node(owners.get(new SplittableRandom(seed).nextInt(owners.size())));
    long offsetMs = System.currentTimeMillis() - endMs;
    done.add(new BenchReport.Fault("slow", node.id(), schedule.measuredFrom(), offsetMs));
    progress.accept("%s runs for %d%% of its time".formatted(node.id(), Math.round(100 * share)));
    node.throttle(share, schedule.measuredToMs() + REST_MS);
  }

  private void failInTurns(Schedule schedule, long graceMs, long seed, Consumer<String> progress)
      throws IOException, InterruptedException {
    Layout layout = schedule.layout();
    SplittableRandom random = new SplittableRandom(seed);
    List<LocalNode> nodes = cluster.nodes();
    WallClock.sleepUntil(schedule.measuredFromMs());
    String publisher = new ClusterApi(cluster.urls()).read(NodeApi::status).publisher();
    int turn = publisher == null ? 0 : nodes.indexOf(cluster.node(publisher));
    for (long window = schedule.measuredFrom(); window <= schedule.last(); ) {
      LocalNode node = nodes.get(turn++ % nodes.size());
      long endMs = layout.endOf(window);
      WallClock.sleepUntil(endMs + random.nextLong(-AROUND_MS, graceMs + AROUND_MS));
      long offsetMs = System.currentTimeMillis() - endMs;
      String name = kind.name().toLowerCase(Locale.ROOT);
      done.add(new BenchReport.Fault(name, node.id(), window, offsetMs));
      if (kind == Kind.KILL) {
        node.kill();
      } else {
        node.pause();
      }
      progress.accept(
          String.format(
              Locale.ROOT,
              "%s %s at %+d ms from the end of %d",
              name,
              node.id(),
              offsetMs,
              window));
      Thread.sleep(DOWN_MS);
      node.resume();
      cluster.start();
      progress.accept(node.id() + " is back, and the cluster is ready");
      window = layout.windowOf(System.currentTimeMillis() + REST_MS);
    }
  }
}
