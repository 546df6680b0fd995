package dev.magpie.bridge;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.magpie.client.http.ClusterApi;
import dev.magpie.client.http.NodeApi;
import java.io.IOException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's time, by which plans are numbered. By any other clock a new plan could look like an
 * old one that the cluster has forgotten, and so be in doubt without ever having been saved.
 * Thread-safe.
 */
final class ClusterTime {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterTime.class);

  private static final long ASK_AFTER_MS = 60_000;
  // Well within the 15 minutes for which the cluster remembers every batch.
  private static final long TRUST_FOR_MS = 300_000;
  private static final long PAUSE_MS = 200;
  private static final int TRIES_PER_WARNING = 50;

  private record Reading(long clusterMs, long elapsedMs, long wallClockMs) {
    /** Only the wall clock shows that this machine was suspended. */
    long ageMs() {
      return Math.max(
          ClusterTime.elapsedMs() - elapsedMs, Math.abs(System.currentTimeMillis() - wallClockMs));
    }
  }

  private final ClusterApi cluster;
  private volatile @Nullable Reading reading;
  private Future<?> asking = completedFuture(null);

  ClusterTime(ClusterApi cluster) {
    this.cluster = cluster;
  }

  /** To be relied on only while {@link #isKnown}. */
  long nowMs() {
    Reading last = reading;
    return last == null ? 0 : last.clusterMs + elapsedMs() - last.elapsedMs;
  }

  /**
   * Whether a node has told the time lately. It asks again in the background when that is due, and
   * throws the refusal that the last question got, such as that of a token.
   */
  synchronized boolean isKnown(ExecutorService threads) throws InterruptedException {
    if (asking.isDone()) {
      try {
        asking.get();
      } catch (ExecutionException e) {
        throw e.getCause() instanceof RuntimeException known ? known : new IllegalStateException(e);
      }
      if (ageMs() > ASK_AFTER_MS) {
        asking = threads.submit(this::synchronize);
      }
    }
    return ageMs() < TRUST_FOR_MS;
  }

  /** Asks until a node tells the time, and returns it. */
  long synchronize() throws InterruptedException {
    for (long tries = 0; ; tries++) {
      try {
        reading = cluster.readOnce(ClusterTime::readFrom);
        return nowMs();
      } catch (IOException unknown) {
        if (tries % TRIES_PER_WARNING == 0) {
          LOG.warn("Waiting for the cluster's time: {}", unknown.getMessage());
        }
        Thread.sleep(PAUSE_MS);
      }
    }
  }

  /** Its age counts from the question, since this process may stand still before the answer. */
  private static Reading readFrom(NodeApi node) throws IOException {
    long wallClockMs = System.currentTimeMillis();
    return new Reading(node.timeMs(), elapsedMs(), wallClockMs);
  }

  private long ageMs() {
    Reading last = reading;
    return last == null ? Long.MAX_VALUE : last.ageMs();
  }

  private static long elapsedMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
