package dev.magpie.server.contracts.runtime;

import dev.magpie.protocol.Batch;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the batches that wait in one place, and gives each sender a {@link FairShare} of the room.
 * A token that is alone gets three quarters of it, and a source half of that. The first eighth goes
 * to whoever comes, so a healthy node takes no lock and looks nobody up. Thread-safe.
 *
 * <p>The limit may be smaller than one batch. So a large batch counts as only a fifth of the limit,
 * which leaves room for small ones beside it. Once the real bytes have reached the limit, another
 * large one gets in only if its token has nothing waiting.
 */
public final class Backlog {
  /** An event may take this much in a receipt, however few bytes it came in. */
  private static final int BYTES_PER_EVENT = 24;

  private static final int COMMON_FRACTION = 8;
  private static final int LARGE_FRACTION = 5;

  /**
   * What one batch holds, until it is given to {@link #remove}.
   *
   * @param counted what it counts as in its sender's share; 0 if it is in the first eighth
   */
  public record Place(String token, String source, long bytes, long counted) {}

  private final FairShare share = new FairShare(3, 1);
  private final AtomicLong commonBytes = new AtomicLong();
  private volatile long sharedBytes;

  public static long weightOf(long bytes, int events) {
    return Math.max(bytes, (long) BYTES_PER_EVENT * events);
  }

  /** Null if the batch's sender has no room for it. */
  public @Nullable Place tryAdd(Batch batch, long batchBytes, long limit) {
    String token = batch.retryInfo().token();
    String source = batch.id().source();
    long weight = weightOf(batchBytes, batch.size());
    if (isCommon(weight, limit)) {
      commonBytes.addAndGet(weight);
      return new Place(token, source, weight, 0);
    }
    synchronized (this) {
      if (!hasShare(token, source, weight, limit)) {
        return null;
      }
      Place place = new Place(token, source, weight, countedOf(weight, limit));
      addShared(place, 1);
      return place;
    }
  }

  public void remove(Place place) {
    if (place.counted == 0) {
      commonBytes.addAndGet(-place.bytes);
    } else {
      addShared(place, -1);
    }
  }

  public long bytes() {
    return commonBytes.get() + sharedBytes;
  }

  private boolean isCommon(long weight, long limit) {
    return bytes() + weight <= limit / COMMON_FRACTION;
  }

  private synchronized boolean hasShare(String token, String source, long weight, long limit) {
    long free = limit - commonBytes.get() - share.total();
    if (share.heldBy(token) == 0) {
      return free > 0;
    }
    long counted = countedOf(weight, limit);
    boolean fits = counted == weight || bytes() < limit;
    return fits && share.allows(token, source, counted, free);
  }

  private synchronized void addShared(Place place, int sign) {
    share.add(place.token, place.source, sign * place.counted);
    sharedBytes += sign * place.bytes;
  }

  private static long countedOf(long weight, long limit) {
    return Math.min(weight, 1 + limit / LARGE_FRACTION);
  }
}
