package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Bookies.Added;
import dev.magpie.server.engine.storage.fleet.Bookies.Knows;
import dev.magpie.server.engine.storage.fleet.LedgerEntry;
import dev.magpie.server.engine.storage.manifest.Segment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** For a while the name of node a leads to node b, as when b has been given its IP address. */
@Tag("slow")
class WrongBookieTest extends StorageFixture {
  @BeforeEach
  void startNodes() throws Exception {
    cluster.start("a", "b", "c");
  }

  @Test
  void aProbeThatReachesAnotherNodeHangsUp() throws Exception {
    Client client = cluster.client();
    await(() -> client.store.health().of("a").isUp());
    client.to("a").reset(cluster.node("b").port);
    await(() -> !client.store.health().of("a").isUp());
    // The first try may only find that the old connection is broken.
    for (int i = 0; i < 3; i++) {
      assertThat(client.store.own().bookies().fenceAndRead("a", 99, 0).join().knows())
          .isEqualTo(Knows.NO_ANSWER);
    }
    client.to("a").divert(cluster.node("a").port);

    await(() -> client.store.health().of("a").isUp());
  }

  @Test
  void aRestoreThatReachesAnotherNodeHangsUp() throws Exception {
    Client client = cluster.client();
    writeToThree(client, 1);
    Segment open = client.manifest(LOG).segments().get(0);
    LedgerEntry entry = LedgerEntry.of(open.ledger(), 11, 10, 0, new byte[1]);
    Client other = cluster.client();
    await(() -> other.store.health().of("a").isUp());
    Bookies bookies = other.store.own().bookies();
    other.to("a").reset(cluster.node("b").port);
    // A try may only find that the connection is broken, or that a probe has just hung it up.
    await(
        () -> {
          Added answer = bookies.restore("a", entry).join();
          assertThat(answer).isIn(Added.REFUSED, Added.FAILED);
          return answer == Added.REFUSED;
        });
    other.to("a").divert(cluster.node("a").port);

    await(() -> bookies.restore("a", entry).join() == Added.SYNCED);
  }
}
