package dev.magpie.server.group.spans;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.server.group.retry.Account;
import dev.magpie.server.group.retry.Accounts;
import dev.magpie.server.group.retry.ForgottenTimes;
import dev.magpie.server.group.retry.Quotas;

/**
 * Decides whether a group has room for more spans, within the {@link Quotas} that they share with
 * sessions. No token or source can take all of it. Changes nothing, and must not be kept.
 */
public final class SpanQuotas {
  /** A source's spans may take this multiple of what is free, and so always leave some. */
  private static final double EXPORTER_PER_FREE = 2;

  // Parts of the room for spans: what any source may hold, what is kept for such sources alone,
  // and from how far above that reserve the shares of the others shrink faster.
  private static final double LEAST_SHARE = 1.0 / 2048;
  private static final double RESERVE = 128 * LEAST_SHARE;
  private static final double LITTLE_FREE = 1.0 / 8;

  private final Quotas quotas;
  private final Accounts accounts;
  private final long spanBytes;

  public SpanQuotas(Quotas quotas, Accounts accounts, long spanBytes) {
    this.quotas = quotas;
    this.accounts = accounts;
    this.spanBytes = spanBytes;
  }

  /** Of the token or source that is nearest to its limit, where it is 1. */
  public double fullness() {
    return accounts.all().stream().mapToDouble(this::fullnessOfSpans).max().orElse(0);
  }

  /**
   * Nothing is forgotten to make room, so heavy sources that come in turn must leave some to light
   * ones. A share that is a fixed multiple of what is free would leave them a third at each turn.
   * So when little is free, that multiple shrinks with it, and is 0 where the reserve begins.
   */
  public void checkRoom(Batch batch, long presentMs) {
    String token = batch.retryInfo().token();
    Refusal overShare =
        quotas.overShare(token, quotas.freeFor(spanBytes), "spans", Reason.EXPORTS_FULL);
    if (overShare != null) {
      throw overShare;
    }
    Account account = accounts.accountOrEmpty(token);
    Account.Exporter exporter = account.exporters.get(ForgottenTimes.hashOf(batch.id().source()));
    double room = quotas.roomOfEach();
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
    double room = quotas.roomOfEach();
    double free = freeForSpansOf(account);
    double spare = Math.max(0, free - RESERVE * room);
    double share = EXPORTER_PER_FREE * free * Math.min(1, spare / (LITTLE_FREE * room));
    return Math.max(share, LEAST_SHARE * room);
  }

  /**
   * A source's share is measured by what its token can still take, so it leaves some of that too.
   */
  private double freeForSpansOf(Account account) {
    long free = quotas.freeFor(spanBytes);
    return account.token.equals(RetryInfo.NO_TOKEN)
        ? free
        : (Quotas.TOKEN_PER_FREE * free - account.sessionBytes - account.exportBytes)
            / (Quotas.TOKEN_PER_FREE + 1);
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
}
