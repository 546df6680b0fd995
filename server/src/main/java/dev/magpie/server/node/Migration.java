package dev.magpie.server.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.server.Context;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.engine.metadata.JoinRefused;
import dev.magpie.server.engine.metadata.Metadata;
import dev.magpie.server.engine.metadata.MetadataMigration;
import dev.magpie.server.engine.metadata.voter.SeatKeeper;
import dev.magpie.server.engine.net.NettyPeers;
import dev.magpie.server.engine.storage.fleet.BookieConnections.Gate;
import dev.magpie.server.node.migrate.LogMigration;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's part in {@code magpie migrate}. It runs its voter and its storage, and takes no
 * events. The voter in the first seat does the copying, and the others wait for the definition to
 * say that it is done. Each compares the copy with its source, since it may be an earlier one.
 */
final class Migration {
  /** Only a node that runs the migration answers. Each side names all that it knows to be done. */
  @Peers.Named("migration.how-far")
  record HowFar(List<String> finished) implements Peers.Request<Progress> {}

  record Progress(List<String> finished) {}

  private static final Logger LOG = LoggerFactory.getLogger(Migration.class);
  private static final long POLL_MS = 250;
  private static final long ASK_MS = 2000;

  private final NodeConfig config;
  private final NettyPeers peers;
  private final SeatKeeper seatKeeper;
  private final Consumer<String> status;
  // The ids of the nodes that are known to be done.
  private final Set<String> finished = ConcurrentHashMap.newKeySet();
  private String awaited = "";

  Migration(NodeConfig config, NettyPeers peers, SeatKeeper seatKeeper, Consumer<String> status) {
    this.config = config;
    this.peers = peers;
    this.seatKeeper = seatKeeper;
    this.status = status;
    peers.serve(
        HowFar.class,
        asked -> {
          finished.addAll(asked.finished());
          return completedFuture(new Progress(List.copyOf(finished)));
        });
  }

  void run(@Nullable String zookeeper, @Nullable String bookkeeper)
      throws JoinRefused, IOException, InterruptedException, ExecutionException {
    waitFor(
        "the voters, which must all run `magpie migrate`. If one has said that it is done, stop this and start the nodes");
    try (MetadataMigration store = new MetadataMigration(config, seatKeeper::servers)) {
      if (!store.hasCluster() && zookeeper == null) {
        throw new IllegalArgumentException(
            "the voters hold no cluster; name the ZooKeeper that does with --zookeeper");
      }
      if (zookeeper != null && isCopier()) {
        waitFor("the metadata to be copied");
        store.copyFrom(zookeeper);
      }
      while (!store.hasCluster()) {
        pauseFor(copier() + " to copy the metadata");
      }
      store.requireCopyOf(zookeeper);
      store.claimFolder();
      if (!store.namesBookKeeper()) {
        finish(store);
      } else if (bookkeeper == null) {
        throw new IllegalArgumentException(
            "the cluster's logs are in an external BookKeeper; name it with --bookkeeper");
      } else {
        moveLogs(store, zookeeper, bookkeeper);
      }
    }
  }

  private void moveLogs(MetadataMigration store, @Nullable String zookeeper, String bookkeeper)
      throws JoinRefused, IOException, InterruptedException, ExecutionException {
    try (Metadata member =
        Metadata.joinToMigrate(config, peers, seatKeeper::servers, seatKeeper.seating()::seats)) {
      peers.belongTo(member.clusterId());
      peers.speak(member::format);
      seatKeeper.joined(member);
      while (seatKeeper.hasAnotherHistory()) {
        pauseFor("an operator, since its voter has another history");
      }
      try (Storage storage = Storage.open(config, member, Storage.folderOf(config), Gate.OPEN)) {
        if (isCopier()) {
          waitFor("the logs to be copied");
          List<String> logs = Context.allLogsOf(config.settings().layout());
          LogMigration.run(bookkeeper, member.clusterId(), logs, storage.logs());
          store.requireCopyOf(zookeeper);
          store.forgetBookKeeper();
        }
        while (store.namesBookKeeper()) {
          pauseFor(copier() + " to copy the logs");
        }
        finish(store);
      }
    }
  }

  /**
   * The others need the voters to learn that all is done, so none leaves before they have. A silent
   * node that has a part may have been interrupted, and its next run needs the voters too.
   */
  private void finish(MetadataMigration store) throws JoinRefused, InterruptedException {
    Map<String, String> addresses = new TreeMap<>();
    Set<String> taking = new TreeSet<>();
    for (Member member : store.members()) {
      addresses.put(member.id(), member.peerAddress());
      if (member.has(Role.STORAGE)) {
        taking.add(member.id());
      }
    }
    for (Endpoint voter : seatKeeper.seating().holders()) {
      addresses.put(voter.id(), voter.peerAddress());
      taking.add(voter.id());
    }
    boolean votes = seatKeeper.seating().isVoter(config.id());
    finished.add(config.id());
    while (true) {
      Set<String> busy = new ConcurrentSkipListSet<>(votes ? taking : Set.of());
      Futures.all(
              addresses.entrySet().stream()
                  .map(node -> ask(node.getKey(), node.getValue(), busy))
                  .toList())
          .join();
      busy.removeAll(finished);
      if (busy.isEmpty()) {
        return;
      }
      pauseFor(
          String.join(", ", busy)
              + " to learn that all is copied. Run `magpie migrate` there again if it has stopped");
    }
  }

  private CompletableFuture<?> ask(String node, String address, Set<String> busy) {
    return peers
        .ask(address, new HowFar(List.copyOf(finished)), ASK_MS)
        .thenAccept(
            its -> {
              busy.add(node);
              finished.addAll(its.finished());
            })
        .handle((answered, silence) -> true);
  }

  private String copier() {
    return seatKeeper.seating().holders().get(0).id();
  }

  private boolean isCopier() {
    return copier().equals(config.id());
  }

  private void pauseFor(String what) throws InterruptedException {
    waitFor(what);
    Thread.sleep(POLL_MS);
  }

  private void waitFor(String what) {
    if (!what.equals(awaited)) {
      LOG.info("Waiting for {}", what);
      status.accept(what);
      awaited = what;
    }
  }
}
