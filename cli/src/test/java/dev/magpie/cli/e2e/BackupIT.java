package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.cli.backup.MadeUpBackup;
import dev.magpie.lab.local.LocalNode;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.MerchantHistory;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.Restore;
import dev.magpie.protocol.Rollup;
import dev.magpie.protocol.Rollup.Missing;
import dev.magpie.protocol.Series;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@EndToEnd(cores = 3)
class BackupIT {
  private static final long HOUR = 3600;

  @TempDir Path folder;

  @Test
  void aNewClusterServesTheBackupsResultsAndCallsTheGapLost() throws Exception {
    Path backup = folder.resolve("backup");
    long from;
    long to;
    byte[] results;
    Rollup rollup;
    try (Rig old = new Rig(1, 16)) {
      old.cluster.start();
      try (Senders senders = new Senders(old)) {
        senders.awaitProgress();
        old.awaitPublished(old.now());
        long atFirst = run(old, "backup", "--to", backup).path("results").asLong();
        old.awaitPublished(old.now() + 9);
        // The next backup fetches them again.
        Files.delete(firstFileIn(backup.resolve("results")));
        Files.writeString(firstFileIn(backup.resolve("summaries")), "damaged");
        JsonNode held = run(old, "backup", "--to", backup);
        assertThat(held.path("results").asLong()).isGreaterThan(atFirst + 8);
        assertThat(held.path("windows")).hasSize(1);
        from = held.at("/windows/0/from").asLong();
        to = held.at("/windows/0/to").asLong();
        results = get(old, "/v1/windows?from=0&to=" + to);
        rollup = old.readers().read(node -> node.rollup(from, to));
        old.awaitPublished(to + 2);
      }
    }

    try (Rig heir = new Rig(3, 16)) {
      heir.cluster.start();
      heir.awaitPublished(heir.now());
      assertThat(Cli.run("backup", "--to", backup, "--url", heir.node(1).url()).err())
          .contains("the backup of another cluster");
      refusesDamage(heir, backup);

      run(heir, "restore", "--from", backup);
      heir.cluster.kill();
      heir.cluster.start();
      heir.awaitPublished(heir.now());

      long first = restoreOf(heir).firstWindow();
      for (LocalNode node : heir.cluster.nodes()) {
        eventually(
            () -> assertThat(node.api().get("/v1/windows?from=0&to=" + to)).isEqualTo(results));
      }
      assertGone(heir, "/v1/windows/" + (to + 1), "is lost");
      assertGone(heir, "/v1/replay?from=" + to + "&to=" + to, "holds no events");
      Rollup restored = heir.readers().read(node -> node.rollup(from, first));
      assertThat(restored.events()).isPositive().isEqualTo(rollup.events());
      assertThat(restored.topMerchants()).isEqualTo(rollup.topMerchants());
      assertThat(restored.missing())
          .containsExactly(new Missing(to + 1, first - 1, Missing.LOST, List.of()));

      // The same backup again changes nothing, and a backup of the heir has both clusters' windows.
      run(heir, "restore", "--from", backup);
      Path second = folder.resolve("second");
      JsonNode both = run(heir, "backup", "--to", second);
      assertThat(both.at("/windows/0/from").asLong()).isEqualTo(from);
      assertThat(both.at("/windows/1/from").asLong()).isEqualTo(first);
      assertThat(Cli.run("restore", "--from", second, "--url", heir.node(1).url()).err())
          .contains("cannot be replaced");
    }
  }

  @Test
  void aClusterWithOtherShardsMergesTheRestoredHistoryWithItsOwn() throws Exception {
    long forever = Durations.FOREVER_MS;
    ClusterSettings small =
        new ClusterSettings(Layout.of(1000, 1, 1), "auto", "auto", 300, forever, forever);
    ClusterSettings large =
        new ClusterSettings(Layout.of(1000, 16, 4), "auto", "auto", 300, forever, forever);
    long end = (System.currentTimeMillis() / 1000 / HOUR - 2) * HOUR + 100;
    long from = end - 100 - 2 * HOUR;
    MadeUpBackup.write(folder, small, from, end - 100, end);

    try (Rig rig = new Rig(3, large)) {
      rig.cluster.start();
      try (Senders senders = new Senders(rig)) {
        senders.awaitProgress();
      }
      long to = rig.now();
      rig.awaitPublished(to);
      run(rig, "restore", "--from", folder);

      long first = restoreOf(rig).firstWindow();
      Rollup own = rig.readers().read(node -> node.rollup(first, to));
      Rollup all = rig.readers().read(node -> node.rollup(from, to));
      assertThat(own.events()).isPositive();
      assertThat(all.events()).isEqualTo(end - from + own.events());
      assertThat(all.missing())
          .containsExactly(new Missing(end, first - 1, Missing.LOST, List.of()));
      String shop = "/v1/merchants/shop?from=" + from + "&to=" + to + "&step=1h";
      MerchantHistory history = Json.read(get(rig, shop), MerchantHistory.class);
      assertThat(history.lower()).isEqualTo(end - from);
    }
  }

