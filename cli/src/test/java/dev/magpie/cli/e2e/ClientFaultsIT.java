package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.cli.e2e.ClientProcess.Counts;
import dev.magpie.cli.e2e.ClientProcess.Language;
import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.Event;
import dev.magpie.server.security.Scope;
import java.io.IOException;
import java.net.URI;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The part of the conformance suite in which all clients send to one real, secured cluster while
 * its nodes fail. An event's latency is its number.
 */
@EndToEnd
class ClientFaultsIT {
  private static final int EVENTS_PER_BAD_ONE = 200;

  private final Map<Language, ClientProcess> clients = new EnumMap<>(Language.class);
  private final AtomicLong recorded = new AtomicLong();
  private final AtomicBoolean stop = new AtomicBoolean();

  @Test
  void eachEventOfEachClientIsInTheReplayOnce() throws Exception {
    // At this spread a batch goes to several groups, so a fault can leave it saved in part.
    try (Rig rig = new Rig(3, 64)) {
      rig.cluster.secure();
      rig.cluster.start();
      byte[] regions = "{\"regions\": [\"eu\", \"us\"], \"fixed\": true}".getBytes(UTF_8);
      eventually(() -> rig.node(1).api().send("PUT", "/v1/regions", regions));
      rig.awaitWhole();
      long first = rig.now();
      rig.awaitPublished(first);
      startClients(rig);
      FutureTask<Long> traffic = new FutureTask<>(this::recordUntilStopped);
      new Thread(traffic).start();

      awaitReceipts();
      rig.node(1).pauseAndWait();
      awaitReceipts();
      rig.node(1).resume();
      rig.awaitVoters();
      rig.node(2).kill();
      rig.node(3).kill();
      rig.cluster.start();
      awaitReceipts();
      stop.set(true);
      long bad = traffic.get();

      for (Language language : clients.keySet()) {
        assertThat(requireNonNull(clients.get(language)).closeWithin(Eventually.LIMIT_MS))
            .as("%s", language)
            .isEqualTo(new Counts(recorded.get(), 0, 0, bad, bad, 0));
      }
      List<Row> replay = rig.replaySince(first);
      clients.keySet().forEach(language -> assertEachOnce(language, replay));
    } finally {
      clients.values().forEach(ClientProcess::close);
    }
  }

  /** Each group's sources go to all nodes, so no hint about an owner leads the clients on. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void clientsOutliveAllNodesThatTheyFirstKnew(boolean drains) throws Exception {
    try (Rig rig = Rig.withOneVoter(3, 256)) {
      rig.assignRoles("voter storage shard api", "ingest api", "ingest api");
      for (LocalNode node : rig.cluster.nodes()) {
        Rig.edit(node, toml -> toml.replaceFirst("(?m)^copies = .*$", "copies = 1"));
      }
      rig.node(1).start();
      rig.node(2).start();
      for (Language language : Language.values()) {
        clients.put(language, new ClientProcess(language, rig.node(2).url().toString()));
      }
      saveOneEach(1);

      rig.cluster.start();
      eventually(() -> assertThat(rig.node(2).api().status().nodes()).hasSize(3));
      if (drains) {
        Cli.ok("drain", "n2", "--url", rig.node(1).url());
        rig.node(2).stop();
      } else {
        saveOneEach(2);
        rig.node(2).kill();
      }

      saveOneEach(drains ? 2 : 3);
    } finally {
      clients.values().forEach(ClientProcess::close);
    }
  }

  private void saveOneEach(long inAll) throws Exception {
    for (ClientProcess client : clients.values()) {
      assertThat(client.record("m", "eu", 1, false)).isTrue();
      eventually(() -> assertThat(client.flush()).isEqualTo(Counts.onlySaved(inAll)));
    }
  }

  private void startClients(Rig rig) throws IOException {
    String urls = rig.cluster.urls().stream().map(URI::toString).collect(Collectors.joining(","));
    String cluster = requireNonNull(rig.status().clusterId());
    for (Language language : Language.values()) {
      if (language.isInstalled()) {
        ProcessBuilder command =
            ClientProcess.command(language, urls, cluster, ClientProcess.USUAL_BUFFER, 0);
        command.environment().put("MAGPIE_CA", rig.cluster.secrets().ca().toString());
        command
            .environment()
            .put("MAGPIE_TOKEN_FILE", rig.cluster.secrets().token(Scope.INGEST).toString());
        clients.put(language, new ClientProcess(command));
      }
    }
  }

  /**
   * Returns how many events without a merchant each client got, and as many of a refused region.
   */
  private long recordUntilStopped() throws Exception {
    long bad = 0;
    for (long number = 0; !stop.get(); number = recorded.incrementAndGet()) {
      boolean withBadOnes = number % EVENTS_PER_BAD_ONE == 0;
      bad += withBadOnes ? 1 : 0;
      Event event = numbered(number, 0);
      for (ClientProcess client : clients.values()) {
        assertThat(client.record(event.merchant(), event.region(), number, event.failed()))
            .isTrue();
        if (withBadOnes) {
          client.record("", "eu", number, false);
          client.record("acct", "mars", number, false);
        }
      }
      Thread.sleep(3);
    }
    return bad;
  }

  private static Event numbered(long number, long timeMs) {
    return new Event(
        timeMs, "acct_" + number % 97, number % 2 == 0 ? "eu" : "us", number, number % 7 == 0);
  }

  /** For events that have yet to be recorded. */
  private void awaitReceipts() throws Exception {
    long least = recorded.get() + EVENTS_PER_BAD_ONE;
    for (var client : clients.entrySet()) {
      eventually(
          () ->
              assertThat(client.getValue().stats())
                  .as("%s", client.getKey())
                  .matches(counts -> counts.saved() > least));
    }
  }

  private void assertEachOnce(Language language, List<Row> replay) {
    List<Event> events =
        replay.stream()
            .filter(row -> row.source().equals(language.name()))
            .map(Row::event)
            .toList();
    assertThat(events.stream().mapToLong(Event::latencyUs).sorted().toArray())
        .as("%s", language)
        .isEqualTo(LongStream.range(0, recorded.get()).toArray());
    assertThat(events).allMatch(event -> event.equals(numbered(event.latencyUs(), event.timeMs())));
  }
}
