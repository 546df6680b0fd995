package dev.magpie.server.group.senders;

import static java.util.Objects.requireNonNull;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.server.group.entry.Checkpoint;
import dev.magpie.server.group.retry.Sessions;
import java.util.HashMap;
import java.util.Map;

/**
 * The senders of a group for which no watermark vouches. A sender without watermarks is unaffirmed
 * for a minute after each fault, since it may be backing off, and otherwise for as many events as
 * it has just brought too late. A session that a window has closed without is unaffirmed until its
 * watermark is back, or it has been silent for a minute without faults. All times are the
 * cluster's. Not thread-safe.
 */
public final class SenderRoster {
  /** OpenTelemetry's collector pauses for up to 45 s. */
  public static final long BACK_OFF_MS = 60_000;

  /** Exporters retry for five minutes. What goes on for twice that is no passing fault. */
  public static final long CHRONIC_MS = 600_000;

  /** Stands for all the senders for which there is no room, and those without a name. */
  public static final String OTHERS = "";

  private static final Sessions.Key OTHERS_WITH_WATERMARKS = new Sessions.Key(OTHERS, "*");

  /** A sender that repeats a batch this soon after a new one is not waiting for the answer. */
  private static final long FLOWING_MS = 1000;

  /** An entry with usual names, and its part of a checkpoint. */
  private static final int BYTES_EACH = 512;

  private static final double SHARE_OF_BUDGET = 0.08;

  private final Layout layout;
  private final Map<Sessions.Key, RosterEntry> entries = new HashMap<>();
  // When sources were last refused, until their senders have been told.
  private final Map<String, Long> refusedMs = new HashMap<>();
  private long capacity;
  // The last fault, and when a client last left a node without having sent a batch.
  private long faultMs;
  private long failedGreetingMs;

  SenderRoster(Layout layout) {
    this.layout = layout;
  }

  /** The count of a sender's largest window fades by an eighth with each smaller one. */
  static long faded(long most, long count) {
    return Math.max(count, most * 7 / 8);
  }

  public void setBudget(long bytes) {
    capacity = (long) (SHARE_OF_BUDGET * bytes / BYTES_EACH);
  }

  public long heapBytes() {
    return (long) BYTES_EACH * entries.size();
  }

  public boolean isEmpty() {
    return entries.isEmpty();
  }

  /** An exporter's. Spans without a source are dealt to shared ones at random. */
  static Sessions.Key keyOf(String source) {
    return new Sessions.Key(Fingerprint.isSharedSource(source) ? OTHERS : source, "");
  }

  static Sessions.Key keyOf(BatchId id) {
    return Fingerprint.namesSpans(id) ? keyOf(id.source()) : new Sessions.Key(id);
  }

  /** Of a sender without watermarks. They leave a quarter of the room to sessions with some. */
  private RosterEntry entryOf(Sessions.Key key) {
    boolean fits = entries.size() < capacity * 3 / 4 || entries.containsKey(key);
    return entries.computeIfAbsent(fits ? key : keyOf(OTHERS), unused -> new RosterEntry());
  }

  /**
   * @param marked whether the {@link SenderProgress} of its session follows its watermarks
   */
  void noteSaved(BatchHead batch, boolean marked, long oldestOpen, long nowMs) {
    if (marked && entries.isEmpty()) {
      return;
    }
    Sessions.Key key = keyOf(batch.id());
    if (!key.session().isEmpty()) {
      // A refusal that named no session was this one's, and not an exporter's.
      entries.computeIfPresent(
          new Sessions.Key(key.source(), ""), (unused, named) -> named.heardMs == 0 ? null : named);
    }
    RosterEntry entry = marked || batch.size() == 0 ? entries.get(key) : entryOf(key);
    if (entry != null) {
      entry.watermarks |= marked;
      entry.noteSaved(batch, layout.startOf(oldestOpen), nowMs);
    }
  }

  /** Adds a sender without watermarks that is known to have been live, unless it is here. */
  void assume(Sessions.Key key, long weight, long nowMs) {
    RosterEntry entry = entryOf(key);
    entry.weight = Math.max(entry.weight, weight);
    entry.heardMs = entry.heardMs == 0 ? nowMs : entry.heardMs;
    entry.beganMs = 0;
    entry.firstHeardMs = 0;
  }

