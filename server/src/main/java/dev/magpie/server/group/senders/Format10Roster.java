package dev.magpie.server.group.senders;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Layout;
import dev.magpie.server.group.entry.Checkpoint;
import dev.magpie.server.group.retry.Sessions;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The {@link SenderRoster} in the checkpoints of 0.5.0, which estimates from each sender's habits
 * what it owes. It is given those of a steady sender that shares its name and has sent nothing yet,
 * so that it marks the windows in which that sender is in doubt and any of its events are missing.
 */
final class Format10Roster {
  private Format10Roster() {}

  /** 0.5.0 knows the senders without watermarks by their sources alone. */
  static void write(Map<Sessions.Key, RosterEntry> entries, Checkpoint checkpoint, Layout layout) {
    Map<Sessions.Key, RosterEntry> joined = new HashMap<>();
    entries.forEach(
        (key, one) -> {
          RosterEntry sum =
              joined.computeIfAbsent(
                  one.watermarks ? key : new Sessions.Key(key.source(), ""),
                  unused -> new RosterEntry());
          sum.silentMs = sum.weight == 0 ? one.silentMs : Math.min(sum.silentMs, one.silentMs);
          sum.weight += one.recentEvents();
          sum.latestMs = Math.max(sum.latestMs, one.latestMs);
          sum.punctual |= one.punctual;
          sum.heardMs = Math.max(sum.heardMs, one.heardMs);
          sum.doubtedUntilMs = Math.max(sum.doubtedUntilMs, one.doubtedUntilMs);
        });
    joined.forEach(
        (key, entry) -> {
          ByteSink out = checkpoint.begin(Checkpoint.Item.FORMAT_10_SENDER);
          write(entry, out.text(key.source()).text(key.session()), layout);
        });
  }

  private static void write(RosterEntry entry, ByteSink out, Layout layout) {
    long faultMs = Math.max(0, entry.doubtedUntilMs - SenderRoster.BACK_OFF_MS);
    long weight = entry.weight;
    // Its doubt, its last failed try and fault, its end, and the seals to which it has owed.
    out.unsigned(entry.doubtedUntilMs).unsigned(faultMs).unsigned(faultMs).unsigned(0);
    out.unsigned(entry.silentMs / layout.windowMs());
    // Its delay, three numbers on its pauses, three recent counts, and a list of pauses.
    out.unsigned(0).unsigned(0).unsigned(0).unsigned(0);
    out.unsigned(weight).unsigned(weight).unsigned(weight).unsigned(0);
    // When it was heard, how long before that its events ended, and its rate.
    long heardMs = entry.heardMs;
    out.signed(heardMs).signed(heardMs - entry.latestMs);
    out.unsigned(weight).unsigned(layout.windowMs());
    // Its session, for how long its name counts as shared, and two times that it has never had.
    out.signed(0).unsigned(SenderRoster.BACK_OFF_MS).signed(heardMs).signed(heardMs);
    // Its surge, and whether it is punctual and established.
    out.unsigned(0).unsigned(entry.punctual ? 1 : 0).unsigned(1);
    // Its least delay, its last hold-up, whether it lacks a batch, its counts and its holes.
    out.unsigned(0).unsigned(0).unsigned(0).unsigned(0).unsigned(0);
  }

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
