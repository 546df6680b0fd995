package dev.magpie.server.takeover;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Readiness;
import dev.magpie.server.log.DurableMark;
import dev.magpie.server.placement.Placement;
import dev.magpie.server.placement.Room;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import dev.magpie.server.takeover.Pings.Ping;
import dev.magpie.server.takeover.Pings.Pulse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Watches the owners of the logs for which this node stands by, and says when to take one over.
 * Fencing makes a wrong verdict harmless, so this is quick rather than sure. Belongs to the
 * keeper's loop.
 *
 * <p>A silent owner is also pinged through witnesses. That keeps one bad link from starting a
 * fight, and keeps a node that is itself cut off from blaming everyone else. {@link Patience} says
 * how long silence is borne.
 *
 * <p>An owner that still answers may just have too much to do. A full machine would do no better,
 * so it leaves such a log alone, and is slow to step in while several owners struggle.
 */
final class Standby {
  static final long PING_MS = 100;
  private static final long PING_TIMEOUT_MS = 2000;
  private static final long SUSPECT_MS = 200;

  /** A new owner has this long to replay, before it is expected to seal on time. */
  private static final long NEW_OWNER_MS = 2000;

  /** The further wait if no witness answers. */
  private static final long UNWITNESSED_PATIENCE_MS = 2400;

  /**
   * A full machine waits this much longer to do an answering owner's work, and between two logs.
   */
  private static final long RELUCTANCE_MS = 3000;

  /** Times here are of {@link #watchedMs}. */
  private static final class Watch {
    long heardMs;
    long heardDirectlyMs;
    // When the latest ping was sent that it has answered.
    long answeredPingMs = Long.MIN_VALUE / 2;
    long silenceWitnessedMs = Long.MIN_VALUE;
    List<String> unfit = List.of();
    boolean full;
    long struggledMs = Long.MIN_VALUE / 2;
  }

  private static final class Ward {
    long epoch;
    long sinceMs;
    long attendedMs;
    // When the owner last kept up with the log, and when its part was last not in demand.
    long keptUpMs;
    long undemandedMs;
    int rank;
    boolean claimed;
    int unsealedTicks;
    @Nullable DurableMark mark;
  }

  private final Context context;
  private final Loop loop;
  private final Readiness readiness;
  private final Room room;
  private final LogKeeper.Duties duties;
  private final Map<String, Watch> owners = new HashMap<>();
  private final Map<String, Ward> wards = new HashMap<>();
  // Advances by ticks, not by the clock: what this node missed while paused is not others' silence.
  private long watchedMs;
  private final Patience patience;
  private long lastTickMs;
  private long claimedMs;
  private long outOfReachMs = Long.MIN_VALUE;
  private final OwnLink ownLink = new OwnLink();

  Standby(Context context, Loop loop, Readiness readiness, Room room, LogKeeper.Duties duties) {
    this.room = room;
    this.readiness = readiness;
    this.duties = duties;
    this.context = context;
    this.loop = loop;
    this.patience = new Patience(context.self());
    this.lastTickMs = loop.nowMs();
  }

  /**
   * To be called every {@link #PING_MS}. Returns the logs that this node should claim now, and why.
   *
   * @param canRescue whether a stuck log would be better off here, even if this node is not fit
   */
  Map<String, String> tick(Placement placement, List<String> logs, boolean fit, boolean canRescue) {
    watchedMs += PING_MS;
    patience.tick(loop.nowMs() - lastTickMs - PING_MS);
    lastTickMs = loop.nowMs();
    if (!context.directory().isInReach()) {
      outOfReachMs = watchedMs;
    }
    Map<String, String> abandoned = new TreeMap<>();
    Map<String, Member> watched = new HashMap<>();
    for (String log : logs) {
      Member owner = placement.view().ownerOf(log);
      Ward ward = owner == null ? null : wardOf(log, owner, placement);
      if (owner == null || ward == null) {
        wards.remove(log);
        continue;
      }
      watched.put(owner.id(), owner);
      Demand demand = duties.demandOn(log);
      boolean freshMark = watchedMs - watchOf(owner).answeredPingMs <= 2 * PING_MS;
      ward.unsealedTicks = demand == Demand.SEAL && freshMark ? ward.unsealedTicks + 1 : 0;
      if (demand == Demand.NONE) {
        ward.undemandedMs = watchedMs;
      }
      boolean standsIn = demand != Demand.NONE && isWilling(ward.undemandedMs);
      if (ward.mark != null && (standsIn || (ward.rank == 0 && shouldPrepare(ward, owner)))) {
        context.logs().expectReads(log, ward.mark);
        duties.catchUp(log, ward.mark);
      }
      String why = whyClaim(log, ward, owner, fit, canRescue, placement);
      if (why != null) {
        abandoned.put(log, why);
        if (!ward.claimed) {
          ward.claimed = true;
          claimedMs = watchedMs;
          room.noteNewLog();
        }
      }
    }
    // It takes two others to tell a poor link here from one over there.
    if (watched.size() < 2) {
      for (Member node : neighbours(placement)) {
        if (watched.size() < 2) {
          watched.put(node.id(), node);
        }
      }
    }
    ownLink.tick(loop.nowMs(), watched.size() >= 2 && patience.isCalm());
    owners.keySet().retainAll(watched.keySet());
    watched.values().forEach(owner -> ping(owner, placement, fit));
    return abandoned;
  }

