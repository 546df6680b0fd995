package dev.magpie.lab.torture.nemesis;

import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.lab.load.LoadPlan;
import dev.magpie.lab.load.Target;
import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.local.TemporaryCluster;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.lab.torture.history.RecordWriter;
import dev.magpie.lab.torture.record.Duties;
import dev.magpie.lab.torture.record.Notebook;
import dev.magpie.lab.torture.record.Recorder;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.Copies;
import dev.magpie.server.contracts.cluster.FailoverSettings;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.log.StorageEngine;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * One fault run on a local cluster of its own. The seed fixes the faults, their order and their
 * lengths, but not what the operating system makes of them.
 *
 * @param durationMs faults go on until then; with 0, each kind strikes once
 * @param out gets the record and the nodes' logs
 */
public record Torture(
    int nodes,
    int voters,
    ClusterSettings settings,
    LoadPlan load,
    List<FaultKind> kinds,
    long durationMs,
    boolean secure,
    Path out) {
  private static final long PATIENCE_MS = 45_000;
  // Short, so that some outages are long enough for a node's copies to be rebuilt elsewhere.
  private static final long REPLACE_AFTER_MS = 10_000;
  // Events lie in a journal for a while too, and go some time after their retention.
  private static final long DISK_BYTES_PER_EVENT = 100;
  private static final long MIN_DISK_BYTES = 512L << 20;
  // A longer retention is not waited out before the first fault.
  private static final long SHORT_RETENTION_MS = 60_000;

  public Torture {
    if (nodes < 3 || voters < 3 || voters > 6 || voters > nodes) {
      throw new IllegalArgumentException("a fault run needs 3 to 6 voters, and as many nodes");
    }
  }

  /** Returns the record's file. */
  public Path run(Consumer<String> progress) throws IOException, InterruptedException {
    if (!Sandbox.isInside() && kinds.stream().anyMatch(FaultKind::needsSandbox)) {
      throw new IllegalStateException("these faults would strike this machine's network and disk");
    }
    Path file = Files.createDirectories(out).resolve("record-1" + RecordWriter.SUFFIX);
    try (TemporaryCluster temporary = TemporaryCluster.create(nodes, settings)) {
      LocalCluster cluster = temporary.cluster();
      equip(cluster);
      List<FaultyDisk> disks = new ArrayList<>();
      if (kinds.stream().anyMatch(FaultKind::needsCompiler)) {
        for (LocalNode node : cluster.nodes()) {
          FaultyDisk disk =
              FaultyDisk.under(node.dataDir(), node.configFile().resolveSibling("faults"));
          node.setEnvironment(disk.environment());
          disks.add(disk);
        }
      }
      if (secure) {
        cluster.secure();
      }
      try (RecordWriter writer = new RecordWriter(file);
          Notebook notebook = new Notebook(writer, progress)) {
        for (LocalNode node : cluster.nodes()) {
          node.onOwnExit(
              status -> notebook.write(new Fact.Exited(notebook.nowMs(), node.id(), status)));
        }
        cluster.start();
        try (Recorder recorder =
            new Recorder(Target.discover(cluster.urls()), load, Duties.USUAL, notebook)) {
          torment(random -> new Scene(cluster, disks, recorder, random, notebook), notebook);
          recorder.finish(PATIENCE_MS);
        }
      } finally {
        cluster.keepLogsIn(out);
      }
    }
    return file;
  }

  private void torment(Function<SplittableRandom, Scene> scenes, Notebook notebook)
      throws InterruptedException {
    SplittableRandom random = new SplittableRandom(load.seed());
    List<FaultKind> deck = new ArrayList<>();
    try {
      Scene opening = scenes.apply(new SplittableRandom(0));
      if (kinds.stream().anyMatch(FaultKind::isHostileSender)) {
        opening.recorder.hostileSenders().openSessions();
      }
      if (settings.retentionMs() <= SHORT_RETENTION_MS) {
        opening.awaitTrimming();
      }
      long endMs = notebook.nowMs() + durationMs;
      do {
        if (deck.isEmpty()) {
          deck.addAll(kinds);
          Collections.shuffle(deck, new Random(random.nextLong()));
        }
        Scene scene = scenes.apply(random.split());
        FaultKind kind = deck.remove(0);
        // The next fault may well meet a cluster that is still recovering from the last.
        scene.sleep(0, 3_000);
        try {
          kind.episode.play(scene);
        } finally {
          scene.network.heal();
          scene.end();
        }
        scene.awaitResults();
        if (kind.strikesAllAlike()) {
          // It may have taken every copy of what was audited before it.
          scene.awaitHealth();
          scene.recorder.review();
        }
      } while (durationMs == 0 ? !deck.isEmpty() : notebook.nowMs() < endMs);
      scenes.apply(random).awaitHealth();
    } catch (Scene.Stuck stuck) {
      notebook.broken(Promise.RESUMES, String.valueOf(stuck.getMessage()));
    } catch (IOException | RuntimeException failure) {
      notebook.cannotTell(Promise.RESUMES, "a fault could not be injected: " + failure);
    }
  }

  /** Gives each node a movable clock and a debugger; in a sandbox, an address and a disk too. */
  private void equip(LocalCluster cluster) throws IOException, InterruptedException {
    boolean sandboxed = Sandbox.isInside();
    if (sandboxed) {
      Sandbox.prepare();
    }
    List<Endpoint> endpoints = new ArrayList<>();
    for (LocalNode node : cluster.nodes()) {
      Endpoint usual = node.config().self();
      String host = sandboxed ? Sandbox.SUBNET + (endpoints.size() + 1) : usual.host();
      endpoints.add(new Endpoint(usual.id(), host, usual.ports()));
    }
    long keptSeconds = Math.min(settings.retentionMs() / 1000, 3600);
    long diskBytes = MIN_DISK_BYTES + load.rate() * keptSeconds * DISK_BYTES_PER_EVENT;
    for (Endpoint self : endpoints) {
      LocalNode node = cluster.node(self.id());
      Path dataDir =
          sandboxed
              ? Sandbox.plugIn(self.id(), self.host(), diskBytes).resolve("data")
              : node.dataDir();
      Set<Role> roles = EnumSet.allOf(Role.class);
      if (endpoints.indexOf(self) >= voters) {
        roles.remove(Role.VOTER);
      }
      NodeConfig config =
          new NodeConfig(
              self,
              self.id(),
              null,
              roles,
              false,
              FailoverSettings.DEFAULT,
              dataDir,
              self.host(),
              sandboxed,
              endpoints.subList(0, voters),
              Copies.AUTO,
              NodeConfig.NO_CAP,
              REPLACE_AFTER_MS,
              StorageEngine.DIRECT,
              settings,
              SpanAttributes.DEFAULT,
              NodeConfig.DEFAULT_SPAN_GRACE_MS,
              NodeConfig.DEFAULT_RESULTS_RETENTION_MS,
              NodeConfig.DEFAULT_REGION_LIMIT,
              null);
      Files.writeString(node.configFile(), config.toToml());
      ClockedNode.setClock(node, 0);
      node.launchWith(
          sandboxed ? Sandbox.enter(self.id()) : List.of(),
          List.of(
              Debugger.agentOn(self.host()),
              "-XX:ErrorFile=" + out.toAbsolutePath().resolve(self.id() + "-crash.log"),
              ClockedNode.class.getName()));
    }
  }
}