  /** For a request whose session is not known. */
  public void noteRefused(String source, long events, long atMs) {
    noteRefused(keyOf(source), events, atMs);
  }

  /**
   * @param events those that only this refusal shows. Without any, it adds no sender
   */
  void noteRefused(Sessions.Key key, long events, long atMs) {
    RosterEntry entry = events > 0 ? entryOf(key) : entries.get(key);
    if (entry != null) {
      entry.weight = Math.max(entry.weight, events);
      entry.noteFailedTry(atMs);
    }
    if (refusedMs.size() <= capacity) {
      refusedMs.merge(key.source(), atMs, Math::max);
      refusedMs.merge(OTHERS, atMs, Math::max);
    } else {
      noteFault(atMs);
    }
  }

  /** The answer to the batch's first try was lost. */
  public void noteRepeat(BatchId id, long nowMs) {
    RosterEntry entry = entries.getOrDefault(keyOf(id), entries.get(keyOf(OTHERS)));
    if (entry != null && nowMs - entry.heardMs > FLOWING_MS) {
      entry.noteFailedTry(nowMs);
    }
  }

  /**
   * Leaves a session that cannot be followed unaffirmed, for as long as one that backs off.
   *
   * @param events of its recent windows, as far as this has not been told of them
   */
  void doubt(Sessions.Key key, long events, long nowMs) {
    RosterEntry entry = entryOf(key);
    entry.events += events;
    entry.noteFailedTry(nowMs);
  }

  /** It may have been any of the silent sessions, to which no answer gets through. */
  public void noteFailedGreeting(long atMs) {
    failedGreetingMs = Math.max(failedGreetingMs, atMs);
  }

  /** The cluster may have turned any sender away at this time. */
  public void noteFault(long atMs) {
    faultMs = Math.max(faultMs, atMs);
  }

  /**
   * The senders that began before the last fault, or a refusal of their source, may be backing off.
   *
   * @param founding whether the fault may be the cluster's own start, so that events from before it
   *     show nothing but that they are late
   */
  public void doubtAfterFault(boolean founding) {
    entries.forEach(
        (key, entry) -> {
          long atMs = Math.max(faultMs, refusedMs.getOrDefault(key.source(), 0L));
          if (!entry.watermarks && atMs > (founding ? entry.firstHeardMs : entry.beganMs)) {
            entry.doubtedUntilMs = Math.max(entry.doubtedUntilMs, atMs + BACK_OFF_MS);
          }
        });
    refusedMs.clear();
  }

  /**
   * A fault goes on for each sender that is still working through its backlog, for ten minutes at
   * most. Even its newest events come later than the grace allows.
   */
  public void doubtBacklogs(long graceMs) {
    for (RosterEntry entry : entries.values()) {
      if (entry.heardMs < Math.min(entry.doubtedUntilMs, faultMs + CHRONIC_MS)
          && entry.lagMs > graceMs + FLOWING_MS) {
        entry.doubtedUntilMs = Math.max(entry.doubtedUntilMs, entry.heardMs + BACK_OFF_MS);
      }
    }
  }

  /**
   * Whether senders may still be backing off from a fault of the cluster in this window.
   *
   * @param foundedMs a fault before it may be the cluster's own start, and counts only if it has
   *     put a sender in doubt
   */
  public boolean isWithinReachOfFault(long window, long foundedMs) {
    long startMs = layout.startOf(window);
    return (faultMs >= foundedMs && startMs < faultMs + BACK_OFF_MS)
        || (startMs < faultMs + CHRONIC_MS + BACK_OFF_MS
            && entries.values().stream()
                .anyMatch(one -> !one.watermarks && one.doubtedUntilMs > startMs));
  }

  /** For a wait too short to make anyone back off. */
  public void doubtUntil(long untilMs) {
    entries.values().forEach(one -> one.doubtedUntilMs = Math.max(one.doubtedUntilMs, untilMs));
  }

  /** Whether some sender affirms the window only as long as no fault comes to light. */
  public boolean reliesOnSilence(long window) {
    return entries.values().stream().anyMatch(one -> one.affirms(layout.startOf(window)));
  }

  /**
   * The events of each that nothing vouches for. Its own {@link SenderProgress} may know better.
   */
  Map<Sessions.Key, Long> unaffirmed(long window) {
    Map<Sessions.Key, Long> events = new HashMap<>();
    entries.forEach(
        (key, one) ->
            events.put(
                key, one.affirms(layout.startOf(window)) ? one.lateEvents : one.recentEvents()));
    return events;
  }