  @Test
  void anInterruptedRestoreGoesOnUnderANewPublisherAndKeepsDaysOfHistory() throws Exception {
    long forever = Durations.FOREVER_MS;
    ClusterSettings settings =
        new ClusterSettings(Layout.of(1000, 1, 1), "auto", "auto", 300, forever, forever);
    long end = (System.currentTimeMillis() / 1000 / HOUR - 2) * HOUR + 100;
    long from = end - 50 * HOUR;
    MadeUpBackup.write(folder, settings, from, end - 600, end);

    try (Rig rig = new Rig(3, settings)) {
      rig.cluster.start();
      Process interrupted =
          Cli.command(List.of(), "restore", "--from", folder, "--url", rig.node(1).url()).start();
      try {
        eventually(() -> assertThat(restoreOf(rig).stored()).isPositive());
      } finally {
        interrupted.destroyForcibly().waitFor();
      }
      rig.cluster.kill();
      rig.cluster.start();
      run(rig, "restore", "--from", folder);

      long first = restoreOf(rig).firstWindow();
      Missing gap = new Missing(end, first - 1, Missing.LOST, List.of());
      Rollup all = rig.readers().read(node -> node.rollup(from, first));
      assertThat(all.events()).isEqualTo(end - from);
      assertThat(all.missing()).containsExactly(gap);
      for (String range : List.of(from + "&step=1d", from + "&step=1h", (end - 555) + "&step=8")) {
        Series series =
            Json.read(get(rig, "/v1/series?to=" + first + "&from=" + range), Series.class);
        assertThat(series.missing()).containsExactly(gap);
        assertThat(series.points().get(0).from()).isEqualTo(series.from());
        assertThat(series.points())
            .hasSizeGreaterThan(2)
            .allMatch(
                point ->
                    point.events() == Math.max(0, Math.min(point.to() + 1, end) - point.from()))
            .allMatch(
                point ->
                    point.status().equals(point.to() < end ? "complete" : "partial")
                        || point.from() == first);
      }
    }
  }

  private static Path firstFileIn(Path folder) throws Exception {
    try (Stream<Path> files = Files.list(folder)) {
      return files.sorted().findFirst().orElseThrow();
    }
  }

  private static void refusesDamage(Rig rig, Path backup) throws Exception {
    Path file = firstFileIn(backup.resolve("results"));
    byte[] bytes = Files.readAllBytes(file);
    bytes[20] ^= 1;
    Files.write(file, bytes);
    assertThat(Cli.run("restore", "--from", backup, "--url", rig.node(1).url()).err())
        .contains(file + " is damaged");
    assertThat(restoreOf(rig).plan()).isNull();
    bytes[20] ^= 1;
    Files.write(file, bytes);
  }

  private static void assertGone(Rig rig, String path, String why) {
    assertThatThrownBy(() -> get(rig, path))
        .isInstanceOfSatisfying(
            Refusal.class, refusal -> assertThat(refusal.status()).isEqualTo(Refusal.EXPIRED))
        .hasMessageContaining(why);
  }

  private static Restore restoreOf(Rig rig) throws Exception {
    return Json.read(get(rig, "/v1/restore"), Restore.class);
  }

  private static byte[] get(Rig rig, String path) throws Exception {
    return rig.readers().read(node -> node.get(path));
  }

  private static JsonNode run(Rig rig, String command, String option, Path backup)
      throws Exception {
    return Json.MAPPER.readTree(
        Cli.ok(command, option, backup, "--json", "--url", rig.node(1).url()).out());
  }
}
