package dev.magpie.client;

import dev.magpie.protocol.PartialReceipt;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.Refusal;

/** How a batch ended. */
public sealed interface Outcome {
  /** Every event is saved, in the window that the receipt gives it. */
  record Saved(Receipt receipt) implements Outcome {}

  /** No event is saved. */
  record Refused(Refusal refusal) implements Outcome {}

  /**
   * No event is saved, and all are sent again in new batches: by region, in two halves, or in one
   * if their list of names is retired.
   */
  record Split(Refusal refusal) implements Outcome {}

  /**
   * Some events are saved, and the withdrawn ones are sent again in new batches, one for each
   * region. It can happen only where a source's shards lie in several groups.
   */
  record PartlySaved(PartialReceipt partial) implements Outcome {}

  /** Each event is saved once or not at all; a replay settles which. */
  record Unknown(String reason) implements Outcome {}
}
