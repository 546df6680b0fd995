package dev.magpie.server.failover.takeover;

import com.google.common.primitives.Longs;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.FailoverSettings;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.takeover.Heartbeats.Heartbeat;
import dev.magpie.server.failover.takeover.Heartbeats.Relay;
import dev.magpie.server.failover.takeover.Heartbeats.Reply;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells how far an owner lags, and how much lag this node should bear. Fencing makes a wrong
 * verdict harmless, so this is quick rather than sure. Belongs to the controller's loop.
 *
 * <p>An owner is judged against the cluster, because a takeover helps only if the owner alone is in
 * trouble. Its silence counts only while most of a panel answers, and is set against the delays of
 * this node and of the others. Its stalls are set against this node's, and against those of most
 * owners. So a node that is paused, outnumbered or as overloaded as the owner takes nothing, and a
 * failure on a calm cluster is found after one timeout.
 */
final class FailureDetector {
  /** An owner has failed only if it is this many times worse off than others have lately been. */
  private static final int MARGIN = 4;

  /** One in so many nodes is taken to be slow for a reason of its own. */
  private static final int NODES_PER_OUTLIER = 4;

  private static final int WITNESSES = 3;
  private static final int PANEL = 5;

  /** Each time is that at which an answered heartbeat was sent, so slow replies count as lag. */
  private final class Peer {
    long heardMs = roundMs();
    long heardDirectlyMs = heardMs;
    // Unlike those, it presumes nothing of a node that has only just been asked.
    long answeredMs = Long.MIN_VALUE;
    long hadSessionMs = heardMs;
    // After a crash of all nodes, an owner that has joined may still be opening its storage.
    boolean mayBeStarting = heardMs - startedMs < settings.memoryMs();
    @Nullable Reply reply;
    final Troubles slowReplies = new Troubles();
    long slowestSinceTickMs;
  }

  /** Recent delays of one kind. */
  private final class Troubles {
    private final long[] samples = new long[(int) (settings.memoryMs() / settings.heartbeatMs())];
    private int next;
    long worstMs;
    private long outageEndMs = Long.MIN_VALUE / 2;

