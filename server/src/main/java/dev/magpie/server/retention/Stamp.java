package dev.magpie.server.retention;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * What every entry of a group's log, and of the results log, records so that data can expire.
 *
 * <p>The rule: a window expires from a log when that log has been served for a whole retention
 * since the window was <em>settled</em> in it, that is, both durably sealed and published. The date
 * plays no part. So a leap of the clock, an outage and a late result all leave a reader the whole
 * retention, and since the stamps are in the log, a takeover neither restarts nor shortens it.
 *
 * <p>Invariant: neither number falls along a log.
 *
 * @param servedMs the {@link ServedTime} of the log when the entry was made
 * @param settledBelow the windows below this one were settled by then
 */
public record Stamp(long servedMs, long settledBelow, Ration.Spell rationed) {
  /** Of a log that has not been written. */
  public static final Stamp NONE = new Stamp(0, 0);

  private static final long MIN_CHECK_PAUSE_MS = 1000;
  private static final long MAX_CHECK_PAUSE_MS = 30_000;

  /** On disks that are not spent. */
  public Stamp(long servedMs, long settledBelow) {
    this(servedMs, settledBelow, Ration.Spell.NONE);
  }

  public ByteSink writeTo(ByteSink out) {
    return rationed.writeTo(out.unsigned(servedMs).signed(settledBelow));
  }

  public static Stamp readFrom(ByteSource in) {
    return new Stamp(in.unsigned(), in.signed(), Ration.Spell.readFrom(in));
  }

  /** How much served time should pass between two searches for what has expired. */
  public static long checkPauseMs(long retentionMs) {
    return Math.max(MIN_CHECK_PAUSE_MS, Math.min(MAX_CHECK_PAUSE_MS, retentionMs / 8));
  }

  /**
   * The window below which all had expired when this stamp was made, as far as the entries in
   * {@code [from, to)} show.
   *
   * @param stampAt reads the stamp of the entry at an index
   */
  public CompletableFuture<Long> expiredBelow(
      long retentionMs, long from, long to, LongFunction<CompletableFuture<Stamp>> stampAt) {
    long surelyMs = servedMs - ServedTime.MAX_EXCESS_MS;
    return surelyMs < retentionMs
        ? CompletableFuture.completedFuture(NONE.settledBelow)
        : lastUpTo(surelyMs - retentionMs, NONE, from, to, stampAt).thenApply(Stamp::settledBelow);
  }

  /** A binary search, in which {@code best} is the last stamp before {@code from} that will do. */
  private static CompletableFuture<Stamp> lastUpTo(
      long servedMs,
      Stamp best,
      long from,
      long to,
      LongFunction<CompletableFuture<Stamp>> stampAt) {
    if (from >= to) {
      return CompletableFuture.completedFuture(best);
    }
    long middle = (from + to) >>> 1;
    return stampAt
        .apply(middle)
        .thenCompose(
            stamp ->
                stamp.servedMs <= servedMs
                    ? lastUpTo(servedMs, stamp, middle + 1, to, stampAt)
                    : lastUpTo(servedMs, best, from, middle, stampAt));
  }
}
