package dev.magpie.server.result.fold;

import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.placement.Placement;
import dev.magpie.server.group.window.WindowPart;
import dev.magpie.server.result.fold.NodeFold.Errand;
import dev.magpie.server.result.fold.NodeFold.Fetch;
import dev.magpie.summary.ShardSet;
import dev.magpie.summary.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects the parts of one window for the root of the merge trees. It asks again for whatever is
 * missing, so a slow group joins last and holds up no other. Belongs to its loop.
 *
 * <p>Among many owners, some relay the parts of others. A relay that is slow, or waits for a slow
 * owner, would hold up parts that are ready. So soon after half of the groups have come, the rest
 * are asked for directly. See journal/decisions/results/slow-relays.md.
 *
 * <p>What it holds stays within the {@link FoldLimits}. A part that does not fit is left with its
 * owner as a large part. Those are fetched only for the window that is next to be published, one at
 * a time, and each is merged in before the next is asked for.
 *
 * <p>Invariant: the parts are disjoint, and cover exactly the groups that are not missing.
 */
public final class WindowCollector {
  /** How long a node may hold a request before it replies with what it has. */
  private static final long WAIT_MS = 300;

  /**
   * With relays, since the root would have to ask for each group that misses the wait by itself.
   */
  private static final long RELAYED_WAIT_MS = 600;

  /** Relays have this much longer, once half of the groups have come. */
  private static final long RELAYS_SLACK_MS = 100;

  /** This long after the wait, a request is repeated. Its reply still counts. */
  private static final long REPLY_MS = 500;

  /**
   * For so long after a takeover, parts are late because the new owners replay, and standbys too.
   */
  public static final long TAKEOVER_MS = 1500;

  private static final long TIMEOUT_MS = 10_000;
  private static final long RETRY_PAUSE_MS = 30;

  /** While nobody replies, a request to the owner is followed by two detours. */
  private static final int ASKS_PER_ROUND = 3;

  private static final int OWN_ASKS_PER_DETOUR = 4;

  /** The search for one missing group. */
  private static final class Search {
    long epoch = -1;
    long nextAskMs;
    int asks;
    // Replies that may hold its part, and wait for a thread. To ask again would add to that wait.
    int decoding;
    // Requests in a row that got no reply in time.
    int unanswered;
    // The nodes that its detours went through, each once, and the latest last.
    final List<String> ways = new ArrayList<>();
    // Its last request went to a node that fetches from several owners.
    boolean relayed;
    // Its owner is there, but the part has to wait until this window is the next.
    boolean deferred;
    // Its owner has said that the entries of this window have been given up.
    boolean lost;
    // It has had a turn among the large parts. Only the first earns it more time.
    boolean wasLarge;
  }

  private final Context context;
  private final Loop loop;
  private final long window;
  private final FoldLimits limits;
  private final Consumer<List<Integer>> onArrival;
  private final Consumer<List<Integer>> onProgress;
  private final Map<Integer, Search> missing = new TreeMap<>();
  private final List<WindowPart> parts = new ArrayList<>();
  // For each node that was asked, whether it has replied.
  private final Map<String, Boolean> replied = new TreeMap<>();
  private final Hedge hedge;
  private final long beganMs;
  private final List<String> arrivals = new ArrayList<>();
  // Those whose replies were too large. While one is fetched it stays at the head.
  private final Deque<Errand> large = new ArrayDeque<>();
  private @Nullable CompletableFuture<Optional<WindowPart>> largeFetch;
  private long halfCameMs = Long.MAX_VALUE;
  private long bypassedMs = Long.MAX_VALUE;
  private boolean next;
  private boolean condensing;
  private ShardSet covered = ShardSet.of();

  /**
   * Begins to ask at the first {@link #pursue}.
   *
   * @param onArrival is told the groups that have delivered their part, or whose turn has only come
   * @param onProgress is told those that have come nearer to sealing the window, or to its part
   */
  public WindowCollector(
      Context context,
      Loop loop,
      long window,
      Consumer<List<Integer>> onArrival,
      Consumer<List<Integer>> onProgress) {
    this.context = context;
    this.loop = loop;
    this.window = window;
    this.limits = FoldLimits.of(context);
    this.beganMs = loop.nowMs();
    this.onArrival = onArrival;
    this.onProgress = onProgress;
    long dueInMs = untilGraceEndsMs();
    // An owner says only at the end of the first wait that a group is still advancing.
    long heldMs = Math.max(0, WAIT_MS - dueInMs);
    this.hedge = new Hedge(context, loop, window, dueInMs, heldMs, this::acceptIfItFits);
    for (int group = 0; group < context.layout().groups(); group++) {
      missing.put(group, new Search());
    }
  }

