package dev.magpie.client;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.PartialReceipt;
import dev.magpie.protocol.Refusal;
import java.util.List;
import java.util.Set;
import java.util.function.ToIntFunction;

/** What a final refusal means for a batch's events. */
final class Refusals {
  private Refusals() {}

  static Outcome outcomeOf(SentBatch batch, Refusal refusal) {
    PartialReceipt partial = refusal.partialReceipt();
    if (partial != null && partial.fits(batch.size())) {
      return new Outcome.PartlySaved(partial);
    }
    // A node withdraws a batch before it calls it too large, which settles every attempt.
    if (refusal.status() == Refusal.TOO_LARGE && batch.size() > 1) {
      return new Outcome.Split(refusal);
    }
    // The refusal for which it was withdrawn did not get here, and may no longer hold.
    if (Batch.WITHDRAWN.equals(refusal.field()) || retiresListOf(batch, refusal)) {
      return new Outcome.Split(refusal);
    }
    boolean withdrawn = Batch.WITHDRAWN_REGIONS.equals(refusal.field());
    // Any other refusal speaks for one attempt. Another may have been saved, so to send those
    // events under a new sequence could count them twice.
    if (refusal.status() == Refusal.TOO_OLD || (batch.attempts > 1 && !withdrawn)) {
      return new Outcome.Unknown(refusal.detail());
    }
    List<String> regions = batch.decode().regions();
    boolean someMayBeGood =
        refusal.status() == Refusal.INVALID
            && regions.size() > 1
            && !refusal.barredRegions().containsAll(regions);
    return someMayBeGood ? new Outcome.Split(refusal) : new Outcome.Refused(refusal);
  }

  static boolean retiresListOf(SentBatch batch, Refusal refusal) {
    return Batch.WITHDRAWN_LIST.equals(refusal.field()) && batch.list.id() != NameList.NO_ID;
  }

  /** One part, or halves, or the barred regions and the others, or else a part for each region. */
  static ToIntFunction<Batch.Cursor> partsAfter(Refusal refusal, int size) {
    if (Batch.WITHDRAWN_LIST.equals(refusal.field())) {
      return event -> 0;
    }
    if (refusal.status() == Refusal.TOO_LARGE) {
      return event -> 2 * event.index() / size;
    }
    Set<String> barred = refusal.barredRegions();
    return barred.isEmpty()
        ? Batch.Cursor::regionIndex
        : event -> barred.contains(event.region()) ? 0 : 1;
  }
}
