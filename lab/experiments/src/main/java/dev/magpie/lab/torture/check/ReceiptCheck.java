package dev.magpie.lab.torture.check;

import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.torture.history.Promise;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Refusal;
import java.util.HashMap;
import java.util.Map;

/**
 * Once a batch has a receipt, a repeat gets that receipt, or is told to try again. Other events
 * under its number get none.
 */
final class ReceiptCheck {
  private static final int OK = 200;

  private final Findings findings;
  private final Map<BatchId, Fact.Posted> firstReceipts = new HashMap<>();

  ReceiptCheck(Findings findings) {
    this.findings = findings;
  }

  void add(Fact.Posted answer) {
    Fact.Posted first = firstReceipts.get(answer.id());
    if (first == null) {
      if (answer.status() == OK) {
        firstReceipts.put(answer.id(), answer);
      }
    } else if (answer.status() == OK) {
      findings.checked(Promise.SAME_RECEIPT, 1);
      if (answer.receipt() != first.receipt()) {
        broken(first, "another receipt from " + answer.node());
      }
    } else if (!Refusal.isRetryable(answer.status())) {
      broken(first, answer.status() + " from " + answer.node());
    }
  }

  /** Whatever else the cluster says, it must not claim to have saved them. */
  void add(Fact.Reused answer) {
    findings.checked(Promise.SAME_RECEIPT, 1);
    if (answer.status() != Refusal.TOO_OLD && !Refusal.isRetryable(answer.status())) {
      findings.broken(
          Promise.SAME_RECEIPT, "other events under " + answer.id() + " got " + answer.status());
    }
  }

  private void broken(Fact.Posted first, String then) {
    findings.broken(
        Promise.SAME_RECEIPT,
        first.id() + " got a receipt from " + first.node() + ", then " + then);
  }
}
