package dev.magpie.server.group.retry;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.OpenWindows;

/**
 * Keeps further facts with each of the {@link Sessions}, in a subclass of {@link Session} and in
 * its item of a checkpoint. Those facts have no say in what is a retry.
 */
public interface SessionTracker<S extends Session> {
  S create(Account.Source source, long floor, long knownFromMs);

  S read(ByteSource in, Account.Source source);

  void write(S session, ByteSink out);

  /** Counts a session that was created or read, or with -1 one that is dropped. */
  void count(S session, int change);

  /** Notes a batch that the session has just added. */
  void add(S session, BatchHead batch, OpenWindows open, long budgetBytes);

  /** Gives back the room that sessions and spans have taken since. */
  void shrinkToFit(long budgetBytes);
}
