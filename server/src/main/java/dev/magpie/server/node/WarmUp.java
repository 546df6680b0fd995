package dev.magpie.server.node;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.pipeline.baseline.Baseline;
import dev.magpie.server.pipeline.publish.Results;
import dev.magpie.server.pipeline.publish.SummaryWriter;
import dev.magpie.server.pipeline.shard.GroupWarmUp;
import dev.magpie.server.pipeline.shard.WindowPart;
import java.lang.management.ManagementFactory;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link GroupWarmUp} while a node joins. Only rebalancing waits for it. */
final class WarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /**
   * With shorter windows, real folds soon do the same job. Nodes that share their processors, as in
   * a local cluster, leave it to those.
   */
  private static final long MIN_WINDOW_MS = 5000;

  /** A node with less is not meant for a load at which cold code matters. */
  private static final long MIN_HEAP_BYTES = 600L << 20;

  /** Traffic like this warms the same code, and needs the processor. */
  private static final long ENOUGH_REAL_EVENTS = 200_000;

  /** So many connections mean that the traffic is there already, and waits for this node. */
  private static final long ENOUGH_CONNECTIONS = 100;

  private static final AtomicBoolean BEGUN = new AtomicBoolean();

  private static volatile boolean underWay;
  private static volatile BooleanSupplier needless = () -> false;

  private WarmUp() {}

  static boolean hasBegun() {
    return BEGUN.get();
  }

  static boolean isUnderWay() {
    return underWay;
  }

  static void giveWayTo(LongSupplier connections, LongSupplier events) {
    needless =
        () ->
            connections.getAsLong() > ENOUGH_CONNECTIONS || events.getAsLong() > ENOUGH_REAL_EVENTS;
  }

  static void beginIfUseful(NodeConfig config) {
    if (config.has(Role.SHARD)
        && (config.settings().layout().windowMs() >= MIN_WINDOW_MS || !sharesProcessors())
        && Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES
        && !BEGUN.getAndSet(true)) {
      Thread thread = Threads.daemon("warm-up", WarmUp::run);
      underWay = true;
      thread.start();
    }
  }

  /** The launcher goes by the same sign. */
  private static boolean sharesProcessors() {
    return ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .anyMatch(option -> option.startsWith("-XX:ActiveProcessorCount="));
  }

  /** Does what the publisher does with a window's root, and throws it away. */
  static void publish(Layout layout, WindowPart root) {
    WindowResult result = Results.of(layout, root.summaries(), root.counts(), false, 0);
    Baseline baseline = new Baseline(layout, Map.of());
    Json.toBytes(baseline.assess(result, root.summaries(), root.suspects()));
    Baseline.fromBytes(baseline.toBytes(), layout, Map.of());
    SummaryWriter.fit(SummaryWriter.summaryOf(root.summaries(), root.counts())).toBytes();
  }

  private static void run() {
    long beganNanos = System.nanoTime();
    try {
      publish(GroupWarmUp.LAYOUT, GroupWarmUp.run(() -> needless.getAsBoolean()));
      LOG.info("Warmed up in {} ms", (System.nanoTime() - beganNanos) / 1_000_000);
    } catch (CancellationException e) {
      LOG.info("Real traffic has come, so the warm-up ends early");
    } finally {
      underWay = false;
    }
  }
}
