package dev.magpie.server;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.group.spans.SpanJudge.NewSpans;
import dev.magpie.server.group.spans.SpanSearch;
import dev.magpie.server.group.state.SavedBatches;
import java.util.ArrayList;
import java.util.List;

/** Stands in for a group's log. */
public final class SpanLog {
  private final int stride;
  private final List<SpanIds> entries = new ArrayList<>();
  private long scannedEntries;

  public SpanLog() {
    this(1);
  }

  /** Each batch lies so many entries after the last. */
  public SpanLog(int stride) {
    this.stride = stride;
  }

  public void add(SavedBatches memory, Batch batch, OpenWindows open) {
    memory.add(batch, open, (long) stride * entries.size());
    entries.add(batch.spans());
  }

  public NewSpans newSpansOf(SavedBatches memory, Batch batch, OpenWindows open) {
    return memory.spans().judge(batch, searched(memory, batch), open);
  }

  public Batch withWinners(SavedBatches memory, Batch batch) {
    return memory.spans().arbitrate(batch, searched(memory, batch));
  }

  public boolean hasSaved(SavedBatches memory, Batch batch) {
    return memory.spans().hasSaved(searched(memory, batch));
  }

  public long scannedEntries() {
    return scannedEntries;
  }

  private SpanSearch searched(SavedBatches memory, Batch batch) {
    SpanSearch search = new SpanSearch(batch.id().source(), batch.spans());
    memory.spans().direct(search);
    for (long entry : List.copyOf(search.missing())) {
      scannedEntries++;
      search.scan(entry, List.of(entries.get((int) (entry / stride))));
    }
    return search;
  }
}
