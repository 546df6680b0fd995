package dev.magpie.server.group.senders;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Layout;
import dev.magpie.server.group.retry.Account;
import dev.magpie.server.group.retry.Session;
import org.jspecify.annotations.Nullable;

/** A session, with how far its sender has come while that is live. Not thread-safe. */
public final class TrackedSession extends Session {
  static final long NOT_LIVE = Long.MIN_VALUE;

  // What a checkpoint says of whether the session is live.
  private static final int SILENT = 0;
  private static final int TRACKED = 1;
  private static final int UNTRACKED = 2;
  // From format 11 on.
  private static final int TRACKED_IN_DETAIL = 3;
  // It is added to any of those.
  private static final int LEAVING = 4;

  /** Absent unless the session is live. */
  @Nullable SenderProgress progress;

  /**
   * If it is live but there was no room for its progress, the window in which it was last heard.
   */
  long untrackedWindow = NOT_LIVE;

  TrackedSession(Account.Source source, long floor, long knownFromMs) {
    super(source, floor, knownFromMs);
  }

  TrackedSession(ByteSource in, Account.Source source) {
    super(in, source);
    long state = in.unsigned();
    long liveness = state & ~LEAVING;
    leaving = state != liveness;
    if (liveness == TRACKED || liveness == TRACKED_IN_DETAIL) {
      progress = SenderProgress.readFrom(in, this);
      if (liveness == TRACKED_IN_DETAIL) {
        progress.readDetailsFrom(in);
      }
    }
    untrackedWindow = liveness == UNTRACKED ? in.signed() : NOT_LIVE;
  }

  /** Null if it is done with the window, or is not live. */
  @Nullable Laggard laggardAt(long window, Layout layout) {
    if (progress != null) {
      return progress.isDoneWith(window, layout) ? null : progress.asLaggard(source.name, layout);
    }
    return untrackedWindow == NOT_LIVE ? null : Laggard.untracked(source.name);
  }

  void writeTo(ByteSink out, Layout layout) {
    writeHistoryTo(out);
    int leaves = leaving ? LEAVING : 0;
    if (progress != null) {
      boolean inDetail = progress.hasDetails();
      out.unsigned((inDetail ? TRACKED_IN_DETAIL : TRACKED) | leaves);
      progress.writeTo(out, this, layout);
      if (inDetail) {
        progress.writeDetailsTo(out);
      }
    } else if (untrackedWindow != NOT_LIVE) {
      out.unsigned(UNTRACKED | leaves).signed(untrackedWindow);
    } else {
      out.unsigned(SILENT | leaves);
    }
  }
}
