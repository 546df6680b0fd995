package dev.magpie.server.sim;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Version;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.SpanAttributes;
import dev.magpie.server.contracts.cluster.Availability;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.cluster.Role;
import dev.magpie.server.contracts.cluster.SharedSettings;
import dev.magpie.server.contracts.runtime.HeapShares;
import dev.magpie.server.node.Core;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A machine, and what is wrong with it. Its id is also its address. */
final class Host {
  /** A clock that is well is wrong by up to this, and so is the time of a cluster of such. */
  static final long MAX_SKEW_MS = 50;

  final int index;
  final String id;
  Member member;
  // What its own file says, if it was given one.
  @Nullable Plan told;
  private SpanAttributes spanAttributes = SpanAttributes.DEFAULT;
  final Spell paused;
  final Spell slowCpu;
  final Spell cold;

  /** The threads that run its groups stand still, while it goes on answering. */
  final Spell groupsHang;

  /** Requests that come now stay in its sockets until this ends, while its threads are prompt. */
  final Spell socketsFull;

  final Spell slowLogs;
  final Spell noLogs;
  final Spell noDirectory;
  final Spell wrongClock;

  /** It hears this much later than others of changes to the view, its own claims included. */
  long newsLagMs;

  /** It cannot read the definitions of views, while the rest of the voters answers. */
  boolean lacksDefinitions;

  /** Its last look at its processors, which covers 100 ms, has found them full. */
  boolean contended;

  /** As a real node with the memory for a high load does. It counts from the next start. */
  boolean needsWarmUp;

  /** As when it can open no new connection, while its old ones still answer. */
  boolean takeoversFail;

  /** The same, but without an error. */
  boolean takeoversHang;

  /** The logs whose takeovers hang in any case. */
  Predicate<String> cannotOpen = log -> false;

  /** How much longer each takes, as when the voters are slow. */
  long takeoverDelayMs;

  /** Of its next life. */
  HeapShares heap = new HeapShares(2L << 30);

  /** A scenario of an upgrade begins with an older one, and raises it. */
  int format = Version.RELEASE.newestFormat();

  /** Which of its requests to other nodes are lost. */
  Predicate<Object> dropsRequests = request -> false;

  /** The metadata say that another process has started with its id. */
  boolean replaced;

  /** Its folds never end, while all else works. */
  boolean computeHangs;

  // The share of its processors that it reports in use for each of its logs.
  double busyPerLog;
  // They are full at this very moment, whatever the longer measure shows.
  boolean justFull;
  // The processor time that each thread of its groups reports to have used.
  long groupsWorkedMs;
  // If positive, the threads of its groups get so little processor that they log only this much.
  long groupBytesPerMs;
  // If positive, reading so many bytes of requests takes those threads' processor for a ms.
  private long readBytesPerMs;
  // If positive, its network lets only so much of stamped batches through.
  long socketBytesPerMs;
  long receivedBytes;
  int listsAppended;
  long cpuDelayMs;
  long logDelayMs;
  // Its writers get no more than one entry through in this time.
  long entryMs;
  long clockErrorMs;
  long commonErrorMs;
  // The cluster's time, as its disk has it.
  @Nullable Long rememberedMs;
  @Nullable Life life;

  /** By log. */
  final Multiset<String> entriesRead = HashMultiset.create();

  private long msPerEntryRead;
  private long msPerFold;
  private long busyUntilMs;
  private long workMs;
  private long spinsUntilMs;
  private final Scheduler scheduler;
  private final long skewMs;

  Host(Scheduler scheduler, int index, int machine, Set<Role> roles) {
    this.scheduler = scheduler;
    this.index = index;
    this.id = "n" + index;

    this.member = new Member(id, "machine-" + machine, null, roles, id, id, id, Availability.READY);
    // One that only stores never looks at its clock.
    this.skewMs = roles.contains(Role.INGEST) ? scheduler.between(-MAX_SKEW_MS, MAX_SKEW_MS) : 0;
    paused = new Spell(scheduler);
    slowCpu = new Spell(scheduler);
    cold = new Spell(scheduler);
    groupsHang = new Spell(scheduler);
    socketsFull = new Spell(scheduler);
    slowLogs = new Spell(scheduler);
    noLogs = new Spell(scheduler);
    noDirectory = new Spell(scheduler);
    wrongClock = new Spell(scheduler);
  }

