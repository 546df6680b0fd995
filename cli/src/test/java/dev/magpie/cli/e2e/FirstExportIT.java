package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Gone;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** An archive begins where the events do, and gets them all. */
@EndToEnd(cores = 3)
@SuppressWarnings("NullAway.Init")
class FirstExportIT {
  @TempDir Path dir;

  private static Rig rigWith(long retentionMs) throws Exception {
    return new Rig(
        1,
        new ClusterSettings(
            new Layout(1000, 2, 2, 2), "auto", "auto", 300, Durations.FOREVER_MS, retentionMs));
  }

  /** Gives the window by which they are published. */
  private static long saveAndAwait(Rig rig, int count) throws Exception {
    Event event = new Event(System.currentTimeMillis(), "shop", "eu", 1000);
    BatchId id = new BatchId("api", UUID.randomUUID().toString(), 0);
    rig.save(rig.node(1), id, Collections.nCopies(count, event));
    long window = rig.now() + 1;
    rig.awaitPublished(window);
    return window;
  }

  private Object[] exportOf(Rig rig, Object... options) {
    List<Object> words =
        List.of("export", "--to", dir.resolve("archive"), "--url", rig.node(1).url());
    return Stream.concat(words.stream(), Stream.of(options)).toArray();
  }

  private long verifiedEvents(Rig rig) throws Exception {
    Cli verify =
        Cli.ok("verify", "--json", "--archive", dir.resolve("archive"), "--url", rig.node(1).url());
    return Json.MAPPER.readTree(verify.out()).path("replayed_events").asLong();
  }

  private static void awaitExpiry(Rig rig, String path) throws Exception {
    eventually(
        () ->
            assertThatThrownBy(() -> rig.node(1).api().get(path))
                .isInstanceOfSatisfying(
                    Refusal.class, refusal -> assertThat(refusal.gone()).isEqualTo(Gone.EXPIRED)));
  }

  @Test
  void eventsWhoseResultsHaveExpiredAreExported() throws Exception {
    try (Rig rig = rigWith(Durations.FOREVER_MS)) {
      Rig.edit(
          rig.node(1),
          toml -> toml.replaceFirst("results_retention = .*", "results_retention = \"3s\""));
      rig.cluster.start();
      awaitExpiry(rig, "/v1/windows/" + saveAndAwait(rig, 900));
      saveAndAwait(rig, 100);

      Cli.ok(exportOf(rig));

      assertThat(verifiedEvents(rig)).isEqualTo(1000);
    }
  }

  @Test
  void aGapFailsEveryRunThatAsksForItsWindows() throws Exception {
    try (Rig rig = rigWith(3000)) {
      rig.cluster.start();
      long first = saveAndAwait(rig, 1) - 1;
      awaitExpiry(rig, "/v1/replay?from=%s&to=%<s".formatted(first));

      for (int run = 0; run < 2; run++) {
        Cli export = Cli.run(exportOf(rig, "--from", first, "--to-window", first));
        assertThat(export.exit()).isEqualTo(1);
        assertThat(export.err()).contains("the archive has gaps");
      }
    }
  }

  @Test
  void afterARestoreItBeginsWithTheClustersOwnEvents() throws Exception {
    try (Rig old = rigWith(3_600_000)) {
      old.cluster.start();
      saveAndAwait(old, 900);
      Cli.ok("backup", "--to", dir.resolve("backup"), "--url", old.node(1).url());
    }
    try (Rig heir = rigWith(3_600_000)) {
      heir.cluster.start();
      saveAndAwait(heir, 100);
      Cli.ok("restore", "--from", dir.resolve("backup"), "--url", heir.node(1).url());

      Cli.ok(exportOf(heir));

      assertThat(verifiedEvents(heir)).isEqualTo(100);
    }
  }

  @Test
  void aFollowerWaitsForTheClusterAtItsStart() throws Exception {
    Path log = dir.resolve("log");
    try (Rig rig = rigWith(3_600_000)) {
      Process follower =
          Cli.command(List.of(), exportOf(rig, "--follow", "--every", "1s"))
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        eventually(() -> assertThat(log).content(UTF_8).contains("Trouble with the start"));
        rig.cluster.start();
        saveAndAwait(rig, 100);
        eventually(() -> assertThat(verifiedEvents(rig)).isEqualTo(100));
      } finally {
        follower.destroyForcibly().waitFor();
      }
    }
  }
}
