package dev.magpie.server.group.retry;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * For each source, a time before which all of its forgotten batches were made. A batch from before
 * that time may be a retry, and must be refused. The bound is kept by source so that one with a
 * slow clock, or with a backlog, is held only to its own times. When there are too many, those that
 * have been quiet longest share one bound.
 *
 * <p>Callers forget a batch only once its time has passed, so no bound lies in the future. Not
 * thread-safe.
 */
public final class ForgottenTimes {
  /** The map's entry with its key and value, and their place in a checkpoint. */
  private static final int BYTES_EACH = 72 + 24 + 24 + 18;

  private final long capacity;
  // By the hash of a source's name, least recently raised first.
  private final Map<Long, Long> bySource = new LinkedHashMap<>();
  private long sharedMs;

  public ForgottenTimes(long budgetBytes) {
    this.capacity = Math.min(Tombstones.MAX, budgetBytes / BYTES_EACH);
  }

  /** Cryptographic, so that nobody can raise the bound of another sender's source. */
  public static long hashOf(String source) {
    return Hashing.sha256().hashString(source, UTF_8).asLong();
  }

  /** Zero if nothing is forgotten. Times before 1970 count as zero. */
  public long boundOf(String source) {
    return bySource.isEmpty()
        ? sharedMs
        : Math.max(sharedMs, bySource.getOrDefault(hashOf(source), 0L));
  }

  public void add(long source, long madeMs) {
    Long earlierMs = bySource.remove(source);
    bySource.put(source, Math.max(Math.max(0, madeMs) + 1, earlierMs == null ? 0 : earlierMs));
    if (bySource.size() > capacity) {
      Iterator<Long> quietest = bySource.values().iterator();
      sharedMs = Math.max(sharedMs, quietest.next());
      quietest.remove();
    }
  }

  /** For batches of any source. */
  void raiseAll(long boundMs) {
    sharedMs = Math.max(sharedMs, boundMs);
  }

  long highestBound() {
    return bySource.values().stream().reduce(sharedMs, Math::max);
  }

  public boolean isEmpty() {
    return bySource.isEmpty() && sharedMs == 0;
  }

  public long bytes() {
    return (long) BYTES_EACH * bySource.size();
  }

  public void writeTo(ByteSink out) {
    out.unsigned(sharedMs).unsigned(bySource.size());
    bySource.forEach((source, boundMs) -> out.signed(source).unsigned(boundMs));
  }

  public void load(ByteSource in) {
    sharedMs = Math.max(sharedMs, in.unsigned());
    for (int left = in.count(); left > 0; left--) {
      add(in.signed(), in.unsigned() - 1);
    }
  }
}
