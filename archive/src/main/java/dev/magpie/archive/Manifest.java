package dev.magpie.archive;

import java.io.IOException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** Lists one file, by its name in the store. It follows from that file's bytes alone. */
public record Manifest(String file, long bytes, String sha256, Contents contents) {
  /** Throws if the bytes are not those of an {@link EventFile}. */
  static Manifest of(String name, byte[] file) throws IOException {
    return new Manifest(name, file.length, sha256Of(file), EventFile.contentsOf(name, file));
  }

  private static String sha256Of(byte[] bytes) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every JDK has SHA-256", e);
    }
  }
}
