package dev.magpie.server.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.WindowResult;
import dev.magpie.protocol.WindowResult.Sources;
import dev.magpie.server.Spans;
import dev.magpie.server.node.Core;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a result says of its sources. With a spread of 1, each source's row lies in both groups. */
class SourceCountScenariosTest {
  private static final long WINDOW_MS = 10_000;
  private static final List<String> API = List.of("api");

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void sourcesWhoseNamesWereChosenToShareAHashCountApart(int spread) {
    String one = "api-000000005429CJhDYZpgaaaaaaaa";
    String other = "api-000000005429CJhDYZpgbbbbbbbb";
    assertThat(Layout.hashOf(one)).isEqualTo(Layout.hashOf(other));

    List<Sources> counts =
        countsAfter(spread, List.of(new BatchId(one, "s", 0), new BatchId(other, "s", 0)));

    assertThat(counts.get(0)).isEqualTo(new Sources(2, 2, List.of(one, other)));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void aSourceWithASessionAndExportsIsBehindOnce(int spread) {
    BatchId export = Fingerprint.toId("api", new byte[Fingerprint.BYTES]);

    List<Sources> counts = countsAfter(spread, List.of(new BatchId("api", "s", 0), export));

    assertThat(counts)
        .containsExactly(
            new Sources(1, 1, API), new Sources(0, 1, API), new Sources(0, 0, List.of()));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void anExporterIsBehindForAsLongAsItIsLive(int spread) {
    List<Sources> counts =
        countsAfter(spread, List.of(Fingerprint.toId("api", new byte[Fingerprint.BYTES])));

    assertThat(counts)
        .containsExactly(
            new Sources(1, 1, API), new Sources(0, 1, API), new Sources(0, 0, List.of()));
  }

  /** Of the window in which these batches are sent, and of the next two. */
  private static List<Sources> countsAfter(int spread, List<BatchId> batches) {
    Layout layout = new Layout(WINDOW_MS, 2, spread, 2);
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 500, 8000, Scenario.HOUR_MS);
    Seeds.silenceNodes();
    Simulation world =
        new Simulation(new Scheduler(1, line -> {}), new Plan(3, 3, settings, Scenario.HOUR_MS));
    world.hosts.forEach(world::start);
    world.demandRecovery();
    Core core = requireNonNull(world.hosts.get(0).core());
    long window = core.context().currentWindow() + 3;
    world.scheduler.runFor(layout.startOf(window) + WINDOW_MS / 2 - core.context().timeMs());
    for (BatchId id : batches) {
      // In the row's last shard, so that its first group gets no event if it has two.
      String merchant =
          IntStream.range(0, 100)
              .mapToObj(i -> "m" + i)
              .filter(name -> spread == 2 || layout.shardOf(id.source(), name) == 1)
              .findFirst()
              .orElseThrow();
      List<Event> events = List.of(new Event(core.context().timeMs(), merchant, "eu", 1));
      if (Fingerprint.namesSpans(id)) {
        Batch spans = Spans.batchOf(id.source(), 0, events);
        world.model.sendSpans(spans);
        core.ingest().save(spans);
      } else {
        core.ingest().save(Batch.of(id, world.model.send(id, events).events()));
      }
    }
    world.scheduler.runFor(3 * WINDOW_MS);
    return IntStream.range(0, 3)
        .mapToObj(
            later -> core.feed().read(window + later, window + later).getNow(List.of()).get(0))
        .map(json -> requireNonNull(WindowResult.sourcesIn(json)))
        .toList();
  }
}
