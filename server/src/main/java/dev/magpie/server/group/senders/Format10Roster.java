package dev.magpie.server.group.senders;

import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Layout;
import dev.magpie.server.group.retry.Sessions;
import org.jspecify.annotations.Nullable;

/** Reads the {@link SenderRoster} in the checkpoints of 0.5.0. */
final class Format10Roster {
  private Format10Roster() {}

  /** Null for a session that has ended or left. */
  static @Nullable RosterEntry read(Sessions.Key key, ByteSource in, Layout layout) {
    RosterEntry entry = new RosterEntry();
    entry.watermarks = !key.session().isEmpty();
    entry.firstHeardMs = 0;
    entry.beganMs = 0;
    entry.doubtedUntilMs = in.unsigned();
    skip(in, 2);
    long endedMs = in.unsigned();
    entry.silentMs = in.unsigned() * layout.windowMs();
    skip(in, 6);
    long mostEvents = in.unsigned();
    skip(in, in.count());
    entry.heardMs = in.signed();
    entry.latestMs = entry.heardMs - in.signed();
    long events = in.unsigned();
    long spanMs = Math.max(in.unsigned(), layout.windowMs());
    entry.weight = Math.max(mostEvents, events * layout.windowMs() / spanMs);
    skip(in, 5);
    entry.punctual = in.unsigned() != 0;
    skip(in, 4);
    skip(in, in.count());
    skip(in, 2 * in.count());
    boolean isGone =
        entry.heardMs < endedMs || entry.latestMs > entry.heardMs + SenderRoster.BACK_OFF_MS;
    return entry.watermarks && isGone ? null : entry;
  }

  private static void skip(ByteSource in, int numbers) {
    for (int i = 0; i < numbers; i++) {
      in.unsigned();
    }
  }
}
