package dev.magpie.server.history.replay;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.server.group.entry.BatchCursor;
import dev.magpie.server.group.entry.Columns;
import dev.magpie.server.group.entry.Dictionary;
import dev.magpie.server.group.entry.GroupEntry;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Finds the events of a log that count in some windows and pass a filter, one batch at a time. The
 * cheapest test comes first, and the others look only at the events that are left. Not thread-safe.
 */
public final class EventSelection {
  /** Is told of the filter's events that have their own time in the range, wherever they count. */
  public interface Dates {
    void add(long ownWindow, long window, int events);
  }

  private final EventFilter filter;
  private final byte @Nullable [] merchant;
  private final Layout layout;
  private final Dictionary names;
  private final Windows range;
  private final Dates dates;
  private final long from;
  private long to;

  // By the dictionary's numbers below `judged`: 1 for the filter's merchant, which may have
  // several.
  private byte[] isMerchant = {};
  private int judged;
  private boolean merchantInRun;
  // The entry's number for the filter's region, or -1.
  private int region;
  private OpenWindows open = OpenWindows.ALL;

  // Of the last batch: the first `size` are the events that pass, in order.
  private int[] events = {};
  private int size;
  private int redated;
  private int[] flagged = {};
  private long[] timesMs = {};

  /**
   * @param range the windows that the reader has asked for
   * @param read events that count in other windows are passed over. They are the range's, or hold
   *     its redated events
   * @param names is filled by {@link #read}
   */
  public EventSelection(
      EventFilter filter,
      Layout layout,
      Windows range,
      Windows read,
      Dictionary names,
      Dates dates) {
    this.filter = filter;
    this.merchant = filter.merchant() == null ? null : filter.merchant().getBytes(UTF_8);
    this.layout = layout;
    this.names = names;
    this.range = range;
    this.dates = dates;
    this.from = read.from();
    this.to = read.to();
  }

  /** The last window whose events pass. */
  public long lastWindow() {
    return to;
  }

  /** No entry that was read so far may have reached a later window. */
  public void stopAfter(long window) {
    to = Math.min(to, window);
  }

  /** Turns to the log's next entry of batches. The first must begin a run of the dictionary. */
  public Columns read(GroupEntry entry) {
    Columns columns = entry.columns().readInto(names);
    open = entry.open();
    region = filter.region() == null ? -1 : columns.regions().indexOf(filter.region());
    if (columns.beginsRun()) {
      judged = 0;
      merchantInRun = false;
    }
    if (merchant != null) {
      judgeNewNames(merchant);
    }
    return columns;
  }

  private void judgeNewNames(byte[] wanted) {
    if (isMerchant.length < names.size()) {
      isMerchant = Arrays.copyOf(isMerchant, 2 * names.size());
    }
    byte[] bytes = names.bytes();
    int last = wanted.length - 1;
    for (; bytes.length > 0 && judged < names.size(); judged = names.after(judged)) {
      int at = names.offsetOf(judged);
      boolean same =
          names.lengthOf(judged) == wanted.length
              && bytes[at + last] == wanted[last]
              && Arrays.equals(bytes, at, at + last, wanted, 0, last);
      isMerchant[judged] = (byte) (same ? 1 : 0);
      merchantInRun |= same;
    }
  }

  /**
   * Judges the cursor's batch, which is of the entry that was read last, and counts what passes.
   */
  public int select(BatchCursor batch) {
    BatchHead head = batch.head();
    size = 0;
    redated = 0;
    if (head.size() == 0
        || (merchant != null && !merchantInRun)
        || (filter.region() != null && !batch.mayHaveRegion(region))
        || (filter.source() != null && !filter.source().equals(head.id().source()))) {
      return 0;
    }
    long own = layout.windowOf(head.earliestMs());
    boolean inOneWindow = own == layout.windowOf(head.latestMs());
    if (inOneWindow && !passes(own) && !isDatedInRange(own)) {
      return 0;
    }
    applyFilter(batch);
    if (inOneWindow) {
      size = take(own, size);
    } else if (size > 0) {
      keepWindows(batch);
    }
    return size;
  }

