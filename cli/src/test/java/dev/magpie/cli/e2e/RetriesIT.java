package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.client.ClientStats;
import dev.magpie.client.MagpieClient;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.local.TemporaryCluster;
import dev.magpie.lab.torture.nemesis.ClockedNode;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Reply;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

/** What is and is not a retry, on real nodes. */
@EndToEnd
class RetriesIT {
  /** At spread 1, the other events belong to groups for which the first batch had none. */
  @Test
  void otherEventsUnderAUsedNumberGet409AndATrueRetryItsReceipt() throws Exception {
    try (Rig rig = new Rig(3, 1)) {
      rig.cluster.start();
      BatchId id = new BatchId("api", "s", 0);
      long nowMs = System.currentTimeMillis();
      Event late = new Event(nowMs - 60_000, "late", "us", 7);
      List<Event> events = List.of(new Event(nowMs, "first", "eu", 5), late);
      Receipt receipt = rig.save(rig.node(1), id, events);
      List<List<Event>> others =
          List.of(
              List.of(new Event(nowMs + 1, "first", "eu", 5), late),
              List.of(late, events.get(0)),
              List.of(late),
              List.of(),
              IngestIT.events(100, "eu"));

      for (LocalNode killed : List.of(rig.node(1), rig.node(2))) {
        killed.kill();
        for (LocalNode node : rig.cluster.nodes().stream().filter(LocalNode::isRunning).toList()) {
          assertThat(rig.save(node, id, events)).isEqualTo(receipt);
          assertThat(inBinary(node, id, events)).hasFieldOrPropertyWithValue("receipt", receipt);
          for (List<Event> other : others) {
            assertConflict(() -> rig.save(node, id, other));
            assertThat(inBinary(node, id, other))
                .hasFieldOrPropertyWithValue("refusal.status", 409);
            eventually(
                () ->
                    assertConflict(
                        () -> node.api().send("POST", "/v1/withdrawals", Rig.json(id, other))));
          }
        }
        rig.cluster.start();
      }
      rig.audit();
    }
  }

  /**
   * A session expires after 15 minutes and the retention, counted in seals. So the windows are long
   * here, and the node is started again and again with its clock one window further on.
   */
  @Test
  void aClientThatIsCutOffUntilItsSessionHasExpiredCountsItsBatchAsUnknown() throws Exception {
    Layout layout = Layout.of(20 * 60_000, 4, 4);
    ClusterSettings settings =
        new ClusterSettings(layout, "auto", "auto", 100, Durations.FOREVER_MS, 30_000);
    try (TemporaryCluster temporary = TemporaryCluster.create(1, settings)) {
      LocalCluster cluster = temporary.cluster();
      LocalNode node = cluster.nodes().get(0);
      cluster.setJavaOptions(List.of("-Xmx512m", "-XX:TieredStopAtLevel=1"));
      node.launchWith(List.of(), List.of(ClockedNode.class.getName()));
      long first = layout.windowOf(System.currentTimeMillis());
      startIn(first, cluster, layout);
      try (ReceiptLosingProxy proxy = new ReceiptLosingProxy(node.url());
          MagpieClient client =
              MagpieClient.builder("api", proxy.url())
                  .discoverNodes(false)
                  .batchInterval(Duration.ofMillis(100))
                  .build()) {
        long timeMs = layout.startOf(first);
        IntStream.range(0, 1000).forEach(i -> client.record(timeMs, "once", "eu", 5));
        CompletableFuture<ClientStats> flushed = client.flush();
        proxy.open();
        proxy.lost.get(Eventually.LIMIT_MS, MILLISECONDS);

        for (long window = first + 1; window <= first + 4; window++) {
          startIn(window, cluster, layout);
          awaitResult(node, window - 1);
        }
        proxy.open();
        ClientStats stats = flushed.get(Eventually.LIMIT_MS, MILLISECONDS);
        client.record(timeMs, "afterwards", "eu", 5);
        long savedInAll = client.flush().get(Eventually.LIMIT_MS, MILLISECONDS).saved();
        startIn(first + 5, cluster, layout);
        awaitResult(node, first + 4);

        assertThat(node.api().result(first).orElseThrow().events()).isEqualTo(1000);
        assertThat(node.api().result(first + 4).orElseThrow().events()).isOne();
        assertThat(stats.unknown()).isEqualTo(1000);
        assertThat(savedInAll).isOne();
      }
    }
  }

  private static void startIn(long window, LocalCluster cluster, Layout layout) throws Exception {
    cluster.kill();
    long offsetMs = layout.startOf(window) + 60_000 - System.currentTimeMillis();
    Files.writeString(
        cluster.nodes().get(0).configFile().resolveSibling("clock-offset"),
        Long.toString(offsetMs));
    cluster.start();
  }

  private static void awaitResult(LocalNode node, long window) throws Exception {
    eventually(() -> assertThat(node.api().result(window)).isPresent());
  }

  private static void assertConflict(ThrowingCallable call) {
    assertThatThrownBy(call).isInstanceOf(Refusal.class).hasFieldOrPropertyWithValue("status", 409);
  }

  /** Sends the batch again for as long as the outcome is unknown. */
  private static Reply inBinary(LocalNode node, BatchId id, List<Event> events) throws IOException {
    try (BinaryCaller caller = new BinaryCaller(node.url())) {
      while (true) {
        Reply reply = caller.send(List.of(Batch.of(id, events).bytes())).get(0);
        if (!(reply instanceof Reply.Refused refused && refused.refusal().retryable())) {
          return reply;
        }
      }
    }
  }

  /** Lets nobody through until it is opened. It loses the first receipt, and then shuts again. */
  private static final class ReceiptLosingProxy implements AutoCloseable {
    final CompletableFuture<Reply> lost = new CompletableFuture<>();

    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private volatile boolean open;
    private volatile boolean losing;

    ReceiptLosingProxy(URI node) throws IOException {
      threads.submit(
          () -> {
            while (true) {
              Socket caller = listener.accept();
              threads.submit(() -> relay(caller, node));
            }
          });
    }

    String url() {
      return "http://127.0.0.1:" + listener.getLocalPort();
    }

    void open() {
      losing = !lost.isDone();
      open = true;
    }

    private boolean relay(Socket caller, URI url) throws IOException {
      try (caller;
          Socket node = new Socket(url.getHost(), url.getPort())) {
        if (open) {
          threads.submit(() -> caller.getInputStream().transferTo(node.getOutputStream()));
        }
        DataInputStream replies = new DataInputStream(node.getInputStream());
        DataOutputStream out = new DataOutputStream(caller.getOutputStream());
        while (open) {
          byte[] reply = replies.readNBytes(replies.readInt());
          if (losing && Reply.parse(reply) instanceof Reply.Saved receipt) {
            open = false;
            return lost.complete(receipt);
          }
          out.writeInt(reply.length);
          out.write(reply);
        }
        return false;
      }
    }

    @Override
    public void close() throws IOException {
      listener.close();
      threads.shutdownNow();
    }
  }
}
