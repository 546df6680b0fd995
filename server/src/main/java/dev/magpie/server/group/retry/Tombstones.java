package dev.magpie.server.group.retry;

import com.google.common.hash.Hashing;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.group.entry.Checkpoint;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What is left of the sessions that have expired: enough to refuse their retries for ever. The
 * latest ones leave a tombstone with their highest sequence, and for a timed session with that
 * batch's outcome. Earlier ones leave only a bound on the times of their batches. Not thread-safe.
 */
final class Tombstones {
  /** About ten restarts of the reference load's senders, in 80 KB of each checkpoint. */
  static final int MAX = 4096;

  /** The map's entry with its key and value, and the item in a checkpoint. */
  private static final int BYTES_EACH = 72 + 24 + 40 + 42;

  /** The object, and its place in a checkpoint. */
  private static final int ASSIGNMENT_BYTES = 32 + 20;

  private record Tombstone(
      long source, long highest, long newestMs, @Nullable OpenWindows assignment) {
    int bytes() {
      return BYTES_EACH + (assignment == null ? 0 : ASSIGNMENT_BYTES);
    }
  }

  private final long capacity;
  // By a hash of the session's names, oldest first.
  private final Map<Long, Tombstone> latest = new LinkedHashMap<>();
  private final ForgottenTimes forgotten;
  private long latestBytes;

  Tombstones(long budgetBytes) {
    this.capacity = Math.min(MAX, budgetBytes / 16 / BYTES_EACH);
    this.forgotten = new ForgottenTimes(budgetBytes / 32);
  }

  /** The batches of the source's expired sessions that have no tombstone were made before this. */
  long forgottenBelowMs(String source) {
    return forgotten.boundOf(source);
  }

  /** The batches of all expired sessions were made before this. */
  long allBelowMs() {
    return latest.values().stream()
        .map(one -> one.newestMs + 1)
        .reduce(forgotten.highestBound(), Math::max);
  }

  /** The sequences below this one may have been used by an expired session of this name. */
  long floorOf(String source, String session) {
    Tombstone tombstone = latest.isEmpty() ? null : latest.get(hashOf(source, session));
    return tombstone == null ? 0 : tombstone.highest + 1;
  }

  /**
   * Null unless this was the last batch of an expired session, and its window assignment was kept.
   */
  @Nullable OpenWindows assignmentOf(BatchId id) {
    Tombstone tombstone = latest.isEmpty() ? null : latest.get(hashOf(id.source(), id.session()));
    return tombstone != null && tombstone.highest == id.sequence() ? tombstone.assignment : null;
  }

  void add(String source, String name, Session session, @Nullable OpenWindows lastAssignment) {
    long hash = hashOf(source, name);
    Tombstone earlier = latest.remove(hash);
    latestBytes -= earlier == null ? 0 : earlier.bytes();
    // A session that begins again starts above its tombstone, but its times may be older.
    long newestMs = Math.max(session.newestMs(), earlier == null ? 0 : earlier.newestMs);
    put(
        hash,
        new Tombstone(ForgottenTimes.hashOf(source), session.highest(), newestMs, lastAssignment));
  }

  /** For sessions that leave no tombstone, and whose newest batch was made at this time. */
  void forget(long source, long newestMs) {
    forgotten.add(source, newestMs);
  }

  long bytes() {
    return latestBytes + forgotten.bytes();
  }

  void writeTo(Checkpoint checkpoint) {
    forgotten.writeTo(checkpoint.begin(Checkpoint.Item.FORGOTTEN_SESSIONS));
    latest.forEach(
        (hash, tombstone) -> {
          ByteSink out = checkpoint.begin(Checkpoint.Item.TOMBSTONE);
          out.signed(hash).signed(tombstone.source);
          out.signed(tombstone.highest).unsigned(tombstone.newestMs);
          out.unsigned(tombstone.assignment == null ? 0 : 1);
          if (tombstone.assignment != null) {
            out.signed(tombstone.assignment.oldest()).signed(tombstone.assignment.newest());
          }
        });
  }

  void loadForgotten(ByteSource in) {
    forgotten.load(in);
  }

  void load(ByteSource in) {
    put(
        in.signed(),
        new Tombstone(
            in.signed(),
            in.signed(),
            in.unsigned(),
            in.unsigned() == 0 ? null : new OpenWindows(in.signed(), in.signed())));
  }

  private void put(long hash, Tombstone tombstone) {
    latest.put(hash, tombstone);
    latestBytes += tombstone.bytes();
    if (latest.size() > capacity) {
      Iterator<Tombstone> byAge = latest.values().iterator();
      Tombstone oldest = byAge.next();
      forgotten.add(oldest.source, oldest.newestMs);
      latestBytes -= oldest.bytes();
      byAge.remove();
    }
  }

  /** Cryptographic, so that nobody can leave a tombstone under the names of another sender. */
  static long hashOf(String source, String session) {
    return Hashing.sha256()
        .hashBytes(new ByteSink(64).text(source).text(session).toBytes())
        .asLong();
  }
}
