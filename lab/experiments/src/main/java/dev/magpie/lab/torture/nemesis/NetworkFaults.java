package dev.magpie.lab.torture.nemesis;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.server.config.Endpoint;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Partitions and bad links. Unless it says otherwise, clients still reach every node. */
final class NetworkFaults {
  private NetworkFaults() {}

  static void isolate(Scene scene) throws IOException, InterruptedException {
    boolean fromClients = scene.random.nextBoolean();
    scene.beginLone("cut off " + scene.victim().id() + (fromClients ? ", from clients too" : ""));
    scene
        .network
        .cutBothWays(victim(scene), fromClients ? everyoneElse(scene) : others(scene))
        .apply();
    scene.sleep(1_000, 10_000);
  }

  /**
   * After a lone fault the schedule waits for its results. Here all nodes die without that wait,
   * while the publisher's logs change hands and a result may be held up.
   */
  static void isolateAndCrash(Scene scene) throws IOException, InterruptedException {
    scene.awaitHealth();
    LocalNode publisher = scene.cluster.node(String.valueOf(scene.status().publisher()));
    List<LocalNode> rest = scene.nodes().stream().filter(node -> !node.equals(publisher)).toList();
    scene.begin("cut off " + publisher.id() + ", then crash all");
    scene.network.cutBothWays(hostsOf(List.of(publisher)), hostsOf(rest)).apply();
    scene.sleep(500, 3_000);
    scene.network.heal();
    scene.sleep(0, 500);
    scene.cluster.kill();
    ProcessFaults.startAll(scene);
  }

  /** Each direction of each link fails or not by a toss, and then by another. */
  static void split(Scene scene) throws IOException, InterruptedException {
    scene.begin("cut random links");
    for (int round = 0; round < 2; round++) {
      scene.network.heal();
      for (String from : hostsOf(scene.nodes())) {
        for (String to : hostsOf(scene.nodes())) {
          if (scene.random.nextInt(3) == 0) {
            scene.network.cut(List.of(from), List.of(to));
          }
        }
      }
      scene.network.apply();
      scene.sleep(2_000, 7_000);
    }
  }

  static void oneWay(Scene scene) throws IOException, InterruptedException {
    if (scene.random.nextBoolean()) {
      scene.beginLone(scene.victim().id() + " hears no node");
      scene.network.cut(others(scene), victim(scene)).apply();
    } else {
      scene.beginLone("no node hears " + scene.victim().id());
      scene.network.cut(victim(scene), others(scene)).apply();
    }
    scene.sleep(8_000, 12_000);
  }

  static void oneLink(Scene scene) throws IOException, InterruptedException {
    List<LocalNode> ends = scene.nodes().subList(0, 2);
    scene.beginLone("cut the link " + Scene.namesOf(ends));
    scene.network.cutBothWays(victim(scene), hostsOf(ends.subList(1, 2))).apply();
    scene.sleep(10_000, 16_000);
  }

  static void flap(Scene scene) throws IOException, InterruptedException {
    scene.beginLone("flapping link of " + scene.victim().id());
    for (int i = 0; i < 6; i++) {
      scene.network.cutBothWays(victim(scene), everyoneElse(scene)).apply();
      scene.sleep(300, 1_500);
      scene.network.heal();
      scene.sleep(300, 1_500);
    }
  }

  static void lossy(Scene scene) throws IOException, InterruptedException {
    int percent = scene.oneOf(3, 10, 30);
    scene.beginLone(scene.victim().id() + " loses " + percent + "% of packets");
    scene
        .network
        .lose(percent, victim(scene), everyoneElse(scene))
        .lose(percent, everyoneElse(scene), victim(scene))
        .apply();
    scene.sleep(10_000, 14_000);
  }

  static void slow(Scene scene) throws IOException, InterruptedException {
    int megabits = scene.oneOf(1, 4, 16);
    scene.beginLone("slow link of " + scene.victim().id() + " (" + megabits + " Mbit/s)");
    scene.network.throttle(scene.victim().id(), 1000 * megabits, scene.oneOf(50, 300));
    scene.sleep(10_000, 14_000);
  }

  /**
   * A dead node's shards are soon taken over, so that alone leaves none unreachable. But without
   * the voters nobody can take over, while the publisher can still write.
   */
  static void unreachableShards(Scene scene) throws IOException, InterruptedException {
    scene.awaitHealth();
    // Rebalancing must be over, or the roles would change between the choice and the blow.
    Thread.sleep(2 * scene.settings().layout().windowMs());
    ClusterStatus status = scene.status();
    LocalNode owner =
        scene.nodes().stream()
            .filter(node -> !node.id().equals(status.publisher()))
            .max(
                Comparator.comparing(
                    node ->
                        status.groups().stream()
                            .filter(group -> node.id().equals(group.owner()))
                            .count()))
            .orElseThrow();
    for (Endpoint voter : owner.config().voters()) {
      scene.network.closePort(voter.host(), voter.ports().quorum());
      scene.network.closePort(voter.host(), voter.ports().election());
    }
    scene.network.apply();
    owner.kill();
    scene.begin("no quorum, kill " + owner.id(), Fact.Demand.ADMIT_GAPS);
    long deadlineMs = Math.min(scene.settings().partialAfterMs(), 8_000);
    Thread.sleep(deadlineMs + 2 * scene.settings().layout().windowMs() + 3_500);
    owner.start();
  }

  private static List<String> victim(Scene scene) {
    return hostsOf(List.of(scene.victim()));
  }

  private static List<String> others(Scene scene) {
    return hostsOf(scene.others());
  }

  private static List<String> everyoneElse(Scene scene) {
    return Stream.concat(others(scene).stream(), Stream.of(Sandbox.CLIENTS)).toList();
  }

  private static List<String> hostsOf(List<LocalNode> nodes) {
    return nodes.stream().map(node -> node.url().getHost()).toList();
  }
}
