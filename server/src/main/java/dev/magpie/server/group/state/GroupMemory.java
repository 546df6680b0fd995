package dev.magpie.server.group.state;

import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.ClusterView;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.failover.takeover.OwnerTerm;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntSupplier;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The one account of the heap that a node's groups take. Whatever holds a group's state holds a
 * {@link Lease} for it: an owner, a standby that replays early, and a window that is made again
 * from the log. Thread-safe.
 *
 * <p>An owner admits events only within its {@link #allowance}, and there is room for that many
 * allowances that the node can add a neighbour's groups to its own. A replay takes no more than the
 * admission was charged, so such a takeover never waits. Any other may: the log may come from a
 * larger node, or too many nodes may be gone. It then goes ahead of all admissions, and gets the
 * memory that the seals of this node's other groups set free.
 *
 * <p>A standby borrows whatever is unused, since owners seldom need half of their allowances, and a
 * node that has gained groups has nothing else. It loses its state when an owner needs the room.
 */
public final class GroupMemory {
  /** A replay would take more than can be had now. */
  public static final class Shortage extends RuntimeException {
    Shortage() {
      super("there is no memory for the replay", null, false, false);
    }
  }

  /** Leases change in steps of this size, so that few batches need the lock. */
  private static final long STEP_BYTES = 32 << 10;

  /** The entries that a replay is working on, and the next ones, as they are in the log. */
  private static final long READ_BYTES = 8 << 20;

  private static final long POLL_MS = 25;

  private final long capacity;
  private final long readBytes;
  private final LongSupplier clock;
  private final long patienceMs;
  private final List<Lease> leases = new ArrayList<>();
  // Those that were short of memory and have not finished since, oldest first.
  private final List<Lease> queue = new ArrayList<>();
  private long used;
  private LongConsumer watcher = bytes -> {};
  private volatile int plannedGroups = 1;
  private volatile int ownedGroups;

  /**
   * {@code patienceMs} is how long a replay may hold up admissions. It must see the open windows
   * sealed. If that has not helped nothing will, and the other groups should go on.
   */
  public GroupMemory(long capacity, LongSupplier clock, long patienceMs) {
    this.capacity = capacity;
    this.readBytes = Math.min(READ_BYTES, capacity / 6);
    this.clock = clock;
    this.patienceMs = patienceMs;
  }

  /** It is told of each change in what is used, under this account's lock. */
  public synchronized void watch(LongConsumer usedBytes) {
    watcher = usedBytes;
  }

  /** Makes room for two nodes' even shares of the groups. */
  public void planFor(int groups, int nodes) {
    plannedGroups = plannedGroups(groups, nodes);
  }

  /**
   * What one group's sessions may take. Where a source's row spans several groups, each of them has
   * that many times the sessions. But sessions last for an hour, so they get at most two fifths of
   * a group's share, and can never keep events out.
   */
  static long sessionBudget(HeapShares heap, Layout layout, IntSupplier nodes) {
    long wanted = heap.sessionsOfGroup() * Math.max(1, layout.groups() / layout.spread());
    long ofAllGroups = heap.groups() * 2 / 5;
    return wanted * layout.groups() <= ofAllGroups
        ? wanted
        : Math.min(wanted, ofAllGroups / plannedGroups(layout.groups(), nodes.getAsInt()));
  }

  /** Nodes that are down still count, or each failure would shrink the allowances. */
  public static int shardNodes(Context context) {
    ClusterView view = context.directory().view();
    return (int)
        view.members().values().stream()
            .filter(node -> node.has(Role.SHARD) && !view.guidance().isDraining(node.id()))
            .count();
  }

  private static int plannedGroups(int groups, int nodes) {
    int others = Math.max(1, nodes);
    return Math.min(groups, Math.max(2, (2 * groups + others - 1) / others));
  }

  /** What one group may take. */
  public long allowance() {
    return allowanceAmong(Math.max(plannedGroups, ownedGroups));
  }

  /**
   * The largest charge that is sure to fit an idle group, beside its sessions and its backlog. It
   * does not shrink while extra groups are here, since waiting helps then.
   */
  public long batchLimit() {
    return allowanceAmong(plannedGroups) / 2;
  }

  private long allowanceAmong(int groups) {
    return (capacity - readBytes) / groups - STEP_BYTES;
  }

  /** What a replay needs beside the group's state, for as long as it reads. */
  long readBytes() {
    return readBytes;
  }

  public synchronized long usedBytes() {
    return used;
  }

  /** It starts empty. */
  Lease newLease() {
    return newLease(null);
  }

  /** Until it is needed for a term, others may take its room. {@code recall} is then run. */
  synchronized Lease newLease(@Nullable Runnable recall) {
    Lease lease = new Lease();
    lease.recall = recall;
    leases.add(lease);
    return lease;
  }

  /** One holder's part of the account. */
  public final class Lease {
    private volatile long held;
    // Present while it only borrows.
    private @Nullable Runnable recall;
    private boolean owner;
    private volatile boolean closed;
    // What the last replay that ran short asked for.
    private long wanted;
    private long shortMs;
    private long queuedMs;

    /** Says that it is now for a group that this node owns. */
    public void becomeOwner() {
      synchronized (GroupMemory.this) {
        owner = true;
        recall = null;
        ownedGroups++;
      }
    }

    /** Changes what is held, unless that is an increase for which nothing is free. */
    boolean tryResize(long bytes) {
      return tryResize(bytes, false);
    }

    /** Only an amount that has been {@code measured} is worth a standby's state. */
    boolean tryResize(long bytes, boolean measured) {
      long size = roundUp(bytes);
      if (size == held) {
        return true;
      }
      List<Runnable> recalls = new ArrayList<>();
      synchronized (GroupMemory.this) {
        if (size > held && (!fits(size) || (!measured && used - held + size > capacity))) {
          return false;
        }
        for (Lease other : leases) {
          if (size > held && used - held + size > capacity && other.borrowed() > 0) {
            other.resize(0);
            recalls.add(other.recall);
          }
        }
        resize(size);
      }
      recalls.forEach(Runnable::run);
      return true;
    }

    /** What it holds, and what nobody does. */
    long roomBytes() {
      synchronized (GroupMemory.this) {
        return capacity - used + held;
      }
    }

    /** For a replay, which must be thrown away if this fails. */
    void resizeOrFail(long bytes) {
      if (!tryResize(bytes, true)) {
        synchronized (GroupMemory.this) {
          wanted = bytes;
          shortMs = clock.getAsLong();
        }
        throw new Shortage();
      }
    }

    /** Records what is held in any case. */
    void resize(long bytes) {
      synchronized (GroupMemory.this) {
        long size = closed ? 0 : roundUp(bytes);
        used += size - held;
        held = size;
        watcher.accept(used);
      }
    }

    /**
     * False if another replay would only run short where the last one did. In time it may need
     * less, since it leaves out the windows that are published.
     */
    boolean isWorthTrying() {
      synchronized (GroupMemory.this) {
        return wanted <= held || fits(roundUp(wanted)) || clock.getAsLong() - shortMs > patienceMs;
      }
    }

    /**
     * Runs a replay that the term needs, again after each {@link Shortage}. Meanwhile the term says
     * why it waits, and a standby with more room may take the log.
     */
    <T> CompletableFuture<T> insist(OwnerTerm term, Supplier<CompletableFuture<T>> replay) {
      synchronized (GroupMemory.this) {
        recall = null;
      }
      return replay
          .get()
          .exceptionallyCompose(
              failure -> {
                if (!(Loop.cause(failure) instanceof Shortage)) {
                  return CompletableFuture.failedFuture(failure);
                }
                CompletableFuture<Void> room = new CompletableFuture<>();
                enqueue();
                await(term, room);
                return room.thenCompose(found -> insist(term, replay));
              })
          .whenComplete((done, failure) -> dequeue());
    }

    private void await(OwnerTerm term, CompletableFuture<Void> room) {
      if (closed || term.hasEnded()) {
        term.setHindrance(null);
        room.completeExceptionally(Refusal.unavailable("the replay is no longer needed"));
        return;
      }
      term.setHindrance(whyWaiting());
      term.loop()
          .schedule(
              POLL_MS,
              () -> {
                if (!term.hasEnded() && isWorthTrying()) {
                  term.setHindrance(null);
                  room.complete(null);
                } else {
                  await(term, room);
                }
              });
    }

    private String whyWaiting() {
      synchronized (GroupMemory.this) {
        return "waiting for memory: its replay needs at least %d MB, and %d of %d MB are free"
            .formatted((wanted >> 20) + 1, Math.max(0, capacity - used) >> 20, capacity >> 20);
      }
    }

    private void enqueue() {
      synchronized (GroupMemory.this) {
        resize(0);
        if (!closed && !queue.contains(this)) {
          queuedMs = clock.getAsLong();
          queue.add(this);
        }
      }
    }

    private void dequeue() {
      synchronized (GroupMemory.this) {
        queue.remove(this);
      }
    }

    public void close() {
      synchronized (GroupMemory.this) {
        resize(0);
        if (owner && !closed) {
          ownedGroups--;
        }
        closed = true;
        leases.remove(this);
        queue.remove(this);
      }
    }

    private boolean fits(long size) {
      long lentBytes = recall == null ? leases.stream().mapToLong(Lease::borrowed).sum() : 0;
      return !closed && hasTurn() && used - lentBytes - held + size <= capacity;
    }

    private long borrowed() {
      return recall == null ? 0 : held;
    }

    private boolean hasTurn() {
      for (Lease waiting : queue) {
        if (waiting.wanted <= capacity && clock.getAsLong() - waiting.queuedMs < patienceMs) {
          return waiting.equals(this);
        }
      }
      return true;
    }
  }

  private static long roundUp(long bytes) {
    return (bytes + STEP_BYTES - 1) & -STEP_BYTES;
  }
}
