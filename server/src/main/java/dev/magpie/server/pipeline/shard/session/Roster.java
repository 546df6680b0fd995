package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * The senders of a group whose silence says nothing by itself: the sources without watermarks, and
 * the sessions that a window has closed without. While one is in doubt, it is kept, and owes what
 * it has not covered. It has no say in when a window closes. All times are the cluster's. Not
 * thread-safe.
 */
public final class Roster {
  /** The first whose checkpoints hold the roster. */
  public static final int FORMAT = 10;

  /** OpenTelemetry's collector pauses for up to 45 s. */
  public static final long BACK_OFF_MS = 60_000;

  /** Exporters retry for five minutes. What goes on for twice that is no passing fault. */
  public static final long CHRONIC_MS = 600_000;

  /** An entry with a usual name and a few holes, and its part of a checkpoint. */
  private static final int BYTES_EACH = 1024;

  private static final double SHARE_OF_BUDGET = 0.08;

  /** Stands for all the senders for which there is no room, and those without a name. */
  public static final String OTHERS = "";

  private static final class Entry {
    final String source;
    // Empty unless it sends watermarks.
    final String session;
    final Coverage coverage;
    // It is in doubt for the windows that begin before then.
    long doubtedUntilMs;
    // When a try of it may last have failed.
    long failedMs;
    // When the latest fault that may have met it was new.
    long faultMs;
    // No try of it can have failed before its first events.
    long beganMs;
    // It has ended, unless it has been heard since then.
    long endedMs;
    // In seals, so that an outage does not use the time up.
    long owingSeals;

    Entry(String source, String session, Layout layout) {
      this.coverage = new Coverage(layout, !session.isEmpty(), source.equals(OTHERS));
      this.source = source;
      this.session = session;
    }

    boolean hasEnded() {
      return coverage.heardMs < endedMs;
    }

    double owedTo(long window, long oldestOpen, long faultMs, long nowMs) {
      return hasEnded() ? 0 : coverage.owedTo(window, oldestOpen, faultMs, nowMs);
    }
  }

  private final Layout layout;
  private final Map<String, Entry> entries = new HashMap<>();
  private long capacity;

  Roster(Layout layout) {
    this.layout = layout;
  }

  void setBudget(long bytes) {
    capacity = (long) (SHARE_OF_BUDGET * bytes / BYTES_EACH);
  }

