package dev.magpie.server.failover.placement;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import dev.magpie.server.Context;
import dev.magpie.server.Steps;
import dev.magpie.server.contracts.cluster.Member;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * How long this node makes batches wait and how late its parts come, compared with other nodes.
 * Belongs to the controller's loop, except where it says.
 *
 * <p>A probe goes the way of a batch: through the threads of the port and of the groups, and over
 * the link to the nearest partner. It meets whatever holds a batch up here, be it a quota, a
 * neighbour, cold code or too many events. It leaves out senders, disks and other nodes' copies,
 * for which any owner would wait as long. journal/decisions/failover/late-owners.md compares the
 * signals.
 */
public final class Lateness {
  @Peers.Named("placement.wait")
  record Ask() implements Peers.Request<Report> {}

  /**
   * @param last its probes between the last two results
   * @param partsMs how long after the end of {@code window} half of its parts were ready; 0 if it
   *     has no groups
   * @param events that it has logged in a second, lately
   * @param takes whether it would take a late owner's log
   */
  record Report(long waitMs, Trial last, long window, long partsMs, long events, boolean takes) {}

  /** The longest probe is usually at the close, where a lack of room shows first. */
  record Trial(long meanMs, long longestMs) {
    static final Trial NONE = new Trial(0, 0);

    boolean isHardlyWorseThan(Trial other, double growth) {
      return growth * meanMs <= other.meanMs + SHORT_MS / 4
          && growth * longestMs <= other.longestMs + 2 * SHORT_MS;
    }
  }

  /**
   * {@code linkMs} is the shorter of the last two round trips, since the partner may have paused.
   */
  private record Heard(Report report, long askedMs, long tripMs, long linkMs) {}

  /** The wait is the mean of so many probes. One begins at each tick, unless the last goes on. */
  private static final int PROBES = 12;

  /** No probe counts for more, so a few stalls are not lateness. Stalls are for the standbys. */
  private static final long MOST_MS = 400;

  /** With such a wait a node has been full for a second and a half. */
  private static final long LATE_MS = 125;

  /** A healthy node that is half full has a longer probe only once or twice at a window's close. */
  private static final long SHORT_MS = 30;

  /** A rise that all nodes share reaches some of them first, by up to this much. */
  private static final long LEAD_MS = 150;

  /** A partner is prompt if its wait is this many times shorter. */
  private static final int MARGIN = 3;

  /**
   * Or if its parts took half as long, and this much less. Parts may be late for their senders'
   * sake, so three or more of this node's probes must also have been slow meanwhile, unless it is
   * short of room. Its batches then also wait where no probe goes, as in its network stack.
   */
  private static final long LATE_PARTS_MS = 400;

  /** News is old after so long. A node that has had no batch or question for so long rests. */
  private static final long FRESH_MS = 1500;

  /** A surge that lasts becomes usual within 20 s. One that is brief is remembered for 6. */
  private static final long RECENT_MS = 5000;

  private static final long USUAL_MS = 30_000;

  private static final long NEVER = Long.MIN_VALUE / 2;

  private final Context context;
  private final Loop loop;
  private final Supplier<CompletableFuture<?>> threadsTurn;
  private final LongSupplier events;
  private final BooleanSupplier isShortOfRoom;
  private final long[] probes = new long[PROBES];
  private final Map<String, Heard> heard = new HashMap<>();
  private final Set<String> asking = new HashSet<>();
  private List<Member> partners = List.of();
  // Those, and the nodes that are likeliest to have room.
  private List<Member> others = List.of();
  private long groups;
  private long probeCount;
  private long quickProbes;
  private long probedMs;
  private boolean probing;
  private long tickedMs;
  // Events a second.
  private double recentRate;
  private double usualRate;
  private long busyMs = NEVER;
  private long longSinceMs = Long.MAX_VALUE;
  private int turn;
  private LongSummaryStatistics sinceResult = new LongSummaryStatistics();
  private Trial last = Trial.NONE;

  // The last window that has ended, the slow probes since then, and the groups that have its part.
  private long closing;
  private long heldMs;
  private final Set<Integer> made = new HashSet<>();
  // Negative until half of them have.
  private long partsMs = -1;
  private boolean heldPartsUp;

  private volatile long askedMs = NEVER;
  private volatile Report report = new Report(0, Trial.NONE, 0, 0, 0, false);

