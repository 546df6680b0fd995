package dev.magpie.server.api;

import dev.magpie.protocol.BatchLabel;
import dev.magpie.server.contracts.runtime.FairShare;

/**
 * An amount that many connections draw on. A token may hold only a multiple of what it leaves free,
 * so it cannot shut out another. Thread-safe.
 */
public final class Budget {
  private final long limit;
  private final FairShare share;

  public Budget(long amount) {
    this(amount, 3);
  }

  public Budget(long amount, int multiple) {
    share = new FairShare(multiple, Integer.MAX_VALUE);
    limit = amount;
  }

  /** Takes all of the amount or none. A negative amount is given back, which cannot fail. */
  public synchronized boolean tryTake(String token, long amount) {
    boolean allowed = amount <= 0 || share.allows(token, "", amount, limit - share.total());
    if (allowed) {
      share.add(token, "", amount);
    }
    return allowed;
  }

  public void giveBack(String token, long amount) {
    tryTake(token, -amount);
  }

  /** For a caller whose token is not known. */
  public boolean tryTake(long amount) {
    return tryTake(BatchLabel.NO_TOKEN, amount);
  }

  public void giveBack(long amount) {
    tryTake(-amount);
  }
}
