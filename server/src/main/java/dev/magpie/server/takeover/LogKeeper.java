package dev.magpie.server.takeover;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Crowd;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Readiness;
import dev.magpie.server.log.DurableMark;
import dev.magpie.server.placement.Placement;
import dev.magpie.server.placement.Room;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sees to it that every log has a working owner, as far as this node can help. A log only ever
 * moves one way: the new owner claims it and fences the old. It does so when the log has no owner,
 * when its {@link Standby} gives the owner up, or when the owner offers it.
 */
public final class LogKeeper {
  /**
   * An owner asks another node to take one of its logs. An urgent offer suits even an unfit one.
   */
  public record Offer(String log, long epoch, boolean urgent, @Nullable DurableMark mark)
      implements Peers.Request<Considered> {}

  /** The owner learns the outcome from its view. */
  public record Considered() {}

  /** Why a log is taken over. */
  public enum Cause {
    NEW("it is new"),
    OFFER("its owner offers it"),
    REMOVAL("its owner was removed"),
    FAILURE("its owner fails");

    private final String words;

    Cause(String words) {
      this.words = words;
    }
  }

  /** What the node does with logs. Called on the keeper's loop. */
  public interface Duties {
    Tenure beginTenure(String log, long epoch);

    /** Does, up to the mark, the replay that a tenure would begin with. May be called often. */
    CompletableFuture<?> catchUp(String log, DurableMark mark);

    /** Whether {@link #catchUp} failed because this node cannot hold the log. */
    boolean lacksMemory(Throwable failure);

    Demand demandOn(String log);

    /** True just after a result, when a new owner has the least to replay. */
    boolean isCheapToMove();

    /** False while the node's code is too cold to fold a window in time. */
    boolean isWarm();

    /** Makes a small read from a log. */
    CompletableFuture<?> probeStorage();
  }

  private static final Logger LOG = LoggerFactory.getLogger(LogKeeper.class);

  /** Nodes that start together should see each other before they share out new logs. */
  private static final long SETTLE_MS = 1000;

  /** After this, any node takes a log that has never had an owner. */
  private static final long UNOWNED_PATIENCE_MS = 5000;

  private static final long OFFER_TIMEOUT_MS = 1000;
  private static final long PROMPT_PROBE_MS = 400;

  private final Context context;
  private final Loop loop;
  private final List<String> logs;
  private final Duties duties;
  private final Room room;
  private final Holdings holdings;
  private final Standby standby;
  // When this node last saw the cluster grow.
  private long grownMs;
  private final Map<String, Long> unfitUntilMs = new TreeMap<>();
  // Since when a log's owner has been no member. It has no standbys then, but may just be new.
  private final Map<String, Long> orphanedMs = new TreeMap<>();
  private final Set<String> claiming = new HashSet<>();
  private final CompletableFuture<Void> emptied = new CompletableFuture<>();
  private final Map<Cause, Long> takeovers = new ConcurrentHashMap<>();
  private Placement placement;
  private boolean leaving;
  private boolean stopped;
  private volatile List<LogState> states = List.of();

  /** Starts at once. */
  public LogKeeper(
      Context context,
      Loop loop,
      List<String> logs,
      Readiness readiness,
      Room room,
      Duties duties) {
    this.context = context;
    this.loop = loop;
    this.logs = logs;
    this.duties = duties;
    this.room = room;
    this.standby = new Standby(context, loop, readiness, room, duties);
    Probation probation = new Probation(loop, room.processors(), standby::allAreFull);
    this.holdings = new Holdings(context.self(), loop, room, probation, duties::beginTenure);
    this.grownMs = loop.nowMs();
    this.placement = new Placement(context.directory().view(), logs);
    context
        .peers()
        .serve(Pings.Ping.class, ping -> CompletableFuture.supplyAsync(() -> pulseFor(ping), loop));
    context
        .peers()
        .serve(
            Offer.class,
            offer -> {
              loop.execute(() -> consider(offer));
              return CompletableFuture.completedFuture(new Considered());
            });
    loop.repeat(Standby.PING_MS, this::tick);
  }

  /** The logs that this node owns. Thread-safe. */
  public List<LogState> states() {
    return states;
  }

  /** Since the node started. Thread-safe. */
  public long takeovers(Cause cause) {
    return takeovers.getOrDefault(cause, 0L);
  }

  /**
   * Hands all logs to other nodes, once this one has announced that it is leaving. Completes when
   * none is left, or there is no one to take them. Thread-safe.
   */
  public CompletableFuture<Void> handOver() {
    loop.execute(() -> leaving = true);
    return emptied;
  }

  /** Thread-safe. */
  public void stop() {
    loop.execute(
        () -> {
          stopped = true;
          holdings.endAll();
          states = List.of();
        });
  }

