package dev.magpie.server.takeover;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.FailoverSettings;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.cluster.Role;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import dev.magpie.server.takeover.Heartbeats.Heartbeat;
import dev.magpie.server.takeover.Heartbeats.Relay;
import dev.magpie.server.takeover.Heartbeats.Reply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Tells how far an owner lags, and how much lag this node should bear. Fencing makes a wrong
 * verdict harmless, so this is quick rather than sure. Belongs to the controller's loop.
 *
 * <p>An owner is judged against this node, because a takeover helps only if this node would do
 * better. Its silence is set against the delays with which this node hears from anybody at all, and
 * its stalls against this node's own. So a node that is paused, cut off or as overloaded as the
 * owner takes nothing, and a failure on a calm cluster is found after one timeout.
 */
final class FailureDetector {
  /** An owner has failed only if it is this many times worse off than this node has lately been. */
  private static final int MARGIN = 4;

  private static final int WITNESSES = 3;

  /** Each time is that at which an answered heartbeat was sent, so slow replies count as lag. */
  private static final class Peer {
    long heardMs;
    long heardDirectlyMs;
    @Nullable Reply reply;

    Peer(long sinceMs) {
      heardMs = sinceMs;
      heardDirectlyMs = sinceMs;
    }
  }

  /** This node's recent delays of one kind. */
  private final class Troubles {
    private final long[] samples = new long[(int) (settings.memoryMs() / settings.heartbeatMs())];
    private int next;
    long worstMs;
    private long outageEndMs = Long.MIN_VALUE / 2;

    /** A long delay is an outage. It excuses the owner for its own length, and predicts little. */
    void add(long delayMs) {
      samples[next] = Math.min(delayMs, settings.longestStepMs());
      next = (next + 1) % samples.length;
      worstMs = Arrays.stream(samples).max().orElseThrow();
      if (delayMs > settings.longestStepMs()) {
        outageEndMs = loop.nowMs();
      }
    }

    /** The part of an owner's delay that came after this node's last outage. */
    long sinceOutage(long delayMs) {
      return Math.min(delayMs, loop.nowMs() - outageEndMs);
    }
  }

  private final Context context;
  private final Loop loop;
  private final FailoverSettings settings;
  private final Map<String, Peer> peers = new HashMap<>();
  private final Troubles ownDelay;
  private final Troubles ownStall;
  private long heardAnyMs;

  FailureDetector(Context context, Loop loop, FailoverSettings settings) {
    this.context = context;
    this.loop = loop;
    this.settings = settings;
    this.ownDelay = new Troubles();
    this.ownStall = new Troubles();
  }

  /**
   * Sends a round of heartbeats.
   *
   * @param stalledMs this node's own, as in {@link LogState}
   * @param idle whether it has no logs, and so cannot feel a stall that any owner would have
   */
  void tick(Collection<Member> owners, long stalledMs, boolean idle) {
    if (peers.isEmpty()) {
      heardAnyMs = loop.nowMs();
    }
    ownDelay.add(loop.nowMs() - heardAnyMs - settings.heartbeatMs());
    ownStall.add(Math.max(stalledMs, idle ? leastStallMs() : 0));
    List<Member> witnesses = owners.isEmpty() ? List.of() : witnesses();
    Set<Member> watched = new LinkedHashSet<>(owners);
    watched.addAll(witnesses);
    peers.keySet().retainAll(watched.stream().map(Member::id).toList());
    for (Member node : watched) {
      Peer peer = peers.computeIfAbsent(node.id(), id -> new Peer(loop.nowMs()));
      send(node, new Heartbeat(), peer);
      // One bad link must not look like a failure.
      if (owners.contains(node)
          && loop.nowMs() - peer.heardDirectlyMs >= settings.timeoutMs() / 2) {
        Relay relay = new Relay(node.peerAddress(), settings.replyTimeoutMs());
        witnesses.stream().filter(other -> !other.equals(node)).forEach(w -> send(w, relay, peer));
      }
    }
  }

