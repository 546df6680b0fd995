package dev.magpie.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Holds events from the threads that record them until the sender takes them, and accounts for each
 * until it is settled. The lock is held for one event's encoding at most, and never over I/O.
 */
final class Outbox {
  enum Admission {
    ACCEPTED,
    /** Accepted, and a batch is now full. */
    FILLED,
    /** Accepted, and it is the first straggler since the last cut. */
    STRAGGLER,
    DROPPED
  }

  /**
   * What had been recorded at a cut.
   *
   * @param earliestMs the time of the earliest event since the cut before
   * @param latestMs the time of the event that was recorded last
   */
  record Recorded(long accepted, long earliestMs, long latestMs) {}

  private static final int FULL_EVENTS = 10_000;
  private static final int FULL_BYTES = 256 << 10;

  /** Events that will form one batch. */
  private static final class Draft {
    final BatchBuilder events = new BatchBuilder();
    long position;
    long earliestMs;
    int bytes;

    Draft start(long atPosition) {
      position = atPosition;
      earliestMs = Long.MAX_VALUE;
      bytes = 0;
      return this;
    }

    /** Returns the bytes that the event added. */
    int add(long timeMs, byte[] merchant, int offset, int length, String region, long latencyUs) {
      int eventBytes = events.eventBytes();
      int regions = events.regionCount();
      events.add(timeMs, merchant, offset, length, region, latencyUs);
      earliestMs = Math.min(earliestMs, timeMs);
      int added = events.eventBytes() - eventBytes;
      if (events.regionCount() > regions) {
        added += region.length() + 1;
      }
      bytes += added;
      return added;
    }
  }

  private final long limitBytes;
  private final byte[] asciiName = new byte[Names.MAX_BYTES];
  private final Deque<Draft> ready = new ArrayDeque<>();
  private @Nullable Draft open;
  private @Nullable Draft spare;
  private long stragglersBeforeMs = Long.MIN_VALUE;
  private long earliestSinceCutMs = Long.MAX_VALUE;
  private long latestMs;
  private boolean closed;

  private long accepted;
  // The drafts' bytes, plus those of the batches that were taken and are not settled.
  private long bufferedBytes;
  private long pending;
  private long saved;
  private long redated;
  private long dropped;
  private long invalid;
  private long refused;
  private long unknown;

