package dev.magpie.server.clock;

import static com.google.common.base.Preconditions.checkState;
import static dev.magpie.server.clock.Poll.TOLERANCE_MS;

import dev.magpie.protocol.ClusterStatus;
import dev.magpie.server.contracts.cluster.Directory;
import dev.magpie.server.contracts.cluster.Documents;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.contracts.runtime.TimeOfDay;
import java.time.InstantSource;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The cluster's time of day. It follows this node's elapsed time, so it runs on while the voters
 * are out of reach and ignores jumps of any clock. Several times a second the node polls the
 * voters, and if a quorum answers it does three things:
 *
 * <ol>
 *   <li>It follows the time that the voters keep, so that all nodes agree.
 *   <li>It slews by a millisecond towards their clocks, if those are near.
 *   <li>If it is a voter, and all clocks have agreed for minutes that the time is wrong, it leaps.
 * </ol>
 *
 * <p>The voters keep a {@link TimeFloor} in the metadata just behind the time, and a leap is
 * written there before it happens. If they find their time behind the floor, then none of them has
 * kept it, and they start it again from the floor. A node does no work before it has checked that.
 *
 * <p>A gap in the elapsed time, as {@link Stopwatch} finds it, does not count until a poll has set
 * the time again. Jumps of one machine's clock source thus move the time by a second at most.
 *
 * <p>A sealed window never opens again, so going back would stop all results until the lost time
 * had passed. Instead of leaping back, the time runs at half speed until the clocks catch up.
 *
 * <p>A node that has no cluster yet cannot tell its own nodes from a stranger's. So it shows only
 * its clock: it hands its time to nobody, and takes none from a node that merely asks it.
 *
 * <p>The public methods are thread-safe; the rest belongs to the loop.
 */
public final class ClusterClock implements TimeOfDay {
  /**
   * Asks a node what time it is.
   *
   * @param keeper the asker, if it is sure of the cluster's time
   * @param voterClockMs what the asker's own clock shows, if it is a voter
   */
  @Peers.Named("time.time-query")
  record TimeQuery(@Nullable Keeper keeper, @Nullable Long voterClockMs)
      implements Peers.Request<Times> {}

  /** A node whose clock has a say. Whoever else answers at its address has none. */
  public record Voter(String id, String address) {}

  /** A node from which a voter can learn the time. */
  record Keeper(String address, long timeMs) {}

  /**
   * A node's answer.
   *
   * @param clockMs what its own clock shows
   * @param timeline absent until it knows the cluster's time
   * @param gapMs how much of its elapsed time is in doubt, because of gaps that do not count yet
   * @param rememberedMs the cluster's time when it last ran, if it knows
   * @param agreedForMs for how long all clocks that it hears have agreed on another time
   */
  record Times(
      String node,
      long clockMs,
      long elapsedMs,
      @Nullable Timeline timeline,
      long gapMs,
      @Nullable Long rememberedMs,
      long agreedForMs) {}

  /** Passes an operator's order on to a voter. */
  @Peers.Named("time.leap-order")
  record LeapOrder(long maxWindows) implements Peers.Request<Leapt> {}

  /** How far the voters' clocks were ahead of the cluster's time when the order was carried out. */
  public record Leapt(long aheadMs) {}

  /** For how long all clocks must agree before the time leaps. */
  public static final long AGREEMENT_MS = 5 * 60_000;

  /**
   * Every window that is skipped gets an empty result, which takes time and space. Only an operator
   * can make the cluster skip more than this, which is 11 days of the default windows.
   */
  public static final long MAX_LEAP_WINDOWS = 100_000;

  private static final Logger LOG = LoggerFactory.getLogger(ClusterClock.class);

  static final long POLL_MS = 250;

  /** How long the metadata may take to store a leap. */
  private static final long STORE_MS = 3000;

  /** A clock that is further off than this is wrong rather than drifting, and draws no slew. */
  private static final long SLEW_REACH_MS = 10_000;

