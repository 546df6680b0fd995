package dev.magpie.server.fold;

import dev.magpie.server.Context;
import dev.magpie.server.cluster.ClusterView;
import dev.magpie.server.cluster.Member;
import dev.magpie.server.runtime.Futures;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import dev.magpie.server.shard.Groups;
import dev.magpie.server.shard.WindowPart;
import dev.magpie.summary.Contribution;
import dev.magpie.summary.Stage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One inner node of the merge trees. Asked for some groups' part of a window, it takes those that
 * it owns, passes the rest on, and replies with the fold of whatever is ready in time. It keeps
 * nothing, so any node can stand in for another, and a request can be repeated at will: the shard
 * sets inside the parts are what keeps a shard from counting twice.
 */
public final class NodeFold {
  /** No node has more requests than this under way for one request of its own. */
  static final int FAN_IN = 16;

  /** A request with less time than this is not passed on, which also ends any cycle. */
  private static final long MIN_RELAY_WAIT_MS = 60;

  /** Each level waits this much less than the one above, for its fold and its reply. */
  private static final long REPLY_MS = 75;

  /** Asks for as many of these groups as are ready within the wait. */
  record Fetch(long window, List<Integer> groups, long waitMs)
      implements Peers.BulkyRequest<Fetched> {}

  /** Asks a standby to make a group's part from the log. */
  record StandIn(long window, int group, long waitMs) implements Peers.BulkyRequest<Fetched> {}

  /** There are no summaries if no group was ready. */
  record Fetched(byte @Nullable [] summaries, long redated) {
    Optional<WindowPart> decode() {
      return Optional.ofNullable(summaries)
          .map(bytes -> new WindowPart(Contribution.fromBytes(bytes), redated, bytes.length));
    }
  }

  /** Some groups, and the node to ask for them. */
  record Errand(Member node, List<Integer> groups) {}

  private final Context context;
  private final Loop loop;
  private final Groups groups;

  private NodeFold(Context context, Loop loop, Groups groups) {
    this.context = context;
    this.loop = loop;
    this.groups = groups;
  }

  public static void serve(Context context, Loop loop, Groups groups) {
    NodeFold fold = new NodeFold(context, loop, groups);
    context.peers().serve(Fetch.class, fold::answer);
    context.peers().serve(StandIn.class, fold::standIn);
  }

  /** One errand for each owner; if they are too many, some owners also fetch from the others. */
  static List<Errand> errandsFor(Collection<Integer> groups, ClusterView view) {
    Map<String, Errand> byOwner = new TreeMap<>();
    for (int group : groups) {
      Member owner = view.ownerOf(Context.groupLog(group));
      if (owner != null) {
        byOwner
            .computeIfAbsent(owner.id(), id -> new Errand(owner, new ArrayList<>()))
            .groups()
            .add(group);
      }
    }
    List<Errand> errands = new ArrayList<>();
    int position = 0;
    for (Errand errand : byOwner.values()) {
      if (position < FAN_IN) {
        errands.add(errand);
      } else {
        errands.get(position % FAN_IN).groups().addAll(errand.groups());
      }
      position++;
    }
    return errands;
  }

  static CompletableFuture<Fetched> fetch(
      Context context, Errand errand, long window, long waitMs, long timeoutMs) {

    return context
        .peers()
        .ask(errand.node().peerAddress(), new Fetch(window, errand.groups(), waitMs), timeoutMs);
  }

  private CompletableFuture<Fetched> answer(Fetch request) {
    List<CompletableFuture<WindowPart>> own = new ArrayList<>();
    // Left as bytes until their fold: they are much smaller so, and some come too late.
    List<CompletableFuture<Fetched>> relayed = new ArrayList<>();
    List<Integer> elsewhere = new ArrayList<>();
    for (int group : request.groups()) {
      if (groups.runs(group)) {
        own.add(groups.partOf(group, request.window()));
      } else {
        elsewhere.add(group);
      }
    }
    // Leaves time for the replies to come back before this node's own wait is over.
    long relayWaitMs = Math.max(request.waitMs() / 2, request.waitMs() - REPLY_MS);
    if (request.waitMs() >= MIN_RELAY_WAIT_MS) {
      for (Errand errand : errandsFor(elsewhere, context.directory().view())) {
        if (!errand.node().id().equals(context.self())) {
          relayed.add(fetch(context, errand, request.window(), relayWaitMs, request.waitMs()));
        }
      }
    }
    return foldWithin(request.waitMs(), own, relayed);
  }

  private CompletableFuture<Fetched> standIn(StandIn request) {
    return foldWithin(
        request.waitMs(), List.of(groups.standIn(request.group(), request.window())), List.of());
  }

  private CompletableFuture<Fetched> foldWithin(
      long waitMs,
      List<CompletableFuture<WindowPart>> own,
      List<CompletableFuture<Fetched>> relayed) {
    CompletableFuture<Boolean> enough =
        Futures.all(Stream.concat(own.stream(), relayed.stream()).toList())
            .handle((all, failed) -> true);
    loop.schedule(waitMs, () -> enough.complete(true));
    return enough.thenApplyAsync(waited -> foldReady(own, relayed), context.compute());
  }

  private static <T> Stream<T> ready(List<CompletableFuture<T>> futures) {
    return futures.stream()
        .filter(future -> future.isDone() && !future.isCompletedExceptionally())
        .map(CompletableFuture::join);
  }

  private Fetched foldReady(
      List<CompletableFuture<WindowPart>> own, List<CompletableFuture<Fetched>> relayed) {
    List<WindowPart> ready =
        Stream.concat(ready(own), ready(relayed).flatMap(reply -> reply.decode().stream()))
            .toList();
    if (ready.isEmpty()) {
      return new Fetched(null, 0);
    }
    WindowPart folded =
        ready.size() == 1
            ? ready.get(0)
            : WindowPart.fold(ready, context.foldSettings(), Stage.NODE);
    return new Fetched(folded.summaries().toBytes(), folded.redated());
  }
}
