package dev.magpie.server.group.owner;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.RegionRegistry;
import dev.magpie.server.contracts.log.DurableMark;
import dev.magpie.server.contracts.runtime.Loans;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.failover.takeover.OwnerTerm;
import dev.magpie.server.group.closing.AnnouncedBatches;
import dev.magpie.server.group.closing.Noted;
import dev.magpie.server.group.closing.RefusalReports;
import dev.magpie.server.group.closing.RollCall;
import dev.magpie.server.group.entry.GroupLog;
import dev.magpie.server.group.lists.ListShelf;
import dev.magpie.server.group.owner.GroupRequests.Backpressure;
import dev.magpie.server.group.owner.GroupRequests.ExtendAttributes;
import dev.magpie.server.group.owner.GroupRequests.LimitQuery;
import dev.magpie.server.group.owner.GroupRequests.Saved;
import dev.magpie.server.group.owner.GroupRequests.SavedQuery;
import dev.magpie.server.group.owner.GroupRequests.SealedQuery;
import dev.magpie.server.group.owner.GroupRequests.SequenceQuery;
import dev.magpie.server.group.state.Follower;
import dev.magpie.server.group.state.GroupMemory;
import dev.magpie.server.group.state.SealedParts;
import dev.magpie.server.group.state.SessionUsage;
import dev.magpie.server.group.state.Snapshot;
import dev.magpie.server.group.state.UnpublishedLate;
import dev.magpie.server.group.window.GroupViews;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.server.group.window.WindowPart;
import dev.magpie.server.legacy.Arbitrate;
import dev.magpie.summary.ShardTable;
import dev.magpie.summary.view.View;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/** The groups that this node runs, which may be none. Thread-safe, except where it says. */
public final class Groups {
  private record Following(Follower follower, long askedMs) {}

  /** A follower that has not been needed for this long is not worth its memory. */
  private static final long FOLLOWER_IDLE_MS = 3000;

  /** A node tells an owner of one refusal in so long, which is sample enough. */
  private static final long BACKPRESSURE_PAUSE_MS = 100;

  private static final long NEW_OWNER_CHECK_MS = 25;

  /** A group may have this much waiting, even if those that are stuck have filled the share. */
  private static final long OWN_INBOX_BYTES = 256 << 10;

  private final Context context;
  private final Loop loop;
  private final RegionRegistry regions;
  private final long startedMs;
  private final Map<Integer, Following> followers = new HashMap<>();
  private final LongSupplier published;
  private final BooleanSupplier marksAreUsed;
  private final Supplier<SlowLimits> slowLimits;
  private final AtomicReferenceArray<GroupOwner> owners;
  private final AtomicLongArray events;
  private final AtomicLongArray toldOfBackpressureMs;
  private final GroupMemory memory;
  private final RollCall rollCall;
  private final RefusalReports refusals;
  // What the batches take that wait for an answer: by group, and of all together.
  private final AtomicLongArray unansweredBytes;
  private final AtomicLong allUnansweredBytes = new AtomicLong();
  private volatile Supplier<List<View>> views = List::of;