  /**
   * @param threadsTurn completes when each thread that a batch passes has come round
   * @param events counts those that this node's groups have logged since the last call
   * @param isShortOfRoom whether the node asks its senders for fewer batches
   */
  public Lateness(
      Context context,
      Loop loop,
      Supplier<CompletableFuture<?>> threadsTurn,
      LongSupplier events,
      BooleanSupplier isShortOfRoom) {
    this.isShortOfRoom = isShortOfRoom;
    this.context = context;
    this.loop = loop;
    this.threadsTurn = threadsTurn;
    this.events = events;
    this.tickedMs = loop.nowMs();
    context
        .peers()
        .serve(
            Ask.class,
            ask -> {
              askedMs = loop.nowMs();
              return CompletableFuture.completedFuture(report);
            });
  }

  void setPlace(List<Member> newPartners, List<Member> roomiest, long ownGroups) {
    partners = newPartners;
    others = Stream.concat(partners.stream(), roomiest.stream()).distinct().toList();
    groups = ownGroups;
  }

  /**
   * To be called at each of the controller's ticks. A node in good health asks one partner.
   *
   * @param onTrial whether it must measure even without batches
   * @param willing whether only lateness would keep it from taking another's log
   */
  void tick(boolean onTrial, boolean willing) {
    long nowMs = loop.nowMs();
    followWindow();
    heard.values().removeIf(one -> nowMs - one.askedMs - one.tripMs > FRESH_MS);
    long count = events.getAsLong();
    busyMs = onTrial || count > 0 ? nowMs : busyMs;
    recentRate = faded(recentRate, count, RECENT_MS);
    usualRate = faded(usualRate, count, USUAL_MS);
    tickedMs = nowMs;
    // A node that is full too has its good moments.
    long usualMs = Math.max(last.meanMs, (long) sinceResult.getAverage());
    long waitMs = Longs.max(waitMs(), usualMs, probing ? nowMs - probedMs : 0);
    report =
        new Report(
            waitMs,
            last,
            closing,
            groups == 0 ? 0 : partsMs,
            (long) recentRate,
            willing && waitMs < SHORT_MS);
    if (nowMs - Math.max(busyMs, askedMs) > FRESH_MS) {
      restartAt(0);
    } else if (!probing) {
      probe();
    }
    longSinceMs = waitMs() < LATE_MS ? Long.MAX_VALUE : Math.min(longSinceMs, nowMs);
    if (waitMs() >= LATE_MS) {
      others.forEach(this::ask);
    } else if (nowMs - busyMs <= FRESH_MS && !others.isEmpty()) {
      // The partners of a node on trial may be as slow as it is, and without logs it may have none.
      List<Member> inTurn = onTrial || partners.isEmpty() ? others : partners;
      ask(inTurn.get(Math.floorMod(turn++, inTurn.size())));
    }
  }

  private double faded(double rate, long newEvents, double withinMs) {
    return rate * Math.exp((tickedMs - loop.nowMs()) / withinMs) + 1000.0 * newEvents / withinMs;
  }

  private void followWindow() {
    if (context.currentWindow() - 1 != closing) {
      closing = context.currentWindow() - 1;
      heldMs = 0;
      made.clear();
      partsMs = -1;
      heldPartsUp = false;
    }
  }

  /** One of this node's groups has its part of the window. Thread-safe. */
  public void notePart(int group, long window) {
    long afterMs = context.timeMs() - context.layout().endOf(window);
    if (afterMs >= context.layout().windowMs()) {
      // A backlog has hundreds at once, and this loop must go on answering heartbeats.
      return;
    }
    loop.execute(
        () -> {
          followWindow();
          if (window == closing && made.add(group) && partsMs < 0 && 2L * made.size() >= groups) {
            partsMs = Math.max(0, afterMs);
            boolean isToBlame = heldMs >= LATE_PARTS_MS * 3 / 4 || isShortOfRoom.getAsBoolean();
            heldPartsUp = isToBlame && !hasOwnSurge();
          }
        });
  }

  private void probe() {
    probing = true;
    probedMs = loop.nowMs();
    long dueMs = loop.dueMs();
    loop.after(threadsTurn.get(), turned -> noteProbe(loop.nowMs() - dueMs), shutdown -> {});
  }

  private void noteProbe(long threadsMs) {
    probing = false;
    long ms = threadsMs + linkMs();
    probes[(int) (probeCount++ % PROBES)] = Math.min(MOST_MS, ms);
    sinceResult.accept(ms);
    quickProbes = ms < SHORT_MS ? quickProbes + 1 : 0;
    heldMs += ms < SHORT_MS ? 0 : Math.min(ms, LATE_PARTS_MS / 4);
  }

  /** The nearest partner's. But where most links are slow and none is quick, the least is luck. */
  private long linkMs() {
    long[] links = heard.values().stream().mapToLong(Heard::linkMs).sorted().toArray();
    if (links.length == 0) {
      return 0;
    }
    long middleMs = links[links.length / 2];
    return links.length > 2 && links[0] >= SHORT_MS && middleMs >= LATE_MS ? middleMs : links[0];
  }

