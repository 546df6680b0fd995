package dev.magpie.client;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a session's batches, and keeps each until it is settled. Where events were dropped, one
 * number stays unused; see {@link Gaps}. A batch moves between this and the outbox in steps that
 * allocate nothing, so a full heap loses none.
 */
final class Sequences {
  /** A node repeats receipts for this many of a session's sequences. */
  static final int MAX_UNSETTLED = 1024;

  private final Outbox outbox;
  private final Gaps gaps = new Gaps();
  private final TreeMap<Long, SentBatch> unsettled = new TreeMap<>();
  private long next;
  private long highestSaved = -1;

  Sequences(Outbox outbox) {
    this.outbox = outbox;
  }

  long next() {
    return next;
  }

  boolean hasRoom() {
    return next - oldestUnanswered() < MAX_UNSETTLED;
  }

  /** Leaves a gap if events were dropped before the next batch. False if that needs more room. */
  boolean skipDropped() {
    if (outbox.nextFollowsDrop()) {
      if (next + 1 - oldestUnanswered() >= MAX_UNSETTLED) {
        return false;
      }
      gaps.add(next++);
      outbox.forgetDrop();
    }
    return true;
  }

  /** Takes the batch with the next number from the outbox. See {@link Outbox#take}. */
  boolean take(SentBatch batch) {
    Long sequence = next;
    unsettled.put(sequence, batch);
    if (!outbox.take(batch)) {
      unsettled.remove(sequence);
      return false;
    }
    next++;
    return true;
  }

  /** Returns the parts that are to go again. */
  List<Draft> settle(SentBatch batch, Outcome outcome) {
    // Boxed first, so that nothing can fail between the two removals.
    Long sequence = batch.id().sequence();
    List<Draft> parts = outbox.settle(batch, outcome);
    unsettled.remove(sequence);
    if (outcome instanceof Outcome.Saved) {
      highestSaved = Math.max(highestSaved, sequence);
    } else if (batch.size() > 0 && outcome instanceof Outcome.Unknown) {
      gaps.add(sequence);
    }
    return parts;
  }

  /** For a batch that was never sent. Its number becomes a gap. */
  void leaveToFile(SentBatch batch) {
    Long sequence = batch.id().sequence();
    outbox.leaveToFile(batch);
    unsettled.remove(sequence);
    gaps.add(sequence);
  }

  void closeGapsPromptly() {
    gaps.closePromptly();
  }

  boolean allSettled() {
    return unsettled.isEmpty();
  }

  /** Oldest first. */
  List<SentBatch> unsettled() {
    return List.copyOf(unsettled.values());
  }

  @Nullable SentBatch unsettled(long sequence) {
    return unsettled.get(sequence);
  }

  @Nullable SentBatch oldest() {
    return unsettled.isEmpty() ? null : unsettled.firstEntry().getValue();
  }

  /** For a receipt. A batch that others have overtaken says nothing about the cluster's pace. */
  long waitedMs(long nowMs) {
    Map.Entry<Long, SentBatch> oldest = unsettled.higherEntry(highestSaved);
    return oldest == null ? 0 : nowMs - oldest.getValue().firstSentMs;
  }

  /** A refused batch is not settled before its parts, or a later watermark would shut them out. */
  long settledBelow(long nowMs) {
    long gap = Math.max(gaps.firstOpen(oldestUnanswered(), nowMs), next - MAX_UNSETTLED + 1);
    long below = Math.min(Math.min(oldestUnanswered(), gap), outbox.firstToGoAgain());
    for (SentBatch batch : unsettled.values()) {
      below = Math.min(below, batch.partOf);
    }
    return below;
  }

  /** Every event before this position is settled. */
  long settledEvents() {
    long position = outbox.takenBelow();
    for (SentBatch batch : unsettled.values()) {
      position = Math.min(position, batch.position);
    }
    return position;
  }

  long oldestUnanswered() {
    return unsettled.isEmpty() ? next : unsettled.firstKey();
  }
}
