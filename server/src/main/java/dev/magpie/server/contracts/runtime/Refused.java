package dev.magpie.server.contracts.runtime;

import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import org.jspecify.annotations.Nullable;

/** A {@link Refusal} as it travels between nodes. */
public record Refused(
    int status, @Nullable String field, String detail, Reason reason, int savedEvents) {
  public static Refused of(Refusal refusal) {
    return new Refused(
        refusal.status(),
        refusal.field(),
        refusal.detail(),
        refusal.reason(),
        refusal.savedEvents());
  }

  public Refusal toRefusal() {
    return new Refusal(status, field, detail, reason).exceptFor(savedEvents);
  }
}