  private void ask(Member partner) {
    long sentMs = loop.nowMs();
    if (asking.add(partner.id())) {
      loop.after(
          context.peers().ask(partner.peerAddress(), new Ask(), FRESH_MS),
          its -> {
            asking.remove(partner.id());
            Heard before = heard.get(partner.id());
            long tripMs = loop.nowMs() - sentMs;
            long linkMs = before == null ? 0 : Math.min(tripMs, before.tripMs);
            heard.put(partner.id(), new Heard(its, sentMs, tripMs, linkMs));
          },
          silence -> asking.remove(partner.id()));
    }
  }

  /**
   * A probe under way counts already. On a node that falls behind, each takes longer than the last.
   */
  private long waitMs() {
    long underWayMs = probing ? Math.min(MOST_MS, loop.nowMs() - probedMs) : 0;
    long oldestMs = probes[(int) (probeCount % PROBES)];
    return (LongStream.of(probes).sum() + Math.max(0, underWayMs - oldestMs)) / PROBES;
  }

  /** Whether more than one stall has held its probes up lately, counting one that goes on. */
  boolean struggles() {
    int underWay = probing && loop.nowMs() - probedMs >= LATE_MS ? 1 : 0;
    return LongStream.of(probes).filter(ms -> ms >= LATE_MS).count() + underWay >= 2;
  }

  /** What was measured was the work of more logs. But less evidence will do the next time. */
  void noteRelief() {
    restartAt(LATE_MS * 2 / 3);
  }

  private void restartAt(long waitMs) {
    Arrays.fill(probes, waitMs);
    longSinceMs = Long.MAX_VALUE;
    heldMs = 0;
    heldPartsUp = false;
  }

  /**
   * Whether two other nodes are prompt beside it, or the only one. So nodes that are all equally
   * overloaded move nothing.
   */
  boolean isLate(boolean resultIsNew) {
    // The mean outlasts its cause by a second.
    if (quickProbes >= PROBES / 3 && !heldPartsUp) {
      return false;
    }
    // Its other parts may still be on their way, and a move would throw them away.
    if (waitMs() < LATE_MS && !resultIsNew) {
      return false;
    }
    // One late close is less evidence than a wait that lasts, and needs most of its partners.
    int needed = waitMs() < LATE_MS ? 1 + partners.size() / 2 : Math.min(2, others.size());
    return others.stream().filter(this::isPrompt).count() >= needed && !hasOwnSurge();
  }

  /** Another machine would do no better with it, and it may pass. */
  private boolean hasOwnSurge() {
    return recentRate > 2 * usualRate
        && heard.values().stream().allMatch(one -> recentRate > 2 * one.report.events);
  }

  private boolean isPrompt(Member partner) {
    Heard one = heard.get(partner.id());
    if (one == null) {
      return false;
    }
    Report its = one.report;
    boolean waitsLess = one.askedMs - LEAD_MS >= longSinceMs && MARGIN * its.waitMs <= waitMs();
    return waitsLess
        || (heldPartsUp
            && its.window == closing
            && its.partsMs >= 0
            && its.partsMs + Math.max(its.partsMs, LATE_PARTS_MS) <= partsMs);
  }

  /** The nodes that are prompt beside this one, and would take a log of it. */
  List<Member> takers() {
    return others.stream()
        .filter(node -> isPrompt(node) && requireNonNull(heard.get(node.id())).report.takes)
        .toList();
  }

  /** For the log. */
  String explain() {
    return longSinceMs == Long.MAX_VALUE
        ? "Its parts came %d ms after the window's end".formatted(partsMs)
        : "Its batches wait %d ms or more".formatted(waitMs());
  }

  /**
   * To be called after a result. It tells whether the node has shown room since the last: its
   * probes would be hardly slower than those of half of those asked, with so many times its work.
   * For more work that must hold twice in a row, since a node that is nearly full has good windows.
   */
  boolean endTrial(double growth) {
    if (probing) {
      sinceResult.accept(loop.nowMs() - probedMs);
    }
    Trial before = last;
    last = new Trial((long) sinceResult.getAverage(), Math.max(0, sinceResult.getMax()));
    sinceResult = new LongSummaryStatistics();
    Steps.note(context, "probed", last);
    long alike =
        heard.values().stream()
            .filter(one -> last.isHardlyWorseThan(one.report.last, growth))
            .filter(one -> growth == 1 || before.isHardlyWorseThan(one.report.last, growth))
            .count();
    return 2 * alike >= heard.size();
  }
}
