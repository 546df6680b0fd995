package dev.magpie.server.pipeline.shard;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.server.pipeline.shard.RefusalReports.Refusals;
import dev.magpie.server.pipeline.shard.session.Laggard;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The senders that Magpie has turned away, or may have, and whose watermarks cannot show what a
 * window lacks. Each is taken to be backing off until its current events come again. It has no say
 * in when a window closes. All times are the cluster's. Not thread-safe.
 */
final class Absentees {
  /** OpenTelemetry's collector pauses for up to 45 s. A sender that stays away longer has ended. */
  static final long BACK_OFF_MS = 60_000;

  /** Exporters retry for five minutes. One that is refused for twice that is over its limit. */
  static final long CHRONIC_MS = 600_000;

  /** If so many are refused for that long, the cluster is too small, and they are not to blame. */
  private static final int MANY_CHRONIC = 4;

  /** With more than these, every window is taken to lack events. */
  private static final int MAX_ABSENTEES = 4096;

  /** Sources that share a counter seem larger, which can only mark more windows. */
  private static final int COUNTERS = 1024;

  private static final long STILL_AWAY = Long.MAX_VALUE;

  /** Each of these windows lacks about so many events of this source, which may be unknown. */
  record Lack(String source, long firstWindow, long lastWindow, long events) {
    Lack(String source, long lastWindow, long events) {
      this(source, Long.MIN_VALUE, lastWindow, events);
    }
  }

  private static final class Absentee {
    final String source;
    final long sinceMs;
    final Map<String, Refusals> refusalsByNode = new HashMap<>(2);
    long lastMs;
    long usualEvents;
    // The window in which it came back.
    long backIn = STILL_AWAY;
    boolean afterOutage;

    Absentee(String source, long sinceMs) {
      this.source = source;
      this.sinceMs = sinceMs;
    }

    boolean isChronic() {
      return lastMs - sinceMs >= CHRONIC_MS;
    }
  }

  private final Layout layout;
  private final Map<String, Absentee> bySource = new HashMap<>();
  // Those whose source is unknown.
  private final Map<String, Absentee> byToken = new HashMap<>();
  // The events without watermarks, by their source's hash: since the last seal, and before it.
  private int[] recent = new int[COUNTERS];
  private int[] before = new int[COUNTERS];
  private long overflowMs = Long.MIN_VALUE;

  Absentees(Layout layout) {
    this.layout = layout;
  }

  /** To be called for each batch that the log takes. */
  void noteSaved(BatchHead batch, OpenWindows open) {
    String source = batch.id().source();
    if (batch.label().hasWatermark()) {
      bySource.remove(source);
      return;
    }
    recent[counterOf(source)] += batch.size();
    Absentee absentee = bySource.get(source);
    long current = open.newest() - 1;
    long freshMs = layout.startOf(Math.max(open.oldest(), current - 1));
    if (absentee == null || (batch.size() > 0 && batch.latestMs() < freshMs)) {
      return;
    }
    boolean inTime = batch.size() == 0 || !open.redatesAny(batch, layout);
    if (absentee.refusalsByNode.values().stream()
        .allMatch(one -> inTime && one.onlyThatBatch() && batch.id().equals(one.id()))) {
      bySource.remove(source);
    }
    absentee.backIn = Math.min(absentee.backIn, current);
    absentee.afterOutage = false;
  }

  /** Returns whether this is news, and of a sender that is not always refused. */
  boolean noteRefusals(String node, Refusals refusals) {
    RefusalReports.Sender sender = refusals.sender();
    long atMs = refusals.lastMs();
    Absentee absentee =
        sender.isUnknown()
            ? byToken.computeIfAbsent(sender.token(), token -> new Absentee(sender.source(), atMs))
            : absenteeOf(sender.source(), atMs);
    if (absentee == null || refusals.equals(absentee.refusalsByNode.put(node, refusals))) {
      return false;
    }
    absentee.lastMs = Math.max(absentee.lastMs, atMs);
    absentee.backIn = sender.isUnknown() ? layout.windowOf(absentee.lastMs) : STILL_AWAY;
    return !absentee.isChronic();
  }

