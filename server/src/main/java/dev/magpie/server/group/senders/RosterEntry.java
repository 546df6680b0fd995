package dev.magpie.server.group.senders;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Layout;

/** What the {@link SenderRoster} knows of one session or exporter. Not thread-safe. */
final class RosterEntry {
  /** Stands for a time that is not known yet, and lies after every fault. */
  private static final long NEVER = Long.MAX_VALUE / 2;

  /** Whether it is a session that is here because its watermark was behind. */
  boolean watermarks;

  /** When its first and last batch came. The last is 0 if it has only been refused. */
  long firstHeardMs = NEVER;

  long heardMs;

  /** The earliest and the latest time at which one of its batches ended. */
  long beganMs = NEVER;

  long latestMs;

  /** How old its newest event was when the last batch with events came, if since the last seal. */
  long lagMs;

  /**
   * It may be backing off until this time, and so is unaffirmed in the windows that begin before.
   */
  long doubtedUntilMs;

  /** Its events since the last seal, and in its largest recent window. */
  long events;

  long weight;

  /**
   * Its events that came too late for their windows, while the last window in which it sent any was
   * the oldest open one, and when that window began. A minute of silence without faults clears
   * them.
   */
  long lateEvents;

  private long lateInMs;

  /** The windows that have closed since its last sign of life, and those of them without faults. */
  long silentMs;

  long calmMs;

  /** Whether it has kept up with its windows, and whether it has missed one since the last seal. */
  boolean punctual;

  boolean late;

  boolean affirms(long windowStartMs) {
    return !watermarks && doubtedUntilMs <= windowStartMs;
  }

  long recentEvents() {
    return Math.max(1, Math.max(weight, events));
  }

  void noteSaved(BatchHead batch, long openMs, long nowMs) {
    firstHeardMs = Math.min(firstHeardMs, nowMs);
    heardMs = nowMs;
    endSilence();
    if (batch.size() > 0 && !watermarks) {
      long endedMs = Math.max(0, Math.min(batch.latestMs(), nowMs));
      events += batch.size();
      beganMs = Math.min(beganMs, endedMs);
      latestMs = Math.max(latestMs, endedMs);
      lagMs = nowMs - latestMs;
      lateEvents = lateInMs == openMs ? lateEvents : 0;
      lateEvents += batch.eventsBefore(openMs);
      lateInMs = openMs;
      late |= Math.max(0, batch.earliestMs()) / 2 + endedMs / 2 < openMs;
    }
  }

  /** Nodes report a refusal again and again, and only the first time is it a sign of life. */
  void noteFailedTry(long atMs) {
    if (atMs + SenderRoster.BACK_OFF_MS > doubtedUntilMs) {
      doubtedUntilMs = atMs + SenderRoster.BACK_OFF_MS;
      endSilence();
    }
  }

  void endSilence() {
    silentMs = 0;
    calmMs = 0;
  }

  /**
   * @param calm whether the windows closed on time, and no fault has been noted since they began
   * @param unhindered whether nothing can have kept this sender away in that time
   */
  void noteSeal(long below, Layout layout, boolean calm, boolean unhindered) {
    weight = events > 0 ? SenderRoster.faded(weight, events) : weight;
    events = 0;
    lagMs = 0;
    punctual = !late && (punctual || calm);
    late = false;
    silentMs += layout.windowMs();
    calmMs += unhindered ? layout.windowMs() : 0;
    lateEvents = calmMs > SenderRoster.BACK_OFF_MS ? 0 : lateEvents;
    if (watermarks) {
      doubtedUntilMs =
          Math.max(doubtedUntilMs, layout.endOf(below) + SenderRoster.BACK_OFF_MS - calmMs);
    }
  }

  void writeTo(ByteSink out) {
    out.unsigned((watermarks ? 1 : 0) | (punctual ? 2 : 0)).unsigned(heardMs);
    out.signed(heardMs - firstHeardMs).signed(heardMs - beganMs).signed(heardMs - latestMs);
    out.unsigned(doubtedUntilMs).unsigned(recentEvents()).unsigned(silentMs).unsigned(calmMs);
    out.unsigned(lateEvents).signed(heardMs - lateInMs);
  }

  static RosterEntry readFrom(ByteSource in) {
    RosterEntry entry = new RosterEntry();
    long flags = in.unsigned();
    entry.watermarks = (flags & 1) != 0;
    entry.punctual = (flags & 2) != 0;
    entry.heardMs = in.unsigned();
    entry.firstHeardMs = entry.heardMs - in.signed();
    entry.beganMs = entry.heardMs - in.signed();
    entry.latestMs = entry.heardMs - in.signed();
    entry.doubtedUntilMs = in.unsigned();
    entry.weight = in.unsigned();
    entry.silentMs = in.unsigned();
    entry.calmMs = in.unsigned();
    entry.lateEvents = in.unsigned();
    entry.lateInMs = entry.heardMs - in.signed();
    return entry;
  }

  void writeSinceSealTo(ByteSink out) {
    out.unsigned(weight).unsigned(events).signed(lagMs).unsigned(late ? 1 : 0);
  }

  void readSinceSealFrom(ByteSource in) {
    weight = in.unsigned();
    events = in.unsigned();
    lagMs = in.signed();
    late = in.unsigned() != 0;
  }
}
