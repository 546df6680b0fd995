package dev.magpie.server.metadata.voter;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.runtime.Padded;
import dev.magpie.server.runtime.Peers;
import dev.magpie.server.runtime.Threads;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;

/**
 * Tells whether the other voters would do better without this one as their leader.
 *
 * <p>ZooKeeper elects the voter with the longest history, which is the last leader, however bad its
 * link. Every takeover then crawls through that link, just when that node's logs must move.
 */
final class LeaderFitness implements AutoCloseable {
  @Peers.Named("voter.fitness-probe")
  record Probe() implements Peers.Request<Echo>, Padded {}

  /** {@code fit}: the voter is proven, and hears promptly from the rest of a quorum. */
  record Echo(boolean fit) implements Padded {}

  // Lateness is counted in ticks, so that a pause of this node counts once however long it is.
  private static final long TICK_MS = 100;
  private static final int LAST_TWENTY_TICKS = (1 << 20) - 1;
  private static final int LATE_TICKS_OF_A_POOR_LINK = 7;
  private static final int TICKS_THAT_AN_ECHO_COUNTS = 30;
  // A probe waits for a processor here and at the other end.
  private static final int STALLS_OF_A_PROBE = 2;

  private final class Link {
    final long seat;
    CompletableFuture<Echo> probe = CompletableFuture.completedFuture(new Echo(false));
    int lateTicks;
    int ticksUnderWay;
    int ticksSinceEcho;
    boolean fit;

    Link(long seat) {
      this.seat = seat;
    }

    void tick() {
      boolean done = probe.isDone();
      boolean answered = done && !probe.isCompletedExceptionally();
      ticksUnderWay = done ? 0 : ticksUnderWay + 1;
      boolean late =
          done ? !answered : ticksUnderWay * TICK_MS > STALLS_OF_A_PROBE * stalls.usualMs();
      lateTicks = (lateTicks << 1 | (late ? 1 : 0)) & LAST_TWENTY_TICKS;
      ticksSinceEcho = answered ? 0 : ticksSinceEcho + 1;
      fit = answered ? probe.join().fit() : fit && ticksSinceEcho < TICKS_THAT_AN_ECHO_COUNTS;
      // The seat is gone if the configuration listed too many. This voter then starts again.
      Endpoint holder = otherVoters.bySeat().get(seat);
      if (done && holder != null) {
        probe = peers.ask(holder.peerAddress(), new Probe(), OtherVoters.ASK_MS);
      }
    }
  }

  private final OtherVoters otherVoters;
  private final Peers peers;
  private final List<Link> links;
  private final int quorum;
  private final Runnable whileOutclassed;
  private final ScheduledExecutorService thread = Threads.scheduler("voter-links");
  private final Stalls stalls = new Stalls();
  private long lastTickNanos = System.nanoTime();
  private volatile boolean wellConnected;
  private volatile boolean outclassed;

  LeaderFitness(
      OtherVoters otherVoters, Peers peers, BooleanSupplier proven, Runnable whileOutclassed) {
    this.peers = peers;
    this.whileOutclassed = whileOutclassed;
    this.otherVoters = otherVoters;
    links = otherVoters.bySeat().keySet().stream().map(Link::new).toList();
    quorum = otherVoters.quorum();
    peers.serve(
        Probe.class,
        probe ->
            CompletableFuture.completedFuture(new Echo(wellConnected && proven.getAsBoolean())));
  }

  void start() {
    thread.scheduleWithFixedDelay(this::onTimer, 0, TICK_MS, MILLISECONDS);
  }

  /** This voter's links are poor, and a quorum of others can do without it. */
  boolean isOutclassed() {
    return outclassed;
  }

  /** How long this process has lately had to wait for a processor. */
  long usualStallMs() {
    return stalls.usualMs();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  private void onTimer() {
    long nowNanos = System.nanoTime();
    tick((nowNanos - lastTickNanos) / 1_000_000 - TICK_MS);
    lastTickNanos = nowNanos;
  }

  void tick(long latenessMs) {
    stalls.tickWasLateBy(latenessMs);
    links.forEach(Link::tick);
    long good =
        links.stream()
            .filter(link -> Integer.bitCount(link.lateTicks) < LATE_TICKS_OF_A_POOR_LINK)
            .count();
    wellConnected = good + 1 >= quorum;
    outclassed = !wellConnected && links.stream().filter(link -> link.fit).count() >= quorum;
    if (outclassed) {
      whileOutclassed.run();
    }
  }
}
