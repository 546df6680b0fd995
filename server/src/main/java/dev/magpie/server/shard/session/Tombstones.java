package dev.magpie.server.shard.session;

import com.google.common.hash.Hashing;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * What is left of the sessions that have expired: enough to refuse their retries for ever. The
 * latest ones leave a tombstone with their highest sequence. Earlier ones leave only a bound on the
 * times of their batches. Not thread-safe.
 */
final class Tombstones {
  /** About ten restarts of the reference load's senders, in 80 KB of each checkpoint. */
  static final int MAX = 4096;

  /** The map's entry with its key and value, and the item in a checkpoint. */
  private static final int BYTES_EACH = 72 + 24 + 40 + 42;

  private record Tombstone(long source, long highest, long newestMs) {}

  private final long capacity;
  // By a hash of the session's names, oldest first.
  private final Map<Long, Tombstone> latest = new LinkedHashMap<>();
  private final ForgottenTimes forgotten;

  Tombstones(long budgetBytes) {
    this.capacity = Math.min(MAX, budgetBytes / 16 / BYTES_EACH);
    this.forgotten = new ForgottenTimes(budgetBytes / 32);
  }

  /** The batches of the source's expired sessions that have no tombstone were made before this. */
  long forgottenBelowMs(String source) {
    return forgotten.boundOf(source);
  }

  /** The sequences below this one may have been used by an expired session of this name. */
  long floorOf(String source, String session) {
    Tombstone tombstone = latest.isEmpty() ? null : latest.get(hashOf(source, session));
    return tombstone == null ? 0 : tombstone.highest + 1;
  }

  void add(String source, String name, Session session) {
    long hash = hashOf(source, name);
    Tombstone earlier = latest.remove(hash);
    // A session that begins again starts above its tombstone, but its times may be older.
    long newestMs = Math.max(session.newestMs(), earlier == null ? 0 : earlier.newestMs);
    put(hash, new Tombstone(ForgottenTimes.hashOf(source), session.highest(), newestMs));
  }

  long bytes() {
    return (long) BYTES_EACH * latest.size() + forgotten.bytes();
  }

  void writeTo(Checkpoint checkpoint) {
    forgotten.writeTo(checkpoint.begin(Checkpoint.Item.FORGOTTEN_SESSIONS));
    latest.forEach(
        (hash, tombstone) -> {
          ByteSink out = checkpoint.begin(Checkpoint.Item.TOMBSTONE);
          out.signed(hash).signed(tombstone.source);
          out.signed(tombstone.highest).unsigned(tombstone.newestMs);
        });
  }

  void loadForgotten(ByteSource in) {
    forgotten.load(in);
  }

  void load(ByteSource in) {
    put(in.signed(), new Tombstone(in.signed(), in.signed(), in.unsigned()));
  }

  private void put(long hash, Tombstone tombstone) {
    latest.put(hash, tombstone);
    if (latest.size() > capacity) {
      Iterator<Tombstone> byAge = latest.values().iterator();
      Tombstone oldest = byAge.next();
      forgotten.add(oldest.source, oldest.newestMs);
      byAge.remove();
    }
  }

  /** Cryptographic, so that nobody can leave a tombstone under the names of another sender. */
  private static long hashOf(String source, String session) {
    return Hashing.sha256()
        .hashBytes(new ByteSink(64).text(source).text(session).toBytes())
        .asLong();
  }
}
