package dev.magpie.server.group.closing;

import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Layout;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.runtime.Loop;
import dev.magpie.server.contracts.runtime.Peers;
import dev.magpie.server.group.senders.SenderRoster;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells the groups whose events this node has answered with 429 or 503, or too late, so that their
 * windows can say what they lack. It tells a group again until the present owner has heard, and
 * then only what is new. Thread-safe.
 */
public final class RefusalReports {
  /** The source of a request that was refused before it was read. */
  public static final String UNKNOWN_SOURCE = "";

  private static final long TICK_MS = 100;
  private static final long TIMEOUT_MS = 1000;

  /** Further sources count as unknown ones. */
  private static final int MAX_SENDERS = 1024;

  /** In one window. The retries of further batches count again. */
  private static final int MAX_BATCHES = 8192;

  private static final long UNTOLD = -1;

  record Sender(String token, String source) {
    boolean isUnknown() {
      return source.equals(UNKNOWN_SOURCE);
    }
  }

  /**
   * What one node has lately refused of one sender.
   *
   * @param id of its last batch. Without one, the request may have had events of any source
   * @param onlyThatBatch whether it has refused no other
   * @param events about how many in one window
   */
  record Refusals(
      Sender sender, @Nullable BatchId id, boolean onlyThatBatch, long lastMs, long events) {}

  @Peers.Named("shard.refusals")
  public record Report(int group, String node, List<Refusals> refusals)
      implements Peers.Request<Noted> {}

  private record Count(
      Refusals refusals, long inLastWindow, int firstGroup, int lastGroup, long serial) {}

  private final Context context;
  private final Layout layout;
  private final Loop loop;
  private final Map<Sender, Count> counts = new LinkedHashMap<>();
  private final Set<BatchId> counted = new HashSet<>();
  // For each group, the epoch of the owner that has been told all but the news since the last tick.
  private final long[] toldEpochs;
  private final BitSet haveNews = new BitSet();
  private long serial;
  private long toldSerial;
  private long countedWindow;

  public RefusalReports(Context context, Loop loop) {
    this.context = context;
    this.layout = context.layout();
    this.loop = loop;
    this.toldEpochs = new long[layout.groups()];
  }

  /**
   * Counts a refused request.
   *
   * @param hasSequence whether the id names the very batch, whose retries then count once
   */
  public synchronized void note(
      String token, String source, @Nullable BatchId id, boolean hasSequence, long events) {
    Sender sender = new Sender(token, source);
    if (counts.size() >= MAX_SENDERS && !counts.containsKey(sender) && !sender.isUnknown()) {
      note(token, UNKNOWN_SOURCE, null, false, events);
      return;
    }
    if (counts.isEmpty()) {
      loop.schedule(0, this::tick);
    }
    long nowMs = context.timeMs();
    long window = layout.windowOf(nowMs);
    if (window != countedWindow || counted.size() >= MAX_BATCHES) {
      counted.clear();
      countedWindow = window;
    }
    long inWindow = id != null && hasSequence && !counted.add(id) ? 0 : events;
    long most = inWindow;
    boolean onlyThatBatch = hasSequence;
    Count before = counts.get(sender);
    if (before != null) {
      long windowsAgo = window - layout.windowOf(before.refusals.lastMs);
      inWindow += windowsAgo == 0 ? before.inLastWindow : 0;
      long earlier = windowsAgo == 0 ? before.refusals.events : before.inLastWindow;
      most = Math.max(inWindow, windowsAgo <= 1 ? earlier : 0);
      onlyThatBatch &= before.refusals.onlyThatBatch && id != null && id.equals(before.refusals.id);
    }
    Refusals refusals = new Refusals(sender, id, onlyThatBatch, nowMs, most);
    int rowStart = layout.rowStartOf(source);
    int firstGroup = id == null ? 0 : layout.groupOf(rowStart);
    int lastGroup =
        id == null ? layout.groups() - 1 : layout.groupOf(rowStart + layout.columns() - 1);
    counts.put(sender, new Count(refusals, inWindow, firstGroup, lastGroup, ++serial));
    haveNews.set(firstGroup, lastGroup + 1);
  }

  private synchronized void tick() {
    long sinceMs = context.timeMs() - SenderRoster.BACK_OFF_MS;
    counts.values().removeIf(count -> count.refusals.lastMs < sinceMs);
    if (counts.isEmpty()) {
      return;
    }
    loop.schedule(TICK_MS, this::tick);
    for (int group = 0; group < toldEpochs.length; group++) {
      long epoch = context.directory().view().epochOf(Context.groupLog(group));
      if (toldEpochs[group] != epoch || haveNews.get(group)) {
        long knownSerial = toldEpochs[group] == epoch ? toldSerial : 0;
        toldEpochs[group] = epoch;
        tell(group, knownSerial);
      }
    }
    haveNews.clear();
    toldSerial = serial;
  }

  /** Unknown senders are in every report, since the group keeps only the last one's. */
  private void tell(int group, long knownSerial) {
    List<Refusals> its =
        counts.values().stream()
            .filter(count -> count.firstGroup <= group && group <= count.lastGroup)
            .filter(count -> count.serial > knownSerial || count.refusals.sender.isUnknown())
            .map(Count::refusals)
            .toList();
    if (!its.isEmpty()) {
      Report report = new Report(group, context.self(), its);
      loop.after(
          context.askOwner(Context.groupLog(group), report, TIMEOUT_MS),
          noted -> {},
          failure -> tellAgain(group));
    }
  }

  private synchronized void tellAgain(int group) {
    toldEpochs[group] = UNTOLD;
  }
}
