package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.client.ClientStats;
import dev.magpie.client.MagpieClient;
import dev.magpie.client.Outcome;
import dev.magpie.client.http.Keyring;
import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import dev.magpie.protocol.Batch;
import dev.magpie.server.contracts.cluster.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Uneven traffic through Java clients, in the background, with every receipt recorded. */
final class Senders implements AutoCloseable {
  private static final int SOURCES = 24;
  private static final int TICK_MS = 20;

  private final Rig rig;
  private final List<MagpieClient> clients = new ArrayList<>();
  private final Queue<String> troubles = new ConcurrentLinkedQueue<>();
  private final ScheduledExecutorService ticks = Executors.newSingleThreadScheduledExecutor();

  Senders(Rig rig, int eventsPerSecond) {
    this.rig = rig;
    Traffic traffic = new Traffic(Mix.REFERENCE.withSources(SOURCES).withMerchants(50_000, 1.1), 7);
    List<String> urls = rig.awake(Role.INGEST).stream().map(node -> node.url().toString()).toList();
    for (int source = 0; source < SOURCES; source++) {
      clients.add(
          Keyring.client(traffic.sourceName(source), urls)
              .batchInterval(Duration.ofMillis(100))
              .listener(
                  (batch, outcome) -> {
                    if (outcome instanceof Outcome.Saved saved) {
                      rig.receipts.add(batch.id(), batch.decode().events(), saved.receipt());
                    } else if (!isEncodedAgain(outcome)) {
                      troubles.add(batch.id() + ": " + outcome);
                    }
                  })
              .build());
    }
    Traffic.Generator events = traffic.generator(0);
    Runnable tick =
        () -> {
          for (int i = 0; i < eventsPerSecond * TICK_MS / 1000; i++) {
            events.next();
            clients.get(events.sourceIndex()).record(events.event(System.currentTimeMillis()));
          }
        };
    ticks.scheduleAtFixedRate(tick, 0, TICK_MS, TimeUnit.MILLISECONDS);
  }

  Senders(Rig rig) {
    this(rig, 2000);
  }

  /** A list may be retired at any time. The events still need receipts, and the audit sees them. */
  private static boolean isEncodedAgain(Outcome outcome) {
    return outcome instanceof Outcome.Split split
        && Batch.WITHDRAWN_LIST.equals(split.refusal().field());
  }

  /** Waits until all that was recorded so far is saved, and a later window is published. */
  void awaitProgress() throws Exception {
    long window = rig.now() + 1;
    rig.awaitPublished(window);
    for (MagpieClient client : clients) {
      client.flush().get(Eventually.LIMIT_MS, TimeUnit.MILLISECONDS);
    }
    eventually(() -> assertThat(rig.receipts.lastWindow()).isGreaterThanOrEqualTo(window));
  }

  /** Stops, demands a receipt for every event, and audits the cluster. */
  void finishAndAudit() throws Exception {
    ticks.shutdown();
    assertThat(ticks.awaitTermination(Eventually.LIMIT_MS, TimeUnit.MILLISECONDS)).isTrue();
    ClientStats total = ClientStats.NONE;
    for (MagpieClient client : clients) {
      total = total.plus(client.closeAsync(Duration.ofMillis(Eventually.LIMIT_MS)).get());
    }
    assertThat(troubles).isEmpty();
    assertThat(total.lost() + total.pending()).as("%s", total).isZero();
    assertThat(total.saved()).isPositive();
    rig.audit();
  }

  @Override
  public void close() {
    ticks.shutdownNow();
    clients.forEach(client -> client.closeAsync(Duration.ZERO));
  }
}
