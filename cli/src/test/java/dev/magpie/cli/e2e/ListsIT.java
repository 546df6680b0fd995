package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.ClientStats;
import dev.magpie.client.MagpieClient;
import dev.magpie.client.Outcome;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Credentials;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Frames;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.ListPiece;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Pem;
import dev.magpie.protocol.Reply;
import dev.magpie.server.security.Secrets;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import org.junit.jupiter.api.Test;

/** Lists of names on a secured cluster of one group, so that two nodes of three forward. */
@EndToEnd
class ListsIT {
  private static final String SOURCE = "shared";
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          new Layout(1000, 4, 1, 1),
          "auto",
          "auto",
          500,
          Durations.FOREVER_MS,
          Durations.FOREVER_MS);

  private static String merchant(String holder, int number) {
    return holder + "-" + Long.toString((number * 0x9E3779B97F4A7C15L) >>> 8, 36);
  }

  @Test
  void aTokenLearnsOnlyItsOwnNamesAndTheJavaClientKeepsItsListThroughACrash() throws Exception {
    try (Rig rig = new Rig(3, SETTINGS)) {
      rig.cluster.secure();
      Secrets secrets = rig.cluster.secrets();
      String fleetToken = addToken(secrets, "fleet");
      String shopToken = addToken(secrets, "shop");
      rig.cluster.start();
      try (Fleet fleet =
          new Fleet(rig, Credentials.NONE.withCa(secrets.ca()).withToken(fleetToken))) {
        eventually(() -> assertThat(fleet.bytesPerEvent).isBetween(0.1, 5.0));

        // The fleet has a list, and this token has too few events for one.
        for (LocalNode node : rig.cluster.nodes()) {
          try (Holder shop = new Holder(rig, node, shopToken, "shop")) {
            for (long end = rig.now() + 2; rig.now() <= end; Thread.sleep(100)) {
              assertThat(shop.send(50)).isInstanceOf(Reply.Saved.class);
            }
            assertThat(shop.list).isEqualTo(NameList.NONE);
          }
        }
        NameList shopsList = NameList.NONE;
        for (LocalNode node : rig.cluster.nodes()) {
          try (Holder shop = new Holder(rig, node, shopToken, "shop")) {
            shopsList = shop.awaitList();
          }
        }

        // The name passes to another holder, who has somehow come by the old list.
        Cli.ok("token", "revoke", "--file", secrets.tokens(), "shop");
        String renewed = addToken(secrets, "shop");
        for (LocalNode node : rig.cluster.nodes()) {
          eventually(() -> new Holder(rig, node, renewed, "heir").close());
          try (Holder heir = new Holder(rig, node, renewed, "heir")) {
            heir.list = shopsList;
            assertThat(heir.send(50))
                .isInstanceOfSatisfying(
                    Reply.Refused.class,
                    reply -> assertThat(reply.refusal().field()).isEqualTo(Batch.WITHDRAWN_LIST));
            heir.list = NameList.NONE;
            heir.awaitList();
          }
        }

        fleet.mostBytesPerEvent = 0;
        String url = fleet.client.node().orElseThrow();
        LocalNode owner =
            rig.cluster.nodes().stream()
                .filter(node -> url.equals(node.url().toString()))
                .findAny()
                .orElseThrow();
        owner.kill();
        rig.awaitPublished(rig.now() + 2);
        assertThat(fleet.mostBytesPerEvent).isBetween(0.1, 5.0);

        fleet.first = 1000;
        eventually(() -> assertThat(fleet.mostBytesPerEvent).isGreaterThan(5.0));
        eventually(() -> assertThat(fleet.bytesPerEvent).isLessThan(5.0));
        fleet.finish();
      }
      rig.audit();
    }
  }

  private static String addToken(Secrets secrets, String name) throws Exception {
    return Cli.ok("token", "add", "--file", secrets.tokens(), name, "ingest").out().strip();
  }

  /** The Java client, with 5,000 events a second from 200 merchants. */
  private static final class Fleet implements AutoCloseable {
    final MagpieClient client;
    volatile int first;
    // Of the last saved batch that has enough events to tell.
    volatile double bytesPerEvent;
    volatile double mostBytesPerEvent;
    private final ScheduledExecutorService ticks = Executors.newSingleThreadScheduledExecutor();

    Fleet(Rig rig, Credentials credentials) {
      List<String> urls = rig.cluster.nodes().stream().map(node -> node.url().toString()).toList();
      client =
          MagpieClient.builder(SOURCE, urls)
              .credentials(credentials)
              .batchInterval(Duration.ofMillis(50))
              .listener(
                  (batch, outcome) -> {
                    if (outcome instanceof Outcome.Saved saved) {
                      rig.receipts.add(batch.id(), batch.decode().events(), saved.receipt());
                      note(batch.size(), batch.sentBytes());
                    }
                  })
              .build();
      SplittableRandom random = new SplittableRandom(1);
      Runnable tick =
          () -> {
            for (int i = 0; i < 50; i++) {
              client.record(merchant("fleet", first + random.nextInt(200)), "fleet-home", i);
            }
          };
      ticks.scheduleAtFixedRate(tick, 0, 10, TimeUnit.MILLISECONDS);
    }

    private void note(int events, int bytes) {
      if (events >= 150 && events <= 400) {
        bytesPerEvent = (double) bytes / events;
        mostBytesPerEvent = Math.max(mostBytesPerEvent, bytesPerEvent);
      }
    }

    void finish() throws Exception {
      ticks.shutdown();
      assertThat(ticks.awaitTermination(Eventually.LIMIT_MS, TimeUnit.MILLISECONDS)).isTrue();
      ClientStats stats = client.closeAsync(Duration.ofMillis(Eventually.LIMIT_MS)).get();
      assertThat(stats.lost() + stats.pending()).as("%s", stats).isZero();
    }

    @Override
    public void close() {
      ticks.shutdownNow();
      client.closeAsync(Duration.ZERO);
    }
  }

  /** A token's holder that stays with one node, and looks at every piece that it is given. */
  private static final class Holder implements AutoCloseable {
    NameList list = NameList.NONE;
    private final Rig rig;
    private final String name;
    private final String session = BatchId.RAW + System.nanoTime();
    private final BinaryCaller caller;
    private long sequence;

    Holder(Rig rig, LocalNode node, String token, String name) throws Exception {
      this.rig = rig;
      this.name = name;
      SSLContext tls = SSLContext.getInstance("TLS");
      tls.init(null, Pem.trust(rig.cluster.secrets().ca()).getTrustManagers(), null);
      caller = new BinaryCaller(tls.getSocketFactory(), node.url(), Frames.opening(token));
      if (!(caller.greeting instanceof Reply.Greeting)) {
        caller.close();
        throw new AssertionError(caller.greeting.toString());
      }
    }

    NameList awaitList() throws Exception {
      eventually(
          () -> {
            send(1000);
            assertThat(list.merchantCount()).isPositive();
          });
      return list;
    }

    /** Gives the first reply that is final. */
    Reply send(int size) throws Exception {
      long nowMs = System.currentTimeMillis();
      List<Event> events =
          IntStream.range(0, size)
              .mapToObj(i -> new Event(nowMs, merchant(name, i % 20), name + "-home", i))
              .toList();
      BatchBuilder builder = new BatchBuilder();
      events.forEach(builder::add);
      BatchId id = new BatchId(SOURCE, session, sequence++);
      byte[] bytes = builder.toCoded(id, 0, nowMs, Long.MAX_VALUE, list, list.progress());
      Reply reply = caller.send(List.of(bytes)).get(0);
      while (reply instanceof Reply.Refused refused && refused.refusal().retryable()) {
        reply = caller.send(List.of(bytes)).get(0);
      }
      if (reply instanceof Reply.Saved saved) {
        rig.receipts.add(id, events, saved.receipt());
        saved.pieces().forEach(this::take);
      }
      return reply;
    }

    private void take(ListPiece piece) {
      list = NameList.NONE.with(piece);
      boolean own =
          IntStream.range(0, list.merchantCount())
                  .allMatch(rank -> list.merchant(rank).startsWith(name + "-"))
              && List.of(name + "-home").containsAll(list.regions());
      if (!own) {
        // Not an assertion's error, which would only be tried again.
        throw new IllegalStateException(name + " is told of " + list.merchant(0) + list.regions());
      }
    }

    @Override
    public void close() throws IOException {
      caller.close();
    }
  }
}
