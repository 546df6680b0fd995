package dev.magpie.server.group.state;

import dev.magpie.server.retention.Stamp;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Collection;

/** Decides at which seals a group logs a checkpoint of its sessions. Not thread-safe. */
final class CheckpointSchedule {
  /** A checkpoint of up to this size is written at every seal. The reference load's is smaller. */
  private static final int SMALL_CHECKPOINT_BYTES = 32 << 10;

  /** While the disks are full, a checkpoint waits for this multiple of the sessions' heap bytes. */
  private static final int RARITY_WITHOUT_ROOM = 64;

  /** A third of the silence after which the next owner would forget a session's batches. */
  private static final long RETRIES_LOGGED_WITHIN_MS = 5 * 60_000;

  private long lastServedMs;
  private long lastBytes;

  // The batches since the last checkpoint, and a small checkpoint's worth for each seal.
  private long bytesSince;
  private long unloggedRetries;

  void noteLogged(long bytes) {
    bytesSince += bytes;
  }

  void noteSeal() {
    bytesSince += SMALL_CHECKPOINT_BYTES;
  }

  void noteUnloggedRetries(int change) {
    unloggedRetries += change;
  }

  void noteCheckpoint(Collection<byte[]> parts, Stamp stamp) {
    lastServedMs = stamp.servedMs();
    lastBytes = bytesOf(parts);
    bytesSince = 0;
    unloggedRetries = 0;
  }

  long lastServedMs() {
    return lastServedMs;
  }

  /**
   * Senders decide how large a checkpoint is. So a large one waits until as much else has been
   * logged, which at most doubles both what is written and what a new owner reads. Retries without
   * an entry shorten that wait to five minutes.
   *
   * <p>The disks' reserve must last until events expire. So without room a checkpoint is written
   * only if the last one keeps them from being trimmed, or so rarely that it adds under 300 bytes
   * to each seal. A log's first checkpoint has no sessions, and is therefore always due.
   */
  boolean isDue(SavedBatches saved, Stamp stamp, boolean hasRoom, long retentionMs) {
    long ageMs = stamp.servedMs() - lastServedMs;
    if (hasRoom && unloggedRetries > 0 && ageMs >= RETRIES_LOGGED_WITHIN_MS) {
      return true;
    }
    boolean holdsUpTrimming = ageMs > retentionMs;
    return bytesSince
        >= (hasRoom || holdsUpTrimming
            ? nextBytes(saved)
            : RARITY_WITHOUT_ROOM * saved.heapBytes());
  }

  /** Whether a checkpoint would be small, or smaller than what has been logged since the last. */
  boolean isOutweighed(SavedBatches saved) {
    return bytesSince + SMALL_CHECKPOINT_BYTES >= nextBytes(saved);
  }

  /** The table's heap bounds the next checkpoint, and is the lesser once a flood has expired. */
  private long nextBytes(SavedBatches saved) {
    return Math.min(lastBytes, saved.heapBytes());
  }

  static long bytesOf(Collection<byte[]> parts) {
    return parts.stream().mapToLong(part -> part.length).sum();
  }

  void writeTo(WireWriter out) {
    out.writeSignedVarint(lastServedMs);
    out.writeVarint(lastBytes);
    out.writeVarint(bytesSince);
    out.writeSignedVarint(unloggedRetries);
  }

  void load(WireReader in) {
    lastServedMs = in.readSignedVarint();
    lastBytes = in.readVarint();
    bytesSince = in.readVarint();
    unloggedRetries = in.readSignedVarint();
  }
}
