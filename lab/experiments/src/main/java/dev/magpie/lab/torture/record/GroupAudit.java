package dev.magpie.lab.torture.record;

import dev.magpie.lab.torture.history.CellSums;
import dev.magpie.lab.torture.history.Fact;
import dev.magpie.lab.verify.ExactTally;
import dev.magpie.lab.verify.GroupTally;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.util.function.Consumer;

/** Reduces one group's replay of a window to cells, and to the exact tally of a result's shards. */
public final class GroupAudit implements Consumer<SavedBatch> {
  private final Layout layout;
  private final int group;
  private final long window;
  private final GroupTally tally;
  private final CellSums cells = new CellSums();

  public GroupAudit(Layout layout, int group, WindowResult result) {
    this.layout = layout;
    this.group = group;
    this.window = result.window();
    this.tally = new GroupTally(layout, group, result);
  }

  boolean isIncluded() {
    return tally.isIncluded();
  }

  @Override
  public void accept(SavedBatch saved) {
    Batch batch = saved.batch();
    long events = 0;
    long fingerprint = 0;
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      if (tally.add(saved, event)) {
        events++;
        fingerprint += CellSums.hashOf(batch, event);
      }
    }
    if (events > 0) {
      OpenWindows redatedBy = saved.open().redatesAny(batch, layout) ? saved.open() : null;
      cells.add(batch.id(), group, redatedBy, events, fingerprint);
    }
  }

  public Fact.Replayed finish(long atMs) {
    return new Fact.Replayed(atMs, window, group, cells.finish());
  }

  public ExactTally tally() {
    return tally.exact();
  }
}
