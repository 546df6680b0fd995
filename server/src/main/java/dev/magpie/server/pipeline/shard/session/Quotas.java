package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchLabel;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TokenLimits;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a group has room for a new session or for more spans. No token or source can take
 * all of it. Changes nothing, and is not thread-safe.
 */
final class Quotas {
  // Sessions and exports each leave the other some room, and together leave some for histories.
  private static final double SHARE_OF_EACH = 0.7;
  private static final double SHARE_OF_BOTH = 0.8;

  // Dynamic thresholds: each may hold this multiple of what is free, and so always leaves some.
  private static final double SOURCE_PER_FREE = 1.0 / 3;
  private static final double EXPORTER_PER_FREE = 2;
  private static final double TOKEN_PER_FREE = 4;

  // Parts of the room for spans: what any source may hold, what is kept for such sources alone,
  // and from how far above that reserve the shares of the others shrink faster.
  private static final double LEAST_SHARE = 1.0 / 2048;
  private static final double RESERVE = 128 * LEAST_SHARE;
  private static final double LITTLE_FREE = 1.0 / 8;

  /** The account or source that holds too much for another session, and what its sender is told. */
  record Lack(Object holder, Refusal refusal) {}

  private final Accounts accounts;
  private final SpanMemory spanMemory;
  private final long retiredBytes;
  private final long budgetBytes;

  Quotas(Accounts accounts, SpanMemory spanMemory, long retiredBytes, long budgetBytes) {
    this.retiredBytes = retiredBytes;
    this.accounts = accounts;
    this.spanMemory = spanMemory;
    this.budgetBytes = budgetBytes;
  }

  /** From 0 to 1, by whichever limit is nearest. */
  double fullness() {
    long free = freeFor(Math.max(accounts.sessionBytes(), spanMemory.bytes()));
    double ofSpans = accounts.all().stream().mapToDouble(this::fullnessOfSpans).max().orElse(0);
    return Math.min(1, Math.max(ofSpans, 1 - free / Math.floor(SHARE_OF_EACH * budgetBytes)));
  }

  /**
   * What sessions and spans take beyond their share, if a node with a larger budget let them in.
   */
  long excessBytes() {
    return Math.max(
        0,
        accounts.sessionBytes()
            + retiredBytes
            + spanMemory.bytes()
            - (long) (SHARE_OF_BOTH * budgetBytes));
  }

  /** Null if there is room. Throws a {@link Refusal} if fewer sessions would not help. */
  @Nullable Lack lackForSession(Batch batch) {
    String token = batch.label().token();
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

  /**
   * Nothing is forgotten to make room, so heavy sources that come in turn must leave some to light
   * ones. A share that is a fixed multiple of what is free would leave them a third at each turn.
   * So when little is free, that multiple shrinks with it, and is 0 where the reserve begins.
   */
  void checkRoomForSpans(Batch batch, long presentMs) {
    String token = batch.label().token();
    Refusal overShare = overShare(token, freeFor(spanMemory.bytes()), "spans", Reason.EXPORTS_FULL);
    if (overShare != null) {
      throw overShare;
    }
    Account account = accounts.accountOrEmpty(token);
    Account.Exporter exporter = account.exporters.get(ForgottenTimes.hashOf(batch.id().source()));
    double room = SHARE_OF_EACH * budgetBytes;
    // However small the room is, an empty one takes any batch.
    double added =
        Math.min(
            (double) SpanMemory.bytesToAdd(batch.id(), batch.spans(), presentMs),
            LITTLE_FREE * room);
    if ((exporter == null ? 0 : exporter.bytes) + added > shareOfExporter(account)) {
      throw Refusal.overloaded(
              "this source's spans have filled its share of a group's memory until old ones expire")
          .because(Reason.SOURCE_LIMIT);
    }
  }

  private double shareOfExporter(Account account) {
    double room = SHARE_OF_EACH * budgetBytes;
    double free = freeForSpansOf(account);
    double spare = Math.max(0, free - RESERVE * room);
    double share = EXPORTER_PER_FREE * free * Math.min(1, spare / (LITTLE_FREE * room));
    return Math.max(share, LEAST_SHARE * room);
  }

  /**
   * A source's share is measured by what its token can still take, so it leaves some of that too.
   */
  private double freeForSpansOf(Account account) {
    long free = freeFor(spanMemory.bytes());
    return account.token.equals(BatchLabel.NO_TOKEN)
        ? free
        : (TOKEN_PER_FREE * free - account.sessionBytes - account.exportBytes)
            / (TOKEN_PER_FREE + 1);
  }

  /**
   * What a token's spans, or those of its largest source, hold of about the most they could get.
   */
  private double fullnessOfSpans(Account account) {
    long largest = account.exporters.values().stream().mapToLong(one -> one.bytes).max().orElse(0);
    if (largest == 0) {
      return 0;
    }
    double free = Math.max(0, freeForSpansOf(account));
    double mostOfSource = (largest + free) * EXPORTER_PER_FREE / (EXPORTER_PER_FREE + 1);
    // Near the reserve its share is less than that.
    mostOfSource = Math.min(mostOfSource, shareOfExporter(account));
    return Math.max(largest / mostOfSource, account.exportBytes / (account.exportBytes + free));
  }

  private @Nullable Refusal overShare(String token, long free, String what, Reason whenFull) {
    if (free <= 0) {
      return Refusal.overloaded(
              "too many %s: the group's memory for them is full until old ones expire"
                  .formatted(what))
          .because(whenFull);
    }
    Account account = accounts.accountOrEmpty(token);
    if (!token.equals(BatchLabel.NO_TOKEN)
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
  private long freeFor(long takenBytes) {
    return (long)
        Math.min(
            SHARE_OF_EACH * budgetBytes - takenBytes,
            SHARE_OF_BOTH * budgetBytes
                - accounts.sessionBytes()
                - retiredBytes
                - spanMemory.bytes());
  }
}
