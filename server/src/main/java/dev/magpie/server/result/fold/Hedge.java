package dev.magpie.server.result.fold;

import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.placement.Placement;
import dev.magpie.server.group.window.WindowPart;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Asks standbys for the parts that are much later than the rest of their window's. Once a seal is
 * durable anyone can make the part from the log, so it does not matter why the owner is late, and
 * no log has to move. When all are late, nothing is added to the load. Belongs to its loop.
 */
final class Hedge {
  /** A part is late after twice the time that half of them took, and this much. */
  private static final long SLACK_MS = 200;

  private static final long WAIT_MS = 400;
  private static final long TIMEOUT_MS = 2000;
  private static final long PAUSE_MS = 100;

  private final Context context;
  private final Loop loop;
  private final long window;
  private final Consumer<WindowPart> onPart;
  private final long beganMs;
  private final long heldMs;
  private final Map<Integer, Long> nextAskMs = new HashMap<>();
  private final Map<Integer, Long> postponedMs = new HashMap<>();
  private long lateFromMs = Long.MAX_VALUE;

  /**
   * @param dueInMs when the window's grace ends. No part is late before that
   * @param heldMs how long an owner may hold parts that are ready, which are then not late
   */
  Hedge(
      Context context,
      Loop loop,
      long window,
      long dueInMs,
      long heldMs,
      Consumer<WindowPart> onPart) {
    this.context = context;
    this.loop = loop;
    this.window = window;
    this.onPart = onPart;
    this.heldMs = heldMs;
    this.beganMs = loop.nowMs() + dueInMs;
  }

  /** These groups have not sealed the window yet, so a standby could not make their parts. */
  void postpone(List<Integer> groups, long byMs) {
    groups.forEach(group -> postponedMs.merge(group, loop.nowMs() + byMs, Math::max));
  }

  /**
   * To be called often.
   *
   * @param ownerIsAsked false for a group whose part may only be waiting at a relay
   */
  void pursue(Set<Integer> missing, Predicate<Integer> ownerIsAsked) {
    long nowMs = loop.nowMs();
    if (lateFromMs == Long.MAX_VALUE && 2 * missing.size() <= context.layout().groups()) {
      lateFromMs = Math.max(nowMs + (nowMs - beganMs), beganMs + heldMs) + SLACK_MS;
    }
    List<Integer> due =
        missing.stream()
            .filter(ownerIsAsked)
            .filter(group -> nowMs >= postponedMs.getOrDefault(group, 0L))
            .filter(group -> nowMs >= Math.max(lateFromMs, nextAskMs.getOrDefault(group, 0L)))
            .toList();
    // Many late parts mean a busy cluster, which a replay of each would make busier.
    if (due.isEmpty() || missing.size() > 2 * NodeFold.FAN_IN) {
      return;
    }
    Placement placement = Placement.of(context);
    for (int group : due) {
      nextAskMs.put(group, nowMs + TIMEOUT_MS);
      placement.nextOwnerOf(Context.groupLog(group)).ifPresent(newOwner -> ask(group, newOwner));
    }
  }

  private void ask(int group, Member standby) {
    long sentMs = loop.nowMs();
    loop.after(
        context
            .peers()
            .ask(
                standby.peerAddress(),
                new NodeFold.StandIn(
                    window, group, WAIT_MS, FoldLimits.of(context).replyBytes(true)),
                TIMEOUT_MS)
            .thenApplyAsync(NodeFold.Fetched::decode, context.compute()),
        part -> {
          nextAskMs.put(group, sentMs + PAUSE_MS);
          part.ifPresent(onPart);
        },
        failure -> {});
  }
}
