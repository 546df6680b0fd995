package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Refusal;
import org.jspecify.annotations.Nullable;

/**
 * What a group makes of a batch of spans.
 *
 * @param batch the spans and marks that are to be saved now, or null if nothing is
 * @param rejection if some spans will never be saved, the answer to give once the others are
 */
public record NewSpans(@Nullable Batch batch, @Nullable Refusal rejection) {
  private static final String NESTED = "parent_span_id";

  /** Tells that spans are left out though nothing is lost. */
  public static Refusal nested() {
    return new Refusal(
        Refusal.TOO_OLD, NESTED, "another server span of the same request came first");
  }

  public static boolean isNested(Refusal rejection) {
    return NESTED.equals(rejection.field());
  }
}
