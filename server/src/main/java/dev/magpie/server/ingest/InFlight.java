package dev.magpie.server.ingest;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.runtime.Backlog;
import dev.magpie.server.runtime.Loop;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the batches that this node has taken and not yet answered. Thread-safe.
 *
 * <p>Every batch that is being worked on lengthens the queues in which all others wait, so there is
 * room for only a fraction of a second of them. Those that wait for a group that has stalled, as in
 * a takeover, delay nobody, and only the heap limits them.
 */
final class InFlight {
  /** About 200,000 ordinary events, of which a sender can take three quarters. */
  private static final long ACTIVE_BYTES_PER_THREAD = 6 << 20;

  /** A group has stalled once it has owed this node an answer for so long, and given none. */
  private static final long STALL_MS = 300;

  /** A shorter wait is not worth a timer. */
  private static final long LEAST_REFUSAL_MS = 20;

  private static final long NOTHING_OWED = Long.MAX_VALUE;

  record Ticket(int group, int events, Backlog backlog, Backlog.Place place) {}

  private final Layout layout;
  private final Loop loop;
  private final long maxBytes;
  private final long maxActiveBytes;
  private final Backlog active = new Backlog();
  private final Backlog stalled = new Backlog();
  // By a source's first group, which stands for all of them, since a batch needs them all.
  private final AtomicLongArray owedSinceMs;
  private final AtomicLongArray owedBatches;
  // When a batch last left that had waited for a stalled group.
  private volatile long heldMs = Long.MIN_VALUE / 4;

  InFlight(Layout layout, Loop loop, int threads, long maxBytes) {
    this.layout = layout;
    this.loop = loop;
    this.maxBytes = maxBytes;
    this.maxActiveBytes = ACTIVE_BYTES_PER_THREAD * threads;
    this.owedBatches = new AtomicLongArray(layout.groups());
    this.owedSinceMs =
        new AtomicLongArray(
            IntStream.range(0, layout.groups()).mapToLong(group -> NOTHING_OWED).toArray());
  }

  boolean hasRoom(String token, String source, long weight) {
    if (active.hasRoom(token, source, weight, limitOf(active))) {
      return true;
    }
    return hasStalled(groupOf(source), loop.nowMs())
        && stalled.hasRoom(token, source, weight, limitOf(stalled));
  }

  /** Null if the batch's sender has no room for it. */
  @Nullable Ticket tryAdd(Batch batch, long bytes) {
    int group = groupOf(batch.id().source());
    long nowMs = loop.nowMs();
    Backlog backlog = hasStalled(group, nowMs) ? stalled : active;
    Backlog.Place place = backlog.tryAdd(batch, bytes, limitOf(backlog));
    if (place == null) {
      return null;
    }
    owedSinceMs.compareAndSet(group, NOTHING_OWED, nowMs);
    owedBatches.incrementAndGet(group);
    return new Ticket(group, batch.size(), backlog, place);
  }

  /**
   * Room for batches that wait their turn, and so delay nobody either. They get only half of it,
   * which leaves the rest for saving them. Null if the sender has none; else run it to give it
   * back.
   *
   * @throws Refusal if they would leave too little for that even on an idle node
   */
  @Nullable Runnable tryReserve(Batch first, long bytes) {
    if (bytes > maxBytes - Rounds.ROOM_BYTES) {
      throw new Refusal(
          Refusal.TOO_LARGE,
          null,
          "the export is too large for this node's heap; send fewer spans");
    }
    Backlog.Place place = stalled.tryAdd(first, bytes, limitOf(stalled) / 2);
    return place == null ? null : () -> stalled.remove(place);
  }

  /**
   * A batch that its group refused keeps its place for a while. So a sender that floods a group is
   * refused here, before its next batches cost anything.
   */
  void remove(Ticket ticket, @Nullable Refusal refusal) {
    if (hasStalled(ticket.group, loop.nowMs())) {
      heldMs = loop.nowMs();
    }
    owedBatches.decrementAndGet(ticket.group);
    boolean answered = refusal == null || refusal.status() != Refusal.UNAVAILABLE;
    if (answered) {
      owedSinceMs.set(ticket.group, NOTHING_OWED);
    }
    long waitMs = ticket.events * Backlog.REFUSAL_NANOS_PER_EVENT / 1_000_000;
    if (refusal != null && answered && waitMs >= LEAST_REFUSAL_MS) {
      loop.schedule(waitMs, () -> ticket.backlog.remove(ticket.place));
    } else {
      ticket.backlog.remove(ticket.place);
    }
  }

  /** How long ago some batch was last waiting here for a group that had stalled. */
  long heldAgoMs() {
    long nowMs = loop.nowMs();
    boolean holds =
        IntStream.range(0, layout.groups())
            .anyMatch(group -> owedBatches.get(group) > 0 && hasStalled(group, nowMs));
    return holds ? 0 : nowMs - heldMs;
  }

  private int groupOf(String source) {
    return layout.groupOf(layout.rowStartOf(source));
  }

  private boolean hasStalled(int group, long nowMs) {
    return owedSinceMs.get(group) < nowMs - STALL_MS;
  }

  private long limitOf(Backlog backlog) {
    return backlog.equals(active)
        ? Math.min(maxActiveBytes, maxBytes - stalled.bytes())
        : maxBytes - active.bytes();
  }
}
