package dev.magpie.server.group.state;

import dev.magpie.protocol.BatchHead;
import dev.magpie.server.group.entry.EntryReader;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.server.group.entry.ReplayedHead;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Brings a {@link GroupState} up to date with the entries of other terms. Not thread-safe. */
public final class Replayer {
  private final GroupState state;

  // The parts of a checkpoint, by index. Those of a torn one are never loaded.
  private final NavigableMap<Long, byte[]> parts = new TreeMap<>();
  private long next;
  private boolean checkpointLoaded;
  private boolean afterLoss;
  private EntryReader reader = new EntryReader();

  /**
   * For an empty state. The entries from this index on must hold a complete checkpoint, and the
   * windows to record.
   */
  public Replayer(GroupState state, long from) {
    this.state = state;
    this.next = from;
  }

  /** For the state that the entries below this index imply. */
  static Replayer continuing(GroupState state, long from) {
    Replayer replayer = new Replayer(state, from);
    replayer.checkpointLoaded = true;
    replayer.reader = new EntryReader(state.lists(), state.reached());
    return replayer;
  }

  long next() {
    return next;
  }

  GroupState state() {
    return state;
  }

  /** Steps over entries that were given up. The next entry tells what they may have held. */
  void skipLost(long end) {
    next = end;
    afterLoss = true;
    reader = new EntryReader();
    state.followLists(LiveLists.NONE, 0);
    parts.clear();
    // If the checkpoint is among them, the batches from here on are all that can be known.
    checkpointLoaded = true;
  }

  /** The state, for an owner that continues the log from here. */
  GroupState finish() {
    state.followLists(reader.lists(), 0);
    if (afterLoss) {
      state.noteLostEnd();
    }
    return state;
  }

  public void apply(GroupEntry entry, long published) {
    if (afterLoss) {
      afterLoss = false;
      state.noteLossBefore(entry);
    }
    state.follow(entry, published);
    collectCheckpoint(entry);

    List<? extends BatchHead> heads = ReplayedHead.allOf(entry);
    for (BatchHead batch : heads) {
      if (checkpointLoaded) {
        state.saved().add(batch, entry.open(), next);
        state.senders().noteSaved(batch, entry.open(), entry.timeMs());
      }
    }
    state.summarise(entry, batchesToRecord(entry, heads), batch -> {});
    state.followLists(reader.lists(), reader.heapBytes() - reader.lists().heapBytes());
    next++;
  }

  private void collectCheckpoint(GroupEntry entry) {
    switch (entry.kind()) {
      // A new owner seals first, so this follows every checkpoint that is torn and not redone.
      case SEAL, UNTIMELY_SEAL -> parts.clear();
      case CHECKPOINT_PART -> parts.put(next, entry.items().get(0));
      case CHECKPOINT_END -> {
        parts.put(next, entry.items().get(0));
        // Otherwise the replay began in the middle of it, and a later one is still to come.
        if (parts.containsKey(entry.checkpoint())) {
          state.loadCheckpoint(parts.tailMap(entry.checkpoint()).values());
          checkpointLoaded = true;
        }
        parts.clear();
      }
      default -> {}
    }
  }

  /** Whoever lacks the start of a run lacks events of each window that the run has reached. */
  private List<LoggedBatch> batchesToRecord(GroupEntry entry, List<? extends BatchHead> heads) {
    reader.pass(entry);
    List<LoggedBatch> batches =
        entry.reached() < state.recordedFrom() ? null : reader.tryToRead(entry, heads);
    if (batches == null) {
      state.dropRecordersBelow(entry.reached() + 1);
    }
    return Objects.requireNonNullElse(batches, List.of());
  }
}