  /**
   * Says that all earlier windows are published. Groups that waited for that get their time now.
   */
  public void becomeNext() {
    if (!next) {
      next = true;
      List<Integer> waited =
          missing.keySet().stream().filter(group -> searchOf(group).deferred).toList();
      if (!waited.isEmpty()) {
        onArrival.accept(waited);
      }
    }
  }

  /** No standby is asked for a part within this time. */
  public void leaveToOwners(long ms) {
    hedge.postpone(List.copyOf(missing.keySet()), ms);
  }

  /** Whether a group is missing only because its large part has not had a turn yet. */
  public boolean awaitsLargeParts() {
    return large.stream()
        .flatMap(errand -> errand.groups().stream())
        .anyMatch(group -> missing.containsKey(group) && !searchOf(group).wasLarge);
  }

  private Search searchOf(int group) {
    return missing.getOrDefault(group, new Search());
  }

  public long window() {
    return window;
  }

  public Set<Integer> missingGroups() {
    return missing.keySet();
  }

  /** Whether the group is missing because its owner has said that its entries are lost. */
  public boolean hasLost(int group) {
    return searchOf(group).lost;
  }

  /**
   * Whether some group was asked for directly and by two detours, and no node replied in time. A
   * detour replies even if the owner is dead, so the fault is likely to lie here.
   */
  public boolean isUnheard() {
    return missing.values().stream().anyMatch(search -> search.unanswered > ASKS_PER_ROUND);
  }

  /** For the log: when the parts were first asked for, and when each came. */
  public String account() {
    return "Parts were asked for %d ms ago, and came after %s"
        .formatted(loop.nowMs() - beganMs, String.join(", ", arrivals));
  }

  /** A copy, which later arrivals do not change. */
  public List<WindowPart> parts() {
    return List.copyOf(parts);
  }

  /** Asks for the missing groups that have no request under way. To be called often. */
  public void pursue() {
    ClusterView view = context.directory().view();
    bypassRelaysIfDue(view);
    List<Integer> direct = new ArrayList<>();
    List<Integer> roundabout = new ArrayList<>();
    missing.forEach(
        (group, search) -> {
          if (search.decoding > 0
              || large.stream().anyMatch(errand -> errand.groups().contains(group))) {
            return;
          }
          long epoch = view.epochOf(Context.groupLog(group));
          if (epoch != search.epoch) {
            if (search.asks > 0) {
              leaveToOwners(TAKEOVER_MS);
            }
            search.unanswered = 0;
          } else if (loop.nowMs() < search.nextAskMs) {
            return;
          }
          boolean detour = search.unanswered++ % ASKS_PER_ROUND != 0;
          (detour ? roundabout : direct).add(group);
          if (!detour && doubtsOwnView(group, search, view)) {
            roundabout.add(group);
          }
          search.epoch = epoch;
          search.nextAskMs = loop.nowMs() + beyondGrace(WAIT_MS) + REPLY_MS;
          search.asks++;
        });
    (loop.nowMs() >= bypassedMs
            ? NodeFold.directErrands(direct, view)
            : NodeFold.errandsFor(direct, view))
        .forEach(errand -> send(errand, false));
    NodeFold.errandsFor(roundabout, view).forEach(errand -> send(detour(errand, view), true));
    if (large.isEmpty()) {
      hedge.pursue(missing.keySet(), group -> !searchOf(group).relayed);
    } else if (largeFetch == null) {
      if (next && !condensing) {
        fetchLarge(large.getFirst());
      }
    } else if (hasNewOwner(large.getFirst(), view)) {
      // The old one may be dead, and would be awaited until the request times out.
      largeFetch.complete(Optional.empty());
    }
  }

  private void bypassRelaysIfDue(ClusterView view) {
    if (next
        && loop.nowMs() < bypassedMs
        && loop.nowMs() - RELAYS_SLACK_MS >= halfCameMs
        && NodeFold.directErrands(missing.keySet(), view).size() <= limits.mostAskedDirectly()) {
      bypassedMs = loop.nowMs();
      List<Integer> held = missing.keySet().stream().filter(one -> searchOf(one).relayed).toList();
      for (int group : held) {
        searchOf(group).nextAskMs = bypassedMs;
        searchOf(group).unanswered = 0;
      }
      awaitOwnersWord(held);
    }
  }