  long weightOf(Sessions.Key key) {
    RosterEntry entry = entries.get(key);
    return entry == null ? 0 : entry.weight;
  }

  /** Whether a batch of an exporter has come after this time. */
  public boolean hasHeard(String source, long sinceMs) {
    RosterEntry entry = entries.get(keyOf(source));
    return entry != null && entry.heardMs > sinceMs;
  }

  /** Whether an exporter has kept up with its windows. */
  public boolean wasPunctual(String source) {
    RosterEntry entry = entries.get(keyOf(source));
    return entry != null && entry.punctual;
  }

  /** Whether an exporter has missed a window since the last seal, and so ceases to be punctual. */
  public boolean hasBeenLate(String source) {
    RosterEntry entry = entries.get(keyOf(source));
    return entry != null && entry.late;
  }

  /** Whether an exporter has sent events of a later time. */
  public boolean hasPassed(String source, long eventMs) {
    RosterEntry entry = entries.get(keyOf(source));
    return entry != null && entry.latestMs > eventMs;
  }

  /** The session's watermarks speak for it again. */
  void remove(Sessions.Key key) {
    entries.remove(key);
  }

  /**
   * The windows from {@code oldestOpen} on and below the other have closed. Silence is counted in
   * seals, so that an outage does not use it up.
   *
   * @param onTime whether they did not wait beyond the grace, which lets a late sender keep up too
   * @param behind the weights of the live sessions whose watermarks have not passed those windows
   */
  void noteSeal(long oldestOpen, long below, boolean onTime, Map<Sessions.Key, Long> behind) {
    Map<Sessions.Key, Long> weights = new HashMap<>();
    behind.forEach(
        (key, weight) -> {
          boolean fits = entries.size() < capacity || entries.containsKey(key);
          Sessions.Key place = fits ? key : OTHERS_WITH_WATERMARKS;
          RosterEntry entry = entries.computeIfAbsent(place, unused -> new RosterEntry());
          entry.watermarks = true;
          entry.latestMs = layout.startOf(oldestOpen);
          entry.heardMs = Math.max(entry.heardMs, entry.latestMs);
          if (!fits) {
            entry.endSilence();
          }
          weights.merge(place, weight, Long::sum);
        });
    boolean calm = faultMs < layout.startOf(oldestOpen);
    boolean noneTries = calm && failedGreetingMs < layout.startOf(oldestOpen);
    // One without watermarks is kept while there is room, since it may send only rarely.
    boolean crowded = entries.size() > capacity / 2;
    entries
        .entrySet()
        .removeIf(
            named -> {
              RosterEntry entry = named.getValue();
              entry.events += weights.getOrDefault(named.getKey(), 0L);
              entry.noteSeal(below, layout, calm && onTime, entry.watermarks ? noneTries : calm);
              return entry.silentMs > CHRONIC_MS + BACK_OFF_MS
                  || (entry.calmMs > BACK_OFF_MS
                      && (entry.watermarks
                          || entry.heardMs == 0
                          || (crowded && entry.affirms(layout.startOf(below)))));
            });
  }

  void writeTo(Checkpoint checkpoint) {
    entries.forEach(
        (key, entry) ->
            entry.writeTo(
                checkpoint.begin(Checkpoint.Item.SENDER).text(key.source()).text(key.session())));
  }

  void load(Checkpoint.Item item, ByteSource in) {
    Sessions.Key key = new Sessions.Key(in.text(), in.text());
    RosterEntry entry =
        item == Checkpoint.Item.SENDER
            ? RosterEntry.readFrom(in)
            : Format10Roster.read(key, in, layout);
    if (entry != null) {
      entries.put(key, entry);
    }
  }

  void writeSinceSealTo(ByteSink out) {
    out.unsigned(entries.size());
    entries.forEach(
        (key, entry) -> entry.writeSinceSealTo(out.text(key.source()).text(key.session())));
  }

  void readSinceSealFrom(ByteSource in) {
    for (int left = in.count(); left > 0; left--) {
      requireNonNull(entries.get(new Sessions.Key(in.text(), in.text()))).readSinceSealFrom(in);
    }
  }
}