  /** How many machines without a voter are asked at a start. They outnumber five voters. */
  private static final int MAX_WITNESSES = 8;

  private final Loop loop;
  private final Peers peers;
  private final InstantSource wall;
  private final Member self;
  private final @Nullable Long rememberedMs;
  private final Agreement agreement = new Agreement();
  private final KeptTime time;
  private final Poller poller;
  private final StartingTime startingTime;
  private final Leaps leaps;
  // The address of a node that has asked, and seems to know the time better.
  private final AtomicReference<@Nullable String> keeper = new AtomicReference<>();
  private volatile Supplier<@Nullable List<Member>> members = List::of;
  private @Nullable Poll witnesses;
  private @Nullable TimeFloor floor;
  private int ticksToPoll;
  private volatile boolean borneOut;
  // When most voters last answered, and when they had last failed to for a while.
  private long reachedVotersMs;
  private volatile long cutOffMs = Long.MIN_VALUE / 2;
  // When the last poll was sent that the time has followed.
  private long followedSentMs = Long.MIN_VALUE;

  /**
   * Starts at once.
   *
   * @param rememberedMs the cluster's time when this node last ran, if it knows
   * @param voters the same on every node
   * @param stretch by how much to lengthen the pause between polls
   */
  public ClusterClock(
      Loop loop,
      Peers peers,
      InstantSource wall,
      Member self,
      long windowMs,
      @Nullable Long rememberedMs,
      Supplier<List<Voter>> voters,
      IntSupplier stretch) {
    this.loop = loop;
    this.peers = peers;
    this.wall = wall;
    this.self = self;
    this.rememberedMs = rememberedMs;
    this.startingTime = new StartingTime(loop, windowMs);
    this.time = new KeptTime(loop, agreement::end);
    this.poller = new Poller(loop, peers, wall, self, voters, time);
    this.leaps = new Leaps(loop, time, agreement, windowMs);
    peers.serve(TimeQuery.class, query -> CompletableFuture.completedFuture(answer(query)));
    peers.serve(
        LeapOrder.class,
        order -> {
          long gapsMs = time.gapsMs();
          return poller.pollVoters().thenComposeAsync(poll -> obey(order, poll, gapsMs), loop);
        });
    loop.repeat(
        POLL_MS,
        () -> {
          // This also keeps the stopwatch from finding a gap in an idle node.
          boolean inGap = mayBeBehind();
          if (voters.get().isEmpty()) {
            // Patience counts from the first poll.
            startingTime.waitAfresh();
          } else if (--ticksToPoll <= 0 || inGap) {
            ticksToPoll = Math.max(1, stretch.getAsInt() / (time.isKnown() ? 1 : 4));
            pollAndAdjust(ticksToPoll * POLL_MS);
          }
        });
  }

  /** Completes once {@link #timeMs} may be called. */
  public CompletableFuture<Void> whenAgreed() {
    return time.whenKnown();
  }

  /**
   * The clocks of these members get a say when the time starts after an outage. Call at once.
   *
   * @param members null until they are known, and the start waits for that
   */
  public void consultAtStart(Supplier<@Nullable List<Member>> members) {
    this.members = members;
  }

  /** From now on another member decides between two voters whose times drift apart. */
  public void joined(Directory directory) {
    poller.joined(directory);
  }

  /**
   * Keeps the time's floor in these documents from now on. Call once the time is agreed.
   *
   * @return completes once the time is known not to be behind the floor, however long that takes
   */
  public CompletableFuture<Void> keepFloorIn(Documents documents) {
    CompletableFuture<Void> reached = new CompletableFuture<>();
    loop.execute(
        () -> {
          floor = new TimeFloor(documents, loop);
          leaps.storeIn(floor);
          awaitFloor(floor, reached);
        });
    return reached;
  }

