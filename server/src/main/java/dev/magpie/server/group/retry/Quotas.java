package dev.magpie.server.group.retry;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.protocol.TokenLimits;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a group has room for a new session, in a budget that spans use too. No token or
 * source can take all of it. Changes nothing, and must not be kept.
 */
public final class Quotas {
  // Sessions and exports each leave the other some room, and together leave some for histories.
  private static final double SHARE_OF_EACH = 0.7;
  private static final double SHARE_OF_BOTH = 0.8;

  // Dynamic thresholds: each may hold this multiple of what is free, and so always leaves some.
  private static final double SOURCE_PER_FREE = 1.0 / 3;
  public static final double TOKEN_PER_FREE = 4;

  /** The account or source that holds too much for another session, and what its sender is told. */
  record Lack(Object holder, Refusal refusal) {}

  private final Accounts accounts;
  private final long spanBytes;
  private final long retiredBytes;
  private final long budgetBytes;

  Quotas(Accounts accounts, long spanBytes, long retiredBytes, long budgetBytes) {
    this.retiredBytes = retiredBytes;
    this.accounts = accounts;
    this.spanBytes = spanBytes;
    this.budgetBytes = budgetBytes;
  }

  /** Of the room for sessions or of that for spans, whichever is fuller. It is 1 when full. */
  public double fullness() {
    long free = freeFor(Math.max(accounts.sessionBytes(), spanBytes));
    return 1 - free / Math.floor(roomOfEach());
  }

  /** The most that sessions may take, and also the most that spans may. */
  public double roomOfEach() {
    return SHARE_OF_EACH * budgetBytes;
  }

  /**
   * What sessions and spans take beyond their share, if a node with a larger budget let them in.
   */
  public long excessBytes() {
    return Math.max(0, -freeOfBoth());
  }

  /** What is left of the room that sessions and spans share. */
  public long freeOfBoth() {
    return (long) (SHARE_OF_BOTH * budgetBytes)
        - accounts.sessionBytes()
        - retiredBytes
        - spanBytes;
  }

  /** Null if there is room. Throws a {@link Refusal} if fewer sessions would not help. */
  @Nullable Lack lackForSession(Batch batch) {
    String token = batch.retryInfo().token();
    TokenLimits limits = batch.limits();
    Account account = accounts.accountOrEmpty(token);
    Account.Source source = account.sources.get(batch.id().source());
    if (account.sessions >= limits.sessions()) {
      return new Lack(
          account, overTokenLimit(token, "its limit of " + limits.sessions() + " sessions"));
    }
    if (source == null && account.sources.size() >= limits.sources()) {
      throw overTokenLimit(token, "its limit of " + limits.sources() + " sources");
    }
    long free = freeFor(accounts.sessionBytes());
    Refusal overShare = overShare(token, free, "sessions", Reason.SESSIONS_FULL);
    if (overShare != null) {
      return new Lack(account, overShare);
    }
    if (source != null && source.bytes >= SOURCE_PER_FREE * free) {
      return new Lack(
          source,
          Refusal.overloaded(
                  "too many sessions, %s of them this source's; a sender should keep one for as long as it runs"
                      .formatted(source.sessions))
              .because(Reason.SOURCE_LIMIT));
    }
    return null;
  }

  /** Null unless nothing is free, or the token has its share. */
  public @Nullable Refusal overShare(String token, long free, String what, Reason whenFull) {
    if (free <= 0) {
      return Refusal.overloaded(
              "too many %s: the group's memory for them is full until old ones expire"
                  .formatted(what))
          .because(whenFull);
    }
    Account account = accounts.accountOrEmpty(token);
    if (!token.equals(RetryInfo.NO_TOKEN)
        && account.sessionBytes + account.exportBytes >= TOKEN_PER_FREE * free) {
      return overTokenLimit(token, "its share of the memory for " + what);
    }
    return null;
  }

  private static Refusal overTokenLimit(String token, String limit) {
    return Refusal.overloaded("token '" + token + "' has reached " + limit + " in one group")
        .because(Reason.TOKEN_LIMIT);
  }

  /** The room that is left for sessions or for exports, given what that kind takes now. */
  public long freeFor(long takenBytes) {
    return (long) Math.min(SHARE_OF_EACH * budgetBytes - takenBytes, (double) freeOfBoth());
  }
}
