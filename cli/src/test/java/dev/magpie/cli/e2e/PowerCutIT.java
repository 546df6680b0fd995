package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalCluster;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.local.PortRange;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.engine.metadata.DurableFiles;
import dev.magpie.server.engine.metadata.Identity;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.TokenFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * All nodes lose power at once, under load and while old events are trimmed. Unlike a kill, that
 * loses every write that was not synced, so this fails if either engine acknowledges a write before
 * its fsync.
 */
@EndToEnd(lengthy = true)
class PowerCutIT {
  private static final int CUTS = 3;
  private static final long RETENTION_MS = 20_000;

  @Test
  void nothingAcknowledgedIsLostAndNoResultChanges() throws Exception {
    try (Rig rig = new Rig(3, 16, RETENTION_MS);
        LoopDisks disks = new LoopDisks(rig.cluster, 900)) {
      rig.cluster.start();
      List<String> regions = new ArrayList<>();
      try (Senders senders = new Senders(rig, 10_000)) {
        senders.awaitProgress();
        long unchecked = rig.receipts.firstWindow();
        for (int cut = 1; cut <= CUTS; cut++) {
          long last = rig.now();
          rig.awaitPublished(last);
          rig.sameOnEveryNode(last);
          // A new region is a write to ZooKeeper, as a batch is one to BookKeeper.
          regions.add("region-" + cut);
          BatchId id = new BatchId("last-words", "s", cut);
          rig.save(rig.node(1), id, IngestIT.events(200, "region-" + cut));

          disks.cutPower(rig.cluster.nodes());
          for (LocalNode node : rig.cluster.nodes()) {
            assertThat(Identity.of(node.dataDir())).as("the identity of " + node.id()).isPresent();
          }
          rig.cluster.start();
          eventually(() -> assertThat(regionsOf(rig)).contains(regions));
          long sealed = rig.now();
          senders.awaitProgress();
          for (; unchecked <= sealed; unchecked++) {
            auditUnlessExpired(rig, unchecked);
          }
        }
        // The results of all windows still are what they were, and true of the receipts.
        for (long window = rig.receipts.firstWindow(); window < unchecked; window++) {
          rig.auditResult(window);
        }
      }
    }
  }

  @Test
  void aRevokedTokenStaysRevoked() throws Exception {
    try (Rig rig = new Rig(1, 16, RETENTION_MS);
        LoopDisks disks = new LoopDisks(rig.cluster, 32)) {
      LocalNode node = rig.cluster.nodes().get(0);
      Path tokens = node.dataDir().resolve("tokens.toml");
      TokenFile.add(tokens, "kept", Set.of(Scope.READ), entry -> entry);
      TokenFile.add(tokens, "leaked", Set.of(Scope.READ), entry -> entry);
      DurableFiles.sync(node.dataDir());

      TokenFile.revoke(tokens, "leaked");
      disks.cutPower(List.of(node));

      assertThat(tokens).content().contains("[kept]").doesNotContain("[leaked]");
      assertThat(tokens.resolveSibling("tokens.toml.lock")).doesNotExist();
    }
  }

  @Test
  void aHostKeepsWhatWasJustInstalled(@TempDir Path dir) throws Exception {
    try (Rig rig = new Rig(1, 16, RETENTION_MS);
        LoopDisks disks = new LoopDisks(rig.cluster, 32)) {
      Path host = rig.node(1).dataDir();
      Path list =
          Files.writeString(
              dir.resolve("machines.toml"),
              """
              install_dir = "HOST/opt"
              config_dir = "HOST/etc"
              data_dir = "HOST/var"
              storage = { copies = 1 }

              [[machines]]
              hosts = ["a"]
              roles = ["voter", "storage", "shard", "ingest", "api"]
              """
                  .replace("HOST", host.toString()));
      Cli.ok("setup", list, "--out", dir);
      LoopDisks.run(
          """
          cd "$1"; mkdir -p r/bin; echo 'echo a release' >r/bin/magpie; chmod +x r/bin/magpie
          tar -czf r.tar.gz r; hosts/a/install.sh r.tar.gz --no-systemd
          """,
          dir);

      disks.cutPower(rig.cluster.nodes());

      assertThat(host.resolve("opt/current/bin/magpie")).hasContent("echo a release");
      LoopDisks.run("diff -r \"$1\" \"$2\"", dir.resolve("hosts/a/a"), host.resolve("etc/a"));
    }
  }

  @Test
  void aNewLocalClusterKeepsItsConfiguration() throws Exception {
    try (Rig rig = new Rig(1, 16, RETENTION_MS);
        LoopDisks disks = new LoopDisks(rig.cluster, 32);
        PortRange ports = PortRange.reserve(LocalCluster.PORTS_PER_NODE)) {
      Path dir = rig.node(1).dataDir().resolve("cluster");
      ClusterSettings settings = rig.node(1).config().settings();
      LocalCluster.create(dir, 1, ports.first(), settings);
      // A node's first fsync would bring the names to the disk.
      DurableFiles.sync(dir);

      disks.cutPower(rig.cluster.nodes());

      assertThat(LocalCluster.open(dir).node("n1").config().settings()).isEqualTo(settings);
    }
  }

  private static String regionsOf(Rig rig) throws Exception {
    return new String(rig.node(1).api().get("/v1/regions"), UTF_8);
  }

  /** On a busy machine a restart may outlast the retention. The result is checked regardless. */
  private static void auditUnlessExpired(Rig rig, long window) throws Exception {
    rig.auditResult(window);
    try {
      rig.auditReplay(window);
    } catch (Refusal refusal) {
      assertThat(refusal.status()).as("%s", refusal).isEqualTo(Refusal.EXPIRED);
      assertThat((rig.now() - window) * 1000).isGreaterThanOrEqualTo(RETENTION_MS);
    }
  }
}
