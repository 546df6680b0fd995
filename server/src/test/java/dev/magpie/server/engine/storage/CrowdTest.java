package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.cluster.Crowd;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Health;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Storage in a cluster that is too large for every node to probe every bookie. */
@Tag("slow")
class CrowdTest extends StorageFixture {
  /**
   * A member is down after a second of silence, which may end before the test looks. It counts as
   * having just answered for the first 150 ms of that.
   */
  private static final long SILENCE_MS = 850;

  private final Written written = new Written(LOG, 2000);

  @Test
  void aWriterIsConnectedToItsMembersAloneAndOneThatBreaksButStaysPresentIsReplaced()
      throws Exception {
    cluster.bystanders = Crowd.SMALL;
    cluster.replaceAfter = Duration.ofSeconds(1);
    cluster.start("a", "b", "c", "d", "e");
    Client idle = cluster.client();
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    written.append(writer, 100);
    List<String> first = membersOf(client);
    assertThat(connected(idle)).isEmpty();
    // On a busy machine a member can fall silent, and the writer then rightly moves to another.
    AtomicBoolean mayMove = new AtomicBoolean();
    Map<String, Long> answeringAt = new HashMap<>();
    await(
        () -> {
          for (String node : first) {
            Health.State state = client.store.health().of(node);
            long seenAt = answeringAt.computeIfAbsent(node, never -> System.nanoTime());
            if (!state.isFit() || Futures.millisSince(seenAt) > SILENCE_MS) {
              mayMove.set(true);
            } else if (state.hasJustAnswered()) {
              answeringAt.put(node, System.nanoTime());
            }
          }
          return connected(client).equals(mayMove.get() ? membersOf(client) : first);
        },
        () -> first + ", now " + membersOf(client) + ", and not " + connected(client));

    String broken = membersOf(client).get(0);
    cluster.stop(broken);
    written.append(writer, 100);
    await(() -> client.manifest(LOG).segmentsOn(broken) == 0);
    written.check(client.store, 0);
    await(() -> connected(client).equals(membersOf(client)));
  }

  private static List<String> membersOf(Client client) {
    return Objects.requireNonNull(client.manifest(LOG).open()).members().stream().sorted().toList();
  }

  private static List<String> connected(Client client) {
    return client.links.keySet().stream()
        .filter(node -> client.to(node).isInUse())
        .sorted()
        .toList();
  }
}