  /** That of the log which is best off. One owner alone is no measure for itself. */
  private long leastStallMs() {
    LongSummaryStatistics stalls = new LongSummaryStatistics();
    for (Peer peer : peers.values()) {
      if (peer.reply != null && loop.nowMs() - peer.heardMs < settings.timeoutMs()) {
        peer.reply.logs().stream().mapToLong(LogState::stalledMs).min().ifPresent(stalls);
      }
    }
    return stalls.getCount() > 1 ? stalls.getMin() : 0;
  }

  /** How long ago the owner was last known to get on with the log. It must be watched. */
  long lagMs(Member owner, String log, long epoch) {
    Peer peer = peerOf(owner);
    long silenceMs = loop.nowMs() - peer.heardMs;
    LogState state = stateOf(owner, log, epoch);
    // A recovery takes as long as it must, since another node would only begin it again. But it
    // cannot end without the metadata store.
    if (peer.reply != null && (state == null || !state.serving()) && !canRecover(owner)) {
      return Long.MAX_VALUE;
    }
    long excusedMs = Math.max(settings.longestStepMs(), MARGIN * ownStall.worstMs);
    long stalledMs = state == null ? 0 : ownStall.sinceOutage(state.stalledMs());
    return (hasSession(owner) ? ownDelay.sinceOutage(silenceMs) : silenceMs)
        + Math.max(0, stalledMs - excusedMs);
  }

  /** The lag at which the first standby should take over. */
  long patienceMs(Member owner) {
    if (!hasSession(owner)) {
      // The voters have not heard from it either, so the fault is not ours.
      return settings.timeoutMs();
    }
    // After a crash of all nodes, an owner that has joined may still be opening its storage.
    long leastMs = peerOf(owner).reply == null ? settings.memoryMs() : settings.timeoutMs();
    return Math.max(leastMs, MARGIN * ownDelay.worstMs);
  }

  /** What the owner last said of the log. A deposed owner may not know it yet, and is ignored. */
  @Nullable LogState stateOf(Member owner, String log, long epoch) {
    Reply reply = peerOf(owner).reply;
    return reply == null
        ? null
        : reply.logs().stream()
            .filter(state -> state.log().equals(log) && state.epoch() >= epoch)
            .findAny()
            .orElse(null);
  }

  /** For the log. */
  String explain(Member owner, String log, long epoch) {
    LogState state = stateOf(owner, log, epoch);
    return "%s was last heard %d ms ago, and %s"
        .formatted(
            owner.id(),
            loop.nowMs() - peerOf(owner).heardMs,
            state == null ? "did not run it" : "had stalled for " + state.stalledMs() + " ms");
  }

  boolean hasSession(Member node) {
    return context.directory().view().present().contains(node.id());
  }

  private boolean canRecover(Member owner) {
    return hasSession(owner) && owner.has(Role.SHARD);
  }

  private Peer peerOf(Member owner) {
    return peers.getOrDefault(owner.id(), new Peer(loop.nowMs()));
  }

  private void send(Member to, Peers.Request<Reply> request, Peer about) {
    long sentMs = loop.nowMs();
    loop.after(
        context.peers().ask(to.peerAddress(), request, settings.replyTimeoutMs()),
        reply -> {
          heardAnyMs = Math.max(heardAnyMs, sentMs);
          if (request instanceof Heartbeat) {
            about.heardDirectlyMs = Math.max(about.heardDirectlyMs, sentMs);
          }
          if (sentMs >= about.heardMs) {
            about.heardMs = sentMs;
            about.reply = reply;
          }
        },
        silence -> {});
  }

  /** Evenly spaced round the cluster from this node, so that all are asked about equally often. */
  private List<Member> witnesses() {
    ClusterView view = context.directory().view();
    List<Member> others = new ArrayList<>(view.members().tailMap(context.self()).values());
    others.addAll(view.members().headMap(context.self()).values());
    others.removeIf(node -> node.id().equals(context.self()) || !hasSession(node));
    return IntStream.range(0, others.isEmpty() ? 0 : WITNESSES)
        .mapToObj(i -> others.get((2 * i + 1) * others.size() / (2 * WITNESSES)))
        .distinct()
        .toList();
  }
}
