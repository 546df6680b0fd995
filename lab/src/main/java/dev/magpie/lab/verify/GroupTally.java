package dev.magpie.lab.verify;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.util.BitSet;

/** Counts what one group's log holds of a result's window and shards. Not thread-safe. */
public final class GroupTally {
  private final Layout layout;
  private final long window;
  private final BitSet missingShards = new BitSet();
  private final boolean included;
  private final ExactTally tally;

  public GroupTally(Layout layout, int group, WindowResult result) {
    this.layout = layout;
    window = result.window();
    tally = ExactTally.judging(result);
    result.missingShards().stream().filter(shard -> shard >= 0).forEach(missingShards::set);
    included =
        missingShards.nextClearBit(layout.firstShardOf(group)) < layout.firstShardOf(group + 1);
  }

  /** Whether the result speaks of any of the group's shards. If not, it may well be unreachable. */
  public boolean isIncluded() {
    return included;
  }

  /**
   * Counts the event on which a cursor of this batch stands, if the result speaks of it.
   *
   * @return whether it belongs to the result's window, even if its shard is missing
   */
  public boolean add(SavedBatch saved, Batch.Cursor event) {
    long ownWindow = layout.windowOf(event.timeMs());
    if (saved.open().place(ownWindow) != window) {
      return false;
    }
    Batch batch = saved.batch();
    if (missingShards.isEmpty() || !missingShards.get(shardOf(batch, event))) {
      tally.add(batch, event, ownWindow != window);
    }
    return true;
  }

  public ExactTally exact() {
    return tally;
  }

  private int shardOf(Batch batch, Batch.Cursor event) {
    return layout.rowStartOf(batch.id().source())
        + layout.columnOf(batch.bytes(), event.merchantOffset(), event.merchantLength());
  }
}