    /** A long delay is an outage. It excuses the owner for its own length, and predicts little. */
    void add(long delayMs) {
      samples[next] = Math.min(delayMs, settings.longestStepMs());
      next = (next + 1) % samples.length;
      worstMs = Longs.max(samples);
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
  private final Troubles commonStall;
  private final long startedMs;
  private long tickedMs;
  private long heardAnyMs;
  private long heardMostMs;
  private long panelAnsweredMs = Long.MIN_VALUE;
  private long unsteadyMs = Long.MIN_VALUE / 2;
  // All trouble that this node has seen and that one owner does not explain.
  private Setback trouble;
  // When most owners had last been free of stalls for as long as those are remembered.
  private long calmMs;
  private boolean crowdedNow;
  private boolean contended;

  FailureDetector(Context context, Loop loop, FailoverSettings settings) {
    this.context = context;
    this.loop = loop;
    this.settings = settings;
    this.startedMs = loop.nowMs();
    this.tickedMs = startedMs;
    // The whole cluster may have been down.
    this.trouble = Setback.NONE.plus(settings.memoryMs(), startedMs);
    this.ownDelay = new Troubles();
    this.ownStall = new Troubles();
    this.commonStall = new Troubles();
  }

  /**
   * Sends a round of heartbeats.
   *
   * @param stalledMs this node's own, as in {@link LogState}
   * @param idle whether it has no logs, and so cannot feel a stall that any owner would have
   * @param onTrial whether it must learn how its links are, even if it has and watches no log
   * @param crowded whether its processors are full. It then counts as delayed and as stalled
   *     already, since the first long wait for a processor would look like a failure
   */
  void tick(
      Collection<Member> owners, long stalledMs, boolean idle, boolean onTrial, boolean crowded) {
    if (peers.isEmpty()) {
      heardAnyMs = loop.nowMs();
    }
    List<Member> silent = owners.stream().distinct().filter(this::isSilent).toList();
    List<Member> panel = silent.isEmpty() ? List.of() : panel();
    Set<Member> witnesses =
        new LinkedHashSet<>(owners.isEmpty() && idle && !onTrial ? List.of() : witnesses());
    panel.stream().filter(node -> !node.id().equals(context.self())).forEach(witnesses::add);
    Set<Member> watched = new LinkedHashSet<>(owners);
    watched.addAll(witnesses);
    peers.keySet().retainAll(watched.stream().map(Member::id).toList());
    watched.forEach(node -> peers.computeIfAbsent(node.id(), id -> new Peer()));
    noteDelays(panel, crowded ? crowdedDelayMs() : 0);
    // After a pause, this node's other threads may have caught up before it looked at them.
    long lateMs = loop.nowMs() - tickedMs - settings.heartbeatMs();
    tickedMs = loop.nowMs();
    if (Math.max(stalledMs, lateMs) > settings.longestStepMs()) {
      trouble = trouble.plus(Math.max(stalledMs, lateMs), tickedMs);
    }
    noteStalls(stalledMs, idle, Math.max(lateMs, crowded ? settings.longestStepMs() : 0));
    for (Member node : watched) {
      Peer peer = peerOf(node);
      if (hasSession(node)) {
        peer.hadSessionMs = loop.nowMs();
      }
      send(node, new Heartbeat(), peer);
      if (isSilent(node)) {
        context.directory().suspect(node.id());
      }
      // Bad links must not look like a failure.
      if (silent.contains(node)) {
        Relay relay = new Relay(node.peerAddress(), settings.replyTimeoutMs());
        witnesses.stream().filter(other -> !other.equals(node)).forEach(w -> send(w, relay, peer));
      }
    }
  }

  boolean isSilent(Member node) {
    return loop.nowMs() - peerOf(node).heardDirectlyMs >= settings.timeoutMs() / 2;
  }

  private void noteDelays(List<Member> panel, long leastMs) {
    // This node is not among its peers, and so counts as just heard.
    long[] heardMs = panel.stream().mapToLong(node -> peerOf(node).heardDirectlyMs).toArray();
    heardMostMs = panel.isEmpty() ? loop.nowMs() : reachedByMost(heardMs);
    panelAnsweredMs =
        panel.isEmpty()
            ? Long.MIN_VALUE
            : reachedByMost(panel.stream().mapToLong(this::answeredMs).toArray());
    long delayMs = loop.nowMs() - Math.min(heardAnyMs, heardMostMs) - settings.heartbeatMs();
    ownDelay.add(Math.max(leastMs, delayMs));
    if (delayMs >= settings.timeoutMs()) {
      unsteadyMs = loop.nowMs();
      trouble = trouble.plus(delayMs, unsteadyMs);
    }
    for (Peer peer : peers.values()) {
      peer.slowReplies.add(Math.min(peer.slowestSinceTickMs, settings.timeoutMs()));
      peer.slowestSinceTickMs = 0;
    }
  }

  private long answeredMs(Member node) {
    return node.id().equals(context.self()) ? loop.nowMs() : peerOf(node).answeredMs;
  }

  private void noteStalls(long stalledMs, boolean idle, long leastMs) {
    // Of each owner, that of the log which is best off.
    long[] others =
        peers.values().stream()
            .filter(peer -> loop.nowMs() - peer.heardMs < settings.timeoutMs())
            .flatMap(peer -> Stream.ofNullable(peer.reply))
            .flatMapToLong(
                reply -> reply.logs().stream().mapToLong(LogState::stalledMs).min().stream())
            .sorted()
            .toArray();
    // One owner alone is no measure for itself.
    long ownMs = Math.max(stalledMs, idle && others.length > 1 ? others[0] : 0);
    ownStall.add(Math.max(leastMs, ownMs));
    long commonMs =
        reachedByMost(LongStream.concat(LongStream.of(stalledMs), LongStream.of(others)).toArray());
    commonStall.add(commonMs);
    if (Math.max(ownMs, commonMs) > settings.longestStepMs()) {
      trouble = trouble.plus(Math.max(ownMs, commonMs), loop.nowMs());
    }
    if (MARGIN * commonStall.worstMs <= settings.longestStepMs()) {
      calmMs = loop.nowMs();
    }
  }

  /** The largest value that more than half of these reach. */
  private static long reachedByMost(long[] values) {
    return LongStream.of(values).sorted().skip((values.length - 1) / 2).findFirst().orElseThrow();
  }

  /** The stall that owners are measured by. One that most share counts only while it is new. */
  private long usualStallMs() {
    boolean mayPass = loop.nowMs() - calmMs < settings.memoryMs();
    return Math.max(ownStall.worstMs, mayPass ? commonStall.worstMs : 0);
  }

  /**
   * The slowest reply that is to be expected of this owner. Among a few nodes it is that of any
   * other, since its own would excuse a bad link. An unready node is no measure for a ready one.
   */
  private long usualReplyMs(Member owner) {
    Reply last = peerOf(owner).reply;
    if (last != null && last.usualDelayMs() != null) {
      return last.usualDelayMs();
    }
    boolean allCount = !isReady(owner.id());
    return slowestReplies(node -> !node.equals(owner.id()) && (allCount || isReady(node)))
        .max()
        .orElse(0);
  }

  /**
   * What this node tells its own standbys to expect: its own delays, or those that are common
   * around it. If many standbys each guessed, the rashest would take a log from a live owner, and a
   * result would wait for the most patient. Null among a few nodes.
   */
  @Nullable Long usualDelayMs() {
    if (isAmongFew()) {
      return null;
    }
    long[] others = slowestReplies(this::isReady).sorted().toArray();
    int outliers = others.length / NODES_PER_OUTLIER;
    long commonMs = others.length == 0 ? 0 : others[others.length - 1 - outliers];
    return Math.min(settings.timeoutMs(), Math.max(ownDelayMs(), commonMs));
  }

  private LongStream slowestReplies(Predicate<String> ofNode) {
    return peers.entrySet().stream()
        .filter(peer -> ofNode.test(peer.getKey()))
        .mapToLong(peer -> peer.getValue().slowReplies.worstMs);
  }

  private boolean isReady(String node) {
    Member member = context.directory().view().members().get(node);
    return member != null && member.availability() != Availability.UNREADY;
  }

  private boolean isAmongFew() {
    return context.directory().view().members().size() <= 2 * PANEL;
  }

  /**
   * Whether this node has been in touch with the cluster for most of the time that it remembers.
   */
  boolean isSteady() {
    return loop.nowMs() - unsteadyMs >= settings.memoryMs() * 3 / 4;
  }

  /**
   * A load that has only just begun starves the owner too. It is not remembered if it is brief. Its
   * first sign, {@code contended}, is enough to rule out a hurry.
   */
  void setCrowdedNow(boolean crowdedNow, boolean contended) {
    this.crowdedNow = crowdedNow;
    this.contended = contended;
  }

  /**
   * This node has waited for seconds for something that one other node's fault does not explain.
   */
  void noteTrouble() {
    trouble = trouble.plus(settings.replyTimeoutMs(), loop.nowMs());
  }

  /** No result is overdue, and the window of the last one ended this long ago. */
  void noteSettled(long agoMs) {
    trouble = trouble.settledBy(loop.nowMs() - agoMs);
  }

  /**
   * Whether it has seen nothing but the fault of one other node that could still delay a result. It
   * allows for nodes that wake later from a common pause.
   */
  boolean isCalm() {
    return isAwake()
        && trouble.wasOverBy(loop.nowMs() - settings.replyTimeoutMs(), settings.memoryMs());
  }

  /** False after a pause of this node that it has yet to note. */
  private boolean isAwake() {
    return loop.nowMs() - tickedMs <= settings.longestStepMs();
  }

  /** See {@link LogState#overdueMs}. The owner must be watched. */
  long overdueMs(Member owner, String log, long epoch) {
    LogState state = stateOf(owner, log, epoch);
    return state == null || state.overdueMs() == 0
        ? 0
        : state.overdueMs() + loop.nowMs() - peerOf(owner).heardMs;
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
    // A publisher without a session cannot prove which result is the latest.
    if (log.equals(Context.RESULTS_LOG)) {
      silenceMs = Math.max(silenceMs, loop.nowMs() - peer.hadSessionMs - settings.replyTimeoutMs());
    }
    long witnessedMs = Math.min(silenceMs, heardMostMs + settings.heartbeatMs() - peer.heardMs);
    long excusedMs = Math.max(settings.longestStepMs(), MARGIN * usualStallMs());
    long stalledMs = state == null ? 0 : ownStall.sinceOutage(state.stalledMs());
    // The report of a stall is a heartbeat old, and one that comes late does not make it longer.
    return Math.max(
        hasSession(owner) ? ownDelay.sinceOutage(Math.max(0, witnessedMs)) : silenceMs,
        stalledMs + settings.heartbeatMs() - excusedMs);
  }

  /**
   * The lag at which the first standby should take over. While a result is due, it is less once
   * most of the panel has answered a round in which the owner was also sought through witnesses.
   */
  long patienceMs(Member owner, boolean resultIsDue) {
    if (!hasSession(owner)) {
      // The voters have not heard from it either, so the fault is not ours.
      return settings.timeoutMs();
    }
    boolean isMissed = panelAnsweredMs >= peerOf(owner).heardMs + settings.timeoutMs() / 2;
    long timeoutMs =
        resultIsDue && isMissed && isQuick(owner) && !contended
            ? settings.hurriedTimeoutMs(context.layout().windowMs())
            : settings.timeoutMs();
    long leastMs = peerOf(owner).mayBeStarting ? settings.memoryMs() : timeoutMs;
    return Math.max(leastMs, MARGIN * Math.max(ownDelayMs(), usualReplyMs(owner)));
  }

  private long ownDelayMs() {
    return Math.max(ownDelay.worstMs, crowdedNow ? crowdedDelayMs() : 0);
  }

  /**
   * Whether so short a silence would be out of the ordinary. Among many machines some owner pauses
   * in most closes, and a standby sees too few of them to learn that.
   */
  private boolean isQuick(Member owner) {
    return peerOf(owner).slowReplies.worstMs < settings.heartbeatMs() && isAmongFew();
  }

  private long crowdedDelayMs() {
    return settings.timeoutMs() * 3 / 4;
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
    return "%s was last heard %d ms ago, and %s. Recent delays were %d ms here and %d ms there"
        .formatted(
            owner.id(),
            loop.nowMs() - peerOf(owner).heardMs,
            state == null
                ? "did not run it"
                : "had stalled for %d ms and held a window for %d ms"
                    .formatted(state.stalledMs(), state.overdueMs()),
            ownDelayMs(),
            usualReplyMs(owner));
  }

  boolean hasSession(Member node) {
    return context.directory().view().present().contains(node.id());
  }

  private boolean canRecover(Member owner) {
    return hasSession(owner) && owner.has(Role.SHARD);
  }

  private Peer peerOf(Member owner) {
    return Objects.requireNonNullElseGet(peers.get(owner.id()), Peer::new);
  }

  /** Four missed rounds must add up to the timeout, even if the first began a little late. */
  private long roundMs() {
    return Math.max(loop.dueMs(), loop.nowMs() - settings.heartbeatMs() / 4);
  }

  private void send(Member to, Peers.Request<Reply> request, Peer about) {
    long sentMs = loop.nowMs();
    long roundMs = roundMs();
    loop.after(
        context.peers().ask(to.peerAddress(), request, settings.replyTimeoutMs()),
        reply -> {
          heardAnyMs = Math.max(heardAnyMs, sentMs);
          if (request instanceof Heartbeat) {
            about.heardDirectlyMs = Math.max(about.heardDirectlyMs, roundMs);
            about.answeredMs = Math.max(about.answeredMs, roundMs);
            about.slowestSinceTickMs = Math.max(about.slowestSinceTickMs, loop.nowMs() - sentMs);
          }
          if (roundMs >= about.heardMs) {
            about.heardMs = roundMs;
            about.reply = reply;
            about.mayBeStarting = false;
          }
        },
        silence -> {});
  }

  /**
   * The same odd number of nodes for every standby, so that only one side of a split has most of
   * them. Seats are dealt out to the machines in turn, so that none takes most with it when it
   * fails. They are asked only while an owner is silent, or a crowd would swamp them.
   */
  private List<Member> panel() {
    List<Member> up =
        context.directory().view().members().values().stream().filter(this::hasSession).toList();
    List<Member> byZone = inTurns(up, node -> Objects.toString(node.zone(), ""));
    return inTurns(byZone, Member::machine)
        .subList(0, Math.min(PANEL, Math.max(0, (up.size() - 1) | 1)));
  }

  /** The first node of each place, then the second of each, and so on. */
  private static List<Member> inTurns(List<Member> nodes, Function<Member, String> placeOf) {
    Map<String, Integer> dealt = new HashMap<>();
    Map<String, Integer> turns = new HashMap<>();
    nodes.forEach(node -> turns.put(node.id(), dealt.merge(placeOf.apply(node), 1, Integer::sum)));
    return nodes.stream()
        .sorted(Comparator.comparingInt(node -> turns.getOrDefault(node.id(), 0)))
        .toList();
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
