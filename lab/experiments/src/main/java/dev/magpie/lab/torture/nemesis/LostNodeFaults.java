package dev.magpie.lab.torture.nemesis;

import dev.magpie.lab.local.LocalNode;
import java.io.IOException;

/**
 * One node is lost, and the rest meet a second fault. With five voters they must resume without
 * that node, and without an operator. A smaller cluster gets it back instead.
 */
final class LostNodeFaults {
  private static final int LONGER_THAN_A_PROOF_MS = 6_000;
  private static final long STEP_MS = 2_000;

  private LostNodeFaults() {}

  static void crash(Scene scene) throws IOException, InterruptedException {
    begin(scene, "crash all");
    scene.cluster.kill();
    for (LocalNode node : scene.others()) {
      node.start();
    }
    end(scene);
  }

  static void restart(Scene scene) throws IOException, InterruptedException {
    LocalNode second = scene.others().get(0);
    begin(scene, "kill " + second.id());
    scene.victim().kill();
    scene.sleep(0, 3_000);
    second.kill();
    second.start();
    end(scene);
  }

  static void pause(Scene scene) throws IOException, InterruptedException {
    LocalNode second = scene.others().get(0);
    begin(scene, "pause " + second.id());
    second.pause();
    scene.sleep(0, 1_000);
    scene.victim().kill();
    scene.sleep(LONGER_THAN_A_PROOF_MS, 8_000);
    second.resume();
    end(scene);
  }

  static void clock(Scene scene) throws IOException, InterruptedException {
    LocalNode second = scene.others().get(0);
    begin(scene, "step the clock of " + second.id());
    ClockedNode.setClock(second, STEP_MS);
    scene.victim().kill();
    end(scene);
    ClockedNode.setClock(second, 0);
  }

  private static void begin(Scene scene, String second) throws IOException, InterruptedException {
    scene.awaitHealth();
    scene.begin("lose " + scene.victim().id() + ", " + second);
  }

  private static void end(Scene scene) throws IOException, InterruptedException {
    if (scene.victim().config().voters().size() > 3) {
      scene.awaitServiceBy(scene.others());
    } else {
      scene.sleep(2_000, 6_000);
    }
    scene.victim().start();
  }
}
