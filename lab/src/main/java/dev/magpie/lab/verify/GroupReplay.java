package dev.magpie.lab.verify;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.SavedBatch;
import dev.magpie.protocol.WindowResult;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Tallies one group's replay, and notes batches that are there twice or in the wrong group. */
final class GroupReplay implements Consumer<SavedBatch> {
  private static final int MAX_VIOLATIONS = 5;

  private final Layout layout;
  private final int group;
  private final GroupTally tally;
  private final Set<BatchId> seen =
      new TreeSet<>(
          Comparator.comparingLong(BatchId::sequence)
              .thenComparing(BatchId::source)
              .thenComparing(BatchId::session));
  private final List<String> violations = new ArrayList<>();

  GroupReplay(Layout layout, int group, WindowResult result) {
    this.layout = layout;
    this.group = group;
    tally = new GroupTally(layout, group, result);
  }

  boolean isIncluded() {
    return tally.isIncluded();
  }

  @Override
  public void accept(SavedBatch saved) {
    Batch batch = saved.batch();
    // Spans are known one by one, and batches of different spans can have one name.
    // A refusal for a region is logged without events, and leaves its number free.
    if (batch.size() > 0 && !Fingerprint.namesSpans(batch.id()) && !seen.add(batch.id())) {
      violation("holds " + batch.id() + " twice");
    }
    int rowStart = layout.rowStartOf(batch.id().source());
    for (Batch.Cursor event = batch.cursor(); event.next(); ) {
      int shard =
          rowStart + layout.columnOf(batch.bytes(), event.merchantOffset(), event.merchantLength());
      if (layout.groupOf(shard) != group) {
        violation("holds an event of shard " + shard + ", in " + batch.id());
      }
      tally.add(saved, event);
    }
  }

  ExactTally tally() {
    return tally.exact();
  }

  List<String> violations() {
    return violations;
  }

  private void violation(String fault) {
    if (violations.size() < MAX_VIOLATIONS) {
      violations.add("group " + group + " " + fault);
    }
  }
}
