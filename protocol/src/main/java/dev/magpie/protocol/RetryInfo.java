package dev.magpie.protocol;

/**
 * What a group needs to know of a batch beside its name, in order to tell a retry from a new batch.
 * The node that receives the batch works it out once. Every piece of the batch then carries it,
 * into the log as well.
 *
 * @param digest of all the batch's events, in order, however they were encoded
 * @param mayDiffer whether this try is to pass for a retry whatever its digest
 * @param madeMs the time that the batch is remembered by: its stamp or its timed sequence, and
 *     otherwise the time of its latest event, or {@link Long#MIN_VALUE} if it has none
 * @param spreadMs how much earlier that time may be in another try that has an event in common with
 *     this one. It is zero unless tries may differ and are known by their events
 * @param stamped whether the sender gave that time on purpose, as a stamp or a timed sequence
 * @param withdrawal whether the sender asks that the batch is never saved
 * @param leavesNumber whether that withdrawal bars only these very events, so that a mended batch
 *     can still take their number
 * @param token the name of the token that it came with, or {@link #NO_TOKEN}
 * @param watermarkMs no later batch of the session is expected to hold an event dated before this
 *     time; or {@link Batch#NO_WATERMARK}. It is only a hint, so tries of one batch may differ in
 *     it
 * @param backlog how many further events its sender had when it wrote the batch: those that waited
 *     behind it, and those that it had dropped since the batch before. Tries may differ in it too
 */
public record RetryInfo(
    int digest,
    boolean mayDiffer,
    long madeMs,
    long spreadMs,
    boolean stamped,
    boolean withdrawal,
    boolean leavesNumber,
    String token,
    long watermarkMs,
    int backlog) {
  /** Stands for every sender of a cluster that is not secured. */
  public static final String NO_TOKEN = "";

  private static final int STAMPED = 1;
  private static final int WITHDRAWAL = 2;
  private static final int MAY_DIFFER = 4;
  private static final int WATERMARKED = 8;
  private static final int LEAVES_NUMBER = 16;
  // From format 11 on.
  private static final int BACKLOG = 32;

  /** {@code spanMs} is the time from the batch's earliest event to its latest. */
  RetryInfo allowedToDiffer(long spanMs) {
    return new RetryInfo(
        digest,
        true,
        madeMs,
        stamped ? 0 : spanMs,
        stamped,
        withdrawal,
        leavesNumber,
        token,
        watermarkMs,
        backlog);
  }

  /** For asking whether these very events are saved. */
  public RetryInfo notAllowedToDiffer() {
    return new RetryInfo(
        digest,
        false,
        madeMs,
        spreadMs,
        stamped,
        withdrawal,
        leavesNumber,
        token,
        watermarkMs,
        backlog);
  }

  RetryInfo withDigest(int other) {
    return new RetryInfo(
        other,
        mayDiffer,
        madeMs,
        spreadMs,
        stamped,
        withdrawal,
        leavesNumber,
        token,
        watermarkMs,
        backlog);
  }

  public RetryInfo withToken(String name) {
    return new RetryInfo(
        digest,
        mayDiffer,
        madeMs,
        spreadMs,
        stamped,
        withdrawal,
        leavesNumber,
        name,
        watermarkMs,
        backlog);
  }

  public RetryInfo asWithdrawal() {
    return asWithdrawal(false);
  }

  public RetryInfo asWithdrawal(boolean leavingNumber) {
    return new RetryInfo(
        digest,
        mayDiffer,
        madeMs,
        spreadMs,
        stamped,
        true,
        leavingNumber,
        token,
        comesFromSpool() ? watermarkMs : Batch.NO_WATERMARK,
        0);
  }

  public RetryInfo withWatermark(long timeMs) {
    return new RetryInfo(
        digest,
        mayDiffer,
        madeMs,
        spreadMs,
        stamped,
        withdrawal,
        leavesNumber,
        token,
        timeMs,
        backlog);
  }

  RetryInfo withBacklog(int events) {
    return new RetryInfo(
        digest,
        mayDiffer,
        madeMs,
        spreadMs,
        stamped,
        withdrawal,
        leavesNumber,
        token,
        watermarkMs,
        events);
  }

  /** Whether the whole batch, and not just one piece of it, has neither events nor a time. */
  public boolean isTimeless() {
    return madeMs == Long.MIN_VALUE;
  }

  /** Such a batch says nothing of how far its sender has come. See {@link Batch#FROM_SPOOL}. */
  public boolean comesFromSpool() {
    return watermarkMs == Batch.FROM_SPOOL;
  }

  public boolean hasWatermark() {
    return watermarkMs != Batch.NO_WATERMARK;
  }

  /** The times are written as steps from {@code nearMs}, which the reader must give too. */
  public void writeTo(ByteSink out, long nearMs) {
    out.unsigned(
        (stamped ? STAMPED : 0)
            | (withdrawal ? WITHDRAWAL : 0)
            | (leavesNumber ? LEAVES_NUMBER : 0)
            | (mayDiffer ? MAY_DIFFER : 0)
            | (hasWatermark() ? WATERMARKED : 0)
            | (backlog > 0 ? BACKLOG : 0));
    out.fixed(digest).signed(madeMs - nearMs);
    if (mayDiffer) {
      out.unsigned(spreadMs);
    }
    out.text(token);
    if (hasWatermark()) {
      out.signed(watermarkMs - nearMs);
    }
    if (backlog > 0) {
      out.unsigned(backlog);
    }
  }

  public static RetryInfo readFrom(ByteSource in, long nearMs) {
    long flags = in.unsigned();
    return new RetryInfo(
        in.fixed(),
        (flags & MAY_DIFFER) != 0,
        nearMs + in.signed(),
        (flags & MAY_DIFFER) != 0 ? in.unsigned() : 0,
        (flags & STAMPED) != 0,
        (flags & WITHDRAWAL) != 0,
        (flags & LEAVES_NUMBER) != 0,
        in.text(),
        (flags & WATERMARKED) != 0 ? nearMs + in.signed() : Batch.NO_WATERMARK,
        (flags & BACKLOG) != 0 ? (int) in.unsigned() : 0);
  }
}
