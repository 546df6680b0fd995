package dev.magpie.server.metadata;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Which of a node's starts began to fill its data directory. A removal from before that start was
 * that of an earlier directory.
 */
final class FirstStart {
  private static final String FILE = "first-start";

  private FirstStart() {}

  /** Without a readable file, it is the node's very first. */
  static int of(Path dataDir) {
    try {
      return Integer.parseInt(Files.readString(dataDir.resolve(FILE)).strip());
    } catch (IOException | NumberFormatException missingOrDamaged) {
      return 0;
    }
  }

  static void write(Path dataDir, int start) throws IOException {
    if (start != of(dataDir)) {
      DurableFiles.replace(dataDir.resolve(FILE), draft -> Files.writeString(draft, start + "\n"));
    }
  }
}
