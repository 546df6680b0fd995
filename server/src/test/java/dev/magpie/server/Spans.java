package dev.magpie.server;

import com.google.common.hash.Hashing;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.SpanIds;
import java.util.List;

/** Makes batches as an OpenTelemetry export does. */
public final class Spans {
  private Spans() {}

  /** The events are spans whose ids count up from this one. One id in seven is sampled. */
  public static Batch batchOf(String source, long firstId, List<Event> events) {
    BatchBuilder builder = new BatchBuilder();
    ByteSink ids = new ByteSink(64);
    for (Event event : events) {
      ByteSink content = new ByteSink(64).text(source).signed(firstId + builder.size());
      content.signed(event.timeMs());
      SpanIds.write(ids, event.timeMs(), Hashing.sha256().hashBytes(content.toBytes()).asBytes());
      boolean sampled = (firstId + builder.size()) % 7 == 3;
      builder.add(event);
      builder.flagLast(sampled ? EventFlags.SAMPLED : 0);
    }
    SpanIds spanIds = new SpanIds(ids.toBytes());
    return Batch.parse(builder.toBytes(Fingerprint.toId(source, spanIds.fingerprint(0)), 0))
        .withSpans(spanIds);
  }
}
