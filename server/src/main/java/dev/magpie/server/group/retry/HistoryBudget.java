package dev.magpie.server.group.retry;

import static com.google.common.base.Preconditions.checkState;

import java.util.Collection;
import java.util.Comparator;
import java.util.function.LongSupplier;

/**
 * Charges for the batches that sessions remember, and has them remember fewer while memory is
 * short. Not thread-safe.
 */
final class HistoryBudget {
  private final Collection<? extends Session> sessions;
  private final Accounts accounts;
  private final WindowAssignments assignments;
  private final LongSupplier freeBytes;
  // The sum over all accounts.
  private long bytes;

  /** Takes a view of all the group's sessions. */
  HistoryBudget(
      Collection<? extends Session> sessions,
      Accounts accounts,
      WindowAssignments assignments,
      LongSupplier freeBytes) {
    this.sessions = sessions;
    this.accounts = accounts;
    this.assignments = assignments;
    this.freeBytes = freeBytes;
  }

  long bytes() {
    return bytes;
  }

  /** For a history that has changed. */
  void charge(Session session, long bytesBefore) {
    long more = session.historyBytes() - bytesBefore;
    Account account = session.source.account;
    account.historyBytes += more;
    bytes += more;
    checkState(account.historyBytes >= 0, "a history gives back more than it was charged");
  }

  void keepLatest(Session session, int batches) {
    long bytesBefore = session.historyBytes();
    session.keepLatest(batches);
    charge(session, bytesBefore);
  }

  /** The token that holds the most history gives way, and its longest histories first. */
  void shortenToFit() {
    while (freeBytes.getAsLong() < 0) {
      Account largest =
          accounts.all().stream()
              .filter(account -> account.depth > 1)
              .max(
                  Comparator.<Account>comparingLong(account -> account.historyBytes)
                      .thenComparingInt(account -> account.sessions))
              .orElse(null);
      if (largest == null) {
        return;
      }
      largest.depth /= 2;
      sessions.forEach(session -> keepLatest(session, session.source.account.depth));
      assignments.compact(sessions);
    }
  }

  /** Doubles the depth of each account whose histories would still fit. */
  void allowLonger() {
    for (Account account : accounts.all()) {
      if (account.historyBytes < freeBytes.getAsLong()) {
        account.depth = Math.min(Session.REMEMBERED, 2 * account.depth);
      }
    }
  }
}
