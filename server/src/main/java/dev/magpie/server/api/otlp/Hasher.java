package dev.magpie.server.api.otlp;

import dev.magpie.protocol.ByteSink;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/**
 * Computes one SHA-256 after another. Setting one up costs as much as a span's. Not thread-safe.
 */
final class Hasher {
  private final MessageDigest sha256;
  private final ByteSink content = new ByteSink(256);

  Hasher() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** An empty sink, which is the same each time. */
  ByteSink content() {
    content.clear();
    return content;
  }

  byte[] digestOf(ByteSink some) {
    sha256.update(some.array(), 0, some.size());
    return sha256.digest();
  }
}
