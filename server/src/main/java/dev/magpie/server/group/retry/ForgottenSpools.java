package dev.magpie.server.group.retry;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.group.entry.Checkpoint;

/**
 * The names of the {@link BatchId#SPOOLING} sessions that were forgotten within the last day. A
 * session whose first batch never arrived is unknown to the group, so other sessions' times would
 * refuse its retry. Its name not being here is a second proof that the batch is new. Not
 * thread-safe.
 */
final class ForgottenSpools {
  /** Fewer and longer runs take less room, and only keep names for longer. */
  private static final long RUN_MS = 12 * 3_600_000;

  private final RetiredNames names = new RetiredNames(RUN_MS);
  private final ForgottenTimes older;
  private boolean isKept;

  ForgottenSpools(long budgetBytes) {
    older = new ForgottenTimes(budgetBytes / 128);
  }

  /** Until then it proves nothing. */
  boolean isKept() {
    return isKept;
  }

  /** All batches that have been forgotten so far were made before this time. */
  void begin(long forgottenBelowMs) {
    isKept = true;
    older.raiseAll(forgottenBelowMs);
  }

  /** A forgotten session of this name may have saved batches that were made before this time. */
  long forgottenBelowMs(BatchId id) {
    return covers(id.session())
        ? Math.max(names.forgottenBelowMs(id), older.boundOf(id.source()))
        : Long.MAX_VALUE;
  }

  /** The names get a 32nd of the budget. A source without room is held to this time instead. */
  void add(String source, String session, long newestMs, long budgetBytes) {
    if (covers(session) && !names.tryAdd(source, session, newestMs, budgetBytes / 4)) {
      older.add(ForgottenTimes.hashOf(source), newestMs);
    }
  }

  private boolean covers(String session) {
    return isKept && session.startsWith(BatchId.SPOOLING);
  }

  void expire(long horizonMs) {
    names.expire(horizonMs, older::add);
  }

  long bytes() {
    return names.bytes() + older.bytes();
  }

  void writeTo(Checkpoint checkpoint) {
    if (isKept) {
      older.writeTo(checkpoint.begin(Checkpoint.Item.FORGOTTEN_SPOOLS));
      names.writeTo(checkpoint, Checkpoint.Item.SPOOL_NAMES);
    }
  }

  void loadTimes(ByteSource in) {
    isKept = true;
    older.load(in);
  }

  void loadNames(ByteSource in) {
    names.load(in);
  }
}
