package dev.magpie.server.engine.metadata.voter;

import static java.util.stream.Collectors.toSet;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.contracts.runtime.Padded;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.contracts.runtime.TickSchedule;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;

/**
 * Tells which voters the rest would do better without as their leader, this one included.
 *
 * <p>ZooKeeper elects the voter with the longest history, which is the last leader, however bad its
 * link. Every takeover then crawls through that link, just when that node's logs must move.
 */
final class LeaderFitness implements AutoCloseable {
  @Peers.Named("voter.fitness-probe")
  record Probe() implements Peers.Request<Echo>, Padded {}

  /** {@code fit}: it is proven, its disk works, and it hears promptly from the rest of a quorum. */
  record Echo(boolean fit) implements Padded {}

  // Lateness is counted in ticks, so that a pause of this node counts once however long it is.
  private static final long TICK_MS = 100;
  private static final int LAST_TWENTY_TICKS = (1 << 20) - 1;
  private static final int LATE_TICKS_OF_A_POOR_LINK = 7;
  // Fewer, since followers leave a silent leader before its link counts as poor.
  private static final int LATE_TICKS_OF_A_DOUBTFUL_LINK = 2;
  private static final int TICKS_THAT_AN_ECHO_COUNTS = 30;
  // Between two followers, while all is well. A leader's links are probed at every tick.
  private static final int TICKS_BETWEEN_RARE_PROBES = 10;
  // A probe waits for a processor here and at the other end.
  private static final int STALLS_OF_A_PROBE = 2;
  private static final long HUNG_DISK_MS = 3000;
  private static final CompletableFuture<Long> NO_DELAY = CompletableFuture.completedFuture(0L);

  private final class Link {
    final long seat;
    CompletableFuture<Echo> probe = CompletableFuture.completedFuture(new Echo(false));
    int lateTicks;
    int ticksUnderWay;
    int ticksSinceEcho;
    int ticksAtRest;
    boolean fit;

    Link(long seat) {
      this.seat = seat;
    }

    boolean isSound() {
      return fit && Integer.bitCount(lateTicks) < LATE_TICKS_OF_A_DOUBTFUL_LINK;
    }

    void tick() {
      boolean done = probe.isDone();
      boolean answered = done && !probe.isCompletedExceptionally();
      boolean calm = answered && probe.join().fit() && fit && lateTicks == 0;
      if (calm && bothFollow.test(seat) && ++ticksAtRest < TICKS_BETWEEN_RARE_PROBES) {
        return;
      }
      ticksAtRest = 0;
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
  private final BooleanSupplier proven;
  private final LongSupplier diskWaitMs;
  private final LongPredicate bothFollow;
  private final Runnable whileOutclassed;
  private final ScheduledExecutorService thread = Threads.scheduler("voter-links");
  private final Stalls stalls = new Stalls();
  private CompletableFuture<Long> socketDelay = NO_DELAY;
  private volatile boolean wellConnected;
  private volatile boolean outclassed;
  private volatile Set<Long> heard = Set.of();
  private volatile Set<Long> dispensable = Set.of();

  /** {@code bothFollow} tells whether this voter serves under a leader other than that seat. */
  LeaderFitness(
      OtherVoters otherVoters,
      Peers peers,
      BooleanSupplier proven,
      LongSupplier diskWaitMs,
      LongPredicate bothFollow,
      Runnable whileOutclassed) {
    this.peers = peers;
    this.proven = proven;
    this.diskWaitMs = diskWaitMs;
    this.bothFollow = bothFollow;
    this.whileOutclassed = whileOutclassed;
    this.otherVoters = otherVoters;
    links = otherVoters.bySeat().keySet().stream().map(Link::new).toList();
    quorum = otherVoters.quorum();
    peers.serve(Probe.class, probe -> CompletableFuture.completedFuture(new Echo(isFit())));
  }

  private boolean isFit() {
    // At half the limit, so that no leader resigns over a stall of all disks.
    return wellConnected && proven.getAsBoolean() && diskWaitMs.getAsLong() < HUNG_DISK_MS / 2;
  }

  void start() {
    TickSchedule.atEach(thread, TICK_MS, dueMs -> tick(TickSchedule.nowMs() - dueMs));
  }

  /** This voter's links or disk are poor, and were when a quorum could do without it. */
  boolean isOutclassed() {
    return outclassed;
  }

  /** That voter answers late or is unfit, and this one has a sound quorum without it. */
  boolean canDoWithout(long seat) {
    return dispensable.contains(seat);
  }

  boolean hearsAQuorumWithout(long seat) {
    return heard.stream().filter(other -> other != seat).count() + 1 >= quorum;
  }

  /** How long this process has lately had to wait for a processor. */
  long usualStallMs() {
    return stalls.usualMs();
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  void tick(long latenessMs) {
    stalls.tickWasLateBy(Math.max(latenessMs, socketDelayMs()));
    links.forEach(Link::tick);
    heard =
        links.stream()
            .filter(link -> Integer.bitCount(link.lateTicks) < LATE_TICKS_OF_A_POOR_LINK)
            .map(link -> link.seat)
            .collect(toSet());
    wellConnected = heard.size() + 1 >= quorum;
    Set<Long> doubtful =
        links.stream().filter(link -> !link.isSound()).map(link -> link.seat).collect(toSet());
    boolean soundQuorum = links.size() - doubtful.size() + 1 >= quorum;
    dispensable = soundQuorum && proven.getAsBoolean() ? doubtful : Set.of();
    boolean othersAreFit = links.stream().filter(link -> link.fit).count() >= quorum;
    // Lost probes bring no echoes. An old verdict may delay this voter, but must end no term.
    boolean handicapped = !wellConnected || diskWaitMs.getAsLong() >= HUNG_DISK_MS;
    outclassed = handicapped && (othersAreFit || outclassed);
    if (outclassed && othersAreFit) {
      whileOutclassed.run();
    }
  }

  /**
   * A timer's thread mostly sleeps, and so gets a processor sooner than a busy socket's does. That
   * one's delay is measured only while a probe is late.
   */
  private long socketDelayMs() {
    if (!socketDelay.isDone()) {
      return 0;
    }
    long delayMs = socketDelay.join();
    boolean probeIsLate = links.stream().anyMatch(link -> !link.probe.isDone());
    socketDelay = probeIsLate ? peers.ownDelayMs() : NO_DELAY;
    return delayMs;
  }
}
