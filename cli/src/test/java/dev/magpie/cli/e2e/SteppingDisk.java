package dev.magpie.cli.e2e;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.magpie.lab.disk.FaultyDisk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/**
 * Makes a process's syncs, renames and removals under a folder wait or fail, from one of those
 * steps on. {@link FaultyDisk} reaches only writes and syncs, and never waits.
 */
final class SteppingDisk {
  static final int WAITS = 0;
  static final int EIO = 5;
  static final int EINVAL = 22;
  static final int ENOSPC = 28;

  private final Path state;
  private final int fromStep;
  private final Map<String, String> environment = new HashMap<>();

  /**
   * @param state a new folder outside the root
   * @param fromStep they count from 1
   * @param errorNumber or {@link #WAITS}
   */
  SteppingDisk(Path library, Path root, Path state, int fromStep, int errorNumber)
      throws IOException {
    this.state = Files.createDirectories(state);
    this.fromStep = fromStep;
    Files.createFile(state.resolve("steps"));
    environment.put("LD_PRELOAD", (library + " " + System.getenv().getOrDefault("LD_PRELOAD", "")));
    environment.put("STEPS_ROOT", root.toString());
    environment.put("STEPS_STATE", state.toString());
    environment.put("STEPS_FROM", "" + fromStep);
    if (errorNumber != WAITS) {
      environment.put("STEPS_ERRNO", "" + errorNumber);
    }
  }

  /** Returns the library. */
  static Path buildIn(Path folder) throws Exception {
    assumeTrue(FaultyDisk.isAvailable());
    try (InputStream source = SteppingDisk.class.getResourceAsStream("/stepping-disk.c")) {
      Files.copy(requireNonNull(source), folder.resolve("steps.c"));
    }
    ProcessBuilder compiler =
        new ProcessBuilder("cc", "-shared", "-fPIC", "-o", "steps.so", "steps.c", "-ldl");
    assertThat(compiler.directory(folder.toFile()).inheritIO().start().waitFor()).isZero();
    return folder.resolve("steps.so");
  }

  SteppingDisk onlyForFolders() {
    environment.put("STEPS_FOLDERS", "1");
    return this;
  }

  SteppingDisk onlyForLocks() {
    environment.put("STEPS_LOCKS", "1");
    return this;
  }

  Map<String, String> environment() {
    return environment;
  }

  int steps() throws IOException {
    return (int) Files.size(state.resolve("steps"));
  }

  boolean hasStruck() throws IOException {
    return steps() >= fromStep;
  }

  void mend() throws IOException {
    Files.createFile(state.resolve("mended"));
  }
}
