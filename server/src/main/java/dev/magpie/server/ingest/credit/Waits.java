package dev.magpie.server.ingest.credit;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The requests in one group's line, by how long they have waited and may still wait. A look at them
 * takes no longer when the line is long, which is when the node can least afford it. It is guarded
 * by the lock of the {@link Credits}.
 */
final class Waits {
  private static final Comparator<Credit> BY_AGE =
      Comparator.<Credit>comparingLong(credit -> credit.askedMs)
          .thenComparingLong(credit -> credit.order);

  private final NavigableSet<Credit> young = new TreeSet<>(BY_AGE);
  private final NavigableSet<Credit> old = new TreeSet<>(BY_AGE);
  // Those of the old that name their batch, in no order.
  private final List<Credit> held = new ArrayList<>();
  private final NavigableSet<Credit> byDeadline =
      new TreeSet<>(
          Comparator.<Credit>comparingLong(credit -> credit.deadlineMs).thenComparing(BY_AGE));

  void add(Credit credit) {
    young.add(credit);
    if (credit.deadlineMs < Credits.NO_DEADLINE) {
      byDeadline.add(credit);
    }
  }

  void remove(Credit credit) {
    byDeadline.remove(credit);
    if (!young.remove(credit)) {
      old.remove(credit);
    }
    if (credit.heldIndex >= 0) {
      Credit last = held.remove(held.size() - 1);
      if (credit.heldIndex < held.size()) {
        last.heldIndex = credit.heldIndex;
        held.set(last.heldIndex, last);
      }
      credit.heldIndex = -1;
    }
  }

  /** A view of those that name their batch, and asked no later than this. Times must not fall. */
  List<Credit> namedBy(long askedMs) {
    while (!young.isEmpty() && young.first().askedMs <= askedMs) {
      Credit credit = young.first();
      young.remove(credit);
      old.add(credit);
      if (credit.claim.id() != null) {
        credit.heldIndex = held.size();
        held.add(credit);
      }
    }
    return Collections.unmodifiableList(held);
  }

  boolean hasAnyFromBefore(long askedMs) {
    return (!old.isEmpty() && old.first().askedMs < askedMs)
        || (!young.isEmpty() && young.first().askedMs < askedMs);
  }

  /** One whose deadline has come, if there is any. */
  @Nullable Credit overdueAt(long nowMs) {
    return byDeadline.isEmpty() || byDeadline.first().deadlineMs > nowMs
        ? null
        : byDeadline.first();
  }
}
