package dev.magpie.lab.torture.nemesis;

import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.lab.disk.FaultyDisk.Fault;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.torture.history.Promise;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Locale;

/** Faults with a common cause. They strike all nodes alike, so no good copy makes up for them. */
final class CommonFaults {
  private static final int POLL_MS = 20;
  private static final int FILL_STEPS = 20;
  private static final int FLAKY_ROUNDS = 3;
  private static final int RARE_CALL_MS = 6_000;

  private CommonFaults() {}

  static void fullDisks(Scene scene) throws IOException, InterruptedException {
    scene.awaitHealth();
    scene.begin("all disks full");
    fillAll(scene);
    freeAll(scene);
  }

  /** The nodes die on full disks and start on them, or die as they recover once there is room. */
  static void fullDisksAndCrash(Scene scene) throws IOException, InterruptedException {
    boolean startFull = scene.random.nextBoolean();
    scene.awaitHealth();
    scene.begin("all disks full, " + (startFull ? "crash all meanwhile" : "then crash all"));
    fillAll(scene);
    if (startFull) {
      scene.cluster.kill();
      ProcessFaults.startAll(scene);
      keepFull(scene, scene.random.nextInt(4_000, 8_000));
      freeAll(scene);
    } else {
      freeAll(scene);
      scene.sleep(0, 8_000);
      scene.cluster.kill();
      ProcessFaults.startAll(scene);
    }
  }

  static void failingWrites(Scene scene) throws IOException, InterruptedException {
    fail(
        scene,
        scene.oneOf(Fault.WRITE_EIO, Fault.WRITE_ENOSPC, Fault.TORN_WRITE, Fault.SHORT_WRITE));
  }

  static void failingSyncs(Scene scene) throws IOException, InterruptedException {
    fail(scene, scene.oneOf(Fault.SYNC_EIO, Fault.SYNC_LOSES_WRITES, Fault.SYNC_LOSES_WRITES));
  }

  /** Failures come and go, so they also meet the stores as they start again after the last one. */
  static void flakyDisks(Scene scene) throws IOException, InterruptedException {
    scene.awaitHealth();
    for (int round = 0; round < FLAKY_ROUNDS; round++) {
      Fault fault = scene.oneOf(Fault.WRITE_EIO, Fault.TORN_WRITE, Fault.SYNC_LOSES_WRITES);
      int calls = scene.oneOf(10, 25, 60);
      scene.begin("%s in one call of %d on all disks".formatted(nameOf(fault), calls));
      scene.faultyDisks.forEach(disk -> disk.failOneIn(calls, fault, FaultyDisk.EVERYWHERE));
      scene.sleep(6_000, 10_000);
      heal(scene);
      scene.end();
    }
  }

  /** Sometimes a second time, while the nodes recover from the first. */
  static void powerCut(Scene scene) throws IOException, InterruptedException {
    boolean twice = scene.random.nextBoolean();
    scene.begin(twice ? "power cut, twice" : "power cut");
    cutPower(scene);
    if (twice) {
      scene.sleep(2_000, 6_000);
      cutPower(scene);
    }
  }

  /** As from one bad time server. */
  static void clocks(Scene scene) throws IOException, InterruptedException {
    int minutes = scene.oneOf(-360, -2, 2, 360, 360);
    scene.beginLone("all clocks %+d min".formatted(minutes));
    for (LocalNode node : scene.nodes()) {
      ClockedNode.setClock(node, minutes * 60_000L);
    }
    scene.sleep(3_000, 7_000);
    for (LocalNode node : scene.nodes()) {
      ClockedNode.setClock(node, 0);
    }
  }

  /** At once, or as a runaway writer would, so that the nodes see it coming. */
  private static void fillAll(Scene scene) throws IOException, InterruptedException {
    int stepMs = scene.oneOf(0, 50, 200);
    for (int step = 0; step < FILL_STEPS; step++) {
      for (LocalNode node : scene.nodes()) {
        Disks.take(node, Files.getFileStore(node.dataDir()).getUsableSpace() / 4);
      }
      Thread.sleep(stepMs);
    }
    keepFull(scene, scene.random.nextInt(3_000, 8_000));
  }

  /** Whatever a node frees is taken too. */
  private static void keepFull(Scene scene, int forMs) throws InterruptedException {
    for (long endMs = scene.notebook.nowMs() + forMs; scene.notebook.nowMs() < endMs; ) {
      scene.nodes().forEach(Disks::fill);
      Thread.sleep(POLL_MS);
    }
  }

  private static void freeAll(Scene scene) throws IOException {
    for (LocalNode node : scene.nodes()) {
      Disks.free(node);
    }
  }

  /**
   * The same files fail on every node, for some seconds or in one call only. A power cut may
   * follow, since a node that overlooked the failure looks well until it has to read its disk.
   */
  private static void fail(Scene scene, Fault fault) throws IOException, InterruptedException {
    int onlyCall = scene.oneOf(0, 0, 1, 2);
    int forMs = scene.random.nextInt(1_000, 6_000);
    boolean cut = scene.random.nextBoolean();
    // Nearly all calls are the journals', so the other files need to be singled out.
    String pattern = scene.oneOf(FaultyDisk.EVERYWHERE, "*/shared/*", "*/ledgers/*", "voter*");
    scene.awaitHealth();
    scene.begin(
        "%s in %s on all disks%s%s"
            .formatted(
                nameOf(fault),
                pattern,
                onlyCall == 0 ? "" : ", once",
                cut ? ", then a power cut" : ""));
    List<FaultyDisk> disks = scene.faultyDisks;
    for (FaultyDisk disk : disks) {
      if (onlyCall == 0) {
        disk.fail(fault, pattern);
      } else {
        disk.failOnly(onlyCall, fault, pattern);
      }
    }
    long endMs = scene.notebook.nowMs() + RARE_CALL_MS;
    while (disks.stream().anyMatch(disk -> disk.failures() == 0)
        && scene.notebook.nowMs() < endMs) {
      Thread.sleep(POLL_MS);
    }
    Thread.sleep(forMs);
    heal(scene);
    if (cut) {
      scene.sleep(0, 8_000);
      cutPower(scene);
    }
  }

  private static void heal(Scene scene) {
    scene.faultyDisks.forEach(FaultyDisk::heal);
    List<Long> failures = scene.faultyDisks.stream().map(FaultyDisk::failures).toList();
    scene.notebook.say("calls that failed, by node: " + failures);
    if (failures.stream().allMatch(count -> count == 0)) {
      scene.notebook.cannotTell(Promise.RESUMES, "the fault met no call");
    }
  }

  private static String nameOf(Fault fault) {
    return fault.name().toLowerCase(Locale.ROOT).replace('_', ' ');
  }

  private static void cutPower(Scene scene) throws IOException, InterruptedException {
    scene.cluster.kill();
    boolean loseAll = scene.random.nextBoolean();
    for (FaultyDisk disk : scene.faultyDisks) {
      disk.cutPower(loseAll ? 0 : scene.random.nextInt(1, Integer.MAX_VALUE));
    }
    ProcessFaults.startAll(scene);
  }
}
