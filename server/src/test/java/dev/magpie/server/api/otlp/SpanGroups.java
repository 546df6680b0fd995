package dev.magpie.server.api.otlp;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.SpanLog;
import dev.magpie.server.pipeline.shard.session.NewSpans;
import dev.magpie.server.pipeline.shard.session.Sessions;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** The tables of real groups, which get the batches of their rows. A window is a minute. */
public final class SpanGroups {
  private static final Layout LAYOUT = Layout.of(60_000, 256, 16);
  private static final ClusterSettings SETTINGS =
      new ClusterSettings(LAYOUT, "auto", "auto", 500, 8000, 3_600_000);

  record Saved(Event event, boolean doubtful) {}

  final List<Saved> saved = new ArrayList<>();

  public final Map<Omission, Integer> leftOut = new EnumMap<>(Omission.class);

  private final Sessions[] groups = new Sessions[LAYOUT.groups()];
  private final SpanLog log;
  private final long budgetBytes;
  private long window;
  boolean logsDetails = true;

  public SpanGroups(long nowMs, long budgetBytes) {
    this(nowMs, budgetBytes, 1);
  }

  /** Each batch lies so many entries after the last. */
  SpanGroups(long nowMs, long budgetBytes, int stride) {
    this.log = new SpanLog(stride);
    this.window = LAYOUT.windowOf(nowMs);
    this.budgetBytes = budgetBytes;
    Arrays.setAll(groups, group -> new Sessions(SETTINGS, budgetBytes));
  }

  /** Returns the merchants of the spans that count. */
  public List<String> save(Export export) {
    return save(export.takeBatches());
  }

  public List<String> save(List<Batch> batches) {
    OpenWindows open = new OpenWindows(window, window + 1);
    List<String> merchants = new ArrayList<>();
    for (Batch batch : batches) {
      Sessions group = groups[LAYOUT.groupOf(LAYOUT.rowStartOf(batch.id().source()))];
      NewSpans judged = log.newSpansOf(group, batch, open);
      Batch added = judged.batch();
      if (added != null) {
        log.add(group, logsDetails ? added : withoutDetails(added), open);
        List<Event> events = added.events();
        for (int i = 0; i < events.size(); i++) {
          merchants.add(events.get(i).merchant());
          saved.add(new Saved(events.get(i), (added.flagsOf(i) & EventFlags.DOUBTFUL) != 0));
        }
      }
      Refusal rejection = judged.rejection();
      if (rejection != null) {
        leftOut.merge(Omission.of(rejection), batch.size() - rejection.savedEvents(), Integer::sum);
      }
    }
    return merchants;
  }

  private static Batch withoutDetails(Batch batch) {
    ByteSink out = new ByteSink(64);
    for (int record = 0; record < batch.spans().records(); record++) {
      if (batch.spans().useOf(record) != SpanIds.Use.DETAIL) {
        out.raw(batch.spans().bytes(), record * SpanIds.BYTES_EACH, SpanIds.BYTES_EACH);
      }
    }
    return batch.withSpans(new SpanIds(out.toBytes()));
  }

  long scannedEntries() {
    return log.scannedEntries();
  }

  /** After each, every group is restored from its checkpoint. */
  public void passMinutes(int minutes) {
    for (long end = window + minutes; window < end; ) {
      window++;
      for (int i = 0; i < groups.length; i++) {
        groups[i].age(window);
        List<byte[]> checkpoint = groups[i].checkpoint();
        groups[i] = new Sessions(SETTINGS, budgetBytes);
        checkpoint.forEach(groups[i]::load);
      }
    }
  }
}
