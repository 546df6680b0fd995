package dev.magpie.cli.options;

import dev.magpie.protocol.TextFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The file of {@code --merchants}, which has one name a line. */
public final class MerchantsFile {
  private MerchantsFile() {}

  public static List<String> read(Path file) throws IOException {
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " cannot be read");
    }
    List<String> names = TextFiles.read(file).lines().filter(line -> !line.isBlank()).toList();
    if (names.isEmpty()) {
      throw new IllegalArgumentException(file + " names no merchant");
    }
    return names;
  }
}
