package dev.magpie.cli.e2e;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Valid events that once stopped a cluster. The nodes have the launcher's own flags. */
@EndToEnd
class HostileEventsIT {
  private static final Layout LAYOUT = Layout.of(10_000, 256, 16);
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(LAYOUT, "auto", "auto", 500, Durations.FOREVER_MS, Durations.FOREVER_MS);

  @Test
  void longLatenciesInEveryShardAndRegionSurviveACrash() throws Exception {
    try (Rig rig = new Rig(3, SETTINGS)) {
      // One full window was too much for this heap, so the test does not depend on timing.
      rig.cluster.setJavaOptions(List.of("-Xmx512m"));
      List<Integer> exits = new CopyOnWriteArrayList<>();
      rig.cluster.nodes().forEach(node -> node.onOwnExit(exits::add));
      rig.cluster.start();
      long window = awaitNextWindow(rig);
      List<Callable<?>> sends = new ArrayList<>();
      for (int ahead = 0; ahead < 2; ahead++) {
        List<Event> events = new ArrayList<>();
        for (String merchant :
            oneOfEach(name -> LAYOUT.columnOf(name.getBytes(UTF_8), 0, name.length()))) {
          for (int region = 0; region < 1024; region++) {
            Event event =
                new Event(LAYOUT.startOf(window + ahead), merchant, "r" + region, 1L << 32);
            // Fewer events would wait unsummarised until the seal.
            events.addAll(List.of(event, event, event));
          }
        }
        for (String source : oneOfEach(LAYOUT::rowStartOf)) {
          BatchId id = new BatchId(source, "t", ahead);
          sends.add(() -> rig.save(rig.node(1), id, events));
        }
      }
      runFourAtOnce(sends);

      rig.node(3).kill();
      rig.awaitPublished(window);
      rig.node(3).start();

      rig.audit();
      assertThat(exits).isEmpty();
    }
  }

  @Test
  void aResultOfRegionsThatWereReplacedInMidWindowIsPublished() throws Exception {
    try (Rig rig = new Rig(3, SETTINGS)) {
      rig.cluster.useLauncherDefaults();
      rig.cluster.start();
      long window = awaitNextWindow(rig);
      List<String> sources = List.copyOf(oneOfEach(LAYOUT::rowStartOf));
      for (int list = 0; list < 5; list++) {
        List<Event> events =
            IntStream.range(1024 * list, 1024 * (list + 1))
                .mapToObj(i -> "\u0001".repeat(122) + "%06d".formatted(i))
                .map(region -> new Event(LAYOUT.endOf(window) - 1, "m", region, 5))
                .toList();
        rig.save(rig.node(1), new BatchId(sources.get(list / 4), "t", list), events);
        rig.node(1).api().send("PUT", "/v1/regions", Json.toBytes(Map.of("regions", List.of())));
      }

      rig.awaitPublished(window);
      assertThat(rig.node(2).api().get("/v1/windows/" + window).length).isGreaterThan(4 << 20);
      rig.auditResult(window);
      rig.cluster.kill();
      rig.cluster.start();

      rig.audit();
      for (LocalNode node : rig.cluster.nodes()) {
        String range = "?from=" + (window - 1) + "&to=" + (window + 1);
        assertThat(new String(node.api().get("/v1/windows" + range), UTF_8).lines()).hasSize(3);
        assertThat(new String(node.api().get("/v1/rollup" + range), UTF_8))
            .contains("\"events\":5120");
      }
    }
  }

  private static long awaitNextWindow(Rig rig) throws InterruptedException {
    long window = rig.now() + 1;
    Thread.sleep(Math.max(0, LAYOUT.startOf(window) - System.currentTimeMillis()));
    return window;
  }

  /** Sixteen names that are routed differently. */
  private static Collection<String> oneOfEach(ToIntFunction<String> route) {
    Map<Integer, String> names = new TreeMap<>();
    for (int i = 0; names.size() < 16; i++) {
      names.putIfAbsent(route.applyAsInt("n" + i), "n" + i);
    }
    return names.values();
  }

  private static void runFourAtOnce(List<Callable<?>> tasks) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(4);
    try {
      for (Future<?> done : tasks.stream().map(threads::submit).toList()) {
        done.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }
}