  /** The two candidates after this node, so that nobody is pinged by all. */
  private List<Member> neighbours(Placement placement) {
    List<Member> all = placement.candidates();
    return Stream.concat(
            all.stream().filter(node -> node.id().compareTo(context.self()) > 0),
            all.stream().filter(node -> node.id().compareTo(context.self()) < 0))
        .limit(2)
        .toList();
  }

  /** This machine, and all that it watches. */
  boolean allAreFull() {
    return room.isFull() && owners.values().stream().allMatch(watch -> watch.full);
  }

  boolean hasPoorLink() {
    return ownLink.isPoor(loop.nowMs());
  }

  /**
   * Null unless this node stands by for the log. Once the owner is silent the ranks stand, though
   * each claim changes the loads by which they were chosen.
   */
  private @Nullable Ward wardOf(String log, Member owner, Placement placement) {
    long epoch = placement.view().epochOf(log);
    Ward ward = wards.get(log);
    boolean known = ward != null && ward.epoch == epoch;
    if (known && watchedMs - watchOf(owner).heardMs >= SUSPECT_MS) {
      return ward;
    }
    List<String> line =
        new ArrayList<>(placement.standbysOf(log).stream().map(Member::id).toList());
    if (!line.contains(context.self())) {
      return null;
    }
    ward = wards.computeIfAbsent(log, unused -> new Ward());
    if (!known) {
      ward.epoch = epoch;
      ward.sinceMs = watchedMs;
      ward.attendedMs = watchedMs;
      ward.keptUpMs = watchedMs;
      ward.undemandedMs = watchedMs;
      ward.claimed = false;
    }
    line.sort(Comparator.comparing(watchOf(owner).unfit::contains));
    ward.rank = line.indexOf(context.self());
    return ward;
  }

  private boolean shouldPrepare(Ward ward, Member owner) {
    return switch (readiness) {
      case REPLAY -> false;
      // On a saturated machine a replay would only deepen the delay that looks like silence.
      case EARLY ->
          patience.isCalm() && watchedMs - ward.attendedMs >= patience.msFor(owner.id()) / 2;
      case FOLLOW -> true;
    };
  }

  /** An owner that answers, yet keeps a window waiting that most others have delivered. */
  private boolean failsToSeal(Ward ward) {
    // The first replay may have gone by an old mark.
    return ward.unsealedTicks > 1
        && watchedMs - ward.sinceMs > NEW_OWNER_MS + context.settings().graceMs();
  }

  /** Whether to take on work of an owner that answers, which has been called for since then. */
  private boolean isWilling(long sinceMs) {
    return !room.isFull() || watchedMs - sinceMs > RELUCTANCE_MS;
  }

