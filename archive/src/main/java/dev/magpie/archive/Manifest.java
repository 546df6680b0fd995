package dev.magpie.archive;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import java.io.IOException;

/** Lists one file, by its name in the store. It follows from that file's bytes alone. */
public record Manifest(String file, long bytes, String sha256, Contents contents) {
  /** Throws if the bytes are not those of an {@link EventFile}. */
  static Manifest of(String name, ByteSource file) throws IOException {
    return new Manifest(
        name,
        file.size(),
        file.hash(Hashing.sha256()).toString(),
        EventFile.contentsOf(name, file));
  }

  boolean describes(ByteSource found) {
    try {
      return equals(of(file, found));
    } catch (IOException noSuchFile) {
      return false;
    }
  }
}