  /** The index in its batch of one of the events that passed. */
  public int event(int place) {
    return events[place];
  }

  /** How many of those count in another window than their own. */
  public int redated() {
    return redated;
  }

  /** Counts those that have one of the {@link EventFlags}, and lists them for {@link #flagged}. */
  public int listFlagged(BatchCursor batch, int flag) {
    int all = batch.listFlagged(flag, flagged);
    if (size == batch.head().size()) {
      return all;
    }
    int kept = 0;
    for (int i = 0; i < all; i++) {
      flagged[kept] = flagged[i];
      kept += Arrays.binarySearch(events, 0, size, flagged[i]) >= 0 ? 1 : 0;
    }
    return kept;
  }

  public int flagged(int place) {
    return flagged[place];
  }

  private void applyFilter(BatchCursor batch) {
    int all = batch.head().size();
    if (events.length < all) {
      events = new int[2 * all];
      flagged = new int[2 * all];
      timesMs = new long[2 * all];
    }
    long leastUs = Objects.requireNonNullElse(filter.minLatencyUs(), 0L);
    if (Boolean.TRUE.equals(filter.failed())) {
      size = batch.listFlagged(EventFlags.FAILED, events);
      keepSlow(batch, leastUs);
    } else if (leastUs > 0) {
      size = batch.listSlow(leastUs, events);
    } else {
      int[] list = events;
      for (int i = 0; i < all; i++) {
        list[i] = i;
      }
      size = all;
    }
    if (merchant != null) {
      keepMerchant(batch);
    }

    if (filter.region() != null) {
      keepRegion(batch);
    }
    if (Boolean.FALSE.equals(filter.failed())) {
      dropFailed(batch);
    }
  }

  // In these loops, an event that fails is overwritten by the next. A branch would be mispredicted.

  private void keepMerchant(BatchCursor batch) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int event = events[i];
      events[kept] = event;
      kept += isMerchant[batch.merchantOf(event)];
    }
    size = kept;
  }

  private void keepSlow(BatchCursor batch, long leastUs) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int event = events[i];
      events[kept] = event;
      kept += (int) ((leastUs - 1 - batch.latencyUsOf(event)) >>> 63);
    }
    size = kept;
  }

  private void keepRegion(BatchCursor batch) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int event = events[i];
      events[kept] = event;
      kept += batch.regionOf(event) == region ? 1 : 0;
    }
    size = kept;
  }

  private void dropFailed(BatchCursor batch) {
    int failures = listFlagged(batch, EventFlags.FAILED);
    int dropped = 0;
    for (int i = 0; i < size; i++) {
      if (dropped < failures && events[i] == flagged[dropped]) {
        dropped++;
      } else {
        events[i - dropped] = events[i];
      }
    }
    size -= dropped;
  }

  private void keepWindows(BatchCursor batch) {
    batch.readTimes(timesMs);
    int kept = 0;
    for (int i = 0; i < size; i++) {
      long own = layout.windowOf(timesMs[events[i]]);
      events[kept] = events[i];
      kept += take(own, 1);
    }
    size = kept;
  }

  /** Notes so many of the filter's events, and returns how many of them pass. */
  private int take(long ownWindow, int count) {
    if (count > 0 && isDatedInRange(ownWindow)) {
      dates.add(ownWindow, open.place(ownWindow), count);
    }
    int passed = passes(ownWindow) ? count : 0;
    redated += open.contains(ownWindow) ? 0 : passed;
    return passed;
  }

  private boolean passes(long ownWindow) {
    return isRead(ownWindow)
        && range.contains(filter.datedByEvent() ? ownWindow : open.place(ownWindow));
  }

  private boolean isDatedInRange(long ownWindow) {
    return isRead(ownWindow) && range.contains(ownWindow);
  }

  private boolean isRead(long ownWindow) {
    long window = open.place(ownWindow);
    return from <= window && window <= to;
  }
}