  /**
   * Says that the cluster does without the voters that are absent. Those that answer may then start
   * the time even if their clocks disagree.
   */
  public void settleForQuorum() {
    loop.execute(startingTime::settleForQuorum);
  }

  @Override
  public long timeMs() {
    return time.timeMs();
  }

  @Override
  public boolean mayBeBehind() {
    return time.state() == KeptTime.State.IN_DOUBT;
  }

  @Override
  public double shareOfClocksBehind() {
    return poller
        .last()
        .allClocks()
        .map(clock -> time.aheadMs(clock) < -TOLERANCE_MS ? 1 : 0)
        .average()
        .orElse(0);
  }

  @Override
  public boolean wasBorneOut() {
    return borneOut;
  }

  @Override
  public long takenOnTrustMs() {
    return time.timeline().trustedMs();
  }

  @Override
  public double pace() {
    return poller.pace();
  }

  @Override
  public long pausedMs() {
    return time.gapsMs();
  }

  @Override
  public long runningForMs() {
    return Math.min(time.sinceGapMs(), loop.nowMs() - cutOffMs);
  }

  /** How far this machine's own clock is ahead of the cluster's time. */
  public long ownClockAheadMs() {
    return wall.millis() - timeMs();
  }

  /** Has a voter follow the majority of the clocks now, without waiting for minutes. */
  public CompletableFuture<Leapt> leap(long maxWindows) {
    Poll poll = poller.last();
    return poll.hasQuorum()
        ? peers.ask(
            poll.replies().get(0).address(),
            new LeapOrder(maxWindows),
            4 * Poller.MAX_ROUND_TRIP_MS + STORE_MS)
        : CompletableFuture.failedFuture(Leaps.noQuorum());
  }

  /** How the clocks stood to the cluster's time at the last poll. */
  public ClusterStatus.Clock status() {
    Poll poll = poller.last();
    OptionalLong majority = poll.majorityClock();
    return new ClusterStatus.Clock(
        timeMs(),
        time.timeline().halfSpeed(),
        majority.isPresent() ? time.aheadMs(majority.getAsLong()) : null,
        poll.replies().stream()
            .map(
                reply ->
                    new ClusterStatus.VoterClock(reply.times().node(), time.aheadMs(reply.clock())))
            .toList(),
        disagreement());
  }

  /** In plain words, if a majority of the clocks does not agree with the cluster's time. */
  public @Nullable String disagreement() {
    Poll poll = poller.last();
    long aheadMs = poll.majorityClock().stream().map(time::aheadMs).findAny().orElse(0);
    return Math.abs(aheadMs) <= TOLERANCE_MS ? null : leaps.explain(aheadMs, poll);
  }

  private Times answer(TimeQuery query) {
    Keeper asker = query.keeper();
    if (asker != null
        && peers.hasCluster()
        && (!time.isKnown()
            ? !remembersAfter(asker.timeMs())
            : asker.timeMs() > timeMs() + TOLERANCE_MS)) {
      keeper.set(asker.address());
    }
    // A voter whose answers are lost or late is alive all the same. Each of two clocks that agree
    // may be as far as the tolerance from the one that they agree on.
    Long clockMs = query.voterClockMs();
    if (clockMs != null && Math.abs(clockMs - wall.millis()) > 2 * TOLERANCE_MS) {
      agreement.noteDissent();
    }
    return times();
  }

  private Times times() {
    KeptTime.Snapshot own = peers.hasCluster() ? time.snapshot() : time.snapshot().withoutTime();
    return new Times(
        self.id(),
        wall.millis(),
        own.elapsedMs(),
        own.timeline(),
        own.gapMs(),
        rememberedMs,
        agreement.forMs());
  }

