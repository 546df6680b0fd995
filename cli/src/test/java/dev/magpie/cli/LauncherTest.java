package dev.magpie.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.local.TemporaryCluster;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Layout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Local nodes, and so those of every test, run with the JVM flags of a production node. */
class LauncherTest {
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(
          Layout.of(1000, 256, 16), "auto", "auto", 300, 8_000, Durations.FOREVER_MS);
  // The JVM prints its flags and ends before it calls the main method, so no node starts.
  private static final String PRINT_FLAGS = "-XX:+PrintCommandLineFlags --dry-run";
  // The flags for an archive of classes depend on the starts before. ClassArchiveIT tests those.
  private static final Map<String, String> NO_CACHE = Map.of("CACHE_DIRECTORY", "/proc/read-only");

  @Test
  void aLocalNodeHasExactlyTheFlagsThatTheLauncherGivesItsConfiguration(@TempDir Path folder)
      throws Exception {
    try (TemporaryCluster temporary = TemporaryCluster.create(folder.resolve("a b"), 3, SETTINGS)) {
      temporary.cluster().useLauncherDefaults();
      LocalNode node = temporary.cluster().node("n1");
      List<String> local = localFlagsOf(node);

      assertThat(local).contains("-XX:+ExitOnOutOfMemoryError");
      String cores =
          local.stream().filter(f -> f.contains("ActiveProcessor")).findAny().orElseThrow();
      assertThat(local).isEqualTo(productionFlagsOf(node, cores + " -XX:-UsePerfData"));
    }
  }

  /** The JVM only remarks on a pattern that it cannot read, among a container's JSON logs. */
  @Test
  void theJvmTakesTheCompilersCommandsWithoutAWord(@TempDir Path folder) throws Exception {
    Path config = Files.writeString(folder.resolve("node.toml"), "");
    assertThat(outputOfLauncher(config, "--dry-run")).doesNotContain("CompileCommand");
    assertThat(outputOfLauncher(config, PRINT_FLAGS)).contains("CompileCommand=dontinline,");
  }

  /**
   * Java cannot read over 4 KB of another process's arguments, and local nodes are found by them.
   */
  @Test
  void theOptionsLeaveRoomForLongPaths(@TempDir Path folder) throws Exception {
    assertThat(launch(folder, "cache", "")).contains("dev.magpie.cli.Magpie").hasSizeLessThan(3072);
  }

