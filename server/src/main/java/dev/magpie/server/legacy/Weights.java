package dev.magpie.server.legacy;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Guidance;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * 0.5.0 plans by weights and handicaps, which its publisher makes from the owners' counts. This
 * release has neither. So that both come to the same plan, it clears them, and gives no counts.
 */
public final class Weights {
  @Peers.Named("placement.weigh")
  record Count(List<String> others) implements Peers.Request<AllCounts> {}

  record AllCounts(Map<String, Counts> byNode) {}

  record Counts(long atMs, List<Long> events, double busy) {}

  private Weights() {}

  /** For a node that starts. Those of the last one to be upgraded stay cleared. */
  public static void retire(Context context) {
    context
        .peers()
        .serve(Count.class, count -> CompletableFuture.completedFuture(new AllCounts(Map.of())));
    Guidance guidance = context.directory().view().guidance();
    if (!guidance.equals(guidance.withoutWeights())) {
      context.directory().amend(Guidance::withoutWeights);
    }
  }
}
