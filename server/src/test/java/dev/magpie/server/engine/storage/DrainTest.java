package dev.magpie.server.engine.storage;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.engine.storage.FaultyDocuments.Fate;
import dev.magpie.server.engine.storage.StorageCluster.Client;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Stored copies leave a draining node, and are spread over zones. */
@Tag("slow")
class DrainTest extends StorageFixture {
  private final Written written = Written.mixed(LOG, 2000);

  @Test
  void allThreeMembersOfEverySegmentCanBeDrainedAtOnceThoughNodesCrash() throws Exception {
    cluster.segmentBytes(100_000);
    cluster.add("d", "e", "f");
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    written.append(writer, 1000);
    cluster.start("d", "e", "f");

    drain("a", "b", "c");
    written.append(writer, 200);
    cluster.stop("a", "d");
    cluster.node("d").wipe();
    cluster.start("d");
    written.append(writer, 200);
    awaitReleased(client, "a", "b", "c");
    cluster.stop("b", "c");
    written.check(cluster.client().store, 0);

    client.takeOver(LOG, 2);
    for (String node : List.of("d", "e", "f")) {
      StorageCluster.await(() -> isHeldBy(node));
    }
  }

  /** The write that says that they have heard of the next segment is lost several times. */
  @Test
  void noTakeoverWaitsForNodesThatWereReleased() throws Exception {
    cluster.add("d", "e");
    cluster.start("a", "b", "c");
    Client owner = cluster.client();
    written.append(writeToThree(owner, 1), 10);
    cluster.start("d", "e");
    StorageCluster.await(
        () -> Stream.of("d", "e").allMatch(node -> owner.store.health().of(node).isFit()));
    AtomicInteger writes = new AtomicInteger();
    owner.documents.writes =
        name ->
            name.equals("logs/" + LOG) && writes.incrementAndGet() > 1 && writes.get() < 100
                ? Fate.LOST
                : Fate.ANSWERED;

    cluster.guidance = cluster.guidance.withDrainOf("a").withDrainOf("b");
    Client next = cluster.client();
    awaitReleased(next, "a", "b");
    owner.close();
    cluster.stop("a", "b");

    assertThat(next.store.takeOver(LOG, 2).join().start()).isEqualTo(10);
  }

  @Test
  void aWriterThatHasNotHeardOfADrainCannotBringTheNodeBack() throws Exception {
    cluster.start("a", "b", "c");
    Client unaware = cluster.client();
    unaware.stale = Guidance.NONE;
    cluster.stop("a", "b", "c");
    cluster.start("a", "b", "c", "d");
    Client client = cluster.client();
    drain("a");
    written.append(writeToThree(client, 1), 10);
    awaitReleased(client, "a");

    // It knows only a, b and c. The time is for a wrong success to come.
    long before = client.manifest(LOG).openLedger();
    unaware
        .store
        .takeOver(LOG, 2)
        .completeOnTimeout(null, 2, TimeUnit.SECONDS)
        .exceptionally(failure -> null)
        .join();
    assertThat(client.manifest(LOG).openLedger()).isEqualTo(before);

    cluster.guidance = cluster.guidance.withoutDrainOf("a");
    unaware.stale = null;
    unaware.takeOver(LOG, 2);
    assertThat(client.manifest(LOG).segmentsOn("a")).isPositive();
    written.check(client.store, 0);
  }

  /** A removal ends the drain and the membership, and a view may hear of the two in any order. */
  @Test
  void membersThatWereChosenBeforeTheirDrainStayOutAfterTheirRemoval() throws Exception {
    cluster.start("a", "b", "c");
    Client slow = cluster.client();
    StorageCluster.await(
        () -> Stream.of("a", "b", "c").allMatch(node -> slow.store.health().of(node).isUp()));
    CompletableFuture<Void> chosen = new CompletableFuture<>();
    CompletableFuture<Void> woken = new CompletableFuture<>();
    slow.documents.delays =
        name -> name.equals("logs/" + LOG) && chosen.complete(null) ? woken : completedFuture(null);
    CompletableFuture<LogWriter> takeover = slow.store.takeOver(LOG, 1);
    chosen.get(1, TimeUnit.MINUTES);

    Client client = cluster.client();
    drain("a", "b", "c");
    awaitReleased(client, "a", "b", "c");
    cluster.stop("a", "b", "c");
    cluster.guidance = cluster.guidance.withoutDrainOf("a").withoutDrainOf("b").withoutDrainOf("c");
    woken.complete(null);

    takeover.exceptionally(failure -> null).join();
    assertThat(client.manifest(LOG).segments()).isEmpty();
  }

