package dev.magpie.cli.backup;

import static dev.magpie.cli.backup.MemoryCluster.MONTH_MS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Slo;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A node is asked before it has heard of something that the cluster has confirmed. */
class StaleNodeTest {
  private static final long WINDOW_MS = 300_000;
  private static final long START = 6_000_000;

  private final MemoryCluster node = new MemoryCluster(WINDOW_MS, START, MONTH_MS);

  StaleNodeTest() throws IOException {
    node.api.setSlo("pay", new Slo(Map.of(), Set.of(), 1000, new BigDecimal("0.9"), MONTH_MS));
    node.publish(1);
  }

  @AfterEach
  void close() {
    node.close();
  }

  @Test
  void anObjectivesPeriodEndsWithTheClustersLatestWindow() throws IOException {
    try (MemoryCluster publisher = node.withAnotherPublisher()) {
      publisher.publish(1);
      publisher.publish(1);

      assertThat(node.api.slo("pay", null, "").to()).isEqualTo(START + 2);
    }
  }

  @Test
  void definitionsThatTheVotersDoNotConfirmAreNotGiven() throws IOException {
    node.api.slos();
    node.stores.hasVoters = false;

    for (String path : List.of("/v1/slos", "/v1/slos/pay", "/v1/views")) {
      assertThatThrownBy(() -> node.api.get(path))
          .isInstanceOfSatisfying(
              Refusal.class, why -> assertThat(why.status()).isEqualTo(Refusal.UNAVAILABLE));
    }
    assertThat(rollupOf(START).events()).isEqualTo(1);
  }

  @Test
  void aRestoresMarksShowAsSoonAsItHasEnded(@TempDir Path folder) throws Exception {
    try (MemoryCluster old = new MemoryCluster(WINDOW_MS, START - 1, MONTH_MS);
        MemoryCluster publisher = node.withAnotherPublisher()) {
      old.publish(5);
      old.publish(5);
      old.backUpTo(folder);
      assertThat(rollupOf(START).cutShort()).isEmpty();

      publisher.restoreFrom(folder);

      assertThat(rollupOf(START).cutShort()).containsExactly(new Rollup.Windows(START, START));
    }
  }

  private Rollup rollupOf(long window) throws IOException {
    return Json.read(node.api.get("/v1/rollup?from=" + window + "&to=" + window), Rollup.class);
  }
}