  public long heapBytes() {
    return (long) BYTES_EACH * entries.size();
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  boolean hasRoom() {
    return entries.size() < capacity;
  }

  private static String keyOf(String source, String session) {
    return session.isEmpty() ? source : source + '\0' + session;
  }

  /** Spans without a source are dealt to shared ones at random, so only their sum has habits. */
  public static String senderOf(String source) {
    return Fingerprint.isSharedSource(source) ? OTHERS : source;
  }

  private Entry entryOf(String source, String session) {
    String key = keyOf(source, session);
    return entries.size() < capacity || entries.containsKey(key)
        ? entries.computeIfAbsent(key, unused -> new Entry(source, session, layout))
        : others(session.isEmpty() ? "" : "*");
  }

  private Entry others(String session) {
    return entries.computeIfAbsent(
        keyOf(OTHERS, session), unused -> new Entry(OTHERS, session, layout));
  }

  /**
   * @param marked whether the {@link Progress} of its session follows its watermarks
   */
  void noteSaved(
      BatchHead batch, boolean marked, Coverage.Order order, long oldestOpen, long nowMs) {
    String source = batch.id().source();
    if (!marked
        && (batch.size() > 0
            || (!Fingerprint.namesSpans(batch.id()) && entries.containsKey(source)))) {
      Entry entry = entryOf(senderOf(source), "");
      if (batch.size() > 0 && (entry.coverage.heardMs == 0 || batch.earliestMs() < entry.beganMs)) {
        entry.beganMs = Math.min(batch.earliestMs(), nowMs);
      }
      entry.coverage.add(batch, order, oldestOpen, nowMs);
    }
    if ((marked || batch.label().hasWatermark()) && !entries.isEmpty()) {
      Entry entry = entries.get(keyOf(source, batch.id().session()));
      if (entry != null) {
        entry.coverage.add(batch, order, oldestOpen, nowMs);
      }
      // What it sent before its first watermark was no other sender's.
      Entry before = entries.get(source);
      if (marked
          && before != null
          && before.coverage.wasLastFedBy(batch)
          && !(before.coverage.isShared() && isInDoubt(before, oldestOpen))) {
        entries.remove(source);
      }
    }
  }

  /** Adds those with watermarks, which may cease to be live, or come back without their events. */
  public void enter(List<Laggard> laggards, long oldestOpen) {
    long ofOthers = 0;
    for (Laggard laggard : laggards) {
      Laggard.Watermark watermark = laggard.watermark();
      if (watermark != null) {
        Entry entry = entryOf(laggard.source(), watermark.session());
        boolean pooled = entry.source.equals(OTHERS);
        ofOthers += pooled ? laggard.eventsPerWindow() : 0;
        entry.coverage.habits.assume(
            pooled ? 0 : watermark.leastEvents(),
            pooled ? ofOthers : Math.max(watermark.mostEvents(), laggard.eventsPerWindow()));
        entry.coverage.assume(
            layout.startOf(watermark.heardWindow()), pooled ? 0 : watermark.timeMs(), oldestOpen);
      }
    }
  }

  /** Adds a source of which only its usual events in a window are known, unless it is here. */
  public void assume(String source, long usualEvents, long heardMs) {
    if (!entries.containsKey(senderOf(source)) && entries.size() < capacity) {
      Coverage coverage = entryOf(senderOf(source), "").coverage;
      coverage.habits.assume(0, usualEvents);
      coverage.assume(heardMs, heardMs, layout.windowOf(heardMs));
    }
  }

  /**
   * A sender is in doubt until it has caught up, or must have ended its back-off. That at most
   * doubles its silence so far.
   *
   * @param failedMs when a try of each source may last have failed, or 0
   */
  public void doubtAfter(ToLongFunction<String> failedMs, long leastBackOffMs) {
    for (Entry entry : entries.values()) {
      long atMs = failedMs.applyAsLong(entry.source);
      if (atMs <= Math.max(0, entry.beganMs)) {
        continue;
      }
      long silentMs = Math.min(CHRONIC_MS / 2, atMs - entry.coverage.heardMs);
      entry.faultMs = atMs < entry.doubtedUntilMs ? entry.faultMs : atMs;
      entry.failedMs = Math.max(entry.failedMs, atMs);
      entry.doubtedUntilMs =
          Math.max(entry.doubtedUntilMs, atMs + Math.max(leastBackOffMs, silentMs));
    }
  }

  /** These sources have been seen trying, so they have not ended. */
  public void noteTries(Set<String> sources) {
    for (Entry entry : entries.values()) {
      entry.endedMs = sources.contains(entry.source) ? 0 : entry.endedMs;
    }
  }

  /** A further fault may have met even those that had got round an earlier one. */
  public void noteFault(ToLongFunction<String> faultMs) {
    for (Entry entry : entries.values()) {
      entry.faultMs = Math.max(entry.faultMs, faultMs.applyAsLong(entry.source));
    }
  }

  /**
   * For a wait too short to make anyone back off.
   *
   * @param steadyOnly if the sign is so common that it must not mark the end of every short job
   */
  public void doubtUntil(long untilMs, boolean steadyOnly) {
    for (Entry entry : entries.values()) {
      if (!steadyOnly || entry.coverage.isSteady()) {
        entry.doubtedUntilMs = Math.max(entry.doubtedUntilMs, untilMs);
        entry.faultMs = Math.max(entry.faultMs, untilMs);
      }
    }
  }

  private boolean isInDoubt(Entry entry, long window) {
    return layout.startOf(window) < entry.doubtedUntilMs;
  }

  public boolean hasHeard(String source, long sinceMs) {
    Entry entry = entries.get(senderOf(source));
    return entry != null && entry.coverage.heardMs > sinceMs;
  }

  /** Whether a batch of it that is missing would leave a hole in its times. */
  public boolean showsHoles(String source) {
    Entry entry = entries.get(source);
    return entry != null && entry.coverage.isSteady() && !entry.coverage.isShared();
  }

  /** Whether a source without watermarks has kept up with its windows. */
  public boolean wasPunctual(String source) {
    Entry entry = entries.get(senderOf(source));
    return entry != null && entry.coverage.punctual;
  }

  /** Whether a source without watermarks has sent events of a later time. */
  public boolean hasPassed(String source, long eventMs) {
    Entry entry = entries.get(senderOf(source));
    return entry != null && entry.coverage.coveredMs > eventMs;
  }

  /** Whether further doubt would add to what this window lacks. */
  public boolean wouldOweMore(long window, long oldestOpen, long nowMs) {
    return entries.values().stream()
        .anyMatch(
            entry ->
                entry.owedTo(window, oldestOpen, nowMs, nowMs)
                    > owedBy(entry, window, oldestOpen, nowMs));
  }

  private double owedBy(Entry entry, long window, long oldestOpen, long nowMs) {
    return isInDoubt(entry, window) ? entry.owedTo(window, oldestOpen, entry.faultMs, nowMs) : 0;
  }

  /** About how many events an open window lacks, by source. */
  public Map<String, Double> owedTo(
      long window, List<Laggard> laggards, long oldestOpen, long nowMs) {
    Map<String, Double> bySource = new HashMap<>();
    Map<String, Double> shown = new HashMap<>();
    for (Laggard laggard : laggards) {
      double owed = laggard.owedTo(window, layout);
      if (owed > 0 && laggard.watermark() != null) {
        shown.put(keyOf(laggard.source(), laggard.watermark().session()), owed);
        bySource.merge(laggard.source(), owed, Double::sum);
      }
    }
    entries.forEach(
        (key, entry) -> {
          double more = owedBy(entry, window, oldestOpen, nowMs) - shown.getOrDefault(key, 0.0);
          if (more > 0) {
            bySource.merge(entry.source, more, Double::sum);
          }
        });
    return bySource;
  }

  /** The windows from {@code oldestOpen} on and below the other have closed. */
  public void noteSeal(long oldestOpen, long below, long nowMs) {
    long endMs = layout.startOf(below);
    for (Entry entry : entries.values()) {
      Coverage coverage = entry.coverage;
      boolean clear = !isInDoubt(entry, oldestOpen);
      boolean owes = !clear && entry.owedTo(below - 1, oldestOpen, entry.faultMs, nowMs) > 0;
      entry.owingSeals = owes ? entry.owingSeals + 1 : 0;
      if (entry.session.isEmpty()
          && entry.failedMs < Math.min(endMs, coverage.coveredMs)
          && coverage.hasCaughtUp(below - 1, oldestOpen, entry.faultMs)) {
        entry.doubtedUntilMs = 0;
      } else if (owes && coverage.hasBacklog()) {
        entry.doubtedUntilMs = Math.max(entry.doubtedUntilMs, coverage.heardMs + Habits.ROUND_MS);
      }
      coverage.noteSeal(oldestOpen, below, clear);
      long keptMs = Math.max(layout.windowMs(), coverage.habits.expectedForMs());
      if (!isInDoubt(entry, below - 1) && coverage.heardMs < endMs - keptMs) {
        entry.endedMs = coverage.heardMs + 1;
      }
    }
    // One that seems to have ended is kept while there is room, since it may only send rarely.
    long endedFromMs = entries.size() > capacity / 2 ? endMs : endMs - CHRONIC_MS;
    entries
        .values()
        .removeIf(
            entry ->
                (entry.hasEnded() && entry.coverage.heardMs < endedFromMs)
                    || entry.owingSeals * layout.windowMs() > CHRONIC_MS + BACK_OFF_MS
                    || isThrough(entry, below - 1));
  }

  /** Whether a session's watermarks speak for it again. */
  private boolean isThrough(Entry entry, long window) {
    return !entry.session.isEmpty()
        && entry.coverage.coveredMs >= layout.endOf(window)
        && !entry.coverage.wasHeldUpIn(isInDoubt(entry, window) ? window : window + 1);
  }

  void writeTo(Checkpoint checkpoint) {
    for (Entry entry : entries.values()) {
      entry.coverage.writeTo(
          checkpoint
              .begin(Checkpoint.Item.ROSTER)
              .text(entry.source)
              .text(entry.session)
              .unsigned(entry.doubtedUntilMs)
              .unsigned(entry.failedMs)
              .unsigned(entry.faultMs)
              .unsigned(entry.endedMs)
              .unsigned(entry.owingSeals));
    }
  }

  void load(ByteSource in) {
    Entry entry = new Entry(in.text(), in.text(), layout);
    entry.doubtedUntilMs = in.unsigned();
    entry.failedMs = in.unsigned();
    entry.faultMs = in.unsigned();
    entry.endedMs = in.unsigned();
    entry.owingSeals = in.unsigned();
    entry.coverage.load(in);
    entries.put(keyOf(entry.source, entry.session), entry);
  }
}
