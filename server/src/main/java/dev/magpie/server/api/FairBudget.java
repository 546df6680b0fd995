package dev.magpie.server.api;

import dev.magpie.server.contracts.runtime.FairShare;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Optional;

/**
 * An amount of which each caller gets a {@link FairShare}. Until a request is parsed its source is
 * unknown, so the caller's host stands for it. Thread-safe.
 */
public final class FairBudget {
  public record Caller(String token, String host) {
    public static Caller of(String token, SocketAddress address) {
      return new Caller(
          token, address instanceof InetSocketAddress inet ? inet.getHostString() : "");
    }
  }

  private final long limit;
  private final FairShare share;

  /** A caller may hold {@code perFree} times what it leaves free. */
  public FairBudget(long limit, int perFree) {
    this.limit = limit;
    this.share = new FairShare(perFree, perFree);
  }

  /**
   * Adds to a claim of which the caller already holds {@code held}. A token's only claim need
   * merely fit, so that the largest request is possible.
   */
  public synchronized boolean tryTake(Caller caller, long held, long more) {
    long free = limit - share.total();
    boolean allowed =
        share.heldBy(caller.token) == held
            ? more <= free
            : share.allows(caller.token, caller.host, more, free);
    if (allowed) {
      share.add(caller.token, caller.host, more);
    }
    return allowed;
  }

  public synchronized void giveBack(Caller caller, long amount) {
    share.add(caller.token, caller.host, -amount);
  }

  public synchronized long heldBy(Caller caller) {
    return share.heldBy(caller.token, caller.host);
  }

  /** See {@link FairShare#heavierThan}. */
  public synchronized Optional<Caller> heavierThan(Caller caller, long more) {
    return share
        .heavierThan(caller.token, caller.host, more)
        .map(sender -> new Caller(sender.token(), sender.source()));
  }

  /** See {@link FairShare#turnOf}. */
  public synchronized long turnOf(Caller caller) {
    return share.turnOf(caller.token, caller.host);
  }
}
