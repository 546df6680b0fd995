package dev.magpie.server.group.window;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.nio.ByteBuffer;

/**
 * Stands for a source's name where sources are counted. Senders choose the names, so it is 128 bits
 * of a cryptographic hash, for which nobody can find two names.
 */
record SourceId(long high, long low) implements Comparable<SourceId> {
  /** With a reference to it. */
  static final int HEAP_BYTES = 32 + 4;

  static SourceId of(String name) {
    ByteBuffer hash = ByteBuffer.wrap(Hashing.sha256().hashString(name, UTF_8).asBytes());
    return new SourceId(hash.getLong(), hash.getLong());
  }

  @Override
  public int compareTo(SourceId other) {
    return high != other.high ? Long.compare(high, other.high) : Long.compare(low, other.low);
  }
}