  /** Edits its file, which it reads at its next start. */
  void tell(Plan plan, SpanAttributes keys) {
    spanAttributes = keys;
    tell(plan);
  }

  /** Gives it a file of its own, which it reads at its next start. */
  void tell(Plan plan) {
    told = plan;
    ClusterSettings its = plan.settings();
    SharedSettings shared =
        new SharedSettings(
            its.graceMs(),
            its.partialAfterMs(),
            its.maxWaitMs(),
            its.retentionMs(),
            plan.resultsRetentionMs(),
            1024,
            spanAttributes.keys(),
            NodeConfig.DEFAULT_SPAN_GRACE_MS,
            3);
    member =
        new Member(
            id,
            member.machine(),
            null,
            member.roles(),
            id,
            id,
            id,
            Availability.READY,
            false,
            shared,
            null);
  }

  long wallMs() {
    return scheduler.timeOfDayMs()
        + skewMs
        + commonErrorMs
        + (wrongClock.isOn() ? clockErrorMs : 0);
  }

  /** From now on replays and folds queue for one processor, and hold other tasks up a little. */
  void workTakes(long msPerEntryRead, long msPerFold) {
    this.msPerEntryRead = msPerEntryRead;
    this.msPerFold = msPerFold;
  }

  /** From now on reading a request and logging it each take one processor, at this speed. */
  void hasCapacity(long bytesPerMs) {
    readBytesPerMs = bytesPerMs;
    groupBytesPerMs = bytesPerMs;
  }

  /** It runs for only so much of each 100 ms, as under a CPU quota. */
  void throttle(long percent, long ms) {
    if (ms > 0) {
      paused.lastFor(Math.min(ms, 100 - percent));
      scheduler.after(100, () -> throttle(percent, ms - 100));
    }
  }

  /** Reading costs the same whether or not the request is then saved. */
  void receive(int bytes) {
    long before = receivedBytes;
    receivedBytes += bytes;
    if (readBytesPerMs > 0) {
      long ms = receivedBytes / readBytesPerMs - before / readBytesPerMs;
      groupsHang.lastFor(Math.max(0, groupsHang.leftMs()) + ms);
    }
  }

  /** How long until so many bytes have come through its sockets. */
  long passSockets(int bytes) {
    if (socketBytesPerMs > 0) {
      socketsFull.lastFor(Math.max(0, socketsFull.leftMs()) + bytes / socketBytesPerMs);
    }
    return Math.max(0, socketsFull.leftMs());
  }

  /** How long until these entries are worked off. */
  long replay(String log, int entries) {
    entriesRead.add(log, entries);
    return work(entries * msPerEntryRead);
  }

  long fold() {
    return Math.max(work(msPerFold), spinsUntilMs - scheduler.nowMs());
  }

  /** Its compute threads use a processor for this long, and end no task meanwhile. */
  void spin(long ms) {
    spinsUntilMs = scheduler.nowMs() + work(ms);
  }

  private long work(long ms) {
    if (ms == 0) {
      return 0;
    }
    workMs += ms;
    busyUntilMs = Math.max(busyUntilMs, scheduler.nowMs()) + ms;
    return busyUntilMs - scheduler.nowMs();
  }

  /** Whether replays or folds have held its other tasks up within that time. */
  boolean wasBusyWithin(long ms) {
    return busyUntilMs > 0 && scheduler.nowMs() < busyUntilMs + ms;
  }

  /** How much of its replays and folds is done. */
  long computedMs() {
    return workMs - Math.max(0, busyUntilMs - scheduler.nowMs());
  }

  /** How long a task waits for a processor. */
  long taskDelayMs() {
    if (slowCpu.isOn()) {
      return scheduler.between(0, cpuDelayMs);
    }
    if (busyUntilMs > scheduler.nowMs()) {
      return scheduler.between(0, 2);
    }
    return scheduler.chance(0.02) ? scheduler.between(1, 10) : 0;
  }

  @Nullable Core core() {
    return life == null ? null : life.core;
  }

  void crash() {
    life = null;
    busyUntilMs = 0;
  }

  @Override
  public String toString() {
    return id;
  }
}
