package dev.magpie.server.ingest.credit;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.server.contracts.runtime.Backlog;
import org.jspecify.annotations.Nullable;

/**
 * What a request says of itself before it is parsed. None of it need be true: a lie only changes
 * places in line, and only among the requests of its own token.
 *
 * @param id of its batch, if that is known, by which a window can tell whom it waits for
 * @param hasSequence whether the id names the very batch, and not only its session
 * @param oldestMs the time of its first event, {@link #UNKNOWN_TIME} or {@link #FROM_SPOOL}
 */
public record Claim(
    String token,
    String source,
    @Nullable BatchId id,
    boolean hasSequence,
    long bytes,
    long oldestMs) {
  /** Such a request may belong to the oldest open window, and is served as if it did. */
  public static final long UNKNOWN_TIME = Long.MIN_VALUE;

  /** No window waits for a batch from a spool, so it is served as if it were of the newest. */
  public static final long FROM_SPOOL = Long.MAX_VALUE;

  /** A watermark that has passed a window's end by less than this may be the first to say so. */
  private static final long FRESH_WATERMARK_MS = 250;

  /** For a request whose sequence number is not known yet. */
  public Claim(String token, String source, @Nullable BatchId id, long bytes, long oldestMs) {
    this(token, source, id, false, bytes, oldestMs);
  }

  /** For a binary frame of this length. */
  public static Claim of(String token, Batch.Head head, int length) {
    long oldestMs = head.watermarkMs() == Batch.FROM_SPOOL ? FROM_SPOOL : head.firstMs();
    if (head.watermarkMs() > Batch.NO_WATERMARK + FRESH_WATERMARK_MS) {
      // A window also waits for the watermark that ends it, which can come with later events.
      oldestMs = Math.min(oldestMs, head.watermarkMs() - FRESH_WATERMARK_MS);
    }
    BatchId id = head.id();
    return new Claim(
        token, id.source(), id, true, Backlog.weightOf(length, head.events()), oldestMs);
  }
}
