package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.http.NodeApi;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import dev.magpie.protocol.Series;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** A small node gets labels at their limits, several requests at once, and must not run out. */
@EndToEnd(cores = 3, lengthy = true)
class SmallNodeIT {
  private static final int AT_ONCE = 4;
  private static final int SHOP_BATCHES = 16;
  private static final int SHOPS_IN_BATCH = 256;
  private static final int UNITS = 32;
  private static final int REGIONS = 300;

  private record Sent(int events, IntFunction<Labels> labels, IntFunction<String> unit) {}

  @Test
  void itOwnsTheGroupsAndServesEveryRoute() throws Exception {
    ClusterSettings settings =
        new ClusterSettings(
            new Layout(1000, 8, 4, 2), "auto", "auto", 300, Durations.FOREVER_MS, 3_600_000);
    try (Rig rig = new Rig(4, settings)) {
      rig.assignRoles("voter storage", "voter storage", "voter storage", "shard ingest api");
      LocalNode small = startWithSmallNode(rig);
      ProcessHandle process = small.process().orElseThrow();
      long first = rig.now() - 1;

      List<Sent> batches = new ArrayList<>();
      batches.addAll(Collections.nCopies(AT_ONCE, new Sent(50_000, SmallNodeIT::eight, i -> "")));
      batches.add(new Sent(50_000, i -> Labels.NONE, i -> Integer.toString(i, 36)));
      for (int part = 0; part < SHOP_BATCHES; part++) {
        int shop = part * SHOPS_IN_BATCH;
        batches.add(
            new Sent(
                SHOPS_IN_BATCH * UNITS,
                i -> Labels.of(Map.of("shop", shop + i / UNITS)),
                i -> "\1".repeat(120) + i % UNITS));
      }
      List<Callable<Object>> sends = new ArrayList<>();
      for (Sent batch : batches) {
        byte[] frame = frameOf(new BatchId("web-" + sends.size(), "s", 0), batch);
        sends.add(() -> save(small, frame));
      }
      inParallel(sends);
      long last = rig.now() + 1;
      rig.awaitPublished(last);

      String range = "from=" + first + "&to=" + last;

      for (String path :
          List.of(
              "/v1/breakdown?by=shop&from_events=true&",
              "/v1/breakdown?by=shop&",
              "/v1/breakdown?by=a,b,c&",
              "/v1/breakdown?by=merchant&",
              "/v1/series?where=shop:7&",
              "/v1/query?where=a:1&",
              "/v1/labels?",
              "/v1/replay?",
              "/v1/replay?labels=a,shop&",
              "/v1/replay?format=json&",
              "/v1/replay?format=binary&labels=*&")) {
        inParallel(Collections.nCopies(AT_ONCE, () -> readOrBeRefused(small, path + range)));
      }

      assertThat(small.process()).contains(process);
      long events = batches.stream().mapToLong(Sent::events).sum();
      NodeApi node = small.api().patient();
      eventually(() -> assertThat(node.rollup(first, last).events()).isEqualTo(events));
      eventually(
          () ->
              assertThat(
                      new String(node.get("/v1/replay?labels=a&" + range), UTF_8).lines().count())
                  .isEqualTo(1 + events));
    }
  }

  /** A series has no amounts, so it must not keep those of each point's rows. */
  @Test
  void aSeriesOfAViewWithManyUnitsFitsIt() throws Exception {
    ClusterSettings settings =
        new ClusterSettings(
            new Layout(250, 4, 4, 1), "auto", "auto", 100, Durations.FOREVER_MS, 3_600_000);
    try (Rig rig = new Rig(4, settings)) {
      rig.assignRoles("voter storage shard ingest api", "voter storage", "voter storage", "api");
      LocalNode small = startWithSmallNode(rig);
      ProcessHandle process = small.process().orElseThrow();
      rig.node(1)
          .api()
          .send("PUT", "/v1/views/pay", "{\"name\":\"pay\",\"by\":[\"region\"]}".getBytes(UTF_8));
      long first = rig.now() + 1;
      for (int window = 0; window < 60; window++) {
        BatchBuilder builder = new BatchBuilder();
        long nowMs = rig.layout.startOf(rig.now() + 1);
        for (int i = 0; i < REGIONS * UNITS; i++) {
          builder.add(new Event(nowMs, "m", "r" + i / UNITS, 5));
          builder.describeLast(Labels.NONE, new Amount(100, "U" + i % UNITS));
        }
        save(
            rig.node(1),
            builder.toBytes(new BatchId("web", "s", window), 0, System.currentTimeMillis()));
        rig.awaitPublished(rig.layout.windowOf(nowMs) - 1);
      }
      long last = rig.now() + 1;
      rig.awaitPublished(last);

      String path = "/v1/series?view=pay&from=" + first + "&to=" + last;
      eventually(
          () ->
              assertThat(Json.read(small.api().patient().get(path), Series.class).regionEvents())
                  .hasSize(REGIONS));

      assertThat(small.process()).contains(process);
    }
  }

  private static LocalNode startWithSmallNode(Rig rig) throws Exception {
    LocalNode small = rig.node(4);
    small.setEnvironment(Map.of("MAGPIE_SMALL", "true"));
    rig.cluster.setJavaOptions(List.of("-XX:TieredStopAtLevel=1"));
    rig.cluster.start();
    rig.awaitWhole();
    return small;
  }

  /** Each event has its own combination, as with a request's id. */
  private static Labels eight(int number) {
    Map<String, Object> labels = new HashMap<>();
    for (int i = 0; i < Labels.MAX_COUNT; i++) {
      labels.put(String.valueOf((char) ('a' + i)), number >> (2 * i) & 3);
    }
    return Labels.of(labels);
  }

  private static byte[] frameOf(BatchId id, Sent batch) {
    long nowMs = System.currentTimeMillis();
    BatchBuilder builder = new BatchBuilder();
    for (int i = 0; i < batch.events; i++) {
      builder.add(new Event(nowMs, "m", "eu", 5));
      builder.describeLast(batch.labels.apply(i), new Amount(100, batch.unit.apply(i)));
    }
    return builder.toBytes(id, 0, nowMs);
  }

  private static Object save(LocalNode node, byte[] frame) throws Exception {
    eventually(
        () -> {
          try (BinaryCaller caller = new BinaryCaller(node.url())) {
            assertThat(caller.send(List.of(frame)).get(0)).isInstanceOf(Reply.Saved.class);
          }
        });
    return frame;
  }

  /** It may have no memory to lend, also in the middle of a replay. */
  private static Object readOrBeRefused(LocalNode node, String path) {
    try (InputStream body = node.api().patient().open(path)) {
      body.transferTo(OutputStream.nullOutputStream());
    } catch (Refusal refusal) {
      assertThat(refusal.retryable() || refusal.detail().matches(".*(memory|to scan).*"))
          .as("%s: %s", path, refusal.detail())
          .isTrue();
    } catch (IOException brokenOff) {
      assertThat(node.isRunning()).as("after %s", path).isTrue();
    }
    return path;
  }

  private static void inParallel(List<Callable<Object>> work) throws Exception {
    ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE);
    try {
      for (Future<Object> done : threads.invokeAll(work)) {
        done.get();
      }
    } finally {
      threads.shutdownNow();
    }
  }
}
