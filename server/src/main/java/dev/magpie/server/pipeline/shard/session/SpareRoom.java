package dev.magpie.server.pipeline.shard.session;

import static dev.magpie.server.pipeline.shard.session.FingerprintSet.BYTES_EACH;

import dev.magpie.protocol.ByteSource;

/**
 * Decides when marks that the log has are kept on the heap too, where they are found whatever their
 * host's clock has done. See journal/bug-nested-spans-clock-step.md. Not thread-safe.
 */
final class SpareRoom {
  /** Of the budget. One source of one token can hold this much, and raise no alert. */
  private static final double SHARE = 0.22;

  /** A batch with no more is of a quiet source, whose times may not show a step of its clock. */
  private static final int FEW_MARKS = 64;

  private final long roomBytes;
  private final long marksPerSeal;
  private long offered;
  private long offeredBeforeSeal;

  SpareRoom(long windowMs, long budgetBytes) {
    roomBytes = (long) (SHARE * budgetBytes);
    marksPerSeal = roomBytes / BYTES_EACH / Fingerprints.sealsIn(SpanMemory.BRIEFLY_MS, windowMs);
  }

  /**
   * Whether to keep a batch's marks, given what all spans take now. At a rate at which only some
   * would fit, large batches are left out, since a full table slows every search.
   */
  boolean offer(int marks, long takenBytes) {
    offered += marks;
    return takenBytes + (long) BYTES_EACH * marks <= roomBytes
        && (marks <= FEW_MARKS || Math.max(offered, offeredBeforeSeal) <= 2 * marksPerSeal);
  }

  void noteSeal() {
    offeredBeforeSeal = offered;
    offered = 0;
  }

  void writeTo(Checkpoint checkpoint) {
    if (offered + offeredBeforeSeal > 0) {
      checkpoint.begin(Checkpoint.Item.OFFERED_MARKS).unsigned(offered).unsigned(offeredBeforeSeal);
    }
  }

  void load(ByteSource in) {
    offered = in.unsigned();
    offeredBeforeSeal = in.unsigned();
  }
}
