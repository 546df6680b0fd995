package dev.magpie.server.engine.storage;

import static java.util.Objects.requireNonNull;

import dev.magpie.server.contracts.log.LogWriter;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.ThreadLoop;
import dev.magpie.server.engine.storage.fleet.Bookies;
import dev.magpie.server.engine.storage.fleet.Fleet;
import dev.magpie.server.engine.storage.fleet.Health;
import dev.magpie.server.engine.storage.manifest.Segment;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a cluster, with no nodes yet. */
@Timeout(180)
abstract class StorageFixture {
  static final String LOG = "log";

  @SuppressWarnings("NullAway.Init")
  @TempDir
  Path folder;

  StorageCluster cluster;

  @BeforeEach
  void createCluster() throws Exception {
    cluster = new StorageCluster(folder);
  }

  @AfterEach
  void closeCluster() throws IOException {
    cluster.close();
  }

  LogWriter writeToThree(StorageCluster.Client client, long epoch) throws Exception {
    return writeToThree(client, LOG, epoch);
  }

  /**
   * Takes the log over, and waits until its open segment has three members that can vouch. A plain
   * takeover leaves out a node that the client has not heard yet, and nothing then waits for it.
   */
  LogWriter writeToThree(StorageCluster.Client client, String log, long epoch) throws Exception {
    Health health = client.store.health();
    StorageCluster.await(
        () -> health.choose(3).stream().filter(n -> health.of(n).isUp()).count() == 3);
    LogWriter writer = client.takeOver(log, epoch);
    StorageCluster.await(() -> allHaveTheMarker(client, log) && writer.copies() == 3);
    return writer;
  }

  /** Until then, the writer drops a member for a second of silence, as in a cold process. */
  private static boolean allHaveTheMarker(StorageCluster.Client client, String log) {
    Segment open = requireNonNull(client.store.manifests().known(log).open());
    Bookies bookies = client.store.own().bookies();
    return open.members().stream()
        .noneMatch(node -> bookies.read(node, open.ledger(), 0, 1).join().isEmpty());
  }

  /**
   * Takes the log over, once all nodes are fit.
   *
   * @param picked by their method in {@link Bookies} and its arguments, the requests that get this
   *     answer in place of the bookie's
   */
  LogWriter writerWhoseRequestsGive(
      CompletableFuture<?> answer,
      StorageCluster.Client client,
      ThreadLoop loop,
      BiPredicate<String, Object[]> picked)
      throws Exception {
    Fleet fleet = client.store.own();
    Health health = client.store.health();
    StorageCluster.await(
        () -> fleet.sites().stream().allMatch(site -> health.of(site.node()).isFit()));
    Bookies bookies =
        proxy(
            Bookies.class,
            (self, method, arguments) ->
                picked.test(method.getName(), arguments)
                    ? answer
                    : method.invoke(fleet.bookies(), arguments));
    Fleet faulty =
        proxy(
            Fleet.class,
            (self, method, arguments) ->
                method.getName().equals("bookies") ? bookies : method.invoke(fleet, arguments));
    return StorageCluster.takeOver(
        new LedgerLogStore(faulty, health, client.documents, cluster.settings, loop, () -> {}),
        LOG,
        1);
  }

  static <T> T proxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Waits until a reader is told that this entry was given up. */
  void awaitLoss(StorageCluster.Client client, long index) throws Exception {
    StorageCluster.await(
        () ->
            client
                .store
                .read(LOG, index, index + 1)
                .handle((read, failure) -> failure != null && LostEntries.in(failure) != null)
                .join());
  }

  /** Proves that this one node has all of it, by reading with the others cut off. */
  void checkHeldBy(String node, Written written) throws Exception {
    try (StorageCluster.Client reader = cluster.client()) {
      reader.links.forEach(
          (name, link) -> {
            if (!name.equals(node)) {
              link.reset(1);
            }
          });
      written.check(reader.store, 0);
    }
  }
}
