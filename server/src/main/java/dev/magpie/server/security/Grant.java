package dev.magpie.server.security;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchLabel;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TokenLimits;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the holders of one token may send through this node. Thread-safe. */
public final class Grant {
  /** For every caller of a cluster that is not secured. */
  public static final Grant ANYONE = new Grant(BatchLabel.NO_TOKEN, TokenLimits.NONE, any -> true);

  private final String token;
  private final TokenLimits limits;
  private final Predicate<String> sources;
  private final @Nullable RateLimit rate;

  /** {@code sources} tells which source names the token may use. */
  Grant(String token, TokenLimits limits, Predicate<String> sources) {
    this.token = token;
    this.limits = limits;
    this.sources = sources;
    this.rate =
        limits.rate() == TokenLimits.ANY_RATE
            ? null
            : new RateLimit(limits.rate(), System::nanoTime);
  }

  public String token() {
    return token;
  }

  Predicate<String> sources() {
    return sources;
  }

  /** Throws a {@link Refusal} if the token is over its rate. Call before parsing a request. */
  public void checkRate() {
    if (rate != null && rate.isEmpty()) {
      throw Refusal.overloaded(
              "token '%s' has reached its limit of %d events a second through one node"
                  .formatted(token, limits.rate()))
          .because(Reason.TOKEN_LIMIT);
    }
  }

  /**
   * Returns the batch under this token's name and limits, and counts it towards the rate, or throws
   * a {@link Refusal}.
   */
  public Batch admit(Batch batch) {
    if (rate != null) {
      rate.take(Math.max(1, batch.size()));
    }
    String source = batch.id().source();
    if (!sources.test(source)) {
      throw new Refusal(
          Refusal.FORBIDDEN,
          "source",
          "token '" + token + "' may not use the source '" + source + "'",
          Reason.FOREIGN_SOURCE);
    }
    return token.equals(BatchLabel.NO_TOKEN) ? batch : batch.sentWith(token, limits);
  }
}
