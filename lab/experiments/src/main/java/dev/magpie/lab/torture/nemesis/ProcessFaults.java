package dev.magpie.lab.torture.nemesis;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.protocol.ClusterStatus;
import java.io.IOException;
import java.util.List;

/** Crashes, pauses and wrong clocks, some of them aimed at exact moments. */
final class ProcessFaults {
  private static final long HOUR_MS = 3_600_000;

  private ProcessFaults() {}

  static void kill(Scene scene) throws IOException, InterruptedException {
    scene.beginLone("kill " + scene.victim().id());
    scene.victim().kill();
    scene.sleep(0, 9_000);
    scene.victim().start();
  }

  /** One after another, so that later ones die while they take over from earlier ones. */
  static void killSeveral(Scene scene) throws IOException, InterruptedException {
    List<LocalNode> victims = several(scene);
    scene.begin("kill " + Scene.namesOf(victims));
    for (LocalNode node : victims) {
      node.kill();
      scene.sleep(0, 1_500);
    }
    for (LocalNode node : victims) {
      scene.sleep(0, 3_000);
      node.start();
    }
  }

  /** Sometimes a second time, while the nodes recover from the first. */
  static void crash(Scene scene) throws IOException, InterruptedException {
    boolean twice = scene.random.nextBoolean();
    scene.begin(twice ? "crash all, twice" : "crash all");
    if (twice) {
      scene.cluster.kill();
      startAll(scene);
      scene.sleep(2_000, 6_000);
    }
    scene.cluster.kill();
    startAll(scene);
  }

  static void restart(Scene scene) throws IOException, InterruptedException {
    scene.beginLone("restart " + scene.victim().id());
    if (!scene.victim().stop()) {
      scene.notebook.broken(Promise.RESUMES, scene.victim().id() + " did not shut down");
    }
    scene.victim().start();
  }

  static void pause(Scene scene) throws IOException, InterruptedException {
    scene.beginLone("pause " + scene.victim().id());
    scene.victim().pause();
    scene.sleep(300, 10_000);
    scene.victim().resume();
  }

  static void pauseSeveral(Scene scene) throws IOException, InterruptedException {
    List<LocalNode> victims = several(scene);
    scene.begin("pause " + Scene.namesOf(victims));
    for (LocalNode node : victims) {
      node.pause();
      scene.sleep(0, 1_000);
    }
    for (LocalNode node : victims) {
      scene.sleep(0, 4_000);
      node.resume();
    }
  }

  /** The node gets a small share of the time, in slices that are too short to look like death. */
  static void slowNode(Scene scene) throws IOException, InterruptedException {
    int stillMs = scene.oneOf(100, 300, 700);
    scene.beginLone("slow " + scene.victim().id() + " (stalls of " + stillMs + " ms)");
    for (int elapsedMs = 0; elapsedMs < 12_000; elapsedMs += stillMs + stillMs / 4) {
      scene.victim().pause();
      Thread.sleep(stillMs);
      scene.victim().resume();
      Thread.sleep(stillMs / 4);
    }
  }

  /** The node answers every heartbeat, but may be too slow for its logs. */
  static void quota(Scene scene) throws IOException, InterruptedException {
    int percent = scene.oneOf(10, 20, 35, 50, 70);
    scene.beginLone("quota of " + percent + "% for " + scene.victim().id());
    scene.victim().throttle(percent / 100.0, System.currentTimeMillis() + 15_000);
  }

  /** One clock or two, which may be a majority of the voters, and may agree. */
  static void clock(Scene scene) throws IOException, InterruptedException {
    List<LocalNode> victims = scene.nodes().subList(0, scene.oneOf(1, 2));
    long hours = scene.oneOf(-5, -2, 2, 5);
    scene.beginLone("clock of %s %+d h".formatted(Scene.namesOf(victims), hours));
    for (LocalNode node : victims) {
      ClockedNode.setClock(node, hours * HOUR_MS);
    }
    scene.sleep(4_000, 7_000);
    for (LocalNode node : victims) {
      ClockedNode.setClock(node, 0);
    }
  }

  /** The node boots with a wrong clock: alone, or when nobody remembers the time. */
  static void clockAndCrash(Scene scene) throws IOException, InterruptedException {
    long hours = scene.oneOf(-5, -2, 2, 5);
    boolean all = scene.random.nextBoolean();
    scene.begin(
        "clock of %s %+d h, %s"
            .formatted(scene.victim().id(), hours, all ? "crash all" : "kill it"));
    ClockedNode.setClock(scene.victim(), hours * HOUR_MS);
    if (all) {
      scene.cluster.kill();
    }
    scene.victim().kill();
    startAll(scene);
    scene.awaitHealth();
    scene.sleep(2_000, 4_000);
    ClockedNode.setClock(scene.victim(), 0);
  }

  /** Kills a node at an exact moment, or freezes it there for so long that others replace it. */
  static void strike(Scene scene, Moment... moments) throws IOException, InterruptedException {
    Moment moment = scene.oneOf(moments);
    boolean kill = scene.random.nextInt(3) > 0;
    // Logs move after a fault, so the node may lose the work in which it was to be caught.
    for (int tries = 0; tries < 3; tries++) {
      scene.awaitHealth();
      ClusterStatus status = scene.status();
      String owner = status.groups().get(scene.random.nextInt(status.groups().size())).owner();
      LocalNode node =
          scene.cluster.node(String.valueOf(moment.isThePublishers() ? status.publisher() : owner));
      try (Debugger debugger = new Debugger(node)) {
        debugger.aimAt(moment);
        if (debugger.awaitAndFreeze(moment, 3 * scene.settings().layout().windowMs())) {
          scene.begin(
              (kill ? "kill " : "freeze ") + node.id() + " " + moment.text, Fact.Demand.CARRY_ON);
          if (kill) {
            node.kill();
          }
          scene.sleep(2_000, 5_000);
          node.start();
          return;
        }
      }
    }
    scene.notebook.cannotTell(Promise.RESUMES, "no node was caught " + moment.text);
  }

  /** The victim is paused, and a node that takes over from it dies with the log half recovered. */
  static void strikeTakeover(Scene scene) throws IOException, InterruptedException {
    scene.awaitHealth();
    LocalNode heir = scene.others().get(0);
    try (Debugger debugger = new Debugger(heir)) {
      debugger.aimAt(Moment.TAKEOVER);
      scene.begin("pause " + scene.victim().id());
      scene.victim().pause();
      if (debugger.awaitAndFreeze(Moment.TAKEOVER, 5_000)) {
        heir.kill();
        scene.end();
        scene.begin("kill " + heir.id() + " " + Moment.TAKEOVER.text);
      }
    }
    scene.sleep(0, 2_000);
    scene.victim().resume();
    scene.sleep(0, 3_000);
    heir.start();
  }

  /** The victim first. */
  static void startAll(Scene scene) throws IOException, InterruptedException {
    for (LocalNode node : scene.nodes()) {
      node.start();
      scene.sleep(0, 1_000);
    }
  }

  private static List<LocalNode> several(Scene scene) {
    return scene.nodes().subList(0, scene.random.nextInt(2, scene.nodes().size() + 1));
  }
}
