package dev.magpie.server.engine.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Which of a node's starts began to fill its data directory. A removal from before that start was
 * that of an earlier directory.
 */
final class FirstStart {
  private static final String FILE = "first-start";

  private final Path dataDir;
  private final KeptFile file;

  FirstStart(Path dataDir) {
    this.dataDir = dataDir;
    file = new KeptFile(dataDir.resolve(FILE));
  }

  /** Without a readable file, it is the node's very first. */
  int read() {
    try {
      return Integer.parseInt(Files.readString(dataDir.resolve(FILE)).strip());
    } catch (IOException | NumberFormatException missingOrDamaged) {
      return 0;
    }
  }

  void write(int start) throws IOException {
    if (start != read()) {
      file.write((start + "\n").getBytes(UTF_8));
    }
  }

  void restore() {
    file.restore();
  }
}
