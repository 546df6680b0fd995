package dev.magpie.server.sim;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.contracts.cluster.RegionRegistry;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A fixed list of regions, from which one can be retired for a while. */
final class Regions implements RegionRegistry {
  static final String RETIRING = "sa";
  static final String NEVER_LISTED = "nowhere";
  static final List<String> NAMES = List.of("eu", "eu", "eu", "us", "us", "ap", RETIRING);

  /** Each batch that has it waits for its registration. */
  static final String NEW = "new";

  final Spell retired;
  long registrationMs;
  long refusals;
  private final Scheduler scheduler;

  Regions(Scheduler scheduler) {
    this.scheduler = scheduler;
    retired = new Spell(scheduler);
  }

  @Override
  public Set<String> names() {
    throw new UnsupportedOperationException("only scrapes call this");
  }

  @Override
  public boolean knowsAll(List<String> regions) {
    return !regions.contains(NEW)
        && !regions.contains(NEVER_LISTED)
        && (!retired.isOn() || !regions.contains(RETIRING));
  }

  @Override
  public long secretHashOf(String region) {
    return region.hashCode();
  }

  @Override
  public boolean knewAllLately(List<String> regions) {
    return !regions.contains(NEVER_LISTED);
  }

  @Override
  public CompletableFuture<Void> register(List<String> regions, String token, int tokenLimit) {
    if (regions.contains(NEW)) {
      CompletableFuture<Void> registered = new CompletableFuture<>();
      scheduler.after(registrationMs, () -> registered.complete(null));
      return registered;
    }
    refusals += knowsAll(regions) ? 0 : 1;
    return knowsAll(regions)
        ? CompletableFuture.completedFuture(null)
        : CompletableFuture.failedFuture(Refusal.invalid("region", "is not listed"));
  }

  @Override
  public CompletableFuture<Listing> list() {
    throw new UnsupportedOperationException("only operators call this");
  }

  @Override
  public CompletableFuture<Listing> retire(String region) {
    return list();
  }

  @Override
  public CompletableFuture<Listing> replace(
      @Nullable List<String> regions, @Nullable Integer limit, @Nullable Boolean fixed) {
    return list();
  }
}
