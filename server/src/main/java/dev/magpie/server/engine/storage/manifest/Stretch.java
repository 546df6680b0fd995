package dev.magpie.server.engine.storage.manifest;

import org.jspecify.annotations.Nullable;

/**
 * A segment, with what its manifest says of its end.
 *
 * @param entries how many its ledger must hold, with the marker; {@link #OPEN} while it is open
 * @param digest the checksum of the last of them. Each entry's checksum covers that of the one
 *     before, so this one stands for all.
 */
public record Stretch(Segment segment, long entries, @Nullable Integer digest) {
  static final long OPEN = Long.MAX_VALUE;

  /** Whether a member may hold a version of an entry that was outvoted. */
  public boolean needsProof() {
    return digest != null || (entries == OPEN && segment.hasSpare());
  }

  /** Whether an entry with this id and checksum is the one with which the segment was closed. */
  public boolean endsWith(long entryId, int checksum) {
    return digest != null && entryId == entries - 1 && checksum == digest;
  }
}
