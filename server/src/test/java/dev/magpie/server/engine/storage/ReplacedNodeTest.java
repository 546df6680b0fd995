package dev.magpie.server.engine.storage;

import static dev.magpie.server.engine.storage.StorageCluster.await;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.StorageCluster.Node;
import dev.magpie.server.engine.storage.fleet.FourthMemberWaits;
import dev.magpie.server.engine.storage.manifest.LedgerIds;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Node a is believed dead and replaced under its id, while its old process runs on. */
@Tag("slow")
class ReplacedNodeTest extends StorageFixture {
  private final Written written = Written.mixed(LOG, 1000);

  @BeforeEach
  void startNodes() throws Exception {
    cluster.start("a", "b", "c");
  }

  @Test
  void theOldProcessAcknowledgesNothingThatTheNewOneWouldDeny() throws Exception {
    Client stale = clientThatSeesAll();
    cluster.replace("a");
    LogWriter writer = stale.takeOver(LOG, 1);
    written.append(writer, 10);
    stale.documents.out = true;
    stale.to("c").pause();
    // These must not be acknowledged, and the time is for a wrong acknowledgement to come.
    Futures.all(IntStream.range(0, 10).mapToObj(i -> written.append(writer)).toList())
        .completeOnTimeout(null, 2, SECONDS)
        .join();

    Client next = cluster.client();
    next.to("b").pause();
    assertThat(next.takeOver(LOG, 2).start()).isGreaterThanOrEqualTo(written.end());
    next.to("b").resume();
    written.check(next.store, 0);
  }

  @Test
  void theOldProcessDeniesNothingThatTheNewOneAcknowledged() throws Exception {
    Client stale = clientThatSeesAll();
    cluster.replace("a");
    Client first = cluster.client();
    LogWriter writer = writeToThree(first, 1);
    written.append(writer, 10);
    first.documents.out = true;
    first.to("c").pause();
    written.append(writer, 10);

    stale.to("b").pause();
    // Without the new ledger that a takeover makes meanwhile, which would tell it of the change.
    Segment open = stale.manifest(LOG).segments().get(0);
    assertThatThrownBy(
            stale.store.own().recover(open, new FourthMemberWaits().begin(LOG, 2, 0))::join)
        .hasMessageContaining("waiting for storage node");
    stale.to("b").resume();
    assertThat(stale.takeOver(LOG, 2).start()).isEqualTo(20);
    written.check(stale.store, 0);
  }

  @Test
  void aLedgerFromBeforeTheReplacementIsNotEndedOnTheNewOnesWord() throws Exception {
    Client stale = cluster.client();
    LogWriter writer = writeToThree(stale, 1);
    written.append(writer, 10);
    stale.documents.out = true;
    cluster.replace("a");
    stale.to("c").pause();
    written.append(writer, 10);
    assertThat(cluster.node("a").storage().shortSegments()).isPositive();

    Client next = cluster.client();
    next.to("b").pause();
    assertThatThrownBy(next.store.takeOver(LOG, 2)::join).hasMessageContaining("storage node b");
    next.to("b").resume();
    assertThat(next.takeOver(LOG, 2).start()).isEqualTo(20);
    cluster.node("a").awaitRepair();
    checkHeldBy("a", written);
  }

  @Test
  void theOldProcessHangsUpOnceAWriterKnowsOfTheNewOne() throws Exception {
    Client stale = clientThatSeesAll();
    Node old = cluster.replace("a");
    stale.takeOver(LOG, 1);
    await(() -> !stale.store.health().of("a").isUp());
    await(() -> old.storage().waitingFor().toString().contains("cannot run"));
  }

  /** It may have come back to the metadata store just before it is told to leave. */
  @Test
  void theNewProcessRecoversIfTheOldOneStartsItsBookieOnceMore() throws Exception {
    Node old = cluster.replace("a");
    old.stop();
    LedgerIds ids = cluster.client().store.own().ids();
    long oldOnesRun = ids.beginRun("a", 0).join();
    await(() -> ids.read(true).join().runs().getOrDefault("a", 0L) > oldOnesRun);

    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    client.to("c").pause();
    written.append(writer, 10);
    checkHeldBy("a", written);
  }

  private Client clientThatSeesAll() throws Exception {
    Client client = cluster.client();
    await(() -> client.links.keySet().stream().allMatch(n -> client.store.health().of(n).isUp()));
    return client;
  }
}