  private void pollAndAdjust(long pauseMs) {
    Timeline before = time.isKnown() ? time.timeline() : null;
    long sentMs = loop.nowMs();
    TimeFloor.Level level = floor == null ? TimeFloor.Level.NONE : floor.known();
    afterPoll(
        poller::pollVoters,
        poll -> {
          poller.accepted(poll);
          noteReach(poll);
          if (!time.isKnown()) {
            start(poll);
          } else if (poll.hasQuorum() && before != null && before.isSameAs(time.timeline())) {
            // Polls overlap, and one from before a new timeline would undo it.
            if (sentMs >= followedSentMs) {
              // Nor may one that waited for a silent voter undo a later one.
              followedSentMs = sentMs;
              follow(poll);
            }
            if (!mayBeBehind()) {
              if (poll.replies().size() == poll.voters() && shareOfClocksBehind() == 0) {
                borneOut = true;
              }
              slew(poll);
              heedFloor(poll, level);
              leaps.consider(poll, poll.includes(self.id()), pauseMs);
            }
          }
        });
    String other = keeper.getAndSet(null);
    if (other != null) {
      afterPoll(() -> poller.poll(List.of(other)), this::learnFromKeeper);
    }
  }

  private void noteReach(Poll poll) {
    if (poll.hasQuorum()) {
      reachedVotersMs = loop.nowMs();
    } else if (loop.nowMs() - reachedVotersMs > 2 * Poller.MAX_ROUND_TRIP_MS) {
      cutOffMs = loop.nowMs();
    }
  }

  /** One node that has kept the time is worth more than all clocks. */
  private void start(Poll poll) {
    follow(poll);
    if (!time.isKnown() && poll.includes(self.id())) {
      startByClocks(poll);
    }
  }

  /** After an outage the other machines are asked too, while the voters wait for each other. */
  private void startByClocks(Poll poll) {
    OptionalLong chosenMs = startingTime.from(poll);
    List<Member> known = poll.rememberedMs().isEmpty() ? List.of() : members.get();
    if (known == null) {
      return;
    }
    List<Voter> others = poller.withoutAVoter(known, MAX_WITNESSES);
    Poll heard = others.isEmpty() ? Poll.NONE : witnesses;
    if (heard != null && chosenMs.isPresent()) {
      time.takeOnTrust(startingTime.heldBack(chosenMs.getAsLong(), poll, heard));
    } else if (!others.isEmpty()) {
      afterPoll(() -> poller.pollClocks(others), answers -> witnesses = answers);
    }
  }

  private CompletableFuture<Leapt> obey(LeapOrder order, Poll poll, long gapsMs) {
    if (!poll.hasQuorum() || !time.isKnown() || !time.acceptPollFrom(gapsMs)) {
      throw Leaps.noQuorum();
    }
    follow(poll);
    return leaps.obey(order, poll);
  }

  private void awaitFloor(TimeFloor awaited, CompletableFuture<Void> reached) {
    Runnable again = () -> loop.schedule(POLL_MS, () -> awaitFloor(awaited, reached));
    loop.after(
        awaited.readLatest(),
        read -> {
          if (isBehind(awaited.known())) {
            again.run();
          } else {
            reached.complete(null);
          }
        },
        failure -> again.run());
  }

  /**
   * Only a time that a quorum has just confirmed may raise the floor, or be replaced by it.
   * Otherwise one machine with a wrong clock source could move the time of all.
   *
   * @param level as it was known when the poll was sent. This node may have been suspended since,
   *     and the poll then says nothing of a later level
   */
  private void heedFloor(Poll poll, TimeFloor.Level level) {
    checkState(poll.hasQuorum(), "no quorum has confirmed the time");
    if (floor == null || !poll.includes(self.id())) {
      return;
    }
    if (isBehind(level)) {
      LOG.warn("The voters have missed a leap or lost time, so it starts again from its floor");
      startFrom(level, poll);
    }
    Timeline own = time.timeline();
    floor.refresh(new TimeFloor.Level(timeMs(), own.beganMs(), own.trustedMs()));
  }