  private boolean hasNewOwner(Errand errand, ClusterView view) {
    return errand.groups().stream()
        .filter(missing::containsKey)
        .anyMatch(group -> searchOf(group).epoch != view.epochOf(Context.groupLog(group)));
  }

  private void fetchLarge(Errand errand) {
    Fetch request =
        new Fetch(window, errand.groups(), waitFor(errand), limits.largePartBytes(), true);
    largeFetch =
        NodeFold.fetch(context, errand.node(), request, TIMEOUT_MS)
            .thenApplyAsync(NodeFold.Fetched::decode, context.compute())
            .exceptionally(failure -> Optional.empty());
    loop.after(
        largeFetch,
        part -> {
          largeFetch = null;
          large.removeFirst();
          if (!errand.groups().stream().allMatch(group -> searchOf(group).wasLarge)) {
            // They have not been asked for while they waited, so that time is not held against
            // them.
            errand.groups().forEach(group -> searchOf(group).wasLarge = true);
            onArrival.accept(errand.groups().stream().filter(missing::containsKey).toList());
          }
          part.ifPresent(this::accept);
        },
        failure -> {});
  }

  /**
   * A node that is cut off from the metadata may think that it still owns a group, and would ask
   * itself for ever. Another node knows better. It is asked as well, not instead: it may be the
   * dead one.
   */
  private boolean doubtsOwnView(int group, Search search, ClusterView view) {
    Member owner = view.ownerOf(Context.groupLog(group));
    return search.asks % OWN_ASKS_PER_DETOUR == OWN_ASKS_PER_DETOUR - 1
        && owner != null
        && owner.id().equals(context.self());
  }

  /**
   * The fault may lie in the link to that node, or in the node that was to relay. So the ways take
   * turns, and those that have not answered for this window begin last.
   */
  private Errand detour(Errand errand, ClusterView view) {
    List<Member> others = new ArrayList<>(Placement.candidates(view));
    others.removeIf(node -> node.id().equals(context.self()) || node.equals(errand.node()));
    if (others.isEmpty()) {
      return errand;
    }
    Collections.rotate(others, -Math.floorMod(window, others.size()));
    List<String> tried = searchOf(errand.groups().get(0)).ways;
    others.sort(
        Comparator.<Member>comparingInt(node -> tried.indexOf(node.id()))
            .thenComparing(node -> !replied.getOrDefault(node.id(), true)));
    Member way = others.get(0);
    for (int group : errand.groups()) {
      searchOf(group).ways.remove(way.id());
      searchOf(group).ways.add(way.id());
    }
    return new Errand(way, errand.groups());
  }

  private void send(Errand errand, boolean detour) {
    long sentMs = loop.nowMs();
    long heldMs = beyondGrace(waitFor(errand));
    boolean relayed = isRelayed(errand);
    for (int group : errand.groups()) {
      searchOf(group).relayed = relayed;
      searchOf(group).nextAskMs = sentMs + heldMs + REPLY_MS;
    }
    // Whether all its groups have since been asked for directly.
    BooleanSupplier overtaken = () -> relayed && sentMs < bypassedMs && bypassedMs <= loop.nowMs();
    Fetch request = new Fetch(window, errand.groups(), heldMs, limits.replyBytes(next), false);
    replied.putIfAbsent(errand.node().id(), false);
    loop.after(
        NodeFold.fetch(context, errand.node(), request, TIMEOUT_MS),
        reply -> {
          replied.put(errand.node().id(), true);
          if (!overtaken.getAsBoolean()) {
            askAgainSoon(errand, sentMs, heldMs, true);
          } else if (!missing.keySet().containsAll(errand.groups())) {
            return;
          }
          noteAdvancing(reply.advancing());
          if (detour) {
            reply.advancing().forEach(group -> keepWay(searchOf(group), errand.node()));
          }
          // A standby may be quicker, so this puts no hedge off.
          onProgress.accept(reply.rebuilding());
          reply.deferred().forEach(group -> searchOf(group).deferred = true);
          reply.lost().forEach(group -> searchOf(group).lost = true);
          if (reply.summaries() != null) {
            decode(errand, reply);
          } else if (reply.bytes() > 0) {
            noteLarge(errand);
          }
        },
        failure -> {
          if (!overtaken.getAsBoolean()) {
            askAgainSoon(errand, sentMs, heldMs, false);
          }
        });
  }

  /**
   * It leads to the owner. To try the direct one again would leave the part unasked for a while.
   */
  private static void keepWay(Search search, Member way) {
    search.ways.remove(way.id());
    search.unanswered = 1;
  }

  private boolean isRelayed(Errand errand) {
    return NodeFold.directErrands(errand.groups(), context.directory().view()).size() > 1;
  }

