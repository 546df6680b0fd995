package dev.magpie.cli.e2e;

import static dev.magpie.client.MagpieClient.DEFAULT_BATCH_INTERVAL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.lab.disk.FaultyDisk;
import dev.magpie.lab.torture.nemesis.Sandbox;
import dev.magpie.protocol.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Short seeded fault runs. Their records, reports and logs stay in {@code target/torture}. */
@EndToEnd(lengthy = true)
final class TortureIT {
  private static final Path OUT = Path.of("target/torture");
  private static final List<String> LIGHT_LOAD = List.of("--seed=1", "--rate=5k", "--sources=20");

  @Test
  void keepsEveryPromiseThroughCrashesClocksAndBadDisks() throws Exception {
    JsonNode summary =
        torture("machines", "at-ack,at-seal,at-fold,at-publish,clock,corrupt,crash-old-disk");
    assertThat(summary.get("faults").asInt()).isGreaterThanOrEqualTo(7);
  }

  @Test
  void keepsEveryPromiseWithFourCopies() throws Exception {
    ProcessBuilder command = commandFor("four-copies", "at-ack,old-disk-and-absentee", LIGHT_LOAD);
    command.command().add("--nodes=5");
    assertThat(summaryOf("four-copies", command).get("faults").asInt()).isGreaterThanOrEqualTo(2);
  }

  @Test
  void fiveMachinesResumeBesideALostOneWithNoOperator() throws Exception {
    String faults = "lost-and-crash,lost-and-restart,lost-and-pause,lost-and-clock";
    ProcessBuilder command = commandFor("five", faults, LIGHT_LOAD);
    command.command().add("--nodes=5");
    assertThat(summaryOf("five", command).get("faults").asInt()).isGreaterThanOrEqualTo(4);
  }

  @Test
  void keepsEveryPromiseThroughPartitionsAndAFullDisk() throws Exception {
    Optional<String> obstacle = Sandbox.obstacle();
    assumeTrue(obstacle.isEmpty() || "true".equals(System.getenv("CI")), obstacle::orElseThrow);
    JsonNode summary = torture("network", "one-way,lossy-link,full-disk,unreachable");
    assertThat(summary.get("partial_windows").asInt()).isPositive();
  }

  @Test
  void keepsEveryPromiseWhenAllDisksFill() throws Exception {
    Optional<String> obstacle = Sandbox.obstacle();
    assumeTrue(obstacle.isEmpty() || "true".equals(System.getenv("CI")), obstacle::orElseThrow);
    // Enough events for the stores to be rewriting their files when the disks fill.
    List<String> load = List.of("--seed=2", "--rate=150k", "--sources=40");
    tortureWhileTrimming(
        "full-disks", "full-disks,full-disks,full-disks,full-disks-and-crash", load, "1g");
  }

  @Test
  void keepsEveryPromiseWhenAllNodesLosePowerOrHaveTheWrongTime() throws Exception {
    assumeTrue(FaultyDisk.isAvailable() || "true".equals(System.getenv("CI")), "no C compiler");
    tortureWhileTrimming("power-and-clocks", "power-cut,all-clocks,power-cut,all-clocks");
  }

  @Test
  void keepsEveryPromiseWhenWritesAndSyncsFailOnAllDisks() throws Exception {
    assumeTrue(FaultyDisk.isAvailable() || "true".equals(System.getenv("CI")), "no C compiler");
    tortureWhileTrimming("failing-disks", "failing-writes,failing-syncs,flaky-disks");
  }

  /** Two groups share this load, so their entries are over 4 KB and stay in the shared files. */
  @Test
  void keepsEveryPromiseWithLargeEntriesOnBadDisks() throws Exception {
    assumeTrue(FaultyDisk.isAvailable() || "true".equals(System.getenv("CI")), "no C compiler");
    List<String> load =
        List.of("--seed=1", "--rate=40k", "--sources=4", "--shards=2", "--spread=2");
    tortureWhileTrimming("large-entries", "power-cut,failing-syncs,corrupt", load, "512m");
  }

  @Test
  void keepsEveryPromiseAgainstSendersThatAttackItsMemory() throws Exception {
    // A heap that a sender could fill in the time that a test has.
    tortureWhileTrimming("memory", "long-latencies,session-flood", LIGHT_LOAD, "256m");
  }

  @Test
  void keepsEveryPromiseAgainstSendersThatAbuseTheProtocol() throws Exception {
    tortureWhileTrimming("protocol", "escaped-names,reused-sequences,bombs,slow-connections");
  }

  @Test
  void keepsEveryPromiseAtTheClientsDefaultBatchInterval() throws Exception {
    ProcessBuilder command =
        commandFor("default-interval", "kill,pause,at-seal,at-ack", LIGHT_LOAD);
    command.command().add("--batch-interval=" + DEFAULT_BATCH_INTERVAL.toMillis() + "ms");
    summaryOf("default-interval", command);
  }

  /** This seed draws the escaped names first, which use up the allowance for retiring regions. */
  @Test
  void anAttackOnTheRegionsLeavesRoomForTheNext() throws Exception {
    torture("regions", "escaped-names,long-latencies");
  }

  private static void tortureWhileTrimming(String name, String faults) throws Exception {
    tortureWhileTrimming(name, faults, LIGHT_LOAD, "512m");
  }

  private static void tortureWhileTrimming(
      String name, String faults, List<String> load, String heap) throws Exception {
    ProcessBuilder command = commandFor(name, faults, load);
    command.command().add("--retention=20s");
    command.environment().put("MAGPIE_NODE_JAVA_OPTS", "-Xmx" + heap);
    JsonNode summary = summaryOf(name, command);
    assertThat(summary.get("expired_windows").asInt()).isPositive();
  }

  private static JsonNode torture(String name, String faults) throws Exception {
    return summaryOf(name, commandFor(name, faults, LIGHT_LOAD));
  }

  private static ProcessBuilder commandFor(String name, String faults, List<String> load)
      throws IOException {
    ProcessBuilder command =
        Cli.command(List.of(), "torture", "--faults", faults, "--out", OUT.resolve(name));
    command.command().addAll(load);
    return command;
  }

  private static JsonNode summaryOf(String name, ProcessBuilder command) throws Exception {
    List<String> words = command.command();
    NodeReports.expectIn(
        OUT.resolve(name), String.join(" ", words.subList(words.indexOf("torture"), words.size())));
    Process process = command.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8).strip();
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(OUT.resolve(name).resolve("report.svg")).content().contains("PASS");
    JsonNode summary = Json.MAPPER.readTree(output.substring(output.lastIndexOf('\n')));
    assertThat(summary.get("saved").asLong()).isGreaterThan(100_000);
    return summary;
  }
}
