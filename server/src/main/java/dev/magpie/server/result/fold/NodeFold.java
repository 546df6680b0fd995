package dev.magpie.server.result.fold;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.log.LostEntries;
import dev.magpie.server.contracts.runtime.Futures;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.owner.Groups;
import dev.magpie.server.group.window.WindowPart;
import dev.magpie.summary.Stage;
import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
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

  private static final long MOVE_CHECK_MS = 10;

  /** A fold that is larger than this is sent in slices, each of which fits a frame. */
  static final int SLICE_BYTES = 8 << 20;

  /** For a large fold on a detour. The root waits longer. */
  private static final long LARGE_TIMEOUT_MS = 5000;

  private static final long SLICES_KEPT_MS = 30_000;

  /**
   * Asks for as many of these groups as are ready within the wait.
   *
   * @param large whether a fold beyond {@code maxBytes} is to be shrunk and sent, or only reported.
   *     Only the root asks for large folds, and of one node at a time
   */
  @Peers.Named("fold.fetch")
  record Fetch(long window, List<Integer> groups, long waitMs, int maxBytes, boolean large)
      implements Peers.BulkyRequest<Fetched> {}

  /** Asks a standby to make a group's part from the log. */
  @Peers.Named("fold.stand-in")
  record StandIn(long window, int group, long waitMs, int maxBytes)
      implements Peers.BulkyRequest<Fetched> {}

  /** Asks for more of the fold that a node last began to send in slices. */
  @Peers.Named("fold.slice")
  record Slice(int offset) implements Peers.BulkyRequest<Fetched> {}

  /**
   * A node's reply.
   *
   * @param summaries absent if no group was ready or the fold is too large; or just a slice of it
   * @param bytes the size of the whole fold
   * @param deferred groups that have no memory for this window until an older one is published
   * @param advancing groups that have not sealed the window, but have made durable progress
   * @param rebuilding groups that are making sealed parts again from their logs
   * @param lost groups that are served, but whose entries of this window have been given up
   */
  record Fetched(
      byte @Nullable [] summaries,
      int bytes,
      List<Integer> deferred,
      List<Integer> advancing,
      List<Integer> rebuilding,
      List<Integer> lost) {
    Fetched(byte @Nullable [] summaries, int bytes, List<Integer> deferred) {
      this(summaries, bytes, deferred, List.of(), List.of(), List.of());
    }

    Fetched withNews(
        List<Integer> advancingGroups, List<Integer> rebuildingGroups, List<Integer> lostGroups) {
      return new Fetched(summaries, bytes, deferred, advancingGroups, rebuildingGroups, lostGroups);
    }

    Fetched with(byte @Nullable [] other) {
      return new Fetched(other, bytes, deferred, advancing, rebuilding, lost);
    }

    Optional<WindowPart> decode() {
      return Optional.ofNullable(summaries).map(WindowPart::fromBytes);
    }
  }

  /** Some groups, and the node to ask for them. */
  public record Errand(Member node, List<Integer> groups) {}

  private final Context context;
  private final Loop loop;
  private final Groups groups;
  private final AtomicReference<@Nullable Fetched> sliced = new AtomicReference<>();

  private NodeFold(Context context, Loop loop, Groups groups) {
    this.context = context;
    this.loop = loop;
    this.groups = groups;
  }

  public static void serve(Context context, Loop loop, Groups groups) {
    NodeFold fold = new NodeFold(context, loop, groups);
    context.peers().serve(Fetch.class, fold::answer);
    context.peers().serve(StandIn.class, fold::standIn);
    context
        .peers()
        .serve(
            Slice.class,
            slice ->
                CompletableFuture.supplyAsync(() -> fold.slice(slice.offset()), context.compute()));
  }

  /** One errand for each owner. */
  static List<Errand> directErrands(Collection<Integer> groups, ClusterView view) {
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
    return new ArrayList<>(byOwner.values());
  }

  /**
   * One errand for each owner. If they are too many, some owners also fetch from the others. The
   * last to be such relays are nodes without a session, the root, and nodes that take fewer logs.
   */
  public static List<Errand> errandsFor(Collection<Integer> groups, ClusterView view) {
    List<Errand> errands = directErrands(groups, view);
    if (errands.size() <= FAN_IN) {
      return errands;
    }
    Member root = view.ownerOf(Context.RESULTS_LOG);
    errands.sort(
        Comparator.comparing(
            Errand::node,
            Comparator.comparing((Member node) -> !view.present().contains(node.id()))
                .thenComparing(node -> node.equals(root))
                .thenComparing(node -> node.mostLogs() != null)));
    for (int position = FAN_IN; position < errands.size(); position++) {
      errands.get(position % FAN_IN).groups().addAll(errands.get(position).groups());
    }
    return errands.subList(0, FAN_IN);
  }

  /** The whole fold, unless it is too large. */
  static CompletableFuture<Fetched> fetch(
      Context context, Member node, Fetch request, long timeoutMs) {
    String address = node.peerAddress();
    return context
        .peers()
        .ask(address, request, timeoutMs)
        .thenCompose(
            first -> {
              byte[] start = first.summaries();
              return start == null || start.length == first.bytes()
                  ? CompletableFuture.completedFuture(first)
                  : fetchRest(
                          context,
                          address,
                          ByteBuffer.allocate(first.bytes()).put(start),
                          timeoutMs)
                      .thenApply(all -> first.with(all));
            });
  }

  /** Slices of different folds would fail the summaries' checksum. */
  @SuppressWarnings("ByteBufferBackingArray")
  private static CompletableFuture<byte[]> fetchRest(
      Context context, String address, ByteBuffer whole, long timeoutMs) {
    return !whole.hasRemaining()
        ? CompletableFuture.completedFuture(whole.array())
        : context
            .peers()
            .ask(address, new Slice(whole.position()), timeoutMs)
            .thenCompose(
                next ->
                    fetchRest(
                        context,
                        address,
                        whole.put(Objects.requireNonNull(next.summaries())),
                        timeoutMs));
  }

  private CompletableFuture<Fetched> answer(Fetch request) {
    OwnParts asked = new OwnParts();
    Map<Integer, CompletableFuture<WindowPart>> own = asked.sealed();
    // Left as bytes until their fold: they are much smaller so, and some come too late.
    List<CompletableFuture<Fetched>> relayed = new ArrayList<>();
    List<Integer> elsewhere = new ArrayList<>();
    for (int group : request.groups()) {
      if (groups.runs(group)) {
        asked.add(group, onDraft -> groups.partOf(group, request.window(), onDraft));
      } else {
        elsewhere.add(group);
      }
    }
    // Leaves time for the replies to come back before this node's own wait is over.
    long relayWaitMs = Math.max(request.waitMs() / 2, request.waitMs() - REPLY_MS);
    List<Errand> errands =
        request.waitMs() < MIN_RELAY_WAIT_MS
            ? List.of()
            : errandsFor(elsewhere, context.directory().view()).stream()
                .filter(errand -> !errand.node().id().equals(context.self()))
                .toList();
    if (request.large() && own.isEmpty() && errands.size() == 1) {
      // A detour for one large fold, which is passed on as it is.
      Errand errand = errands.get(0);
      Fetch onward =
          new Fetch(request.window(), errand.groups(), relayWaitMs, request.maxBytes(), true);
      return fetch(context, errand.node(), onward, LARGE_TIMEOUT_MS)
          .exceptionally(failure -> new Fetched(null, 0, List.of()))
          .thenApplyAsync(this::firstSlice, context.compute());
    }
    // The root's limit is lower for windows that wait, so all of them together fit here too.
    int maxBytes = Math.min(request.maxBytes(), FoldLimits.of(context).replyBytes(true));
    for (Errand errand : errands) {
      Fetch onward = new Fetch(request.window(), errand.groups(), relayWaitMs, maxBytes, false);
      CompletableFuture<Fetched> reply = fetch(context, errand.node(), onward, request.waitMs());
      giveUpOnceMoved(errand, reply);
      relayed.add(reply);
    }
    return foldWithin(request.waitMs(), request.maxBytes(), request.large(), asked, relayed)
        .thenApply(
            reply ->
                reply.withNews(
                    advancing(request, relayed), rebuilding(request, relayed), lost(own, relayed)));
  }

  /**
   * The root may learn of a takeover first, and ask a new owner that does not know yet that it is.
   * That one must not spend the whole wait on the old owner.
   */
  private void giveUpOnceMoved(Errand errand, CompletableFuture<Fetched> reply) {
    loop.schedule(
        MOVE_CHECK_MS,
        () -> {
          ClusterView view = context.directory().view();
          if (directErrands(errand.groups(), view).stream()
              .noneMatch(now -> now.node().id().equals(errand.node().id()))) {
            reply.completeExceptionally(Refusal.unavailable("its groups have moved"));
          } else if (!reply.isDone()) {
            giveUpOnceMoved(errand, reply);
          }
        });
  }

  private List<Integer> advancing(Fetch request, List<CompletableFuture<Fetched>> relayed) {
    return Stream.concat(
            request.groups().stream()
                .filter(group -> groups.isAdvancingTo(group, request.window(), request.waitMs())),
            ready(relayed).flatMap(reply -> reply.advancing().stream()))
        .toList();
  }

  private List<Integer> rebuilding(Fetch request, List<CompletableFuture<Fetched>> relayed) {
    return Stream.concat(
            request.groups().stream().filter(group -> groups.isRebuilding(group, request.waitMs())),
            ready(relayed).flatMap(reply -> reply.rebuilding().stream()))
        .toList();
  }

  private static List<Integer> lost(
      Map<Integer, CompletableFuture<WindowPart>> own, List<CompletableFuture<Fetched>> relayed) {
    return Stream.concat(
            own.entrySet().stream().filter(part -> isLost(part.getValue())).map(Map.Entry::getKey),
            ready(relayed).flatMap(reply -> reply.lost().stream()))
        .toList();
  }

  private static boolean isLost(CompletableFuture<WindowPart> part) {
    return part.handle((made, failure) -> failure != null && LostEntries.in(failure) != null)
        .getNow(false);
  }

  private CompletableFuture<Fetched> standIn(StandIn request) {
    OwnParts asked = new OwnParts();
    asked.add(request.group(), noDraft -> groups.standIn(request.group(), request.window()));
    return foldWithin(request.waitMs(), request.maxBytes(), false, asked, List.of());
  }

  /** The fold is made while the seals are written, and sent only if they all become durable. */
  private CompletableFuture<Fetched> foldWithin(
      long waitMs,
      int maxBytes,
      boolean large,
      OwnParts own,
      List<CompletableFuture<Fetched>> relayed) {
    Function<Map<Integer, CompletableFuture<WindowPart>>, Fetched> fold =
        parts -> {
          Fetched whole = foldReady(parts, relayed, large ? maxBytes : Long.MAX_VALUE);
          return large || whole.bytes() <= maxBytes ? firstSlice(whole) : whole.with(null);
        };
    boolean foldsEarly = !large && !own.sealed().isEmpty();
    CompletableFuture<Void> drafted =
        foldsEarly ? allOf(own.drafts(), relayed) : new CompletableFuture<>();
    CompletableFuture<Fetched> early =
        drafted.thenApplyAsync(all -> fold.apply(own.drafts()), context.compute());
    CompletableFuture<Boolean> enough =
        allOf(own.sealed(), relayed).handle((all, failure) -> failure == null);
    loop.schedule(waitMs, () -> enough.complete(false));
    return enough.thenCompose(
        hasAll -> {
          if (foldsEarly && hasAll && own.draftsHold()) {
            return early;
          }
          drafted.cancel(false);
          // Saying that nothing is ready must not wait behind folds, or the root would ask again.
          boolean hasAny =
              ready(own.sealed().values()).findAny().isPresent()
                  || ready(relayed).anyMatch(reply -> reply.summaries() != null);
          return CompletableFuture.supplyAsync(
              () -> fold.apply(own.sealed()), hasAny ? context.compute() : Runnable::run);
        });
  }

  private static CompletableFuture<Void> allOf(
      Map<Integer, CompletableFuture<WindowPart>> own, List<CompletableFuture<Fetched>> relayed) {
    return Futures.all(Stream.concat(own.values().stream(), relayed.stream()).toList());
  }

  private Fetched firstSlice(Fetched whole) {
    if (whole.bytes() <= SLICE_BYTES) {
      return whole;
    }
    sliced.set(whole);
    // The timer must not hold on to a fold that has been sent.
    WeakReference<Fetched> kept = new WeakReference<>(whole);
    loop.schedule(SLICES_KEPT_MS, () -> sliced.compareAndSet(kept.get(), null));
    return slice(0);
  }

  private Fetched slice(int offset) {
    Fetched whole = sliced.get();
    if (whole == null || offset >= whole.bytes()) {
      throw Refusal.unavailable("that fold is no longer kept");
    }
    int end = Math.min(whole.bytes(), offset + SLICE_BYTES);
    if (end == whole.bytes()) {
      sliced.compareAndSet(whole, null);
    }
    return whole.with(Arrays.copyOfRange(Objects.requireNonNull(whole.summaries()), offset, end));
  }

  private static <T> Stream<T> ready(Collection<CompletableFuture<T>> futures) {
    return futures.stream()
        .filter(future -> future.isDone() && !future.isCompletedExceptionally())
        .map(CompletableFuture::join);
  }

  private Fetched foldReady(
      Map<Integer, CompletableFuture<WindowPart>> own,
      List<CompletableFuture<Fetched>> relayed,
      long shrinkToBytes) {
    List<Integer> deferred =
        Stream.concat(
                own.entrySet().stream()
                    .filter(part -> Groups.isDeferred(part.getValue()))
                    .map(Map.Entry::getKey),
                ready(relayed).flatMap(reply -> reply.deferred().stream()))
            .toList();
    List<WindowPart> ready =
        Stream.concat(ready(own.values()), ready(relayed).flatMap(reply -> reply.decode().stream()))
            .toList();
    if (ready.isEmpty()) {
      // On a detour, the root must learn that the one fold behind it was too large.
      boolean detour = own.isEmpty() && relayed.size() == 1;
      return new Fetched(
          null, detour ? ready(relayed).mapToInt(Fetched::bytes).sum() : 0, deferred);
    }
    WindowPart folded =
        ready.size() == 1
            ? ready.get(0)
            : WindowPart.fold(ready, context.foldSettings(), Stage.NODE, context.compute());
    byte[] bytes = folded.shrunkTo(shrinkToBytes).toBytes();
    return new Fetched(bytes, bytes.length, deferred);
  }
}
