package dev.magpie.server.engine.metadata;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.Release;
import dev.magpie.protocol.Version;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Documents.Document;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.NoAnswer;
import dev.magpie.server.contracts.runtime.Peers;
import java.io.IOException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a data folder and a cluster of format 8, 9 or 10 into format 11, which reads all that they
 * stored. This release cannot run in those formats, so each step first waits for the earlier
 * release's nodes to stop.
 *
 * <p>Peers refuse the requests of a node of 0.3.0 to 0.5.0 that is left over. Storage nodes and
 * voters refuse the writes of 0.3.0, and the others exit when they see the new definition, which
 * they must read for each session with the voters. A node of 0.6.0 goes on in format 11.
 */
public final class FullStopUpgrade {
  private static final Logger LOG = LoggerFactory.getLogger(FullStopUpgrade.class);
  private static final int OLDEST = 8;
  private static final int TO = 11;
  private static final String ANSWER_OF_OLD_NODE = "speaks only format ";
  private static final long ASK_MS = 1000;
  private static final long LOOK_MS = 250;

  @Peers.Named("upgrade.release")
  record ReleaseQuery() implements Peers.Request<Release> {}

  /** What runs at a voter's address. */
  private enum Found {
    OLD_RELEASE,
    NEW_RELEASE,
    NOTHING
  }

  private final Peers peers;
  private String obstacle = "";

  public FullStopUpgrade(Peers peers) {
    this.peers = peers;
    peers.serve(ReleaseQuery.class, query -> completedFuture(Version.RELEASE));
  }

  public static boolean appliesTo(int format) {
    return format >= OLDEST && format < TO && Version.RELEASE.knows(TO);
  }

  /**
   * Throws if the cluster would refuse a node without a vote for its fixed settings. Its folder
   * does not hold those, so this waits until the voters serve.
   */
  public static void checkSettingsOfNonVoter(NodeConfig config, List<Endpoint> seated)
      throws JoinRefused, InterruptedException {
    Map<String, Endpoint> voters = votersOf(config, seated);
    if (!config.has(Role.VOTER) && !voters.containsKey(config.id())) {
      LOG.info("The upgrade waits for the voters to serve. This node's data is still untouched");
      Metadata.checkSettingsAt(List.copyOf(voters.values()), config);
    }
  }

  /**
   * Marks a folder of format 8 to 10 as one of 11, which 0.5.0 and all before it refuse. Call it
   * with the folder locked, before anything else in it is written. While it waits, the node can
   * still go back.
   *
   * <p>Silence shows nothing. A voter counts as it was last found, and those that were never found
   * must be too few for a quorum.
   *
   * @param seated the voters as the folder knows them
   */
  public void raiseFolder(NodeConfig config, List<Endpoint> seated)
      throws IOException, InterruptedException {
    Identity old = Identity.of(config.dataDir()).orElse(null);
    if (old == null || !appliesTo(old.format())) {
      return;
    }
    Map<String, Endpoint> voters = votersOf(config, seated);
    Map<String, Found> found = new HashMap<>();
    while (true) {
      found.putAll(lookAt(voters.values()));
      List<String> running =
          voters.keySet().stream().filter(id -> found.get(id) == Found.OLD_RELEASE).toList();
      List<String> silent =
          seated.stream().map(Endpoint::id).filter(id -> !found.containsKey(id)).toList();
      // The folder may have missed handovers, which only the configuration then knows.
      if (running.isEmpty()
          && (silent.size() <= seated.size() / 2 || mostAreUpgraded(config.voters(), found))) {
        break;
      }
      waitFor(
          (running.isEmpty()
                  ? silent + " to answer, since they may still run an earlier release"
                  : running + " to stop running an earlier release")
              + ". This node's data is still untouched");
    }
    new Identity(old.clusterId(), old.nodeId(), TO).writeTo(Identity.fileIn(config.dataDir()));
    LOG.info("{} is now in format {}", config.dataDir(), TO);
  }

  /**
   * Returns the definition once it is of format 11 or later. Any node may be the one to raise it.
   */
  ClusterDefinition raiseCluster(
      Store store, ClusterDefinition known, Supplier<List<Endpoint>> voters)
      throws JoinRefused, ExecutionException, InterruptedException {
    ClusterDefinition definition = known;
    while (appliesTo(definition.format())) {
      // A node of this release announces itself only afterwards, so these are all old.
      List<String> present = store.children(StoredDirectory.PRESENT).get();
      Document stored = store.readLatest(Metadata.DEFINITION).get();
      definition = ClusterDefinition.read(stored.bytes());
      if (!appliesTo(definition.format())) {
        break;
      }
      List<Endpoint> all = voters.get();
      if (!present.isEmpty()) {
        waitFor(
            present.stream().sorted().toList()
                + " to stop running an earlier release, or to time out");
      } else if (!mostAreUpgraded(all, lookAt(all))) {
        waitFor("most voters to be upgraded");
      } else if (store
          .write(Metadata.DEFINITION, ClusterDefinition.inFormat(TO, stored), stored.version())
          .get()) {
        LOG.info("The cluster is now in format {}", TO);
      }
    }
    return definition;
  }

  private static Map<String, Endpoint> votersOf(NodeConfig config, List<Endpoint> seated) {
    // In a copy of the cluster, only the configuration has the copy's addresses.
    Map<String, Endpoint> voters = new TreeMap<>();
    Stream.concat(seated.stream(), config.voters().stream())
        .forEach(voter -> voters.put(voter.id(), voter));
    return voters;
  }

  private static boolean mostAreUpgraded(List<Endpoint> voters, Map<String, Found> found) {
    return voters.stream().filter(voter -> found.get(voter.id()) == Found.NEW_RELEASE).count()
        > voters.size() / 2;
  }

  /** By id, without those that are silent. */
  private Map<String, Found> lookAt(Collection<Endpoint> voters) {
    Map<String, Found> found = new ConcurrentHashMap<>();
    Futures.all(
            voters.stream()
                .map(
                    voter ->
                        peers
                            .ask(voter.peerAddress(), new ReleaseQuery(), ASK_MS)
                            .handle(FullStopUpgrade::meaningOf)
                            .thenAccept(it -> it.ifPresent(what -> found.put(voter.id(), what))))
                .toList())
        .join();
    return found;
  }

  private static Optional<Found> meaningOf(@Nullable Release release, Throwable failure) {
    if (release != null) {
      // 0.6.0 answers in format 11 even while its cluster is in format 10.
      return Optional.of(release.oldestFormat() < TO ? Found.OLD_RELEASE : Found.NEW_RELEASE);
    }
    if (String.valueOf(failure.getMessage()).contains(ANSWER_OF_OLD_NODE)) {
      return Optional.of(Found.OLD_RELEASE);
    }
    return Loop.cause(failure) instanceof NoAnswer none && none.portClosed()
        ? Optional.of(Found.NOTHING)
        : Optional.empty();
  }

  private void waitFor(String what) throws InterruptedException {
    if (!what.equals(obstacle)) {
      obstacle = what;
      LOG.warn("The upgrade needs one stop of all nodes, and waits for {}", what);
    }
    Thread.sleep(LOOK_MS);
  }
}
