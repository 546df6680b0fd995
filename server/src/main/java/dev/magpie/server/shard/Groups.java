package dev.magpie.server.shard;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.BatchLabel;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.log.DurableMark;
import dev.magpie.server.runtime.Loop;
import dev.magpie.server.runtime.Peers;
import dev.magpie.server.shard.session.SessionUsage;
import dev.magpie.server.takeover.Demand;
import dev.magpie.server.takeover.Tenure;
import dev.magpie.summary.ShardTable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** The groups that this node runs, which may be none. Thread-safe, except where it says. */
public final class Groups {
  /** Asks an owner how far its group is sealed. */
  public record SealedQuery(int group) implements Peers.Request<Sealed> {}

  /** All events of the windows below {@code below} are durable at indexes below {@code end}. */
  public record Sealed(long below, long end) {}

  /** Asks an owner whether its group has taken a batch. */
  public record SavedQuery(int group, BatchId id, BatchLabel label)
      implements Peers.Request<Saved> {}

  public record Saved(boolean saved) {}

  private record Following(Follower follower, long askedMs) {}

  /** A follower that has not been needed for this long is not worth its memory. */
  private static final long FOLLOWER_IDLE_MS = 3000;

  private final Context context;
  private final Loop loop;
  private final Map<Integer, Following> followers = new HashMap<>();
  private final LongSupplier published;
  private final AtomicReferenceArray<GroupOwner> owners;
  private final AtomicLongArray events;

  /** {@code published} gives the latest window that this node knows to have a result. */
  public Groups(Context context, Loop loop, LongSupplier published) {
    this.context = context;
    this.loop = loop;
    this.published = published;
    this.owners = new AtomicReferenceArray<>(context.layout().groups());
    this.events = new AtomicLongArray(context.layout().groups());
    Peers peers = context.peers();
    peers.serve(SealedQuery.class, query -> ask(query.group(), GroupOwner::sealed));
    peers.serve(
        SavedQuery.class,
        query ->
            ask(query.group(), owner -> owner.hasSaved(query.id(), query.label()))
                .thenApply(Saved::new));
    loop.repeat(
        FOLLOWER_IDLE_MS / 4,
        () -> followers.values().removeIf(one -> loop.nowMs() - one.askedMs() > FOLLOWER_IDLE_MS));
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

  /** What those need who wait for {@link #standIn}. Call on the loop. */
  public Demand demandOn(int group) {
    Following following = followers.get(group);
    return following == null ? Demand.NONE : following.follower().demand();
  }

  /** Replays a group that this node may soon run, as far as the mark. Call on the loop. */
  public CompletableFuture<?> catchUp(int group, DurableMark mark) {
    return followerOf(group).catchUp(mark);
  }

  private Follower followerOf(int group) {
    Follower follower = takeFollower(group);
    followers.put(group, new Following(follower, loop.nowMs()));
    return follower;
  }

  private Follower takeFollower(int group) {
    Following following = followers.remove(group);
    return following == null ? new Follower(context, group, published) : following.follower();
  }

  /** Runs the group until the tenure ends. Call on the loop. */
  public void start(int group, Tenure tenure) {
    GroupOwner owner = new GroupOwner(context, group, tenure, takeFollower(group), published);
    owners.set(group, owner);
    tenure.loop().execute(() -> tenure.atEnd(() -> owners.compareAndSet(group, owner, null)));
  }

  public boolean runs(int group) {
    return owners.get(group) != null;
  }

  /** Saves a batch whose events all belong to the group, and says how they were dated. */
  public CompletableFuture<OpenWindows> save(int group, Batch batch) {
    CompletableFuture<OpenWindows> saved = ask(group, owner -> owner.save(batch));
    if (!saved.isCompletedExceptionally()) {
      events.addAndGet(group, batch.size());
    }
    return saved;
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
    return window <= published.getAsLong()
        ? CompletableFuture.failedFuture(Refusal.unavailable("window " + window + " is published"))
        : ask(group, owner -> owner.partOf(window));
  }

  /** The counter tables behind the group's part of a window, if it still has them. */
  public CompletableFuture<List<ShardTable>> tablesOf(int group, long window) {
    return ask(group, owner -> owner.tablesOf(window));
  }

  static Refusal moved(String log) {
    return new Refusal(Refusal.MOVED, null, log + " is changing hands");
  }

  private <T> CompletableFuture<T> ask(
      int group, Function<GroupOwner, CompletableFuture<T>> question) {
    GroupOwner owner = owners.get(group);
    return owner == null
        ? CompletableFuture.failedFuture(moved(Context.groupLog(group)))
        : question.apply(owner);
  }
}
