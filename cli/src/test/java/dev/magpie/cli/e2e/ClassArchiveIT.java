package dev.magpie.cli.e2e;

import static dev.magpie.cli.e2e.Eventually.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.lab.local.LocalNode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The launcher's archive of classes makes starts faster, and can never prevent one. */
@EndToEnd(lengthy = true, cores = 3)
class ClassArchiveIT {
  @Test
  void nodesThatStartTogetherMakeOneAndDoWithoutItIfItIsDamaged(@TempDir Path cache)
      throws Exception {
    try (Rig rig = new Rig(3, 16)) {
      for (LocalNode node : rig.cluster.nodes()) {
        node.setEnvironment(Map.of("CACHE_DIRECTORY", cache.toString()));
      }
      rig.cluster.start();
      eventually(() -> assertThat(archivesIn(cache)).hasSize(1));
      Path archive = archivesIn(cache).get(0);
      assertThat(filesMappedAfterARestart(rig)).contains(archive.toString());
      assertThat(rig.node(1).logTail(1000)).doesNotContain("[cds");

      byte[] whole = Files.readAllBytes(archive);
      byte[] holed = whole.clone();
      Arrays.fill(holed, whole.length / 4, whole.length / 2, (byte) 0);
      for (byte[] damaged : List.of(holed, Arrays.copyOf(whole, whole.length / 2))) {
        Files.delete(archive);
        Files.write(archive, damaged);
        assertThat(filesMappedAfterARestart(rig)).doesNotContain(archive.toString());
      }
    }
  }

  /** This option stands for all that change the layout of objects, as compact headers do. */
  @Test
  void anArchiveSuitsTheLayoutOfObjectsThatTheOperatorChose(@TempDir Path cache) throws Exception {
    try (Rig rig = new Rig(1, 16)) {
      rig.cluster.setJavaOptions(List.of("-Xmx512m", "-XX:ObjectAlignmentInBytes=16"));
      rig.node(1).setEnvironment(Map.of("CACHE_DIRECTORY", cache.toString()));
      rig.cluster.start();
      eventually(() -> assertThat(archivesIn(cache)).hasSize(1));
      assertThat(filesMappedAfterARestart(rig)).contains(archivesIn(cache).get(0).toString());
    }
  }

  private static String filesMappedAfterARestart(Rig rig) throws Exception {
    LocalNode node = rig.node(1);
    node.kill();
    node.start();
    eventually(() -> assertThat(node.logTail(1000)).contains("has joined"));
    return Files.readString(Path.of("/proc/" + node.process().orElseThrow().pid(), "maps"));
  }

  private static List<Path> archivesIn(Path cache) throws Exception {
    try (Stream<Path> files = Files.list(cache)) {
      return files.filter(file -> file.toString().endsWith(".jsa")).toList();
    }
  }
}