  /**
   * @param published gives the latest window that this node knows to have a result
   * @param marksAreUsed whether that result shows that some sources send watermarks
   */
  public Groups(
      Context context,
      Loop loop,
      RegionRegistry regions,
      LongSupplier published,
      BooleanSupplier marksAreUsed,
      Supplier<SlowLimits> slowLimits) {
    this.marksAreUsed = marksAreUsed;
    this.context = context;
    this.loop = loop;
    this.regions = regions;
    this.startedMs = loop.nowMs();
    this.published = published;
    this.slowLimits = slowLimits;
    this.owners = new AtomicReferenceArray<>(context.layout().groups());
    this.toldOfBackpressureMs = new AtomicLongArray(context.layout().groups());
    this.events = new AtomicLongArray(context.layout().groups());
    this.unansweredBytes = new AtomicLongArray(context.layout().groups());
    long openMs = 3 * context.layout().windowMs() + context.graceMs();
    this.memory = new GroupMemory(context.heap().groups(), loop::nowMs, openMs + FOLLOWER_IDLE_MS);
    this.rollCall = new RollCall(context, loop, this::served);
    this.refusals = new RefusalReports(context, loop);
    Peers peers = context.peers();
    peers.serve(
        RefusalReports.Report.class, report -> ask(report.group(), owner -> owner.note(report)));
    peers.serve(
        AnnouncedBatches.Report.class, report -> ask(report.group(), owner -> owner.note(report)));
    peers.serve(Snapshot.Query.class, query -> ask(query.group(), owner -> owner.snapshot(query)));
    peers.serve(
        UnpublishedLate.Query.class, query -> ask(query.group(), owner -> owner.late(query)));
    peers.serve(SealedQuery.class, query -> ask(query.group(), GroupOwner::sealed));
    peers.serve(
        SavedQuery.class,
        query -> ask(query.group(), owner -> owner.hasSaved(query)).thenApply(Saved::new));
    peers.serve(
        Arbitrate.class,
        request -> {
          Batch batch = request.batch();
          return withRoom(request.group(), batch, (owner, roomBytes) -> owner.arbitrate(batch));
        });
    peers.serve(
        SequenceQuery.class, query -> ask(query.group(), owner -> owner.nextSequence(query)));
    peers.serve(ListShelf.Query.class, query -> ask(query.group(), owner -> owner.offers(query)));
    peers.serve(LimitQuery.class, query -> ask(query.group(), GroupOwner::limit));
    peers.serve(ExtendAttributes.class, wish -> ask(wish.group(), owner -> owner.extend(wish)));
    peers.serve(
        Backpressure.class,
        news ->
            ask(
                news.group(),
                owner -> {
                  owner.noteBackpressure(news.id());
                  return CompletableFuture.completedFuture(new Noted());
                }));
    loop.repeat(FOLLOWER_IDLE_MS / 12, this::tidy);
  }

  private void tidy() {
    for (Iterator<Following> all = followers.values().iterator(); all.hasNext(); ) {
      Following one = all.next();
      if (loop.nowMs() - one.askedMs() > FOLLOWER_IDLE_MS) {
        one.follower().lease().close();
        all.remove();
      }
    }
    forEachOwner(GroupOwner::lookForHang);
    memory.planFor(context.layout().groups(), GroupMemory.shardNodes(context));
  }

  private List<Integer> served() {
    List<Integer> served = new ArrayList<>();
    for (int group = 0; group < owners.length(); group++) {
      GroupOwner owner = owners.get(group);
      if (owner != null && owner.isServing()) {
        served.add(group);
      }
    }
    return served;
  }

  public RefusalReports refusals() {
    return refusals;
  }

  public RollCall rollCall() {
    return rollCall;
  }

  /** What is reserved for all groups that this node runs or replays. */
  public long reservedBytes() {
    return memory.usedBytes();
  }

  /** The most that one group may take here. */
  public long allowanceBytes() {
    return memory.allowance();
  }

  /** Whether a replay failed because this node cannot hold the log. */
  public static boolean lacksMemory(Throwable failure) {
    return failure instanceof GroupMemory.Shortage;
  }

  /** Like {@link #partOf}, for a group that this node only stands by for. */
  public CompletableFuture<WindowPart> standIn(int group, long window) {
    return CompletableFuture.supplyAsync(
            () ->
                runs(group) || window <= published.getAsLong()
                    ? partOf(group, window)
                    : followerOf(group).partOf(window),
            loop)
        .thenCompose(part -> part);
  }

  /** Whether somebody waits for {@link #standIn}. Call on the loop. */
  public boolean isPartWanted(int group) {
    Following following = followers.get(group);
    return following != null && following.follower().isPartWanted();
  }

  /** Replays a group that this node may soon run, as far as the mark. Call on the loop. */
  public CompletableFuture<?> catchUp(int group, DurableMark mark) {
    return followerOf(group).catchUp(mark);
  }

  /** See {@link Follower#follow}. Call on the loop. */
  public CompletableFuture<?> follow(int group, DurableMark mark) {
    return followerOf(group).follow(mark);
  }

  private Follower followerOf(int group) {
    Follower follower = takeFollower(group);
    followers.put(group, new Following(follower, loop.nowMs()));
    return follower;
  }