  Outbox(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** Throws a {@link Refusal} for a bad field, after counting the event as invalid. */
  synchronized Admission add(
      long timeMs, @Nullable String merchant, @Nullable String region, long latencyUs) {
    byte[] name = asciiName;
    int length;
    try {
      if (merchant == null || region == null) {
        throw Refusal.invalid(merchant == null ? "merchant" : "region", "must not be null");
      }
      Event.checkNumbers(timeMs, latencyUs);
      Names.check("region", region);
      length = merchant.length();
      if (!copyAscii(merchant)) {
        name = Names.check("merchant", merchant).getBytes(UTF_8);
        length = name.length;
      }
    } catch (Refusal bad) {
      invalid++;
      throw bad;
    }
    if (closed || bufferedBytes >= limitBytes) {
      dropped++;
      return Admission.DROPPED;
    }
    if (open == null) {
      open = (spare == null ? new Draft() : spare).start(accepted);
      spare = null;
    }
    bufferedBytes += open.add(timeMs, name, 0, length, region, latencyUs);
    latestMs = timeMs;
    accepted++;
    pending++;
    if (open.events.size() >= FULL_EVENTS || open.bytes >= FULL_BYTES) {
      cut();
      return Admission.FILLED;
    }
    if (timeMs < stragglersBeforeMs) {
      stragglersBeforeMs = Long.MIN_VALUE;
      return Admission.STRAGGLER;
    }
    return Admission.ACCEPTED;
  }

  /** The usual name needs no allocation. False if this one is not valid ASCII. */
  private boolean copyAscii(String name) {
    if (name.isEmpty() || name.length() > asciiName.length) {
      return false;
    }
    int allBits = 0;
    for (int i = 0; i < name.length(); i++) {
      char letter = name.charAt(i);
      asciiName[i] = (byte) letter;
      allBits |= letter;
    }
    return allBits < 0x80;
  }

  /**
   * Makes everything that was accepted so far ready to be taken.
   *
   * @param stragglersBeforeMs see {@link Rhythm#stragglersBeforeMs}
   */
  synchronized Recorded cut(long stragglersBeforeMs) {
    this.stragglersBeforeMs = stragglersBeforeMs;
    cut();
    Recorded recorded = new Recorded(accepted, earliestSinceCutMs, latestMs);
    earliestSinceCutMs = Long.MAX_VALUE;
    return recorded;
  }

  private void cut() {
    if (open != null) {
      earliestSinceCutMs = Math.min(earliestSinceCutMs, open.earliestMs);
      ready.add(open);
      open = null;
    }
  }

  synchronized boolean hasReady() {
    return !ready.isEmpty();
  }

  /** The watermark, held back by the events that have not been taken yet. */
  synchronized long limit(long watermarkMs) {
    long limitMs = open == null ? watermarkMs : Math.min(watermarkMs, open.earliestMs);
    for (Draft draft : ready) {
      limitMs = Math.min(limitMs, draft.earliestMs);
    }
    return limitMs;
  }

  /** Numbers and encodes the next batch that is ready, or else one without events. */
  SentBatch take(BatchId id, long settledBelow, long stampMs, long watermarkMs) {
    Draft draft;
    long markMs;
    synchronized (this) {
      // No flush waits for an empty batch.
      draft = ready.isEmpty() ? new Draft().start(Long.MAX_VALUE) : ready.remove();
      markMs = limit(watermarkMs);
    }
    byte[] bytes = draft.events.toBytes(id, settledBelow, stampMs, markMs);
    SentBatch batch =
        new SentBatch(id, bytes, draft.events.size(), draft.earliestMs, draft.position, markMs);
    draft.events.clear();
    synchronized (this) {
      bufferedBytes += bytesOf(batch) - draft.bytes;
      spare = draft;
    }
    return batch;
  }

  void settle(SentBatch batch, Outcome outcome) {
    List<Draft> parts =
        outcome instanceof Outcome.Split why ? split(batch, why.refusal()) : List.of();
    synchronized (this) {
      bufferedBytes -= bytesOf(batch);
      pending -= batch.size();
      if (outcome instanceof Outcome.Saved answer) {
        saved += batch.size();
        redated += answer.receipt().redated().size();
      } else if (outcome instanceof Outcome.Refused) {
        refused += batch.size();
      } else if (outcome instanceof Outcome.Unknown) {
        unknown += batch.size();
      }
      for (Draft part : parts) {
        ready.addFirst(part);
        bufferedBytes += part.bytes;
        pending += part.events.size();
      }
    }
  }

  /** The buffer is for events, so a batch that only carries a watermark takes none of it. */
  private static int bytesOf(SentBatch batch) {
    return batch.size() == 0 ? 0 : batch.bytes().length;
  }

  private static List<Draft> split(SentBatch sent, Refusal why) {
    Batch batch = sent.decode();
    boolean halves = why.status() == Refusal.TOO_LARGE;
    List<Draft> parts =
        Stream.generate(() -> new Draft().start(sent.position))
            .limit(halves ? 2 : batch.regions().size())
            .toList();
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      parts
          .get(halves ? 2 * event.index() / batch.size() : event.regionIndex())
          .add(
              event.timeMs(),
              batch.bytes(),
              event.merchantOffset(),
              event.merchantLength(),
              event.region(),
              event.latencyUs());
    }
    return parts;
  }

  /** How many events were accepted so far: the position of the next. */
  synchronized long accepted() {
    return accepted;
  }

  /** Every event before this position has been taken. */
  synchronized long takenBelow() {
    long position = open == null ? accepted : open.position;
    for (Draft draft : ready) {
      position = Math.min(position, draft.position);
    }
    return position;
  }

  synchronized boolean isClosed() {
    return closed;
  }

  /** From now on, events are dropped. */
  synchronized void close() {
    closed = true;
  }

  /** Drops what was never taken, and returns how many events that is. */
  synchronized long dropRest() {
    cut();
    long events = 0;
    for (Draft draft : ready) {
      events += draft.events.size();
      bufferedBytes -= draft.bytes;
    }
    ready.clear();
    pending -= events;
    dropped += events;
    return events;
  }

  synchronized ClientStats stats(long retries, long moves) {
    return new ClientStats(
        saved, redated, pending, dropped, invalid, refused, unknown, bufferedBytes, retries, moves);
  }
}
