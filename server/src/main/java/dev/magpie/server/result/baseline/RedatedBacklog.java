package dev.magpie.server.result.baseline;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.Arrays;

/**
 * Tells a backlog, which senders deliver after an outage, from the redated events of senders that
 * are always late. As many as each of the recent windows had are usual, and the rest are a backlog.
 */
final class RedatedBacklog {
  /** As far back as an {@link Average} looks. */
  private static final int WINDOWS = 90;

  // The redated events of the last windows that had all their events, oldest first.
  private final long[] recent = new long[WINDOWS];

  long among(long redated) {
    return Math.max(0, redated - Arrays.stream(recent).min().orElseThrow());
  }

  void observe(long redated) {
    System.arraycopy(recent, 1, recent, 0, WINDOWS - 1);
    recent[WINDOWS - 1] = redated;
  }

  /** For a baseline that is too young to know what is usual. */
  void takeAsUsual(long redated) {
    Arrays.fill(recent, redated);
  }

  /** Whether no recent window had any. Then there is nothing to write. */
  boolean isBlank() {
    return Arrays.stream(recent).allMatch(redated -> redated == 0);
  }

  void writeTo(ByteSink out) {
    Arrays.stream(recent).forEach(out::unsigned);
  }

  void readFrom(ByteSource in) {
    Arrays.setAll(recent, i -> in.unsigned());
  }
}
