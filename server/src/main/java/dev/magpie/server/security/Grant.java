package dev.magpie.server.security;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchLabel;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.TokenLimits;
import java.util.function.Predicate;

/** What the holder of one token may send. {@code sources} tells which source names it may use. */
public record Grant(String token, TokenLimits limits, Predicate<String> sources) {
  /** For every caller of a cluster that is not secured. */
  public static final Grant ANYONE = new Grant(BatchLabel.NO_TOKEN, TokenLimits.NONE, any -> true);

  /** Returns the batch under this token's name and limits, or throws a {@link Refusal}. */
  public Batch admit(Batch batch) {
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
