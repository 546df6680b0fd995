package dev.magpie.server.time;

import static dev.magpie.server.time.Poll.TOLERANCE_MS;

import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Directory;
import dev.magpie.server.cluster.Documents;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import dev.magpie.server.runtime.TimeOfDay;
import dev.magpie.server.time.Stopwatch.Reading;
import java.time.InstantSource;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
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

  /** The timeline accounts for the stopwatch's gaps up to this reading. */
  private record Kept(Timeline timeline, Reading polled) {
    long gapMs(Reading now) {
      return now.gapsMs() - polled.gapsMs();
    }

    /** Only the first gap's second is taken on trust, or a series of jumps would add up. */
    long timeAt(Reading now) {
      long leftOutMs = Math.max(0, now.doubtfulMsSince(polled) - Stopwatch.SMOOTH_MS);
      return timeline.timeAt(now.elapsedMs() - leftOutMs);
    }
  }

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

  private static final long POLL_MS = 250;
  private static final long MAX_ROUND_TRIP_MS = 500;

  /** How long the metadata may take to store a leap. */
  private static final long STORE_MS = 3000;

  /** A clock that is further off than this is wrong rather than drifting, and draws no slew. */
  private static final long SLEW_REACH_MS = 10_000;

  /** How long a voter that starts waits for the other voters, who may have kept the time. */
  private static final long PATIENCE_MS = 3000;

  /** How long it waits in any case, for another node that has kept the time to ask it. */
  private static final long LEAST_PATIENCE_MS = 2 * POLL_MS;

  private final Loop loop;
  private final Peers peers;
  private final InstantSource wall;
  private final Member self;
  private final long windowMs;
  private final @Nullable Long rememberedMs;
  private final Supplier<List<Voter>> voters;
  private final CompletableFuture<Void> agreed = new CompletableFuture<>();
  private final Stopwatch stopwatch;
  private final AtomicReference<@Nullable String> keeper = new AtomicReference<>();
  // Since the last poll, a voter has asked whose clock disagrees with this one's.
  private final AtomicBoolean heardDissent = new AtomicBoolean();
  private volatile @Nullable Directory directory;
  private volatile @Nullable Kept kept;
  private volatile Poll lastPoll = Poll.NONE;
  private volatile double pace;
  private @Nullable TimeFloor floor;
  // For how long all clocks have agreed on one that the time does not follow, and on which.
  private volatile long agreedForMs;
  private long agreedClock;
  private long startMs;
  private boolean settlesForQuorum;
  private boolean leaping;
  // It has the stopwatch's gaps from when the poll that is being acted on was sent.
  private Reading polled = Reading.START;
  private int ticksToPoll;
  // When the last poll was sent that the time has followed.
  private long followedSentMs = Long.MIN_VALUE;

  /**
   * Starts at once.
   *
   * @param rememberedMs the cluster's time when this node last ran, if it knows
   * @param voters an odd number of nodes, the same on every node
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
    this.windowMs = windowMs;
    this.rememberedMs = rememberedMs;
    this.voters = voters;
    this.startMs = loop.nowMs();
    this.stopwatch = new Stopwatch(loop::nowMs);
    peers.serve(TimeQuery.class, query -> CompletableFuture.completedFuture(answer(query)));
    peers.serve(
        LeapOrder.class,
        order -> {
          long gapsMs = stopwatch.read().gapsMs();
          return pollVoters().thenComposeAsync(poll -> obey(order, poll, gapsMs), loop);
        });
    loop.repeat(
        POLL_MS,
        () -> {
          // This also keeps the stopwatch from finding a gap in an idle node.
          boolean inGap = mayBeBehind();
          if (voters.get().isEmpty()) {
            // Patience counts from the first poll.
            startMs = loop.nowMs();
          } else if (--ticksToPoll <= 0 || inGap) {
            ticksToPoll = Math.max(1, stretch.getAsInt() / (agreed.isDone() ? 1 : 4));
            pollAndAdjust(ticksToPoll * POLL_MS);
          }
        });
  }

  /** Completes once {@link #timeMs} may be called. */
  public CompletableFuture<Void> whenAgreed() {
    return agreed.copy();
  }

  /** From now on another member decides between two voters whose times drift apart. */
  public void joined(Directory directory) {
    this.directory = directory;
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
          awaitFloor(floor, reached);
        });
    return reached;
  }

  /**
   * Says that the cluster does without the voters that are absent. Those that answer may then start
   * the time even if their clocks disagree.
   */
  public void settleForQuorum() {
    loop.execute(
        () -> {
          settlesForQuorum = true;
          startMs = loop.nowMs();
        });
  }

  @Override
  public long timeMs() {
    return kept().timeAt(stopwatch.read());
  }

  @Override
  public boolean mayBeBehind() {
    Kept own = kept;
    Reading now = stopwatch.read();
    return own != null && own.gapMs(now) > 0;
  }

  @Override
  public double pace() {
    return pace;
  }

  @Override
  public long pausedMs() {
    return stopwatch.read().gapsMs();
  }

  /** How far this machine's own clock is ahead of the cluster's time. */
  public long ownClockAheadMs() {
    return wall.millis() - timeMs();
  }

  /** Has a voter follow the majority of the clocks now, without waiting for minutes. */
  public CompletableFuture<Leapt> leap(long maxWindows) {
    Poll poll = lastPoll;
    return poll.hasQuorum()
        ? peers.ask(
            poll.replies().get(0).address(),
            new LeapOrder(maxWindows),
            4 * MAX_ROUND_TRIP_MS + STORE_MS)
        : CompletableFuture.failedFuture(noQuorum());
  }

  /** How the clocks stood to the cluster's time at the last poll. */
  public ClusterStatus.Clock status() {
    Poll poll = lastPoll;
    OptionalLong majority = poll.majorityClock();
    return new ClusterStatus.Clock(
        timeMs(),
        timeline().halfSpeed(),
        majority.isPresent() ? aheadMs(majority.getAsLong()) : null,
        poll.replies().stream()
            .map(
                reply -> new ClusterStatus.VoterClock(reply.times().node(), aheadMs(reply.clock())))
            .toList(),
        disagreement());
  }

  /** In plain words, if a majority of the clocks does not agree with the cluster's time. */
  public @Nullable String disagreement() {
    Poll poll = lastPoll;
    long aheadMs = poll.majorityClock().stream().map(this::aheadMs).findAny().orElse(0);
    return Math.abs(aheadMs) <= TOLERANCE_MS ? null : explain(aheadMs, poll);
  }

  private Times answer(TimeQuery query) {
    Keeper asker = query.keeper();
    if (asker != null
        && peers.hasCluster()
        && (kept == null
            ? !remembersAfter(asker.timeMs())
            : asker.timeMs() > timeMs() + TOLERANCE_MS)) {
      keeper.set(asker.address());
    }
    // A voter whose answers are lost or late is alive all the same. Each of two clocks that agree
    // may be as far as the tolerance from the one that they agree on.
    Long clockMs = query.voterClockMs();
    if (clockMs != null && Math.abs(clockMs - wall.millis()) > 2 * TOLERANCE_MS) {
      heardDissent.set(true);
    }
    return times();
  }

  private Times times() {
    Kept own = peers.hasCluster() ? kept : null;
    Reading now = stopwatch.read();
    return new Times(
        self.id(),
        wall.millis(),
        now.elapsedMs(),
        own == null ? null : own.timeline(),
        own == null ? 0 : now.doubtfulMsSince(own.polled()),
        rememberedMs,
        agreedForMs);
  }

  private void pollAndAdjust(long pauseMs) {
    Kept before = kept;
    long sentMs = loop.nowMs();
    afterPoll(
        this::pollVoters,
        poll -> {
          pace = poll.paceSince(lastPoll);
          lastPoll = poll;
          if (kept == null) {
            start(poll);
          } else if (poll.hasQuorum() && before != null && before.timeline().isSameAs(timeline())) {
            // Polls overlap, and one from before a new timeline would undo it.
            if (sentMs >= followedSentMs) {
              // Nor may one that waited for a silent voter undo a later one.
              followedSentMs = sentMs;
              follow(poll);
            }
            if (!mayBeBehind()) {
              slew(poll);
              heedFloor(poll);
              considerLeap(poll, pauseMs);
            }
          }
        });
    String other = keeper.getAndSet(null);
    if (other != null) {
      afterPoll(() -> poll(List.of(other)), this::learnFromKeeper);
    }
  }

  private void awaitFloor(TimeFloor awaited, CompletableFuture<Void> reached) {
    Runnable again = () -> loop.schedule(POLL_MS, () -> awaitFloor(awaited, reached));
    loop.after(
        awaited.readLatest(),
        read -> {
          if (isBehind(awaited)) {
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
   */
  private void heedFloor(Poll poll) {
    if (floor == null || !poll.includes(self.id())) {
      return;
    }
    if (isBehind(floor)) {
      LOG.warn("The voters have missed a leap or lost time, so it starts again from its floor");
      begin(timeFrom(floor.known(), poll), false);
    }
    floor.refresh(new TimeFloor.Level(timeMs(), timeline().beganMs()));
  }

  /**
   * If the floor lies on a timeline that no voter keeps, only the clocks can tell how far that has
   * run since, as after an outage. Voters that have merely lost time give the clocks no say.
   */
  private long timeFrom(TimeFloor.Level level, Poll poll) {
    OptionalLong clock = poll.majorityClock();
    return level.beganMs() > timeline().beganMs() && clock.isPresent()
        ? timeAfterOutage(poll, loop.nowMs() + clock.getAsLong(), level.timeMs())
        : level.timeMs();
  }

  private boolean isBehind(TimeFloor stored) {
    return stored.known().timeMs() > timeMs() + TOLERANCE_MS;
  }

  private CompletableFuture<Poll> pollTieBreaker(List<Voter> asked) {
    return poll(addressesOf(asked), new TimeQuery(null, null)).thenApply(poll -> poll.from(asked));
  }

  private void afterPoll(Supplier<CompletableFuture<Poll>> polling, Consumer<Poll> then) {
    long gapsMs = stopwatch.read().gapsMs();
    loop.after(
        polling.get(),
        poll -> {
          if (isUnbrokenSince(gapsMs)) {
            then.accept(poll);
          }
        },
        impossible -> {});
  }

  /** A poll tells the time in terms of elapsed time, and so is worthless after a gap in that. */
  private boolean isUnbrokenSince(long gapsMs) {
    Reading now = stopwatch.read();
    if (now.gapsMs() != gapsMs) {
      return false;
    }
    polled = now;
    return true;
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
                  kept == null
                      ? !remembersAfter(other.latest().timeAt(nowMs))
                      : hasRunOn(other.earliest(), timeline(), lastPoll)
                          || (hasLeapt(other.earliest(), timeline()) && isOfMembers(poll)))
          .ifPresent(other -> set(other.earliest()));
    }
  }

  private boolean remembersAfter(long timeMs) {
    return rememberedMs != null && rememberedMs > timeMs;
  }

  private boolean isOfMembers(Poll poll) {
    Directory joined = directory;
    return joined != null
        && poll.replies().stream()
            .allMatch(
                reply -> {
                  Member member = joined.view().members().get(reply.times().node());
                  return member != null && member.peerAddress().equals(reply.address());
                });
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

  private CompletableFuture<Poll> pollVoters() {
    List<Voter> asked = voters.get();
    CompletableFuture<Poll> ofVoters = poll(addressesOf(asked)).thenApply(poll -> poll.from(asked));
    List<Voter> other = lastPoll.isTied() ? tieBreakerBeside(asked) : List.of();
    return other.isEmpty()
        ? ofVoters
        : ofVoters.thenCombine(pollTieBreaker(other), Poll::withTieBreaker);
  }

  /** The first member that is up on a machine without a voter, if there is one. */
  private List<Voter> tieBreakerBeside(List<Voter> asked) {
    Directory joined = directory;
    if (joined == null) {
      return List.of();
    }
    ClusterView view = joined.view();
    List<String> machines =
        asked.stream()
            .map(voter -> view.members().get(voter.id()))
            .filter(Objects::nonNull)
            .map(Member::machine)
            .toList();
    return view.members().values().stream()
        .filter(one -> view.present().contains(one.id()) && !machines.contains(one.machine()))
        .limit(1)
        .map(one -> new Voter(one.id(), one.peerAddress()))
        .toList();
  }

  private static List<String> addressesOf(List<Voter> nodes) {
    return nodes.stream().map(Voter::address).toList();
  }

  /** Never fails. */
  private CompletableFuture<Poll> poll(List<String> addresses) {
    TimeQuery query =
        new TimeQuery(
            kept == null || mayBeBehind() ? null : new Keeper(self.peerAddress(), timeMs()),
            voters.get().stream().anyMatch(voter -> voter.id().equals(self.id()))
                ? wall.millis()
                : null);
    return poll(addresses, query);
  }

  private CompletableFuture<Poll> poll(List<String> addresses, TimeQuery query) {
    return Futures.valuesOf(addresses.stream().map(address -> ask(address, query)).toList())
        .thenApply(all -> new Poll(all.stream().flatMap(Optional::stream).toList(), all.size()));
  }

  private CompletableFuture<Optional<Poll.Reply>> ask(String address, TimeQuery query) {
    long sentMs = loop.nowMs();
    return peers
        .ask(address, query, MAX_ROUND_TRIP_MS)
        .thenApply(times -> Optional.of(new Poll.Reply(address, times, sentMs, loop.nowMs())))
        .exceptionally(silent -> Optional.empty())
        .thenApply(reply -> reply.filter(one -> one.receivedMs() - sentMs <= MAX_ROUND_TRIP_MS));
  }

  /**
   * One node that has kept the time is worth more than all clocks. If there is none, nothing can
   * tell a long outage from clocks that are fast, so the voters must take their clocks on trust:
   * but not behind the time that they remember, nor further ahead of it than a leap may go.
   */
  private void start(Poll poll) {
    long waitedMs = loop.nowMs() - startMs;
    follow(poll);
    OptionalLong clock = clockToStartFrom(poll, waitedMs);
    if (kept == null
        && clock.isPresent()
        && poll.includes(self.id())
        && (poll.rememberedMs().isEmpty() || waitedMs >= LEAST_PATIENCE_MS)) {
      begin(timeByClock(poll, clock.getAsLong()), false);
    }
  }

  private long timeByClock(Poll poll, long clock) {
    long clockMs = loop.nowMs() + clock;
    OptionalLong lastMs = poll.rememberedMs();
    return lastMs.isEmpty() ? clockMs : timeAfterOutage(poll, clockMs, lastMs.getAsLong());
  }

  private OptionalLong clockToStartFrom(Poll poll, long waitedMs) {
    if (poll.isComplete()) {
      return poll.medianClock();
    }
    if (waitedMs < PATIENCE_MS || !poll.hasQuorum()) {
      return OptionalLong.empty();
    }
    OptionalLong majority = poll.majorityClock();
    return majority.isEmpty() && settlesForQuorum ? poll.medianClock() : majority;
  }

  /**
   * One clock that says that the outage was brief outweighs a majority that says that it was long.
   * If it is the wrong one, a leap mends that later, whereas nothing undoes a start that is ahead.
   */
  private long timeAfterOutage(Poll poll, long clockMs, long lastMs) {
    long nowMs = loop.nowMs();
    OptionalLong brief = poll.medianClockNear(lastMs + AGREEMENT_MS / 2 - nowMs, AGREEMENT_MS / 2);
    if (brief.isPresent() && clockMs > nowMs + brief.getAsLong() + AGREEMENT_MS) {
      return nowMs + brief.getAsLong();
    }
    return clockMs < lastMs || isTooFar(clockMs - lastMs) ? lastMs : clockMs;
  }

  /**
   * A node that has run on does not go back to voters that were suspended, or that have missed a
   * leap. They learn from it.
   */
  private void follow(Poll poll) {
    Timeline own = kept == null ? null : timeline();
    poll.keptTime(loop.nowMs())
        .map(theirs -> theirs.correct(own))
        .ifPresent(next -> set(own != null && knowsBetter(own, next, poll) ? own : next));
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
        .ifPresent(clock -> set(timeline().plus(Long.signum(clock - own))));
  }

  private void considerLeap(Poll poll, long pauseMs) {
    boolean voter = poll.includes(self.id());
    if (timeline().halfSpeed()) {
      if (voter && poll.majorityClock().stream().noneMatch(clock -> aheadMs(clock) < 0)) {
        begin(timeMs(), false);
      }
      return;
    }
    OptionalLong clock = poll.unanimousClock();
    if (clock.isEmpty() || Math.abs(aheadMs(clock.getAsLong())) <= TOLERANCE_MS) {
      agreedForMs = 0;
    } else if (agreedForMs == 0 || Math.abs(clock.getAsLong() - agreedClock) > TOLERANCE_MS) {
      agreedClock = clock.getAsLong();
      agreedForMs = 1;
      LOG.warn("{}", explain(aheadMs(agreedClock), poll));
    } else {
      // Counted in polls, so that no time passes for it while this node is paused or cut off.
      long forMs = heardDissent.getAndSet(false) ? 1 : agreedForMs + pauseMs;
      agreedForMs = forMs;
      // A step of about the tolerance must restart the wait now or never, not minutes later.
      agreedClock = clock.getAsLong();
      // Another voter may hear one that this one does not. Two quorums always share a voter.
      if (voter
          && !leaping
          && Math.min(forMs, poll.agreedForMs()) > AGREEMENT_MS
          && !isTooFar(aheadMs(clock.getAsLong()))) {
        leaping = true;
        loop.after(leapTo(clock.getAsLong()), done -> leaping = false, failure -> leaping = false);
      }
    }
  }

  private CompletableFuture<Leapt> obey(LeapOrder order, Poll poll, long gapsMs) {
    if (!poll.hasQuorum() || kept == null || !isUnbrokenSince(gapsMs)) {
      throw noQuorum();
    }
    follow(poll);
    long clock =
        poll.majorityClock()
            .orElseThrow(() -> Refusal.conflict("no majority of the voters' clocks agrees"));
    long aheadMs = aheadMs(clock);
    if (aheadMs / windowMs > order.maxWindows()) {
      throw Refusal.conflict(
          "a leap of %s would publish %d empty windows; if that is meant, raise max_windows"
              .formatted(Durations.roughly(aheadMs), aheadMs / windowMs));
    }
    if (aheadMs > 0 || (aheadMs < -TOLERANCE_MS && !timeline().halfSpeed())) {
      return leapTo(clock).thenApply(done -> new Leapt(aheadMs));
    }
    return CompletableFuture.completedFuture(new Leapt(aheadMs));
  }

  /**
   * Groups seal by the new time at once, so the floor must have it before. That write is the
   * decision: if this voter then crashes, the others find the floor ahead and finish the leap.
   */
  private CompletableFuture<Void> leapTo(long clock) {
    if (aheadMs(clock) <= TOLERANCE_MS) {
      leapBy(aheadMs(clock));
      return CompletableFuture.completedFuture(null);
    }
    if (floor == null) {
      return CompletableFuture.failedFuture(Refusal.unavailable("this voter has not joined yet"));
    }
    long gapsMs = stopwatch.read().gapsMs();
    return floor
        .leapTo(loop.nowMs() + clock)
        .handleAsync(
            (raised, failure) -> {
              if (failure != null || !isUnbrokenSince(gapsMs)) {
                throw Refusal.unavailable(
                    "the metadata store has not confirmed the leap, which may still happen");
              }
              // It may have followed another voter meanwhile.
              if (aheadMs(clock) > TOLERANCE_MS) {
                leapBy(aheadMs(clock));
              }
              return null;
            },
            loop);
  }

  private void leapBy(long ms) {
    begin(timeMs() + Math.max(0, ms), ms < 0);
  }

  private void begin(long timeMs, boolean halfSpeed) {
    set(Timeline.beginning(timeMs, halfSpeed, loop.nowMs()));
  }

  private void set(Timeline next) {
    Kept before = kept;
    kept = new Kept(next, polled);
    if (before != null) {
      Timeline last = before.timeline();
      long movedMs = timeMs() - last.timeAt(loop.nowMs());
      if (Math.abs(movedMs) > TOLERANCE_MS || last.halfSpeed() != next.halfSpeed()) {
        agreedForMs = 0;
        LOG.warn(
            "The cluster's time moves by {} ms, and runs at {} speed",
            movedMs,
            next.halfSpeed() ? "half" : "full");
      }
    }
    agreed.complete(null);
  }

  private String explain(long aheadMs, Poll poll) {
    String outlook;
    if (timeline().halfSpeed()) {
      outlook = "It runs at half speed, and meets them in " + Durations.roughly(-2 * aheadMs);
    } else if (poll.unanimousClock().isEmpty()) {
      outlook = "They do not all agree. Mend the wrong ones, or follow these with 'magpie leap'";
    } else if (isTooFar(aheadMs)) {
      outlook = "That is too far to leap unasked. Mend them, or follow them with 'magpie leap'";
    } else {
      outlook =
          "Unless they are mended, it %s in %s"
              .formatted(
                  aheadMs > 0 ? "leaps to them" : "slows to half speed",
                  Durations.roughly(Math.max(0, AGREEMENT_MS - poll.agreedForMs())));
    }
    return "The voters' clocks are %s %s the cluster's time. %s."
        .formatted(
            Durations.roughly(Math.abs(aheadMs)), aheadMs > 0 ? "ahead of" : "behind", outlook);
  }

  private boolean isTooFar(long leapMs) {
    return leapMs / windowMs > MAX_LEAP_WINDOWS;
  }

  /** How far a clock, given as an offset from elapsed time, is ahead of the cluster's time. */
  private long aheadMs(long clock) {
    long nowMs = loop.nowMs();
    return nowMs + clock - timeline().timeAt(nowMs);
  }

  private Timeline timeline() {
    return kept().timeline();
  }

  private Kept kept() {
    return Objects.requireNonNull(kept, "the cluster's time is not known yet");
  }

  private static Refusal noQuorum() {
    return Refusal.unavailable("too few voters answer to change the cluster's time");
  }
}
