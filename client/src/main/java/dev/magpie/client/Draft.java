package dev.magpie.client;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.NameList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Events that will form one batch. Guarded by the {@link Outbox} that holds it. */
final class Draft {
  static final long NO_DROP = Long.MAX_VALUE;

  /** Half of what a draft needs for a region beside its name, as the heap may hold twice that. */
  private static final int REGION_BYTES = 64;

  /** What a draft needs for an event's labels, or for its amount, beside what events share. */
  private static final int LABELS_BYTES = 4;

  private static final int AMOUNT_BYTES = 12;

  final BatchBuilder events = new BatchBuilder();
  long position;
  long earliestMs;
  // The earliest time of the events that were dropped just before this draft began, and their
  // number.
  long droppedFromMs;
  long droppedBefore;
  long partOf;
  int bytes;
  // Of its labels and amounts: how many they are, and the most that they take in a batch.
  int described;
  int speltBytes;
  // With a spool: its file, and whether the sender has begun to encode it, so that it gets none.
  @Nullable DiskCopy copy;
  boolean leaving;

  Draft start(long atPosition) {
    position = atPosition;
    partOf = SentBatch.NO_PART;
    earliestMs = Long.MAX_VALUE;
    droppedFromMs = NO_DROP;
    droppedBefore = 0;
    bytes = 0;
    described = 0;
    speltBytes = 0;
    leaving = false;
    return this;
  }

  /** Returns the bytes that the event added. */
  int add(
      long timeMs,
      byte[] merchant,
      int offset,
      int length,
      String region,
      long latencyUs,
      boolean failed,
      Labels labels,
      long amount,
      @Nullable String unit) {
    int eventBytes = events.eventBytes();
    int regions = events.regionCount();
    events.describe(events.size(), labels, amount, unit);
    events.add(timeMs, merchant, offset, length, region, latencyUs, failed);
    earliestMs = Math.min(earliestMs, timeMs);
    int added = events.eventBytes() - eventBytes;
    if (events.regionCount() > regions) {
      added += region.length() + REGION_BYTES;
    }
    if (!labels.isEmpty()) {
      added += LABELS_BYTES;
      described += labels.size();
      speltBytes += labels.encodedBytes();
    }
    if (unit != null) {
      added += AMOUNT_BYTES;
      described++;
      speltBytes += 3 * unit.length();
    }
    bytes += added;
    return added;
  }

  /**
   * A frame that needs no list, for a file. The spool's thread and the sender's may both encode a
   * draft that takes no more events, and do so under its own lock.
   */
  synchronized byte[] toFrame(BatchId id) {
    return events.toCoded(id, 0, 0, Batch.NO_WATERMARK, NameList.NONE, null);
  }

  /** All the events of a batch that has some. */
  static Draft of(SentBatch sent) {
    return split(sent, event -> 0, index -> true).get(0);
  }

  /** The events that a final refusal leaves to go under new numbers. */
  static List<Draft> toSendAgain(SentBatch sent, Outcome outcome) {
    if (outcome instanceof Outcome.PartlySaved some) {
      return split(
          sent, Batch.Cursor::regionIndex, Set.copyOf(some.partial().withdrawn())::contains);
    }
    return outcome instanceof Outcome.Split why
        ? split(sent, Refusals.partsAfter(why.refusal(), sent.size()), index -> true)
        : List.of();
  }

  private static List<Draft> split(
      SentBatch sent, ToIntFunction<Batch.Cursor> partOf, IntPredicate wanted) {
    Batch batch = sent.decode();
    TreeMap<Integer, Draft> parts = new TreeMap<>();
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      if (!wanted.test(event.index())) {
        continue;
      }
      Amount amount = event.amount();
      parts
          .computeIfAbsent(partOf.applyAsInt(event), part -> new Draft().start(sent.position))
          .add(
              event.timeMs(),
              event.merchantBytes(),
              event.merchantOffset(),
              event.merchantLength(),
              event.region(),
              event.latencyUs(),
              event.failed(),
              event.labels(),
              amount == null ? 0 : amount.value(),
              amount == null ? null : amount.unit());
    }
    for (Draft part : parts.values()) {
      part.partOf = Math.min(sent.partOf, sent.id().sequence());
      // The batch's file must give way to its parts' before any of them is sent.
      part.copy = DiskCopy.exists(sent.copy) ? new DiskCopy(part, DiskCopy.State.PLACING) : null;
    }
    return List.copyOf(parts.values());
  }
}
