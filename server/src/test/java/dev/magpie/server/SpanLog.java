package dev.magpie.server;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.Version;
import dev.magpie.server.pipeline.shard.session.Sessions;
import dev.magpie.server.pipeline.shard.session.SpanJudge.NewSpans;
import dev.magpie.server.pipeline.shard.session.SpanSearch;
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

  public void add(Sessions sessions, Batch batch, OpenWindows open) {
    sessions.add(batch, open, (long) stride * entries.size());
    entries.add(batch.spans());
  }

  public NewSpans newSpansOf(Sessions sessions, Batch batch, OpenWindows open) {
    return newSpansOf(sessions, batch, open, Version.RELEASE.newestFormat());
  }

  public NewSpans newSpansOf(Sessions sessions, Batch batch, OpenWindows open, int format) {
    return sessions.spans().judge(batch, searched(sessions, batch), open, format);
  }

  public Batch withWinners(Sessions sessions, Batch batch) {
    return sessions.spans().arbitrate(batch, searched(sessions, batch), Version.FORMAT).toSave();
  }

  public boolean hasSaved(Sessions sessions, Batch batch) {
    return sessions.spans().hasSaved(searched(sessions, batch));
  }

  public long scannedEntries() {
    return scannedEntries;
  }

  private SpanSearch searched(Sessions sessions, Batch batch) {
    SpanSearch search = new SpanSearch(batch.id().source(), batch.spans());
    sessions.spans().direct(search);
    for (long entry : List.copyOf(search.missing())) {
      scannedEntries++;
      search.scan(entry, List.of(entries.get((int) (entry / stride))));
    }
    return search;
  }
}