  /**
   * If the floor lies beyond a start or a leap that no voter knows, only the clocks can tell how
   * far the time has run since. Voters that have merely lost time give the clocks no say.
   */
  private void startFrom(TimeFloor.Level level, Poll poll) {
    OptionalLong clock = poll.majorityClock();
    if (level.trustedMs() > time.timeline().trustedMs() && clock.isPresent()) {
      time.takeOnTrust(
          startingTime.timeAfterOutage(poll, loop.nowMs() + clock.getAsLong(), level.timeMs()));
    } else {
      time.resume(level.timeMs(), false);
    }
  }

  private boolean isBehind(TimeFloor.Level level) {
    return level.timeMs() > timeMs() + TOLERANCE_MS;
  }

  private void afterPoll(Supplier<CompletableFuture<Poll>> polling, Consumer<Poll> then) {
    long gapsMs = time.gapsMs();
    loop.after(
        polling.get(),
        poll -> {
          if (time.acceptPollFrom(gapsMs)) {
            then.accept(poll);
          }
        },
        impossible -> {});
  }

  /**
   * A voter that starts takes a keeper's time, unless that is before the one that it remembers: the
   * keeper must then have been suspended, or have missed a leap. A voter that was suspended itself
   * takes a keeper's time if the voters' clocks bear it out. It takes a leap that all voters have
   * missed or forgotten only from a member, since a copy of the cluster has a newer timeline too.
   */
  private void learnFromKeeper(Poll poll) {
    long nowMs = loop.nowMs();
    if (poll.replies().stream().allMatch(reply -> reply.times().gapMs() == 0)) {
      poll.keptTime(nowMs)
          .filter(
              other ->
                  !time.isKnown()
                      ? !remembersAfter(other.latest().timeAt(nowMs))
                      : hasRunOn(other.earliest(), time.timeline(), poller.last())
                          || (hasLeapt(other.earliest(), time.timeline())
                              && poller.isOfMembers(poll)))
          .ifPresent(other -> time.set(other.earliest()));
    }
  }

  private boolean remembersAfter(long timeMs) {
    return rememberedMs != null && rememberedMs > timeMs;
  }

  /** Whether the one began after the other, and is ahead of it. */
  private boolean hasLeapt(Timeline one, Timeline other) {
    long nowMs = loop.nowMs();
    return one.beganMs() > other.beganMs()
        && one.timeAt(nowMs) > other.timeAt(nowMs) + TOLERANCE_MS;
  }

  /** Whether the one has run on with the voters' clocks, while the other stood still. */
  private boolean hasRunOn(Timeline one, Timeline other, Poll poll) {
    return one.isSameAs(other)
        && one.offsetMs() > other.offsetMs() + TOLERANCE_MS
        && poll.bearsOut(one, loop.nowMs());
  }

  /**
   * A node that has run on does not go back to voters that were suspended, or that have missed a
   * leap. They learn from it.
   */
  private void follow(Poll poll) {
    Timeline own = time.isKnown() ? time.timeline() : null;
    poll.keptTime(loop.nowMs())
        .map(theirs -> theirs.correct(own))
        .ifPresent(next -> time.set(own != null && knowsBetter(own, next, poll) ? own : next));
  }

  private boolean knowsBetter(Timeline own, Timeline theirs, Poll poll) {
    return !mayBeBehind() && (hasRunOn(own, theirs, poll) || hasLeapt(own, theirs));
  }

  /** A millisecond for each poll is at most 0.4%, and never sets two nodes further apart. */
  private void slew(Poll poll) {
    long own = timeMs() - loop.nowMs();
    long reachMs =
        poll.medianClockNear(own, TOLERANCE_MS).isPresent() ? TOLERANCE_MS : SLEW_REACH_MS;
    poll.medianClockNear(own, reachMs)
        .ifPresent(clock -> time.set(time.timeline().plus(Long.signum(clock - own))));
  }
}