  private Follower takeFollower(int group) {
    Following following = followers.remove(group);
    return following == null
        ? new Follower(context, group, memory, published)
        : following.follower();
  }

  /** Runs the group until the term ends. Call on the loop. */
  public void start(int group, OwnerTerm term) {
    GroupOwner owner =
        new GroupOwner(
            context,
            group,
            term,
            takeFollower(group),
            memory,
            rollCall,
            regions,
            startedMs,
            published,
            marksAreUsed,
            slowLimits,
            views);
    owners.set(group, owner);
    term.loop().execute(() -> term.atEnd(() -> owners.compareAndSet(group, owner, null)));
    term.ifAbandoned(() -> loop.execute(() -> leaveToNewOwner(group, owner, term)));
  }

  /** Names the views that owners record as they go. Call it before the first one starts. */
  public void recordViews(Supplier<List<View>> wanted) {
    views = wanted;
  }

  /** Fails unless the window's seal is durable. */
  public CompletableFuture<GroupViews.Released> viewsOf(int group, long window, List<View> wanted) {
    return ask(group, owner -> owner.viewsOf(window, wanted));
  }

  /** Lends what the groups leave unused. Call it before the first one starts. */
  public void lendTo(Loans loans) {
    memory.watch(loans::setGroupBytes);
  }

  /**
   * This node's batches leave a hung owner when those of other nodes do: once its log has moved.
   */
  private void leaveToNewOwner(int group, GroupOwner owner, OwnerTerm term) {
    if (context.directory().view().epochOf(term.log()) <= term.epoch()) {
      if (owner.equals(owners.get(group))) {
        loop.schedule(NEW_OWNER_CHECK_MS, () -> leaveToNewOwner(group, owner, term));
      }
    } else if (owners.compareAndSet(group, owner, null)) {

      owner.turnAway();
    }
  }

  /**
   * For a node that is about to offer its logs. A next owner takes the time since a log's last
   * entry for an outage, so each group that has merely been quiet writes one more.
   */
  public void prepareHandOver() {
    forEachOwner(GroupOwner::prepareHandOver);
  }

  /**
   * For a node that is about to close its port. Its groups still save what is under way, but
   * senders may no longer reach them, so their windows are left to the next owners.
   */
  public void stopSealing() {
    forEachOwner(GroupOwner::stopSealing);
  }

  /** While the node asks for longer intervals, its groups flush half as often. */
  public void setShortOfRoom(boolean isShort) {
    forEachOwner(owner -> owner.setShortOfRoom(isShort));
  }

  private void forEachOwner(Consumer<GroupOwner> action) {
    for (int group = 0; group < owners.length(); group++) {
      GroupOwner owner = owners.get(group);
      if (owner != null) {
        action.accept(owner);
      }
    }
  }

  public boolean runs(int group) {
    return owners.get(group) != null;
  }

  /** Saves a batch whose events all belong to the group, and says how they were dated. */
  public CompletableFuture<OpenWindows> save(int group, Batch batch) {
    CompletableFuture<OpenWindows> saved =
        withRoom(group, batch, (owner, roomBytes) -> owner.save(batch, roomBytes));
    if (!saved.isCompletedExceptionally()) {
      events.addAndGet(group, batch.size());
    }
    return saved;
  }

  private interface BatchTask<T> {
    CompletableFuture<T> run(GroupOwner owner, long roomBytes);
  }

  /** Holds room for the batch until its group has answered. */
  private <T> CompletableFuture<T> withRoom(int group, Batch batch, BatchTask<T> task) {
    // The other half of the share is for the batches' copies in entries that are being written.
    long freeBytes = context.heap().inboxes() / 2 - allUnansweredBytes.get();
    long ownBytes = unansweredBytes.get(group);
    int bytes = batch.heapBytes();
    if (freeBytes <= 0 && Math.min(bytes, ownBytes) >= OWN_INBOX_BYTES) {
      noteBackpressure(group, batch.id());
      return CompletableFuture.failedFuture(
          Refusal.overloaded("this node's shards have too much to save"));
    }
    long roomBytes = Math.max(OWN_INBOX_BYTES, ownBytes + freeBytes);
    CompletableFuture<T> saved = ask(group, owner -> task.run(owner, roomBytes));
    if (saved.isCompletedExceptionally()) {
      return saved;
    }
    addUnanswered(group, bytes);
    // The room is given back before the caller hears, or a batch would keep its own withdrawal out.
    return saved.whenComplete((assignment, failure) -> addUnanswered(group, -bytes));
  }