  @Test
  void aWriterWhoseNextSegmentIsTurnedDownGoesOnAndRollsOverLater() throws Exception {
    cluster.segmentBytes(20_000);
    cluster.add("d");
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    StorageCluster.await(
        () -> Stream.of("a", "b", "c").allMatch(node -> client.store.health().of(node).isUp()));
    LogWriter writer = writeToThree(client, 1);
    client.stale = Guidance.NONE;
    drain("d");
    awaitReleased(client, "d");

    long before = client.manifest(LOG).openLedger();
    written.append(writer, 50);
    long taken = idsTaken(client);
    StorageCluster.await(() -> idsTaken(client) >= taken + 2);
    written.append(writer, 50);
    assertThat(client.manifest(LOG).openLedger()).isEqualTo(before);

    client.stale = null;
    StorageCluster.await(() -> client.manifest(LOG).openLedger() > before);
    written.append(writer, 50);
    written.check(cluster.client().store, 0);
  }

  @Test
  void copiesGoToDifferentZonesAndReturnToOneThatWasAway() throws Exception {
    cluster.zones.putAll(Map.of("a", "x", "b", "x", "c", "x", "d", "y", "e", "y", "f", "z"));
    cluster.add("f");
    cluster.start("a", "b", "c", "d", "e");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    StorageCluster.await(() -> zonesOf(client.manifest(LOG).open()) == 2);
    cluster.start("f");
    StorageCluster.await(() -> zonesOf(client.manifest(LOG).open()) == 3);
    written.append(writer, 50);

    Segment segment = requireNonNull(client.manifest(LOG).open());
    String leaver = segment.members().contains("d") ? "d" : "e";
    drain(leaver);
    awaitReleased(client, leaver);
    assertThat(client.manifest(LOG).segments()).allMatch(each -> zonesOf(each) == 3);
    written.check(client.store, 0);
  }

  @Test
  void whatWasWrittenWhileAZoneWasAwayGetsACopyThereToo() throws Exception {
    cluster.zones.putAll(Map.of("a", "x", "b", "x", "c", "y", "d", "z"));
    cluster.add("d");
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    written.append(writeToThree(client, 1), 50);

    cluster.start("d");

    StorageCluster.await(
        () -> client.manifest(LOG).segments().stream().allMatch(each -> zonesOf(each) == 3));
    checkHeldBy("d", written);
  }

  /** Old segments once filled such a node, so that it could not complete the new ones. */
  @Test
  void aSmallNodeInANewZoneKeepsRoomForNewEntries() throws Exception {
    cluster.segmentBytes(200_000);
    cluster.zones.putAll(Map.of("a", "x", "b", "x", "c", "y", "d", "z"));
    cluster.add("d");
    cluster.node("d").maxStoredBytes = 12 << 20;
    cluster.start("a", "b", "c");
    Client client = cluster.client();
    LogWriter writer = writeToThree(client, 1);
    new Written(LOG, 50_000).append(writer, 300);

    cluster.start("d");
    // The time is for a wrong move to come.
    Thread.sleep(5000);

    assertThat(client.store.health().of("d").isFull()).isFalse();
  }

  private static long idsTaken(Client client) {
    return client.store.own().ids().read(true).join().next();
  }

  private void drain(String... nodes) {
    for (String node : nodes) {
      cluster.guidance = cluster.guidance.withDrainOf(node);
    }
  }

  private void awaitReleased(Client client, String... nodes) throws Exception {
    for (String node : nodes) {
      long drain = requireNonNull(cluster.guidance.drains().get(node));
      StorageCluster.await(() -> client.store.release(node, drain, List.of()).join() == 0);
    }
  }

  private boolean isHeldBy(String node) throws Exception {
    try {
      checkHeldBy(node, written);
      return true;
    } catch (CompletionException notYet) {
      return false;
    }
  }

  private long zonesOf(@Nullable Segment segment) {
    return requireNonNull(segment).members().stream().map(cluster.zones::get).distinct().count();
  }
}