  private long waitFor(Errand errand) {
    return isRelayed(errand) ? RELAYED_WAIT_MS : WAIT_MS;
  }

  /** A wait that ended just after the grace would split up the groups that are sealed then. */
  private long beyondGrace(long waitMs) {
    long untilGraceMs = untilGraceEndsMs();
    return untilGraceMs < waitMs ? waitMs + untilGraceMs : waitMs;
  }

  private long untilGraceEndsMs() {
    return Math.max(0, context.layout().endOf(window) + context.graceMs() - context.timeMs());
  }

  private void noteAdvancing(List<Integer> groups) {
    onProgress.accept(groups);
    if (!groups.isEmpty() && loop.nowMs() - beganMs < context.maxWaitMs()) {
      awaitOwnersWord(groups);
    }
  }

  private void awaitOwnersWord(List<Integer> groups) {
    hedge.postpone(groups, beyondGrace(WAIT_MS) + RETRY_PAUSE_MS * 2);
  }

  private void decode(Errand errand, NodeFold.Fetched reply) {
    List<Search> searches = errand.groups().stream().map(this::searchOf).toList();
    searches.forEach(search -> search.decoding++);
    loop.after(
        CompletableFuture.supplyAsync(reply::decode, context.compute()),
        part -> {
          searches.forEach(search -> search.decoding--);
          if (!acceptIfItFits(part.orElseThrow())) {
            noteLarge(errand);
          }
        },
        damaged -> searches.forEach(search -> search.decoding--));
  }

  private void noteLarge(Errand errand) {
    List<Integer> groups =
        errand.groups().stream()
            .filter(missing::containsKey)
            .filter(group -> large.stream().noneMatch(other -> other.groups().contains(group)))
            .toList();
    if (!groups.isEmpty()) {
      large.addLast(new Errand(errand.node(), groups));
    }
  }

  private void askAgainSoon(Errand errand, long sentMs, long heldMs, boolean answered) {
    for (int group : errand.groups()) {
      Search search = missing.get(group);
      if (search != null && search.nextAskMs <= sentMs + heldMs + REPLY_MS) {
        search.nextAskMs = sentMs + RETRY_PAUSE_MS;
        if (answered) {
          search.unanswered = 0;
        }
      }
    }
  }

  private boolean acceptIfItFits(WindowPart part) {
    boolean fits = heldBytes() + part.heapBytes() <= limits.heldBytes(next);
    if (fits) {
      accept(part);
    }
    return fits;
  }

  /** A part that overlaps is dropped whole; what else it held is still missing, and asked for. */
  private void accept(WindowPart part) {
    ShardSet shards = part.summaries().shards();
    if (!covered.overlaps(shards)) {
      covered = covered.plus(shards);
      parts.add(part);
      Layout layout = context.layout();
      List<Integer> arrived =
          missing.keySet().stream()
              .filter(group -> shards.contains(layout.firstShardOf(group)))
              .toList();
      arrived.forEach(missing::remove);
      if (2 * missing.size() <= layout.groups()) {
        halfCameMs = Math.min(halfCameMs, loop.nowMs());
      }
      arrivals.add((loop.nowMs() - beganMs) + " ms (groups " + arrived + ")");
      onArrival.accept(arrived);
      condense();
    }
  }

  /**
   * Slow groups arrive one by one. So that the root neither holds hundreds of parts nor has a long
   * chain left when the last comes, the smallest are folded while it waits.
   */
  private void condense() {
    // Only a large part can take it past the limit.
    boolean full = heldBytes() > limits.heldBytes(true);
    if (condensing || missing.isEmpty() || (parts.size() <= NodeFold.FAN_IN && !full)) {
      return;
    }
    condensing = true;
    List<WindowPart> smallest =
        parts.stream()
            .sorted(Comparator.comparingInt(part -> part.summaries().shards().size()))
            .limit(NodeFold.FAN_IN)
            .toList();
    loop.after(
        CompletableFuture.supplyAsync(
            () ->
                WindowPart.fold(smallest, context.foldSettings(), Stage.NODE, context.compute())
                    .shrunkTo(limits.heldBytes(true)),
            context.compute()),
        folded -> {
          parts.removeAll(smallest);
          parts.add(folded);
          condensing = false;
          if (parts.size() > 1) {
            condense();
          }
        },
        failure -> {
          throw new IllegalStateException("disjoint parts cannot be folded", failure);
        });
  }

  private long heldBytes() {
    return parts.stream().mapToLong(WindowPart::heapBytes).sum();
  }
}
