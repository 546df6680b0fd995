package dev.magpie.server.engine.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Release;
import dev.magpie.protocol.Version;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.runtime.Peers;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a data folder and a cluster of Magpie 0.3.0 into format 9, which reads all that it stored.
 * That release cannot run beside this one, so each step first waits for its nodes to stop.
 *
 * <p>The waits only spare the operator a mistake. A node of 0.3.0 that they miss can do no harm:
 * peers refuse its requests, storage nodes its keys, and voters its writes.
 */
public final class UpgradeFromFormat8 {
  private static final Logger LOG = LoggerFactory.getLogger(UpgradeFromFormat8.class);
  private static final int FROM = 8;
  private static final int TO = 9;
  private static final String ANSWER_OF_OLD_NODE = "speaks only format " + FROM;
  private static final long ASK_MS = 1000;
  private static final long LOOK_MS = 250;

  @Peers.Named("upgrade.release")
  record ReleaseQuery() implements Peers.Request<Release> {}

  private final Peers peers;
  private String obstacle = "";

  public UpgradeFromFormat8(Peers peers) {
    this.peers = peers;
    peers.serve(ReleaseQuery.class, query -> completedFuture(Version.RELEASE));
  }

  static boolean appliesTo(int format) {
    return format == FROM && Version.RELEASE.knows(TO);
  }

  /**
   * Marks a folder of format 8 as one of 9, which 0.3.0 refuses. Call it with the folder locked,
   * before anything else in it is written. While it waits, the node can still go back.
   */
  public void raiseFolder(NodeConfig config) throws IOException, InterruptedException {
    Identity old = Identity.of(config.dataDir()).orElse(null);
    if (old == null || !appliesTo(old.format())) {
      return;
    }
    while (true) {
      List<String> running = answering(config.voters(), UpgradeFromFormat8::isOfAnOldNode);
      if (running.isEmpty()) {
        break;
      }
      waitFor(running + " to stop running Magpie 0.3.0. This node's data is still untouched");
    }
    new Identity(old.clusterId(), old.nodeId(), TO).writeTo(Identity.fileIn(config.dataDir()));
    LOG.info("{} is now in format {}", config.dataDir(), TO);
  }

  /**
   * Returns the definition once it is no longer of format 8. Any node may be the one to raise it.
   */
  ClusterDefinition raiseCluster(
      Store store, ClusterDefinition known, Supplier<List<Endpoint>> voters)
      throws JoinRefused, ExecutionException, InterruptedException {
    ClusterDefinition definition = known;
    while (appliesTo(definition.format())) {
      // A node of format 9 announces itself only afterwards, so these are all old.
      List<String> present = store.children(StoredDirectory.PRESENT).get();
      Document stored = store.readLatest(Metadata.DEFINITION).get();
      definition = ClusterDefinition.read(stored.bytes());
      if (!appliesTo(definition.format())) {
        break;
      }
      List<Endpoint> all = voters.get();
      if (!present.isEmpty()) {
        waitFor(
            present.stream().sorted().toList() + " to stop running Magpie 0.3.0, or to time out");
      } else if (answering(all, Objects::isNull).size() <= all.size() / 2) {
        waitFor("most voters to be upgraded");
      } else if (store
          .write(Metadata.DEFINITION, ClusterDefinition.inFormat(TO, stored), stored.version())
          .get()) {
        LOG.info("The cluster is now in format {}", TO);
      }
    }
    return definition;
  }

  private static boolean isOfAnOldNode(@Nullable Throwable failure) {
    return failure != null && String.valueOf(failure.getMessage()).contains(ANSWER_OF_OLD_NODE);
  }

  /** {@code outcome} is given the request's failure, or null if it was answered. */
  private List<String> answering(List<Endpoint> nodes, Predicate<@Nullable Throwable> outcome) {
    List<CompletableFuture<@Nullable String>> asked =
        nodes.stream()
            .map(
                node ->
                    peers
                        .ask(node.peerAddress(), new ReleaseQuery(), ASK_MS)
                        .<@Nullable String>handle(
                            (release, failure) -> outcome.test(failure) ? node.id() : null))
            .toList();
    return asked.stream().map(CompletableFuture::join).filter(Objects::nonNull).toList();
  }

  private void waitFor(String what) throws InterruptedException {
    if (!what.equals(obstacle)) {
      obstacle = what;
      LOG.warn("The upgrade needs one stop of all nodes, and waits for {}", what);
    }
    Thread.sleep(LOOK_MS);
  }
}