  private Pings.Pulse pulseFor(Pings.Ping ping) {
    unfitUntilMs.values().removeIf(untilMs -> untilMs < loop.nowMs());
    if (ping.unfit() != null) {
      unfitUntilMs.put(ping.unfit(), loop.nowMs() + 3 * Standby.PING_MS);
    }
    return new Pings.Pulse(states, List.copyOf(unfitUntilMs.keySet()), room.isFull());
  }

  private void tick() {
    if (stopped) {
      return;
    }
    holdings.setPoorLink(standby.hasPoorLink());
    followView();
    if (!leaving) {
      standby
          .tick(placement, logs, holdings.isFit(), holdings.canRescue())
          .forEach((log, why) -> claim(log, Cause.FAILURE, ": " + why));
      claimUnowned();
    }
    if (leaving || duties.isCheapToMove()) {
      states.forEach(this::offerIfMisplaced);
    }
    if (leaving && (states.isEmpty() || Placement.candidates(placement.view()).isEmpty())) {
      emptied.complete(null);
    }
  }

  private void followView() {
    ClusterView view = context.directory().view();
    if (!view.equals(placement.view())) {
      if (view.members().size() > placement.view().members().size()) {
        grownMs = loop.nowMs();
      }
      placement = new Placement(view, logs);
    }
    view.owners().forEach(holdings::follow);
    states = holdings.states();
  }

  private void claimUnowned() {
    long quietMs = loop.nowMs() - grownMs;
    // News is slower in a crowd, and not all may step in for a missing node at once.
    int more = Crowd.stretch(placement.view()) - 1;
    long settleMs = SETTLE_MS + more * SETTLE_MS / 5;
    long patienceMs =
        UNOWNED_PATIENCE_MS
            + more * (SETTLE_MS + Crowd.scatter(context.self()) % UNOWNED_PATIENCE_MS);
    for (String log : logs) {
      if (placement.view().ownerOf(log) != null) {
        orphanedMs.remove(log);
        continue;
      }
      boolean mine = placement.targetOf(log).filter(this::isSelf).isPresent();
      if (placement.view().epochOf(log) == 0) {
        if (quietMs >= (mine ? settleMs : patienceMs)) {
          claim(log, Cause.NEW);
        }
      } else if (loop.nowMs() - orphanedMs.computeIfAbsent(log, unused -> loop.nowMs())
          >= (mine ? patienceMs : 2 * patienceMs)) {
        claim(log, Cause.REMOVAL);
      }
    }
  }

  private void offerIfMisplaced(LogState state) {
    placement
        .targetOf(state.log())
        .filter(target -> !isSelf(target))
        .ifPresent(
            target -> {
              holdings.markOffered(state.log());
              Offer offer = new Offer(state.log(), state.epoch(), leaving, state.mark());
              context.peers().ask(target.peerAddress(), offer, OFFER_TIMEOUT_MS);
            });
  }

  /** A node without logs cannot know that its storage is slow, and to find out stalls a window. */
  private void consider(Offer offer) {
    if (offer.urgent()) {
      accept(offer);
    } else if (holdings.isFit() && duties.isWarm()) {
      long startedMs = loop.nowMs();
      loop.after(
          duties.probeStorage(),
          read -> {
            if (loop.nowMs() - startedMs <= PROMPT_PROBE_MS) {
              accept(offer);
            }
          },
          failed -> {});
    }
  }

  /** Replays first, while the owner still serves. */
  private void accept(Offer offer) {
    Runnable take =
        () -> {
          if (stands(offer)) {
            claim(offer.log(), Cause.OFFER);
          }
        };
    if (offer.mark() == null) {
      take.run();
    } else if (stands(offer)) {
      context.logs().expectReads(offer.log(), offer.mark());
      loop.after(
          duties.catchUp(offer.log(), offer.mark()),
          done -> take.run(),
          failed -> {
            if (offer.urgent() || !duties.lacksMemory(failed)) {
              take.run();
            }
          });
    }
  }

  private boolean stands(Offer offer) {
    if (stopped) {
      return false;
    }
    followView();
    boolean current = placement.view().epochOf(offer.log()) == offer.epoch();
    // Two owners that planned at different moments may both have chosen this node.
    boolean wanted =
        offer.urgent()
            || (holdings.isFit()
                && placement.targetOf(offer.log()).filter(this::isSelf).isPresent());
    return current && wanted && !leaving;
  }

  private void claim(String log, Cause cause) {
    claim(log, cause, "");
  }

  private void claim(String log, Cause cause, String detail) {
    if (claiming.add(log)) {
      loop.after(
          context.directory().claim(log, placement.view().epochOf(log)),
          won -> {
            claiming.remove(log);
            if (won && !stopped) {
              LOG.info("Taking over {}, because {}{}", log, cause.words, detail);
              takeovers.merge(cause, 1L, Long::sum);
              followView();
            }
          },
          unreachable -> claiming.remove(log));
    }
  }

  private boolean isSelf(Member node) {
    return node.id().equals(context.self());
  }
}
