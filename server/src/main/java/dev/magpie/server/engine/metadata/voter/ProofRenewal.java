package dev.magpie.server.engine.metadata.voter;

import dev.magpie.server.engine.metadata.voter.Standing.Term;
import org.jspecify.annotations.Nullable;

/**
 * A voter that has gone back in time soon finds its connections dead. So one that serves on in its
 * term has had a false alarm, and is still proven. For one thread.
 */
final class ProofRenewal {
  private final Guard guard;
  private final long serveOnNanos;
  private @Nullable Term watchedTerm;
  private long watchedSinceNanos;
  private Guard.Moment watchedMoment;

  /** {@code serveOnMs}: longer than a term outlasts its connections. */
  ProofRenewal(Guard guard, long serveOnMs) {
    this.guard = guard;
    serveOnNanos = serveOnMs * 1_000_000;
    watchedMoment = guard.now();
  }

  /** Call now and then, with the term in which the voter serves. */
  void watch(@Nullable Term serving, long nowNanos) {
    if (serving == null || !serving.equals(watchedTerm)) {
      watchedTerm = serving;
    } else if (nowNanos - watchedSinceNanos > serveOnNanos) {
      guard.proveAsOf(watchedMoment);
    } else {
      return;
    }
    watchedSinceNanos = nowNanos;
    watchedMoment = guard.now();
  }
}