  @Test
  void aTestMayChooseAHeapAsAnOperatorWould(@TempDir Path folder) throws Exception {
    try (TemporaryCluster temporary = TemporaryCluster.create(folder, 3, SETTINGS)) {
      temporary.cluster().setJavaOptions(List.of("-Xmx128m"));

      assertThat(localFlagsOf(temporary.cluster().node("n1")))
          .contains("-XX:+ExitOnOutOfMemoryError", "-XX:MaxHeapSize=" + (128 << 20));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "rwx------, rwx------, parent/cache, true",
    "rwx------, rwxrwxrwx, parent/cache, false",
    "rwxrwxrwx, rwx------, parent/cache, false",
    "rwx------, rwx------, link, true",
    "rwxrwxrwx, rwx------, link, false"
  })
  void aCacheThatOthersCouldFillIsNotUsed(
      String parentMode, String mode, String named, boolean used, @TempDir Path folder)
      throws Exception {
    Path cache = Files.createDirectories(folder.resolve("parent/cache"));
    Files.setPosixFilePermissions(cache, PosixFilePermissions.fromString(mode));
    Files.setPosixFilePermissions(
        folder.resolve("parent"), PosixFilePermissions.fromString(parentMode));
    Files.createSymbolicLink(folder.resolve("link"), cache);

    String options = launch(folder, named, "");
    assertThat(options).contains("dev.magpie.cli.Magpie");
    assertThat(options.contains("DumpLoadedClassList")).isEqualTo(used);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-Xmx1g\r\n--add-opens a/b=c\r\n",
        "\u00EF\u00BB\u00BF-Xmx1g\n--add-opens\na/b=c",
        "# Z\u00FCrich\r-Xmx1g\u00C2\u00A0\r\t--add-opens a/b=c # why"
      })
  void jvmOptionsAsEditorsSaveThemGiveTheSameOptions(String bytes, @TempDir Path folder)
      throws Exception {
    Files.writeString(folder.resolve("jvm.options"), bytes, ISO_8859_1);
    assertThat(launch(folder, "cache", "")).contains(" -Xmx1g --add-opens a/b=c -cp ");
  }

  @ParameterizedTest
  @CsvSource({"-Xmx1g, UTF-16", "\u2013Xmx1g, UTF-8", "-Xmx 1g, UTF-8"})
  void aWordThatIsNoOptionIsBlamedOnItsFile(String text, String encoding, @TempDir Path folder)
      throws Exception {
    Files.write(folder.resolve("jvm.options"), text.getBytes(encoding));
    assertThat(launch(folder, "cache", ""))
        .contains("jvm.options: '", "is no JVM option")
        .doesNotContain("-cp");
  }

  @Test
  void aByteOrderMarkDoesNotHideThatANodeIsSmall(@TempDir Path folder) throws Exception {
    Files.writeString(folder.resolve("node.toml"), "\uFEFFsmall = true\r\n");
    assertThat(launch(folder, "cache", "")).contains("-XX:+UseSerialGC");
  }

  @ParameterizedTest
  @CsvSource({
    "JAVA_TOOL_OPTIONS, -XX:+UseZGC, false",
    "JDK_JAVA_OPTIONS, -Xss1m -XX:+UseParallelGC, false",
    "MAGPIE_JAVA_OPTS, -XX:+UseSerialGC, false",
    "JAVA_TOOL_OPTIONS, -XX:+UseG1GC, true",
    "MAGPIE_JAVA_OPTS, -XX:+UseContainerSupport -XX:ParallelGCThreads=2, true"
  })
  void theLauncherAddsItsCollectorUnlessAnotherIsChosen(
      String variable, String options, boolean added, @TempDir Path folder) throws Exception {
    String launched = launch(folder, "cache", Map.of(variable, options));
    assertThat(launched).contains("dev.magpie.cli.Magpie");
    assertThat(launched.contains("-XX:+UseG1GC -XX:MaxGCPauseMillis")).isEqualTo(added);
  }

  @Test
  void theHeapLeavesRoomWithinAContainersLimit(@TempDir Path folder) throws Exception {
    assertThat(launchWithin("1073741824", folder)).contains("-Xms384m -Xmx682m ");
    assertThat(launchWithin("536870912", folder)).contains("-Xms256m -Xmx256m ");
    assertThat(launchWithin("3221225472", folder)).contains("-Xmx2g ");
    assertThat(launchWithin("max", folder)).contains("-Xmx2g ");
  }

  private static String launchWithin(String limit, Path folder) throws Exception {
    Path cat = Files.createDirectories(folder.resolve("bin")).resolve("cat");
    Files.writeString(
        cat,
        "#!/bin/sh\ncase $1 in /sys/fs/cgroup/*) echo %s ;; *) /bin/cat \"$@\" ;; esac\n"
            .formatted(limit));
    assertThat(cat.toFile().setExecutable(true)).isTrue();
    return launch(folder, "cache", "");
  }

  /** Nothing can be run from /proc, as from a folder that is mounted noexec. */
  @Test
  void theCacheStandsInForATemporaryFolderFromWhichNoLibraryLoads(@TempDir Path folder)
      throws Exception {
    String option = "-Djava.io.tmpdir=";
    assertThat(launch(folder, "cache", option + "/proc"))
        .contains(option + "/proc " + option + folder.toRealPath().resolve("cache/tmp"));
    assertThat(launch(folder, "/proc/read-only", option + "/proc"))
        .contains("/proc must be writable and allow execution", option + "FOLDER")
        .doesNotContain("-cp");
    assertThat(launch(folder, "cache", option + folder)).containsOnlyOnce(option);
  }

  private static String launch(Path folder, String cache, String javaOptions) throws Exception {
    return launch(folder, cache, Map.of("MAGPIE_JAVA_OPTS", javaOptions));
  }

  /** Starts the folder's node with a "JVM" that only prints its options. Gives all output. */
  private static String launch(Path folder, String cache, Map<String, String> variables)
      throws Exception {
    Path java = Files.createDirectories(folder.resolve("bin")).resolve("java");
    if (!Files.exists(java)) {
      Files.createSymbolicLink(java, Path.of("/bin/echo"));
    }
    Path config = Files.writeString(folder.resolve("node.toml"), "", CREATE, APPEND);
    ProcessBuilder launcher =
        new ProcessBuilder("src/release/magpie", "node", "--config", config.toString());
    launcher.environment().put("JAVA_HOME", folder.toString());
    launcher.environment().put("CACHE_DIRECTORY", folder.resolve(cache).toString());
    launcher.environment().putAll(variables);
    launcher.environment().put("PATH", folder.resolve("bin") + ":" + System.getenv("PATH"));
    launcher.environment().put("LC_ALL", "C.UTF-8");
    return new String(
        launcher.redirectErrorStream(true).start().getInputStream().readAllBytes(), UTF_8);
  }

  private static List<String> localFlagsOf(LocalNode node) throws Exception {
    Files.writeString(node.configFile().resolveSibling("jvm.options"), PRINT_FLAGS);
    node.setEnvironment(NO_CACHE);
    node.start();
    node.process().ifPresent(process -> process.onExit().join());
    return flagsIn(Files.readString(node.logFile()));
  }

  private static List<String> productionFlagsOf(LocalNode node, String options) throws Exception {
    return flagsIn(outputOfLauncher(node.configFile(), options));
  }

  private static String outputOfLauncher(Path config, String options) throws Exception {
    ProcessBuilder launcher =
        new ProcessBuilder("src/release/magpie", "node", "--config", config.toString());
    launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));
    launcher.environment().putAll(NO_CACHE);
    launcher.environment().put("MAGPIE_JAVA_OPTS", options);
    return new String(launcher.start().getInputStream().readAllBytes(), UTF_8);
  }

  private static List<String> flagsIn(String output) {
    return output
        .lines()
        .filter(line -> line.startsWith("-XX:"))
        .flatMap(line -> Pattern.compile(" ").splitAsStream(line))
        .toList();
  }
}
