package dev.magpie.server.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.zip.CRC32C;

/** Whose data a data directory holds. */
public record Identity(String clusterId, String nodeId) {
  private static final String FILE = "identity";

  /** A damaged file counts as none, or a flipped bit would lock a node out of its own cluster. */
  public static Optional<Identity> of(Path dataDir) throws IOException {
    String line;
    try {
      line = new String(Files.readAllBytes(dataDir.resolve(FILE)), UTF_8);
    } catch (NoSuchFileException absent) {
      return Optional.empty();
    }
    String[] words = line.split(" ", -1);
    return words.length == 3
        ? Optional.of(new Identity(words[0], words[1])).filter(read -> read.line().equals(line))
        : Optional.empty();
  }

  void writeTo(Path dataDir) throws IOException {
    Path draft = Files.createDirectories(dataDir).resolve(FILE + ".new");
    Files.deleteIfExists(draft);
    Files.writeString(draft, line(), StandardOpenOption.CREATE, StandardOpenOption.SYNC);
    Files.move(draft, dataDir.resolve(FILE), StandardCopyOption.ATOMIC_MOVE);
  }

  private String line() {
    String names = clusterId + " " + nodeId;
    CRC32C checksum = new CRC32C();
    checksum.update(names.getBytes(UTF_8));
    return names + " " + Long.toHexString(checksum.getValue()) + "\n";
  }
}
