package dev.magpie.server.cluster.voter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.runtime.Peers;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The other voters, as one voter hears them. */
final class Witnesses {
  static final long ASK_MS = 2000;
  private static final long FIRST_PAUSE_MS = 5;
  private static final long MAX_PAUSE_MS = 100;

  private final Peers peers;
  private final List<Endpoint> others;
  private final @Nullable String clusterId;
  private final Roster roster;
  private final AtomicLong highestEpoch = new AtomicLong();

  Witnesses(NodeConfig config, Peers peers, @Nullable String clusterId, Roster roster) {
    this.peers = peers;
    this.roster = roster;
    this.others = config.voters().stream().filter(voter -> !voter.equals(config.self())).toList();
    this.clusterId = clusterId;
  }

  Roster roster() {
    return roster;
  }

  int quorum() {
    return (others.size() + 1) / 2 + 1;
  }

  boolean none() {
    return others.isEmpty();
  }

  /** Notes that a voter has accepted this epoch, and returns the highest of any so far. */
  long highestEpoch(long accepted) {
    return highestEpoch.accumulateAndGet(accepted, Math::max);
  }

  /** The ids of those that are not among these. */
  String missingFrom(Map<String, Standing> heard) {
    return others.stream()
        .map(Endpoint::id)
        .filter(id -> !heard.containsKey(id))
        .collect(Collectors.joining(", "));
  }

  /**
   * Keeps asking until the answers are enough or the time is up, and returns the last of each
   * voter, by id. All were given during this call, by voters of our cluster with an open database.
   * Each had learnt our roster first, and we theirs. A silent voter delays nothing.
   */
  Map<String, Standing> hear(long limitMs, Predicate<Map<String, Standing>> enough)
      throws InterruptedException {
    long start = System.nanoTime();
    Map<String, Standing> heard = new ConcurrentHashMap<>();
    Map<Endpoint, CompletableFuture<Void>> asking = new HashMap<>();
    Semaphore news = new Semaphore(0);
    while (true) {
      Map<String, Standing> answers = Map.copyOf(heard);
      long elapsedMs = (System.nanoTime() - start) / 1_000_000;
      if (enough.test(answers) || elapsedMs >= limitMs) {
        return answers;
      }
      for (Endpoint voter : others) {
        asking.compute(
            voter, (key, last) -> last == null || last.isDone() ? ask(voter, heard, news) : last);
      }
      news.tryAcquire(Math.min(FIRST_PAUSE_MS + elapsedMs / 8, MAX_PAUSE_MS), MILLISECONDS);
    }
  }

  /** Takes in the roster of a voter, unless it is of another cluster. */
  CompletableFuture<Void> learn(@Nullable String itsClusterId, List<Run> runs) {
    return roster.learn(isStranger(itsClusterId) ? List.of() : runs);
  }

  private CompletableFuture<Void> ask(Endpoint voter, Map<String, Standing> heard, Semaphore news) {
    return peers
        .ask(voter.peerAddress(), new Standing.Ask(clusterId, roster.runs(), false), ASK_MS)
        .thenCompose(
            standing -> learn(standing.clusterId(), standing.roster()).thenApply(done -> standing))
        .thenAccept(
            standing -> {
              if (standing.loaded() && !isStranger(standing.clusterId())) {
                highestEpoch(standing.acceptedEpoch());
                if (!Objects.equals(heard.put(voter.id(), standing), standing)) {
                  news.release();
                }
              }
            });
  }

  private boolean isStranger(@Nullable String otherId) {
    return clusterId != null && otherId != null && !clusterId.equals(otherId);
  }
}
