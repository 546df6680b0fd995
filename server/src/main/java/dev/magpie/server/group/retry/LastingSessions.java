package dev.magpie.server.group.retry;

import dev.magpie.protocol.Batch;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * Limits the sessions that are dated so far ahead that they must be kept for good. They get a few
 * percent of the budget. Not thread-safe.
 */
final class LastingSessions {
  private static final long UNCOUNTED = -1;

  private final Collection<? extends Session> sessions;
  private final Accounts accounts;
  // They are counted when first needed after a seal.
  private long count = UNCOUNTED;

  /** Takes a view of all the group's sessions. */
  LastingSessions(Collection<? extends Session> sessions, Accounts accounts) {
    this.sessions = sessions;
    this.accounts = accounts;
  }

  /** Whether the batch's session, which may be new, can be dated after {@code farMs}. */
  boolean admits(@Nullable Session session, Batch batch, long farMs, long budgetBytes) {
    if (count == UNCOUNTED) {
      count = 0;
      for (Account account : accounts.all()) {
        account.lastingSessions = 0;
        account.sources.values().forEach(source -> source.lastingSessions = 0);
      }
      sessions.stream().filter(each -> each.newestMs() > farMs).forEach(this::add);
    }
    Account account =
        session == null
            ? accounts.accountOrEmpty(batch.retryInfo().token())
            : session.source.account;
    Account.Source source = account.sources.get(batch.id().source());
    return new ScarceRoom(budgetBytes / 64 / Accounts.SESSION_BYTES, count)
            .admits(batch, 1, account.lastingSessions, source == null ? 0 : source.lastingSessions)
        || (session != null && session.newestMs() > farMs);
  }

  /** To be called before the session itself notes this time. */
  void noteTime(Session session, long madeMs, long farMs) {
    if (count != UNCOUNTED && madeMs > farMs && session.newestMs() <= farMs) {
      add(session);
    }
  }

  void noteSeal() {
    count = UNCOUNTED;
  }

  private void add(Session session) {
    count++;
    session.source.lastingSessions++;
    session.source.account.lastingSessions++;
  }
}