  /** Says that this node holds or has refused a batch, so that its window may wait for it. */
  public void noteBackpressure(int group, BatchId batch) {
    GroupOwner owner = owners.get(group);
    if (owner != null) {
      owner.noteBackpressure(batch);
      return;
    }
    long toldMs = toldOfBackpressureMs.get(group);
    if (loop.nowMs() - toldMs >= BACKPRESSURE_PAUSE_MS
        && toldOfBackpressureMs.compareAndSet(group, toldMs, loop.nowMs())) {
      // It is only a hint, so nothing depends on the answer.
      context.askOwner(
          Context.groupLog(group), new Backpressure(group, batch), BACKPRESSURE_PAUSE_MS);
    }
  }

  private void addUnanswered(int group, long bytes) {
    unansweredBytes.addAndGet(group, bytes);
    allUnansweredBytes.addAndGet(bytes);
  }

  /** How many events the group has let in here. Refused ones come again, and would count twice. */
  public long eventsOf(int group) {
    return events.get(group);
  }

  /** By the logs of the groups that this node runs. */
  public Map<String, SessionUsage> sessionUsage() {
    Map<String, SessionUsage> usage = new HashMap<>();
    for (int group = 0; group < owners.length(); group++) {
      GroupOwner owner = owners.get(group);
      if (owner != null) {
        usage.put(Context.groupLog(group), owner.sessionUsage());
      }
    }
    return usage;
  }

  /** Completes once the group has sealed the window. */
  public CompletableFuture<WindowPart> partOf(int group, long window) {
    return partOf(group, window, draft -> {});
  }

  /** See {@link SealedParts#partOf(long, Consumer)}. */
  public CompletableFuture<WindowPart> partOf(
      int group, long window, Consumer<WindowPart> onDraft) {
    if (window <= published.getAsLong()) {
      return CompletableFuture.failedFuture(
          Refusal.unavailable("window " + window + " is published"));
    }
    return ask(group, owner -> owner.partOf(window, onDraft));
  }

  /** Whether any group that this node serves has yet to make its part of the window. */
  public boolean owePartOf(long window) {
    for (int group = 0; group < owners.length(); group++) {
      GroupOwner owner = owners.get(group);
      if (owner != null && owner.owesPartOf(window)) {
        return true;
      }
    }
    return false;
  }

  /** Whether the group has yet to seal the window, but made durable progress within this time. */
  public boolean isAdvancingTo(int group, long window, long withinMs) {
    GroupOwner owner = owners.get(group);
    return owner != null && owner.isAdvancingTo(window, withinMs);
  }

  /** Whether the group has read its log within this time, to make a sealed part again. */
  public boolean isRebuilding(int group, long withinMs) {
    GroupOwner owner = owners.get(group);
    return owner != null && owner.isRebuilding(withinMs);
  }

  /** Whether {@link #partOf} was refused only until an older window is published. */
  public static boolean isDeferred(CompletableFuture<WindowPart> part) {
    return part.handle(
            (made, failure) ->
                failure != null && SealedParts.DEFERRED.equals(Loop.cause(failure).getMessage()))
        .getNow(false);
  }

  /** The counter tables behind the group's part of a window, if it still has them. */
  public CompletableFuture<List<ShardTable>> tablesOf(int group, long window) {
    return ask(group, owner -> owner.tablesOf(window));
  }

  private <T> CompletableFuture<T> ask(
      int group, Function<GroupOwner, CompletableFuture<T>> question) {
    GroupOwner owner = owners.get(group);
    return owner == null
        ? CompletableFuture.failedFuture(GroupLog.moved(Context.groupLog(group)))
        : question.apply(owner);
  }
}
