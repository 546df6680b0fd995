package dev.magpie.server.security;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.protocol.TokenLimits;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the holders of one token may send through this node. Thread-safe. */
public final class Grant {
  /** For every caller of a cluster that is not secured. */
  public static final Grant ANYONE =
      new Grant(RetryInfo.NO_TOKEN, TokenLimits.NONE, any -> true, true, null);

  private final String token;
  private final TokenLimits limits;
  private final Predicate<String> sources;
  private final boolean mayReplay;
  private final @Nullable RateLimit rate;

  /**
   * @param sources tells which source names the token may use
   * @param earlier the token's grant before its file changed, whose debt this one takes on
   */
  Grant(
      String token,
      TokenLimits limits,
      Predicate<String> sources,
      boolean mayReplay,
      @Nullable Grant earlier) {
    this.token = token;
    this.limits = limits;
    this.sources = sources;
    this.mayReplay = mayReplay;
    if (limits.rate() == TokenLimits.ANY_RATE) {
      rate = null;
    } else if (earlier == null || earlier.rate == null) {
      rate = new RateLimit(limits.rate(), System::nanoTime);
    } else {
      rate = earlier.rate;
      rate.changeTo(limits.rate());
    }
  }

  public String token() {
    return token;
  }

  /** Whether a read of theirs may turn to the saved events. */
  public boolean mayReplay() {
    return mayReplay;
  }

  public Predicate<String> sources() {
    return sources;
  }

  /** Throws a {@link Refusal} if the token is over its rate. Call before parsing a request. */
  public void checkRate() {
    if (rate != null && rate.isEmpty()) {
      throw overRate();
    }
  }

  private Refusal overRate() {
    return Refusal.overloaded(
            "token '%s' has reached its limit of %d events a second through one node"
                .formatted(token, limits.rate()))
        .because(Reason.TOKEN_LIMIT);
  }

  /**
   * Returns the batch under this token's name and limits, and counts it towards the rate, or throws
   * a {@link Refusal}.
   */
  public Batch admit(Batch batch) {
    charge(batch.size());
    return withToken(batch);
  }

  /** The same for the batches of one request, which the rate lets in together or not at all. */
  public List<Batch> admitAll(List<Batch> batches) {
    charge(batches.stream().mapToInt(Batch::size).sum());
    return batches.stream().map(this::withToken).toList();
  }

  /** Many requests can pass {@link #checkRate} before the first is parsed, so this decides. */
  private void charge(int events) {
    if (rate != null && !rate.tryTake(Math.max(1, events))) {
      throw overRate();
    }
  }

  /** Throws a {@link Refusal} if the token may not use this name. */
  public void checkSource(String source) {
    if (!sources.test(source)) {
      throw new Refusal(
          Refusal.FORBIDDEN,
          "source",
          "token '" + token + "' may not use the source '" + source + "'",
          Reason.FOREIGN_SOURCE);
    }
  }

  private Batch withToken(Batch batch) {
    checkSource(batch.id().source());
    return token.equals(RetryInfo.NO_TOKEN) ? batch : batch.sentWith(token, limits);
  }
}
