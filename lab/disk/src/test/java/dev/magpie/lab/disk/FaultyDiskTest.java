package dev.magpie.lab.disk;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.lab.disk.FaultyDisk.Fault;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway.Init")
class FaultyDiskTest {
  private Path root;
  private FaultyDisk disk;

  @BeforeEach
  void build(@TempDir Path folder) throws Exception {
    assumeTrue(
        FaultyDisk.isAvailable() || "true".equals(System.getenv("CI")), "there is no C compiler");
    root = folder.resolve("data");
    disk = FaultyDisk.under(root, folder.resolve("state"));
  }

  @Test
  void failsTheFilesThatMatchUntilItIsHealed() throws Exception {
    disk.fail(Fault.WRITE_EIO, "*.log");
    assertThat(run("a.log", "one", "two")).containsOnly("Input/output error").hasSize(2);
    assertThat(run("a.index", "one")).containsExactly("ok");
    assertThat(run("../outside.log", "one")).containsExactly("ok");
    assertThat(disk.failures()).isEqualTo(2);
    disk.heal();
    assertThat(run("a.log", "one")).containsExactly("ok");
  }

  @Test
  void failsSomeCallsAtRandom() throws Exception {
    disk.failOneIn(2, Fault.WRITE_ENOSPC, FaultyDisk.EVERYWHERE);
    assertThat(run("a", Collections.nCopies(100, "x").toArray(String[]::new)))
        .containsOnly("ok", "No space left on device");
  }

  @Test
  void tearsOneWriteOnly() throws Exception {
    disk.failOnly(2, Fault.TORN_WRITE, FaultyDisk.EVERYWHERE);
    assertThat(run("a", "11", "2222", "33")).containsExactly("ok", "No space left on device", "ok");
    assertThat(root.resolve("a")).hasContent("112233");
  }

  @Test
  void shortWritesLoseNothingForACallerThatGoesOn() throws Exception {
    disk.fail(Fault.SHORT_WRITE, FaultyDisk.EVERYWHERE);
    assertThat(run("a", "12345678")).containsExactly("ok");
    assertThat(root.resolve("a")).hasContent("12345678");
    assertThat(disk.failures()).isEqualTo(4);
  }

  @Test
  void aFailedSyncMayLoseWritesThoughTheNextSucceeds() throws Exception {
    run("a", "old", "sync");
    disk.failOnly(2, Fault.SYNC_LOSES_WRITES, FaultyDisk.EVERYWHERE);
    assertThat(run("a", "1", "sync", "2222", "sync", "3", "sync"))
        .containsExactly("ok", "ok", "ok", "Input/output error", "ok", "ok");
    assertThat(Files.readString(root.resolve("a"))).isEqualTo("1ld\0\0" + "3");
  }

  @Test
  void aPowerCutLosesWhatWasNotSyncedAndNothingElse() throws Exception {
    run("a", "old", "sync");
    run("a", "1", "sync", "2222", "3");
    run("b", "never synced");
    disk.cutPower(0);
    assertThat(Files.readString(root.resolve("a"))).isEqualTo("1ld");
    assertThat(root.resolve("b")).isEmptyFile();
  }

  /** What came of each step, in a JVM of its own. */
  private List<String> run(String file, String... steps) throws Exception {
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command = new ArrayList<>(List.of(java, "-cp", "target/test-classes"));
    command.addAll(List.of(Writer.class.getName(), root.resolve(file).toString()));
    command.addAll(List.of(steps));
    ProcessBuilder builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().putAll(disk.environment());
    builder.environment().put("LC_ALL", "C");
    return new String(builder.start().getInputStream().readAllBytes(), UTF_8).lines().toList();
  }

  /** Writes its arguments from the start of a file, or syncs it. */
  static final class Writer {
    private Writer() {}

    public static void main(String[] args) throws IOException {
      try (FileChannel file = FileChannel.open(Path.of(args[0]), CREATE, WRITE)) {
        for (String step : List.of(args).subList(1, args.length)) {
          try {
            if (step.equals("sync")) {
              file.force(false);
            } else {
              for (ByteBuffer bytes = UTF_8.encode(step); bytes.hasRemaining(); ) {
                file.write(bytes);
              }
            }
            System.out.println("ok");
          } catch (IOException e) {
            System.out.println(e.getMessage());
          }
        }
      }
    }
  }
}