  /**
   * Any of these senders may have been turned away just now.
   *
   * @param afterOutage whether all were, so that any one that stays away marks a window
   */
  void suspect(List<Laggard> senders, long nowMs, boolean afterOutage) {
    for (Laggard sender : senders) {
      Absentee absentee = sender.marked() ? null : absenteeOf(sender.source(), nowMs);
      if (absentee != null) {
        absentee.usualEvents = Math.max(absentee.usualEvents, sender.usualEvents());
        if (afterOutage) {
          absentee.afterOutage = true;
          absentee.backIn = STILL_AWAY;
          absentee.lastMs = nowMs;
        }
      }
    }
    keepSuspecting(nowMs);
  }

  /** What may have turned the suspected senders away is still going on. */
  void keepSuspecting(long nowMs) {
    for (Absentee absentee : bySource.values()) {
      if (absentee.refusalsByNode.isEmpty() && !absentee.afterOutage && !absentee.isChronic()) {
        absentee.lastMs = nowMs;
      }
    }
  }

  private @Nullable Absentee absenteeOf(String source, long nowMs) {
    if (bySource.size() >= MAX_ABSENTEES && !bySource.containsKey(source)) {
      overflowMs = nowMs;
      return null;
    }
    return bySource.computeIfAbsent(source, name -> new Absentee(name, nowMs));
  }

  /** Until when windows lack events of unknown number, unless their senders return before. */
  long lacksUnknownUntilMs() {
    return BACK_OFF_MS
        + bySource.values().stream()
            .filter(absentee -> absentee.afterOutage)
            .mapToLong(absentee -> absentee.lastMs)
            .reduce(overflowMs, Math::max);
  }

  /** What the open windows lack. */
  List<Lack> lacks() {
    List<Absentee> all = new ArrayList<>(bySource.values());
    all.addAll(byToken.values());
    boolean manyChronic = all.stream().filter(Absentee::isChronic).count() >= MANY_CHRONIC;
    List<Lack> lacks = new ArrayList<>();
    for (Absentee absentee : all) {
      long refused = absentee.refusalsByNode.values().stream().mapToLong(Refusals::events).sum();
      long usual = usualEventsOf(absentee);
      long missing = Math.max(0, usual - recent[counterOf(absentee.source)]);
      long events = Math.max(refused, missing);
      if (absentee.isChronic() && !manyChronic) {
        // Its excess is not coming. But a window that lacks most of what it used to save says so.
        events = 2 * missing > usual ? missing : 0;
      }
      if (events > 0) {
        lacks.add(new Lack(absentee.source, lastWindowOf(absentee), events));
      }
    }
    return lacks;
  }

  /** To be called when the windows below this one have closed. */
  void noteSeal(long oldestOpen) {
    long sinceMs = layout.startOf(oldestOpen) - BACK_OFF_MS;
    for (Map<String, Absentee> absentees : List.of(bySource, byToken)) {
      absentees.values().removeIf(absentee -> absentee.lastMs < sinceMs);
      for (Absentee absentee : absentees.values()) {
        absentee.usualEvents = usualEventsOf(absentee);
        absentee.refusalsByNode.values().removeIf(refusals -> refusals.lastMs() < sinceMs);
      }
    }
    before = recent;
    recent = new int[COUNTERS];
  }

  private long lastWindowOf(Absentee absentee) {
    return Math.min(absentee.backIn, layout.windowOf(absentee.lastMs + BACK_OFF_MS));
  }

  private long usualEventsOf(Absentee absentee) {
    int counter = counterOf(absentee.source);
    return absentee.source.equals(RefusalReports.UNKNOWN_SOURCE)
        ? 0
        : Math.max(absentee.usualEvents, Math.max(before[counter], recent[counter]));
  }

  private static int counterOf(String source) {
    return Math.floorMod(source.hashCode(), COUNTERS);
  }
}
