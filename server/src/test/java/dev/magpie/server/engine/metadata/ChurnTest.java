package dev.magpie.server.engine.metadata;

import static dev.magpie.server.engine.metadata.Rig.await;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.server.contracts.cluster.Documents;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Voters stop and return in random order, one with an old or empty disk, under steady writes. */
@Timeout(600)
@Tag("slow")
class ChurnTest {
  private static final int ROUNDS = Integer.getInteger("rounds", 6);

  private final Set<String> saved = ConcurrentHashMap.newKeySet();
  private final AtomicBoolean writing = new AtomicBoolean(true);

  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void nothingAcknowledgedIsLostAndTheyAlwaysResume(int voters, @TempDir Path dir)
      throws Exception {
    long seed = Long.getLong("seed", System.nanoTime());
    Random random = new Random(seed);
    try (Rig rig = new Rig(dir, voters)) {
      List<TestNode> nodes = new ArrayList<>();
      for (int voter = 0; voter < voters; voter++) {
        nodes.add(rig.startVoter(voter));
      }
      Documents documents = rig.startOther("writer").join().documents();
      CompletableFuture<Void> writer =
          CompletableFuture.runAsync(() -> write(documents), task -> new Thread(task).start());
      rig.closeLater(() -> writing.set(false));

      for (int round = 0; round < ROUNDS; round++) {
        awaitProgress(nodes, "seed " + seed + ", round " + round);
        Collections.shuffle(nodes, random);
        churn(rig, nodes, random);
      }
      awaitProgress(nodes, "seed " + seed);
      writing.set(false);
      writer.get();
      documents.readLatest("any").get();
      assertThat(documents.list("w").get()).as("seed " + seed).containsAll(saved);
      assertNoneIsDamaged(nodes);
    }
  }

  /** The first node is the one whose disk goes bad. */
  private void churn(Rig rig, List<TestNode> nodes, Random random) throws Exception {
    Path bad = nodes.get(0).config.dataDir();
    nodes.get(0).close();
    Rig.copy(bad, rig.dir.resolve("backup"));
    nodes.set(0, rig.start(nodes.get(0).config));
    awaitProgress(nodes, "it is back");

    List<TestNode> stopped = new ArrayList<>(nodes.subList(0, 1 + random.nextInt(nodes.size())));
    assertNoneIsDamaged(nodes);
    Collections.shuffle(stopped, random);
    for (TestNode node : stopped) {
      node.close();
      Thread.sleep(random.nextInt(500));
    }
    if (random.nextInt(4) == 0) {
      Rig.delete(bad);
    } else {
      Rig.copy(rig.dir.resolve("backup"), bad);
    }
    for (TestNode node : stopped) {
      nodes.set(nodes.indexOf(node), rig.start(node.config));
      Thread.sleep(random.nextInt(700));
    }
  }

  /** An old disk is whole. No way of stopping may make a voter take its own for damaged. */
  private static void assertNoneIsDamaged(List<TestNode> nodes) {
    assertThat(nodes).noneMatch(n -> Files.exists(n.config.dataDir().resolve("voter.damaged-1")));
  }

  private void awaitProgress(List<TestNode> nodes, String when) throws Exception {
    await("all serve: " + when, () -> nodes.stream().allMatch(TestNode::serves));
    int before = saved.size();
    await("writes succeed: " + when, () -> saved.size() > before + 5);
  }

  private void write(Documents documents) {
    for (int number = 0; writing.get(); number++) {
      if (documents.write("w/" + number, new byte[0], -1).exceptionally(unknown -> false).join()) {
        saved.add(String.valueOf(number));
      }
      documents.write("w/" + number / 2, new byte[1], 0);
      documents.readLatest("w/0");
      LockSupport.parkNanos(5_000_000);
    }
  }
}
