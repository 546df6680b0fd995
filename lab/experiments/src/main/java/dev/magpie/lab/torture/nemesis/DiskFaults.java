package dev.magpie.lab.torture.nemesis;

import dev.magpie.lab.local.LocalNode;
import java.io.IOException;
import java.util.List;

/** Bad disks. One machine at a time may have one, so each episode begins and ends in health. */
final class DiskFaults {
  private DiskFaults() {}

  static void wipe(Scene scene) throws IOException, InterruptedException {
    scene.beginLone("wipe " + scene.victim().id());
    scene.victim().kill();
    scene.victim().wipe();
    scene.sleep(0, 2_000);
    scene.victim().start();
    awaitRepair(scene);
  }

  static void rollBack(Scene scene) throws IOException, InterruptedException {
    backUp(scene);
    scene.beginLone("old disk in " + scene.victim().id());
    scene.victim().kill();
    Disks.restore(scene.victim());
    scene.victim().start();
    awaitRepair(scene);
  }

  /**
   * While one node is away, writes reach only the victim and the rest. Then the victim forgets them
   * and the rest go silent. Two nodes are left that have never heard of those writes.
   */
  static void rollBackBesideLaggard(Scene scene) throws IOException, InterruptedException {
    backUp(scene);
    LocalNode laggard = scene.others().get(0);
    List<LocalNode> witnesses = scene.others().subList(1, scene.others().size());
    scene.begin(
        "old disk in %s, %s lags, the rest pause".formatted(scene.victim().id(), laggard.id()));
    boolean kill = scene.random.nextBoolean();
    if (kill) {
      laggard.kill();
    }
    laggard.pause();
    scene.sleep(1_000, 4_000);
    for (LocalNode node : witnesses) {
      node.pause();
    }
    scene.victim().kill();
    Disks.restore(scene.victim());
    scene.victim().start();
    laggard.start();
    laggard.resume();
    scene.sleep(7_000, 10_000);
    for (LocalNode node : witnesses) {
      node.resume();
    }
    awaitRepair(scene);
  }

  static void crashAndRollBack(Scene scene) throws IOException, InterruptedException {
    backUp(scene);
    scene.begin("crash all, old disk in " + scene.victim().id());
    scene.others().get(0).kill();
    scene.sleep(0, 2_000);
    scene.cluster.kill();
    Disks.restore(scene.victim());
    scene.victim().start();
    scene.others().get(0).start();
    scene.sleep(0, 6_000);
    ProcessFaults.startAll(scene);
    awaitRepair(scene);
  }

  /**
   * With four copies, the logs are then taken over on the word of three members, of which one lies.
   */
  static void crashAndRollBackBesideAbsentee(Scene scene) throws IOException, InterruptedException {
    backUp(scene);
    LocalNode absentee = scene.others().get(0);
    scene.begin(
        "crash all, old disk in %s, %s stays away".formatted(scene.victim().id(), absentee.id()));
    scene.sleep(500, 2_000);
    scene.cluster.kill();
    Disks.restore(scene.victim());
    scene.victim().start();
    for (LocalNode node : scene.others().subList(1, scene.others().size())) {
      node.start();
    }
    scene.sleep(20_000, 21_000);
    ProcessFaults.startAll(scene);
    awaitRepair(scene);
  }

  /** A running node may not notice for long, so it is restarted too, which checks its disk. */
  static void corrupt(Scene scene) throws IOException, InterruptedException {
    boolean running = scene.random.nextBoolean();
    LocalNode node = scene.victim();
    scene.beginLone("corrupt " + node.id() + (running ? " as it runs" : ""));
    if (!running) {
      node.kill();
    }
    node.pauseAndWait();
    scene.notebook.say(String.join("; ", Disks.damage(node, scene.random)));
    node.resume();
    if (running) {
      scene.sleep(3_000, 6_000);
      node.kill();
    }
    node.start();
    awaitRepair(scene);
  }

  static void fill(Scene scene) throws IOException, InterruptedException {
    boolean restart = scene.random.nextInt(3) == 0;
    scene.beginLone("full disk in " + scene.victim().id() + (restart ? ", kill it" : ""));
    for (int i = 0; i < 20; i++) {
      Disks.fill(scene.victim());
      Thread.sleep(500);
      if (restart && i == 5) {
        scene.victim().kill();
        scene.victim().start();
      }
    }
    Disks.free(scene.victim());
    awaitRepair(scene);
  }

  static void slow(Scene scene) throws IOException, InterruptedException {
    int delayMs = scene.oneOf(100, 700, 4_000);
    scene.beginLone("slow disk in " + scene.victim().id() + " (" + delayMs + " ms)");
    try (Debugger debugger = new Debugger(scene.victim())) {
      debugger.delayEachSync(delayMs, 12_000);
    }
  }

  /** A backup from an earlier episode may serve again, which makes it minutes old. */
  private static void backUp(Scene scene) throws IOException, InterruptedException {
    scene.awaitHealth();
    if (scene.random.nextBoolean() || !Disks.hasBackup(scene.victim())) {
      scene.begin("back up " + scene.victim().id());
      Disks.backUp(scene.victim());
      scene.end();
      scene.sleep(500, 3_000);
    }
  }

  private static void awaitRepair(Scene scene) throws IOException, InterruptedException {
    try {
      scene.awaitHealth();
    } finally {
      scene.end();
    }
  }
}
