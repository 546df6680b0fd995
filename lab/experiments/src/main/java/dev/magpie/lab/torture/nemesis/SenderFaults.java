package dev.magpie.lab.torture.nemesis;

import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.lab.torture.record.HostileConnections;
import dev.magpie.lab.torture.record.HostileSenders;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicBoolean;

/** Hostile senders. They reach all nodes alike, and what they get saved is replayed by all. */
final class SenderFaults {
  private interface Round {
    /** Returns whether the cluster took part. */
    boolean play(SplittableRandom random) throws InterruptedException;
  }

  private SenderFaults() {}

  static void sessionFlood(Scene scene) throws IOException, InterruptedException {
    HostileSenders senders = scene.recorder.hostileSenders();
    attack(scene, "a flood of sessions", 12, 20_000, true, senders::floodSessions);
  }

  static void longLatencies(Scene scene) throws IOException, InterruptedException {
    HostileSenders senders = scene.recorder.hostileSenders();
    attack(scene, "long latencies in many regions", 4, 6_000, true, senders::spreadLatencies);
    senders.retireRegions(scene.random);
  }

  static void escapedNames(Scene scene) throws IOException, InterruptedException {
    HostileSenders senders = scene.recorder.hostileSenders();
    attack(scene, "names that JSON escapes", 1, 4_000, false, senders::escapeNames);
    senders.retireRegions(scene.random);
  }

  static void reusedSequences(Scene scene) throws IOException, InterruptedException {
    HostileSenders senders = scene.recorder.hostileSenders();
    attack(scene, "other events under used numbers", 2, 2_000, true, senders::reuseSequence);
  }

  static void bombs(Scene scene) throws IOException, InterruptedException {
    HostileConnections connections = new HostileConnections(scene.cluster.urls(), scene.notebook);
    attack(scene, "compression bombs", 48, 6_000, false, connections::sendBomb);
  }

  static void slowConnections(Scene scene) throws IOException, InterruptedException {
    HostileConnections connections = new HostileConnections(scene.cluster.urls(), scene.notebook);
    attack(scene, "slow and silent connections", 4, 6_000, false, connections::crawl);
  }

  /**
   * The cluster must carry on through the attack.
   *
   * @param crash whether a node then dies as it goes on, so that others must replay what it took
   */
  private static void attack(
      Scene scene, String what, int senders, long forMs, boolean crash, Round round)
      throws IOException, InterruptedException {
    AtomicBoolean over = new AtomicBoolean();
    AtomicBoolean landed = new AtomicBoolean();
    List<Thread> threads = new ArrayList<>();
    scene.beginLone(what);
    for (int i = 0; i < senders; i++) {
      SplittableRandom random = scene.random.split();
      threads.add(
          scene.notebook.start(
              what,
              Promise.RESUMES,
              () -> {
                while (!over.get()) {
                  landed.compareAndSet(false, round.play(random));
                }
              }));
    }
    try {
      Thread.sleep(forMs);
      if (crash) {
        scene.end();
        scene.awaitResults();
        scene.begin(what + ", kill " + scene.victim().id(), Fact.Demand.NOTHING);
        scene.victim().kill();
        scene.sleep(2_000, 4_000);
        scene.victim().start();
      }
    } finally {
      over.set(true);
      for (Thread thread : threads) {
        thread.join();
      }
    }
    if (!landed.get()) {
      scene.notebook.cannotTell(Promise.RESUMES, what + " never reached the cluster");
    }
  }
}
