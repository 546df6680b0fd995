package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.S3Server.launcher;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.cli.e2e.TrippingRelay.Then;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Rollup;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A backup goes through a real S3 server, which fails, while the commands are killed. */
@EndToEnd(cores = 3, lengthy = true)
class S3BackupIT {
  private static final String PLACE = "s3://" + S3Server.BUCKET + "/a/b";
  private static final String FILES = " /" + S3Server.BUCKET + "/a/b/";

  @Test
  void aNewClusterServesWhatTheOldOneDid(@TempDir Path dir) throws Exception {
    assumeTrue(Cli.isInstalled("weed"), "it needs SeaweedFS");
    try (S3Server s3 = new S3Server(dir.resolve("s3"))) {
      long from;
      long to;
      byte[] results;
      Rollup rollup;
      try (Rig old = new Rig(1, 16)) {
        old.cluster.start();
        try (Senders senders = new Senders(old)) {
          senders.awaitProgress();
        }
        s3.awaitBucket();
        String backup = "backup --json --to " + PLACE + " --url " + old.node(1).url();
        killAt("PUT" + FILES + "summaries/", backup, s3);
        failAt("PUT" + FILES + "backup.json", backup, s3, "cannot write " + PLACE);

        s3.download(dir.resolve("early"));
        String[] written = dir.resolve("early/a/b/results").toFile().list();
        assertThat(written).isNotEmpty();
        for (String file : written) {
          s3.overwrite("a/b/results/" + file, "damaged");
        }
        JsonNode held = Json.MAPPER.readTree(Cli.ok(through(s3.url, backup)).out());
        assertThat(held.path("windows")).hasSize(1);
        from = held.at("/windows/0/from").asLong();
        to = held.at("/windows/0/to").asLong();
        results = old.node(1).api().patient().get("/v1/windows?from=0&to=" + to);
        rollup = old.readers().read(node -> node.rollup(from, to));
        old.awaitPublished(to + 2);
      }

      try (Rig heir = new Rig(1, 16)) {
        heir.cluster.start();
        heir.awaitPublished(heir.now());
        String url = heir.node(1).url().toString();
        String restore = "restore --from " + PLACE + " --url " + url;
        failAt(
            "GET" + FILES + "summaries/", restore + " --skip-damaged", s3, "cannot read " + PLACE);
        Cli.ok(through(s3.url, restore));

        assertThat(heir.node(1).api().patient().get("/v1/windows?from=0&to=" + to))
            .isEqualTo(results);
        Rollup restored = heir.readers().read(node -> node.rollup(from, to));
        assertThat(restored.missing()).isEqualTo(rollup.missing());
        assertThat(restored.events()).isPositive().isEqualTo(rollup.events());

        // A cluster takes only one backup, so a copy of the bucket is the same one.
        s3.download(dir.resolve("copy"));
        Cli.ok("restore", "--from", dir.resolve("copy/a/b"), "--url", url);
      }
    }
  }

  private static ProcessBuilder through(Object endpoint, String command) throws Exception {
    return launcher(command + " --endpoint " + endpoint);
  }

  private static void killAt(String request, String command, S3Server s3) throws Exception {
    try (TrippingRelay relay = new TrippingRelay(s3.url, request, Then.HANG)) {
      Process process = through(relay.url(), command).redirectErrorStream(true).start();
      try {
        CompletableFuture.anyOf(relay.tripped, process.onExit())
            .get(Eventually.LIMIT_MS, MILLISECONDS);
        assertThat(relay.tripped).isDone();
      } finally {
        process.destroyForcibly().waitFor();
      }
    }
  }

  private static void failAt(String request, String command, S3Server s3, String complaint)
      throws Exception {
    try (TrippingRelay relay = new TrippingRelay(s3.url, request, Then.FAIL)) {
      Cli failed = Cli.finish(through(relay.url(), command));
      assertThat(relay.tripped).as(failed.err()).isDone();
      assertThat(failed.exit()).isEqualTo(1);
      assertThat(failed.err()).contains(complaint);
    }
  }
}
