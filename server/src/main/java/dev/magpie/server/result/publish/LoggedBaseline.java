package dev.magpie.server.result.publish;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.magpie.protocol.ClusterSettings;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.result.baseline.Baseline;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/**
 * Keeps the {@link Baseline} in the results log, so that each publisher goes on where the last one
 * stopped. It is part of each result's own entry, and so the two can never disagree.
 */
final class LoggedBaseline {
  /**
   * What an entry has of the baseline. While nothing changes, as in a long outage, entries only
   * point to the last one that has its bytes.
   *
   * @param window whose entry has the bytes. It has not expired
   * @param bytes empty unless that is this entry
   */
  record Ref(long window, byte[] bytes) {
    /** As in the entries of 0.3. */
    static final Ref NONE = new Ref(Long.MIN_VALUE, new byte[0]);
  }

  private final Baseline baseline;
  private final Predicate<String> isRegion;
  private Ref stored;

  private LoggedBaseline(ClusterSettings settings, Ref stored, Predicate<String> isRegion) {
    this.isRegion = isRegion;
    this.stored = stored;
    this.baseline =
        stored.bytes.length == 0
            ? new Baseline(settings.layout(), settings.slowMs())
            : Baseline.fromBytes(stored.bytes, settings.layout(), settings.slowMs());
  }

  /**
   * As of this window. If its entry was given up, the baseline begins anew. {@code isRegion} tells
   * whether a name is registered.
   */
  static CompletableFuture<LoggedBaseline> read(
      Context context, ResultFeed feed, long window, Predicate<String> isRegion) {
    return bytesAsOf(window, context, feed)
        .thenApply(stored -> new LoggedBaseline(context.settings(), stored, isRegion));
  }

  private static CompletableFuture<Ref> bytesAsOf(long window, Context context, ResultFeed feed) {
    if (window < context.firstWindow()) {
      return completedFuture(Ref.NONE);
    }
    return LostEntries.orIfLost(
        feed.entryOf(window)
            .thenApply(entry -> ResultEntry.baselineIn(entry, window))
            .thenCompose(
                ref ->
                    ref.window == window
                        ? completedFuture(ref)
                        : bytesAsOf(ref.window, context, feed)),
        lost -> completedFuture(Ref.NONE));
  }

  /** For one window after another, each before its {@link #refFor}. */
  Baseline baseline() {
    return baseline;
  }

  void forgetRetiredRegions() {
    baseline.forgetSilentRegionsUnless(isRegion);
  }

  /** For the window's entry, given the baseline's bytes and what that entry says has expired. */
  Ref refFor(long window, byte[] bytes, Expired expired) {
    if (stored.window >= expired.resultsBelow() && Arrays.equals(bytes, stored.bytes)) {
      return new Ref(stored.window, Ref.NONE.bytes);
    }
    stored = new Ref(window, bytes);
    return stored;
  }
}
