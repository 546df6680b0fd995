package dev.magpie.lab.torture.nemesis;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import dev.magpie.client.http.ResultFeed;
import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.lab.torture.record.Notebook;
import dev.magpie.lab.torture.record.Recorder;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** What one episode works with: the cluster, its own random numbers, and the record. */
final class Scene {
  private static final long RECOVERY_MS = 90_000;
  private static final int POLL_MS = 200;

  /** The cluster did not recover by itself, so the run cannot go on. */
  static final class Stuck extends IOException {
    private static final long serialVersionUID = 1;

    Stuck(String reason) {
      super(reason);
    }
  }

  private interface Check {
    Optional<String> ailment() throws IOException;
  }

  final LocalCluster cluster;

  /** One for each node if the run has faults that need them, or else none. */
  final List<FaultyDisk> faultyDisks;

  final Recorder recorder;
  final SplittableRandom random;
  final Notebook notebook;
  final Network network = new Network();
  private final List<LocalNode> shuffled;
  private long beganMs;
  private String what = "";
  private Fact.Demand demand = Fact.Demand.NOTHING;

  Scene(
      LocalCluster cluster,
      List<FaultyDisk> faultyDisks,
      Recorder recorder,
      SplittableRandom random,
      Notebook notebook) {
    this.cluster = cluster;
    this.faultyDisks = faultyDisks;
    this.recorder = recorder;
    this.random = random;
    this.notebook = notebook;
    shuffled = new ArrayList<>(cluster.nodes());
    Collections.shuffle(shuffled, new Random(random.nextLong()));
  }

  /** The nodes, in this episode's own order. */
  List<LocalNode> nodes() {
    return List.copyOf(shuffled);
  }

  LocalNode victim() {
    return shuffled.get(0);
  }

  List<LocalNode> others() {
    return nodes().subList(1, shuffled.size());
  }

  ClusterStatus status() throws IOException, InterruptedException {
    return new ClusterApi(cluster.urls()).read(NodeApi::status);
  }

  ClusterSettings settings() {
    return victim().config().settings();
  }

  static String namesOf(List<LocalNode> nodes) {
    return nodes.stream().map(LocalNode::id).sorted().collect(Collectors.joining("+"));
  }

  @SafeVarargs
  final <T> T oneOf(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  void sleep(int leastMs, int mostMs) throws InterruptedException {
    Thread.sleep(random.nextInt(leastMs, mostMs + 1));
  }

  void begin(String fault) {
    begin(fault, Fact.Demand.NOTHING);
  }

  void begin(String fault, Fact.Demand meanwhile) {
    notebook.say("FAULT: " + fault + " (at " + Instant.ofEpochMilli(notebook.nowMs()) + ")");
    beganMs = notebook.nowMs();
    what = fault;
    demand = meanwhile;
  }

  /** Begins a fault of one node or link, which a cluster that was well must ride out. */
  void beginLone(String fault) throws IOException, InterruptedException {
    awaitHealth();
    begin(fault, Fact.Demand.CARRY_ON);
  }

  void end() {
    if (!what.isEmpty()) {
      notebook.write(new Fact.Fault(beganMs, notebook.nowMs(), what, demand));
      what = "";
    }
  }

  /**
   * Waits until every node is ready, waits for nothing, and holds all the copies that it should.
   */
  void awaitHealth() throws IOException, InterruptedException {
    awaitEndOf(this::ailment);
  }

  /** Waits until these nodes are ready and vote, and have a result from after this call. */
  void awaitServiceBy(List<LocalNode> nodes) throws IOException, InterruptedException {
    long window = settings().layout().windowOf(notebook.nowMs());
    awaitEndOf(() -> nodes.stream().flatMap(node -> obstacle(node, window).stream()).findFirst());
  }

  private static Optional<String> obstacle(LocalNode node, long window) {
    try {
      ClusterStatus status = new NodeApi(node.url(), 3_000).status();
      Long latest = status.latestWindow();
      boolean serves =
          status.ready()
              && latest != null
              && latest > window
              && status.waitingFor().stream().noneMatch(reason -> reason.contains("voter "));
      return serves
          ? Optional.empty()
          : Optional.of(node.id() + " waits for " + status.waitingFor());
    } catch (IOException | Refusal e) {
      return Optional.of(node.id() + ": " + e.getMessage());
    }
  }

  private void awaitEndOf(Check check) throws IOException, InterruptedException {
    long startMs = notebook.nowMs();
    for (Optional<String> ailment = check.ailment();
        ailment.isPresent();
        ailment = check.ailment()) {
      Thread.sleep(POLL_MS);
      if (notebook.nowMs() - startMs > RECOVERY_MS) {
        throw new Stuck("no recovery in " + RECOVERY_MS / 1000 + " s: " + ailment.get());
      }
    }
  }

  /** The results by which a fault is judged must be out before the next fault can delay them. */
  void awaitResults() throws IOException, InterruptedException {
    if (demand == Fact.Demand.CARRY_ON) {
      long ended = settings().layout().windowOf(notebook.nowMs()) - 1;
      try (ResultFeed feed = ResultFeed.from(cluster.urls(), ended)) {
        if (feed.next(RECOVERY_MS).isEmpty()) {
          throw new Stuck("window " + ended + " was not published: " + status().waitingFor());
        }
      }
    }
  }

  /** Waits until every group deletes old events, so that the faults meet that too. */
  void awaitTrimming() throws InterruptedException {
    Thread.sleep(settings().retentionMs());
    for (long endMs = notebook.nowMs() + RECOVERY_MS; !recorder.review(); Thread.sleep(2_000)) {
      if (notebook.nowMs() > endMs) {
        notebook.broken(Promise.RESUMES, "events outlive their retention");
        return;
      }
    }
  }

  private Optional<String> ailment() throws IOException {
    for (LocalNode node : cluster.nodes()) {
      if (!node.isRunning()) {
        throw new Stuck(node.id() + " ended by itself: " + node.logTail(3));
      }
    }
    for (LocalNode node : cluster.nodes()) {
      try {
        ClusterStatus status = new NodeApi(node.url(), 3_000).status();
        if (!status.ready() || !status.waitingFor().isEmpty()) {
          return Optional.of(node.id() + " waits for " + status.waitingFor());
        }
        for (ClusterStatus.Node member : status.nodes()) {
          if (!member.up() || member.shortSegments() > 0) {
            return Optional.of(node.id() + " sees " + member);
          }
        }
        if (status.lagMs() > settings().graceMs() + 1_000) {
          return Optional.of("results lag by " + status.lagMs() + " ms");
        }
      } catch (IOException | Refusal e) {
        return Optional.of(node.id() + ": " + e.getMessage());
      }
    }
    return Optional.empty();
  }
}
