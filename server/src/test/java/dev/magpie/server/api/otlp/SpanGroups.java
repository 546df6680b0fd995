package dev.magpie.server.api.otlp;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Refusal;
import dev.magpie.server.SpanLog;
import dev.magpie.server.group.senders.Laggard;
import dev.magpie.server.group.spans.SpanJudge.NewSpans;
import dev.magpie.server.group.state.SavedBatches;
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

  record Saved(Event event, int flags) {
    boolean doubtful() {
      return (flags & EventFlags.DOUBTFUL) != 0;
    }
  }

  final List<Saved> saved = new ArrayList<>();

  public final Map<Omission, Integer> leftOut = new EnumMap<>(Omission.class);

  private final SavedBatches[] groups = new SavedBatches[LAYOUT.groups()];
  private final SpanLog log;
  private final long budgetBytes;
  private long window;
  private final long timeMs;

  public SpanGroups(long nowMs, long budgetBytes) {
    this(nowMs, budgetBytes, 1);
  }

  /** Each batch lies so many entries after the last. */
  SpanGroups(long nowMs, long budgetBytes, int stride) {
    this.log = new SpanLog(stride);
    this.timeMs = nowMs;
    this.window = LAYOUT.windowOf(nowMs);
    this.budgetBytes = budgetBytes;
    Arrays.setAll(groups, group -> new SavedBatches(SETTINGS, budgetBytes));
  }

  /** Returns the merchants of the spans that count. */
  public List<String> save(Export export) {
    return save(export.takeBatches());
  }

  public List<String> save(List<Batch> batches) {
    OpenWindows open = new OpenWindows(window, window + 1);
    List<String> merchants = new ArrayList<>();
    for (Batch batch : batches) {
      SavedBatches group = groups[LAYOUT.groupOf(LAYOUT.rowStartOf(batch.id().source()))];
      NewSpans judged = log.newSpansOf(group, batch, open);
      Batch added = judged.batch();
      if (added != null) {
        merchants.addAll(append(group, added, open));
      }
      Refusal rejection = judged.rejection();
      if (rejection != null) {
        leftOut.merge(Omission.of(rejection), batch.size() - rejection.savedEvents(), Integer::sum);
      }
    }
    return merchants;
  }

  public List<String> awaitedSources() {
    return Arrays.stream(groups)
        .flatMap(group -> group.senders().laggardsAt(window).stream())
        .map(Laggard::source)
        .toList();
  }

  private List<String> append(SavedBatches group, Batch added, OpenWindows open) {
    log.add(group, added, open);
    group.senders().noteSaved(added, open, timeMs);
    List<Event> events = added.events();
    for (int i = 0; i < events.size(); i++) {
      saved.add(new Saved(events.get(i), added.flagsOf(i)));
    }
    return events.stream().map(Event::merchant).toList();
  }

  long scannedEntries() {
    return log.scannedEntries();
  }

  /** After each, every group is restored from its checkpoint. */
  public void passMinutes(int minutes) {
    for (long end = window + minutes; window < end; ) {
      window++;
      Arrays.stream(groups).forEach(group -> group.age(window, false));
      takeOver();
    }
  }

  void takeOver() {
    for (int i = 0; i < groups.length; i++) {
      List<byte[]> checkpoint = groups[i].checkpoint();
      groups[i] = new SavedBatches(SETTINGS, budgetBytes);
      checkpoint.forEach(groups[i]::load);
    }
  }
}
