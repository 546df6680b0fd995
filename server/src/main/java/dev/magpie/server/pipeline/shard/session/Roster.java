package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** A silent sender is expected for a whole window, and for two of an exporter's pauses. */
  private static final long KEPT_MS = 10_000;

  /** An entry with a usual name and a few holes, and its part of a checkpoint. */
  private static final int BYTES_EACH = 1024;

  /** Random events skip the time for so many once in 160,000. */
  private static final double CHANCE_EVENTS = 12;

  private static final double SHARE_OF_BUDGET = 0.08;

  /** Stands for all the senders for which there is no room. */
  public static final String OTHERS = "";

  private static final class Entry {
    final String source;
    // Empty unless it sends watermarks.
    final String session;
    final Coverage coverage = new Coverage();
    // It is in doubt for the windows that begin before then.
    long doubtedUntilMs;
    // When a try of it may last have failed.
    long failedMs;
    // The first seal of those at which it has been in doubt.
    long doubtedSinceMs = Long.MAX_VALUE;
    // In seals, so that an outage does not use the time up.
    long owingSeals;

    Entry(String source, String session) {
      this.source = source;
      this.session = session;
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

  private static String keyOf(String source, String session) {
    return session.isEmpty() ? source : source + '\0' + session;
  }

  private Entry entryOf(String source, String session) {
    String key = keyOf(source, session);
    return entries.size() < capacity || entries.containsKey(key)
        ? entries.computeIfAbsent(key, unused -> new Entry(source, session))
        : others(session.isEmpty() ? "" : "*");
  }

  private Entry others(String session) {
    return entries.computeIfAbsent(keyOf(OTHERS, session), unused -> new Entry(OTHERS, session));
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
      entryOf(source, "").coverage.add(batch, order, oldestOpen, nowMs, layout);
    }
    if (batch.label().hasWatermark() && !entries.isEmpty()) {
      Entry entry = entries.get(keyOf(source, batch.id().session()));
      if (entry != null) {
        entry.coverage.addWatermark(batch.label().watermarkMs(), nowMs);
      }
    }
  }

  /** Adds those with watermarks, since their sessions will soon cease to be live. */
  public void enter(List<Laggard> laggards) {
    long ofOthers = 0;
    for (Laggard laggard : laggards) {
      Laggard.Watermark watermark = laggard.watermark();
      if (watermark != null) {
        Entry entry = entryOf(laggard.source(), watermark.session());
        boolean pooled = entry.source.equals(OTHERS);
        ofOthers += pooled ? laggard.eventsPerWindow() : 0;
        entry.coverage.assumeAtLeast(pooled ? ofOthers : laggard.eventsPerWindow(), layout);
        entry.coverage.coveredMs = pooled ? 0 : watermark.timeMs();
        entry.coverage.heardMs =
            Math.max(entry.coverage.heardMs, layout.startOf(watermark.heardWindow()));
      }
    }
  }

  /** Adds a source of which only its usual events in a window are known, unless it is here. */
  public void assume(String source, long usualEvents, long heardMs) {
    if (!entries.containsKey(source) && entries.size() < capacity) {
      Coverage coverage = entryOf(source, "").coverage;
      coverage.assumeAtLeast(usualEvents, layout);
      coverage.heardMs = heardMs;
      coverage.coveredMs = heardMs;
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
      if (atMs == 0) {
        continue;
      }
      long silentMs = Math.min(CHRONIC_MS / 2, atMs - entry.coverage.heardMs);
      entry.failedMs = Math.max(entry.failedMs, atMs);
      entry.doubtedUntilMs =
          Math.max(entry.doubtedUntilMs, atMs + Math.max(leastBackOffMs, silentMs));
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
      }
    }
  }

  private boolean isInDoubt(Entry entry, long window) {
    return layout.startOf(window) < entry.doubtedUntilMs;
  }

  public boolean hasHeard(String source, long sinceMs) {
    Entry entry = entries.get(source);
    return entry != null && entry.coverage.heardMs > sinceMs;
  }

  /** Whether a batch of it that is missing would leave a hole in its times. */
  public boolean showsHoles(String source) {
    Entry entry = entries.get(source);
    return entry != null && entry.coverage.isSteady() && !entry.coverage.isShared();
  }

  /** Whether a source without watermarks has kept up with its windows. */
  public boolean wasPunctual(String source) {
    Entry entry = entries.get(source);
    return entry != null && entry.coverage.punctual;
  }

  long steadyEventsIn(long window) {
    return entries.values().stream()
        .filter(entry -> entry.coverage.heardMs >= layout.startOf(window))
        .mapToLong(entry -> entry.coverage.leastCount())
        .sum();
  }

  /** Whether further doubt would add to what this window lacks. */
  public boolean wouldOweMore(long window, long oldestOpen, long nowMs) {
    return entries.values().stream()
        .anyMatch(
            entry ->
                !isInDoubt(entry, window)
                    && entry.coverage.owedTo(window, oldestOpen, nowMs, layout) > 0);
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
          if (isInDoubt(entry, window)) {
            double more = owedBy(entry, window, oldestOpen, nowMs) - shown.getOrDefault(key, 0.0);
            if (more > 0) {
              bySource.merge(entry.source, more, Double::sum);
            }
          }
        });
    return bySource;
  }

  /** A sparse sender that the fault has so far spared may be silent by chance. */
  private double owedBy(Entry entry, long window, long oldestOpen, long nowMs) {
    double owed = entry.coverage.owedTo(window, oldestOpen, nowMs, layout);
    boolean spared = entry.coverage.heardMs > entry.doubtedSinceMs && entry.coverage.postsAtOnce();
    return spared && owed < CHANCE_EVENTS ? 0 : owed;
  }

  /** The windows from {@code oldestOpen} on and below the other have closed. */
  public void noteSeal(long oldestOpen, long below, long nowMs) {
    long endMs = layout.startOf(below);
    long keptFromMs = endMs - Math.max(layout.windowMs(), KEPT_MS);
    for (Entry entry : entries.values()) {
      Coverage coverage = entry.coverage;
      boolean clear = !isInDoubt(entry, oldestOpen);
      boolean owes = !clear && coverage.owedTo(below - 1, oldestOpen, nowMs, layout) > 0;
      entry.doubtedSinceMs = clear ? Long.MAX_VALUE : Math.min(entry.doubtedSinceMs, nowMs);
      entry.owingSeals = owes ? entry.owingSeals + 1 : 0;
      if (entry.session.isEmpty()
          && entry.failedMs < Math.min(endMs, coverage.coveredMs)
          && coverage.hasCaughtUp(below - 1, oldestOpen, layout)) {
        entry.doubtedUntilMs = 0;
      }
      coverage.noteSeal(oldestOpen, below, clear, layout);
      if (!isInDoubt(entry, below - 1) && coverage.heardMs < keptFromMs) {
        coverage.rest(endMs);
      }
    }
    // One that seems to have ended is kept while there is room, since it may only send rarely.
    long endedFromMs = entries.size() > capacity / 2 ? endMs : endMs - CHRONIC_MS;
    entries
        .values()
        .removeIf(
            entry ->
                (entry.coverage.hasEnded() && entry.coverage.heardMs < endedFromMs)
                    || entry.owingSeals * layout.windowMs() > CHRONIC_MS + BACK_OFF_MS
                    || (!entry.session.isEmpty() && entry.coverage.coveredMs >= endMs));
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
              .unsigned(entry.owingSeals));
    }
  }

  void load(ByteSource in) {
    Entry entry = new Entry(in.text(), in.text());
    entry.doubtedUntilMs = in.unsigned();
    entry.failedMs = in.unsigned();
    entry.owingSeals = in.unsigned();
    entry.coverage.load(in);
    entries.put(keyOf(entry.source, entry.session), entry);
  }
}
