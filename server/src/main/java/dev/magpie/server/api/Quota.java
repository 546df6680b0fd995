package dev.magpie.server.api;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.server.contracts.runtime.FairShare;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * An amount that the API's callers draw on: connections, bytes, or places in a queue. Each gets a
 * {@link FairShare}, so that none can shut out another. Thread-safe.
 */
public final class Quota {
  /** Until a request is parsed its source is unknown, so the caller's host stands for it. */
  public record Caller(String token, String host) {
    public static final Caller UNKNOWN = of(RetryInfo.NO_TOKEN);

    public static Caller of(String token) {
      return new Caller(token, "");
    }

    public static Caller of(String token, SocketAddress address) {
      return new Caller(
          token, address instanceof InetSocketAddress inet ? inet.getHostString() : "");
    }
  }

  private final long limit;
  private final FairShare share;
  private final Multiset<List<Object>> openQuestions = HashMultiset.create();

  private Quota(long limit, FairShare share) {
    this.limit = limit;
    this.share = share;
  }

  /** A token that is alone gets three quarters. */
  public static Quota perToken(long limit) {
    return perToken(limit, 3);
  }

  /** A token may hold {@code perFree} times what it leaves free. */
  public static Quota perToken(long limit, int perFree) {
    return new Quota(limit, new FairShare(perFree, Integer.MAX_VALUE));
  }

  /** A token, and within it each host, may hold {@code perFree} times what it leaves free. */
  public static Quota perHost(long limit, int perFree) {
    return new Quota(limit, new FairShare(perFree, perFree));
  }

  /** Takes all of the amount or none. A negative amount is given back, which cannot fail. */
  public synchronized boolean tryTake(Caller caller, long amount) {
    return takeIf(
        amount <= 0 || share.allows(caller.token, caller.host, amount, free()), caller, amount);
  }

  /**
   * Adds to a claim of which the caller already holds {@code held}. A token's only claim need
   * merely fit, so that the largest request is possible.
   */
  public synchronized boolean tryGrow(Caller caller, long held, long more) {
    return share.heldBy(caller.token) == held
        ? takeIf(more <= free(), caller, more)
        : tryTake(caller, more);
  }

  public synchronized void giveBack(Caller caller, long amount) {
    share.add(caller.token, caller.host, -amount);
  }

  /**
   * Holds one place until the work has answered. A caller's equal questions share a place. Throws a
   * {@link Refusal} that says {@code whenFull} if there is none.
   */
  public <T> CompletableFuture<T> holdWhile(
      Caller caller, Object question, String whenFull, Supplier<CompletableFuture<T>> work) {
    List<Object> key = List.of(caller, question);
    synchronized (this) {
      if (!openQuestions.contains(key) && !tryTake(caller, 1)) {
        throw Refusal.overloaded(whenFull);
      }
      openQuestions.add(key);
    }
    try {
      CompletableFuture<T> answer = work.get();
      answer.whenComplete((value, failure) -> close(caller, key));
      return answer;
    } catch (RuntimeException refused) {
      close(caller, key);
      throw refused;
    }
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

  private synchronized void close(Caller caller, List<Object> question) {
    if (openQuestions.remove(question, 1) == 1) {
      giveBack(caller, 1);
    }
  }

  private long free() {
    return limit - share.total();
  }

  private boolean takeIf(boolean allowed, Caller caller, long amount) {
    if (allowed) {
      share.add(caller.token, caller.host, amount);
    }
    return allowed;
  }
}
