package dev.magpie.cli.e2e;

import dev.magpie.lab.local.LocalNode;
import dev.magpie.lab.torture.nemesis.ClockedNode;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/**
 * The folders that earlier releases wrote. Never make them again to pass a test: users have such
 * folders.
 */
final class Fixtures {
  /** The release's own jars, which are fewer than the tests have. */
  private static final String RELEASE =
      Path.of("target/lib/*").toAbsolutePath()
          + File.pathSeparator
          + Path.of("target/lib/experiments/*").toAbsolutePath();

  private Fixtures() {}

  /** The name is like {@code 0.5.0/direct}. */
  static void unzip(String name, Path dir) throws IOException {
    Path file = Path.of("src/test/resources/magpie-" + name + ".zip");
    try (ZipInputStream zip = new ZipInputStream(Files.newInputStream(file))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path copy = dir.resolve(entry.getName());
        Files.createDirectories(entry.isDirectory() ? copy : copy.resolveSibling(""));
        if (!entry.isDirectory()) {
          Files.write(copy, zip.readAllBytes());
        }
      }
    }
  }

  /**
   * Puts the nodes' clocks back to this time, or the cluster would first publish all windows since.
   * Returns their offset from the true time.
   */
  static long setClocks(Rig rig, long timeMs) throws IOException {
    long offsetMs = timeMs - System.currentTimeMillis();
    for (LocalNode node : rig.cluster.nodes()) {
      ClockedNode.setClock(node, offsetMs);
      node.launchWith(List.of(), List.of("-cp", RELEASE, ClockedNode.class.getName()));
    }
    return offsetMs;
  }
}
