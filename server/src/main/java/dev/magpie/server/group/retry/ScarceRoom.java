package dev.magpie.server.group.retry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.RetryInfo;

/**
 * Shares out a small room whose contents stay for long, so that nobody can wait for a place in it.
 *
 * <p>A quarter is kept in equal parts for all tokens that may send. Beyond its part, a token may
 * hold as much as it leaves free of the rest. Such takings never reach into the quarter, and all
 * parts together fit it, so no number of other tokens can take a token's part. A source may hold as
 * much as it leaves to its token.
 */
public record ScarceRoom(long size, long taken) {
  /**
   * Whether the batch's sender may take this much more, given what its token and its source hold.
   */
  public boolean admits(Batch batch, long more, long ofToken, long ofSource) {
    return ofSource + more <= leftForToken(batch, ofToken + more, size - taken - more);
  }

  private long leftForToken(Batch batch, long held, long free) {
    if (batch.retryInfo().token().equals(RetryInfo.NO_TOKEN)) {
      return free;
    }
    long kept = size / 4;
    return Math.min(
        free, Math.max(kept / batch.limits().tokens() - held, (free - kept - held) / 2));
  }
}
