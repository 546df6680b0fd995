package dev.magpie.server.placement;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Watches the owners of the logs for which this node stands by, and says when to take one over.
 * Fencing makes a wrong verdict harmless, so this is quick rather than sure. Belongs to the
 * keeper's loop.
 *
 * <p>A silent owner is also pinged through witnesses. That keeps one bad link from starting a
 * fight, and keeps a node that is itself cut off from blaming everyone else.
 */
final class Standby {
  /** Asks a node about its logs. */
  public record Ping() implements Peers.Request<Pulse> {
    @Override
    public Class<Pulse> replyType() {
      return Pulse.class;
    }
  }

  /** Asks a witness to ping the node at this address. */
  public record PingFor(String address) implements Peers.Request<Pulse> {
    @Override
    public Class<Pulse> replyType() {
      return Pulse.class;
    }
  }

  /** No list means that the witness heard nothing either. */
  public record Pulse(@Nullable List<LogState> logs) {}

  static final long PING_MS = 100;
  private static final long PING_TIMEOUT_MS = 400;
  private static final long SUSPECT_MS = 200;
  private static final long WITNESS_TIMEOUT_MS = 300;
  private static final int WITNESSES = 3;

  /** The first standby waits this long, the second twice as long, and so on. */
  private static final long PATIENCE_MS = 600;

  /** If no witness answers for this long, they may all be down. */
  private static final long UNWITNESSED_PATIENCE_MS = 3000;

  /** Times here are of {@link #watchedMs}. */
  private static final class Watch {
    long heardMs;
    long heardDirectlyMs;
    long silenceWitnessedMs = Long.MIN_VALUE;
  }

  private static final class Ward {
    long epoch;
    long attendedMs;
  }

  private final Context context;
  private final Loop loop;
  private final Map<String, Watch> owners = new HashMap<>();
  private final Map<String, Ward> wards = new HashMap<>();
  // Advances by ticks, not by the clock: what this node missed while paused is not others' silence.
  private long watchedMs;

  Standby(Context context, Loop loop) {
    this.context = context;
    this.loop = loop;
    context
        .peers()
        .serve(
            PingFor.class,
            request ->
                context
                    .peers()
                    .ask(request.address(), new Ping(), WITNESS_TIMEOUT_MS)
                    .exceptionally(silence -> new Pulse(null)));
  }

  /** To be called every {@link #PING_MS}. Returns the logs that this node should claim now. */
  List<String> tick(Placement placement, List<String> logs, boolean fit) {
    watchedMs += PING_MS;
    List<String> abandoned = new ArrayList<>();
    Map<String, Member> watched = new HashMap<>();
    for (String log : logs) {
      Member owner = placement.view().ownerOf(log);
      int rank =
          placement.standbysOf(log).stream().map(Member::id).toList().indexOf(context.self());
      if (owner == null || rank < 0) {
        wards.remove(log);
        continue;
      }
      watched.put(owner.id(), owner);
      Ward ward = wards.computeIfAbsent(log, unused -> new Ward());
      if (ward.epoch != placement.view().epochOf(log)) {
        ward.epoch = placement.view().epochOf(log);
        ward.attendedMs = watchedMs;
      }
      if (shouldClaim(ward, watchOf(owner), rank, fit)) {
        abandoned.add(log);
      }
    }
    owners.keySet().retainAll(watched.keySet());
    watched.values().forEach(owner -> ping(owner, placement));
    return abandoned;
  }

  private boolean shouldClaim(Ward ward, Watch owner, int rank, boolean fit) {
    if (watchedMs - ward.attendedMs <= PATIENCE_MS * (rank + (fit ? 1 : 2))) {
      return false;
    }
    long silentMs = watchedMs - owner.heardMs;
    if (silentMs < PATIENCE_MS) {
      return fit;
    }
    return watchedMs - PATIENCE_MS < owner.silenceWitnessedMs || silentMs > UNWITNESSED_PATIENCE_MS;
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

  private void ping(Member owner, Placement placement) {
    Watch watch = watchOf(owner);
    Peers peers = context.peers();
    listen(peers.ask(owner.peerAddress(), new Ping(), PING_TIMEOUT_MS), watch, true);
    if (watchedMs - watch.heardDirectlyMs >= SUSPECT_MS) {
      for (Member witness : witnesses(owner, placement)) {
        PingFor request = new PingFor(owner.peerAddress());
        listen(peers.ask(witness.peerAddress(), request, 2 * WITNESS_TIMEOUT_MS), watch, false);
      }
    }
  }

  private void listen(CompletableFuture<Pulse> reply, Watch watch, boolean direct) {
    loop.after(
        reply,
        pulse -> {
          if (pulse.logs() == null) {
            watch.silenceWitnessedMs = watchedMs;
            return;
          }
          watch.heardMs = watchedMs;
          if (direct) {
            watch.heardDirectlyMs = watchedMs;
          }
          for (LogState state : pulse.logs()) {
            Ward ward = wards.get(state.log());
            if (ward != null && !state.stuck() && state.epoch() >= ward.epoch) {
              ward.attendedMs = watchedMs;
            }
          }
        },
        silence -> {});
  }

  private List<Member> witnesses(Member owner, Placement placement) {
    List<Member> others = new ArrayList<>();
    for (Member node : placement.view().members().values()) {
      boolean involved = node.id().equals(context.self()) || node.id().equals(owner.id());
      if (!involved && placement.view().present().contains(node.id())) {
        others.add(node);
      }
    }
    Collections.rotate(others, context.self().hashCode());
    return others.subList(0, Math.min(WITNESSES, others.size()));
  }
}