  /** Null if the log should stay where it is. */
  private @Nullable String whyClaim(
      String log, Ward ward, Member owner, boolean fit, boolean canRescue, Placement placement) {
    Watch watch = watchOf(owner);
    boolean keepsItsTurn = fit || watch.unfit.contains(context.self());
    long turnMs = Patience.LEAST_MS * (keepsItsTurn ? ward.rank : ward.rank + 1);
    // While the voters elect a leader, those ahead cannot claim. They have replayed, and we have
    // not.
    boolean hasTurn = ward.rank == 0 || outOfReachMs <= watchedMs - turnMs;
    boolean answers = watchedMs - watch.heardMs < Patience.LEAST_MS;
    if (hasTurn && !answers && isGone(ward, owner, fit, turnMs, placement)) {
      return "it is silent";
    }
    // The owner is alive, so this node must be able to do better.
    if (!canRescue || !patience.isCalm()) {
      return null;
    }
    if (fit
        && failsToSeal(ward)
        && isWilling(Math.max(ward.undemandedMs + RELUCTANCE_MS, claimedMs))) {
      return "it does not seal";
    }
    if (!hasTurn || !answers) {
      return null;
    }
    long dueMs = ward.attendedMs + 2 * Patience.LEAST_MS + turnMs;
    // Trouble that no other owner shares is no general overload, and is mended at once.
    boolean alone =
        owners.values().stream()
            .noneMatch(
                other -> !other.equals(watch) && watchedMs - other.struggledMs < RELUCTANCE_MS);
    boolean costsNoReplay = log.equals(Context.RESULTS_LOG);
    if (watchedMs > dueMs && (alone || costsNoReplay || isWilling(Math.max(dueMs, claimedMs)))) {
      return "it is stuck";
    }
    return fit && watchedMs - ward.keptUpMs > Patience.LEAST_MS + turnMs && !room.isFull()
        ? "it cannot keep up"
        : null;
  }

  private boolean isGone(Ward ward, Member owner, boolean fit, long turnMs, Placement placement) {
    Watch watch = watchOf(owner);
    boolean witnessed = watchedMs - Patience.LEAST_MS < watch.silenceWitnessedMs;
    if (!witnessed && placement.view().present().contains(owner.id())) {
      // If all who have a session seem silent, the fault is here. If they are dead, it soon shows.
      if (!fit || !Pings.witnesses(context.self(), owner, placement.view()).isEmpty()) {
        return false;
      }
    }
    return watchedMs - Math.max(watch.heardMs, ward.attendedMs)
        > patience.msFor(owner.id()) + turnMs + (witnessed ? 0 : UNWITNESSED_PATIENCE_MS);
  }

  private Watch watchOf(Member owner) {
    return owners.computeIfAbsent(
        owner.id(),
        unused -> {
          Watch watch = new Watch();
          watch.heardMs = watchedMs;
          watch.heardDirectlyMs = watchedMs;
          return watch;
        });
  }

  private void ping(Member owner, Placement placement, boolean fit) {
    Watch watch = watchOf(owner);
    Peers peers = context.peers();
    long sentMs = loop.nowMs();
    long tickMs = watchedMs;
    loop.after(
        peers.ask(owner.peerAddress(), new Ping(fit ? null : context.self()), PING_TIMEOUT_MS),
        pulse -> {
          patience.noteDelay(owner.id(), loop.nowMs() - sentMs);
          ownLink.replied(loop.nowMs(), loop.nowMs() - sentMs);
          watch.heardDirectlyMs = watchedMs;
          watch.answeredPingMs = Math.max(watch.answeredPingMs, tickMs);
          hear(pulse, watch);
        },
        silence -> {});
    if (watchedMs - watch.heardDirectlyMs >= SUSPECT_MS) {
      for (Member witness : Pings.witnesses(context.self(), owner, placement.view())) {

        loop.after(
            Pings.askThrough(witness, owner, peers), pulse -> hear(pulse, watch), silence -> {});
      }
    }
  }

  private void hear(Pulse pulse, Watch watch) {
    if (pulse.logs() == null) {
      watch.silenceWitnessedMs = watchedMs;
      return;
    }
    watch.heardMs = watchedMs;
    watch.unfit = pulse.unfit();
    watch.full = pulse.full();
    if (pulse.logs().stream().anyMatch(state -> state.stuck() || state.surplus())) {
      watch.struggledMs = watchedMs;
    }
    for (LogState state : pulse.logs()) {
      Ward ward = wards.get(state.log());
      // An owner that was deposed may not know it yet.
      if (ward == null || state.epoch() < ward.epoch) {
        continue;
      }
      if (!state.stuck()) {
        ward.attendedMs = watchedMs;
      }
      if (!state.surplus()) {
        ward.keptUpMs = watchedMs;
      }
      if (state.mark() != null && (ward.mark == null || !state.mark().isBehind(ward.mark))) {
        if (ward.mark == null || ward.mark.writer() != state.mark().writer()) {
          // However long it has waited for storage, only now can it replay, and give the grace.
          ward.sinceMs = watchedMs;
        }
        ward.mark = state.mark();
        if (ward.rank == 0) {
          context.logs().expectReads(state.log(), state.mark());
        }
      }
    }
  }
}
