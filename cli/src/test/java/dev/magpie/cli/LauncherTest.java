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
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
