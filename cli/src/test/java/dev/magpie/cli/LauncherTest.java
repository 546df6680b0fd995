package dev.magpie.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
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
    // This "JVM" only prints its options.
    Files.createSymbolicLink(
        Files.createDirectory(folder.resolve("bin")).resolve("java"), Path.of("/bin/echo"));
    Path config = Files.createFile(folder.resolve("node.toml"));
    ProcessBuilder launcher =
        new ProcessBuilder("src/release/magpie", "node", "--config", config.toString());
    launcher.environment().put("JAVA_HOME", folder.toString());
    launcher.environment().put("CACHE_DIRECTORY", folder.resolve(named).toString());
    launcher.environment().remove("MAGPIE_JAVA_OPTS");

    String options = new String(launcher.start().getInputStream().readAllBytes(), UTF_8);
    assertThat(options).contains("dev.magpie.cli.Magpie");
    assertThat(options.contains("DumpLoadedClassList")).isEqualTo(used);
  }

  private static List<String> localFlagsOf(LocalNode node) throws Exception {
    Files.writeString(node.configFile().resolveSibling("jvm.options"), PRINT_FLAGS);
    node.setEnvironment(NO_CACHE);
    node.start();
    node.process().ifPresent(process -> process.onExit().join());
    return flagsIn(Files.readString(node.logFile()));
  }

  private static List<String> productionFlagsOf(LocalNode node, String options) throws Exception {
    ProcessBuilder launcher =
        new ProcessBuilder("src/release/magpie", "node", "--config", node.configFile().toString());
    launcher.environment().put("JAVA_HOME", System.getProperty("java.home"));
    launcher.environment().putAll(NO_CACHE);
    launcher.environment().put("MAGPIE_JAVA_OPTS", options);
    return flagsIn(new String(launcher.start().getInputStream().readAllBytes(), UTF_8));
  }

  private static List<String> flagsIn(String output) {
    return output
        .lines()
        .filter(line -> line.startsWith("-XX:"))
        .flatMap(line -> Pattern.compile(" ").splitAsStream(line))
        .toList();
  }
}
