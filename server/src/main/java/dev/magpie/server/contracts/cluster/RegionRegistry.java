package dev.magpie.server.contracts.cluster;

import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the number of regions in the cluster, and with it the size of every summary. Thread-safe,
 * and no method blocks. Futures fail with a {@link dev.magpie.protocol.Refusal}.
 */
public interface RegionRegistry {
  /**
   * The registered regions.
   *
   * @param fixed whether a region that is not listed is refused, even below the limit
   */
  record Listing(List<String> regions, int limit, boolean fixed) {}

  /** The registered regions, from memory, so a change may not have reached it yet. */
  Set<String> names();

  /** Whether all are registered, from memory. This is on the way of every batch. */
  boolean knowsAll(List<String> regions);

  /** The same, but a region that was retired within the last hour passes too. */
  boolean knewAllLately(List<String> regions);

  /** A hash of any name that is the same on every node, and that no sender can work out. */
  long secretHashOf(String region);

  /** Registers all of these or none, unless the token would then have registered over its limit. */
  CompletableFuture<Void> register(List<String> regions, String token, int tokenLimit);

  CompletableFuture<Listing> list();

  /** Frees the region's place. Its saved events and published results stay. */
  CompletableFuture<Listing> retire(String region);

  /**
   * What is null stays as it is. So until a limit is given here, the configured one goes on
   * counting.
   */
  CompletableFuture<Listing> replace(
      @Nullable List<String> regions, @Nullable Integer limit, @Nullable Boolean fixed);
}
