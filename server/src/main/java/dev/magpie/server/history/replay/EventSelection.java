package dev.magpie.server.history.replay;

import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.Conditions;
import dev.magpie.protocol.DecodedEvents;
import dev.magpie.protocol.EventFilter;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Rollup.Windows;
import dev.magpie.protocol.Slice;
import dev.magpie.server.group.entry.LoggedBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.IntPredicate;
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
  private final @Nullable Set<String> regions;
  private final @Nullable Set<String> sources;
  private final @Nullable NameList merchants;
  private final Map<String, Set<String>> labels;
  // For each list, a mark for each of its merchants or tuples, and then for the batch's own.
  private final Map<NameList, byte[]> merchantMarks = new WeakHashMap<>();
  private final Map<NameList, byte[]> tupleMarks = new WeakHashMap<>();
  private final Layout layout;
  private final Windows range;
  private final Dates dates;
  private final long from;
  private long to;
  private List<String> anyKey = List.of();

  private final DecodedEvents decoded = new DecodedEvents();
  private OpenWindows open = OpenWindows.ALL;

  // Of the last batch: the first `size` are the events that pass, in order.
  private int all;
  private int[] events = {};
  private int size;
  private int redated;
  private int[] flagged = {};

  /**
   * @param range the windows that the reader has asked for
   * @param read events that count in other windows are passed over. They are the range's, or hold
   *     its redated events
   */
  public EventSelection(
      EventFilter filter, Layout layout, Windows range, Windows read, Dates dates) {
    this.filter = filter;
    this.labels = new HashMap<>(filter.conditions());
    this.regions = labels.remove(Conditions.REGION);
    this.sources = labels.remove(Conditions.SOURCE);
    Set<String> names = labels.remove(Conditions.MERCHANT);
    this.merchants =
        names == null ? null : NameList.of(1, List.of(), List.copyOf(names), List.of());
    this.layout = layout;
    this.range = range;
    this.dates = dates;
    this.from = read.from();
    this.to = read.to();
  }

  /**
   * An event must then have one of these keys, if there are any. Call it before the first batch.
   */
  public void requireAnyOf(List<String> keys) {
    anyKey = Collections.disjoint(keys, Conditions.FIELDS) ? keys : List.of();
  }

  /** The last window whose events pass. */
  public long lastWindow() {
    return to;
  }

  /** No entry that was read so far may have reached a later window. */
  public void stopAfter(long window) {
    to = Math.min(to, window);
  }

  /** Judges a batch that was saved with these open windows, and counts what passes. */
  public int select(LoggedBatch batch, OpenWindows openWindows) {
    open = openWindows;
    BatchHead head = batch.head();
    size = 0;
    redated = 0;
    if (head.size() == 0
        || (regions != null && Collections.disjoint(regions, batch.regions()))
        || (sources != null && !sources.contains(head.id().source()))) {
      return 0;
    }
    long own = layout.windowOf(head.earliestMs());
    boolean inOneWindow = own == layout.windowOf(head.latestMs());
    if (inOneWindow && !passes(own) && !isDatedInRange(own)) {
      return 0;
    }
    batch.loadInto(decoded);
    all = head.size();
    applyFilter(batch);
    if (inOneWindow) {
      size = take(own, size);
    } else if (size > 0) {
      keepWindows();
    }
    return size;
  }

  /** The last batch's events, if any has passed. */
  public DecodedEvents decoded() {
    return decoded;
  }

  /** The index in its batch of one of the events that passed. */
  public int event(int place) {
    return events[place];
  }

  /** The last batch's other events. */
  public BitSet leftOut() {
    BitSet leftOut = new BitSet(all);
    if (size < all) {
      leftOut.set(0, all);
      for (int i = 0; i < size; i++) {
        leftOut.clear(events[i]);
      }
    }
    return leftOut;
  }

  /** How many of those that passed count in another window than their own. */
  public int redated() {
    return redated;
  }

  /** Counts those that have one of the {@link EventFlags}, and lists them for {@link #flagged}. */
  public int listFlagged(int flag) {
    int kept = 0;
    for (int i = 0; i < decoded.flaggedCount(); i++) {
      int event = decoded.flaggedEvents()[i];
      if ((decoded.flags()[i] & flag) != 0
          && (size == all || Arrays.binarySearch(events, 0, size, event) >= 0)) {
        flagged[kept++] = event;
      }
    }
    return kept;
  }

  public int flagged(int place) {
    return flagged[place];
  }

  private void applyFilter(LoggedBatch batch) {
    if (events.length < all) {
      events = new int[2 * all];
      flagged = new int[2 * all];
    }
    size = all;
    if (Boolean.TRUE.equals(filter.failed())) {
      size = listFlagged(EventFlags.FAILED);
      System.arraycopy(flagged, 0, events, 0, size);
    } else {
      int[] list = events;
      for (int i = 0; i < size; i++) {
        list[i] = i;
      }
    }
    if (size > 0 && regions != null) {
      keepRegions(batch.regions(), regions);
    }
    if (size > 0 && filter.minLatencyUs() != null) {
      keepSlow(filter.minLatencyUs());
    }
    if (size > 0 && merchants != null) {
      keepMerchants(batch.list(), merchants);
    }
    if (size > 0 && !(labels.isEmpty() && anyKey.isEmpty())) {
      keepLabels(batch.list());
    }
    if (Boolean.FALSE.equals(filter.failed())) {
      dropFailed();
    }
  }

  private void keepMerchants(NameList list, NameList asked) {
    byte[] wanted =
        marksOf(
            merchantMarks,
            list,
            decoded.ownCount(),
            list.merchantCount(),
            rank -> has(asked, list.merchantBytes(), list.merchantSlice(rank)));
    byte[] bytes = decoded.ownBytes();
    int[] own = decoded.ownNames();
    for (int i = 0; i < decoded.ownCount(); i++) {
      wanted[DecodedEvents.OWN + i] = markOf(has(asked, bytes, own[i]));
    }
    keepWanted(decoded.merchants(), wanted);
  }

  /** One name is quicker to compare than to hash. */
  private static boolean has(NameList names, byte[] bytes, int slice) {
    int at = Slice.offset(slice);
    if (names.merchantCount() > 1) {
      return names.find(bytes, at, Slice.length(slice)) >= 0;
    }
    int only = Slice.offset(names.merchantSlice(0));
    return Arrays.equals(
        bytes,
        at,
        at + Slice.length(slice),
        names.merchantBytes(),
        only,
        only + Slice.length(names.merchantSlice(0)));
  }

  private void keepRegions(List<String> names, Set<String> asked) {
    byte[] wanted = new byte[names.size()];
    for (int i = 0; i < wanted.length; i++) {
      wanted[i] = markOf(asked.contains(names.get(i)));
    }
    keepWanted(decoded.regions(), wanted);
  }

  private void keepLabels(NameList list) {
    if (!decoded.coded().hasLabels()) {
      size = 0;
      return;
    }
    List<Labels> own = decoded.ownTuples();
    byte[] wanted =
        marksOf(
            tupleMarks,
            list,
            own.size(),
            list.tuples().size(),
            rank -> admits(list.tuples().get(rank)));
    for (int i = 0; i < own.size(); i++) {
      wanted[DecodedEvents.OWN + i] = markOf(admits(own.get(i)));
    }
    keepWanted(decoded.tuples(), wanted);
  }

  private boolean admits(Labels tuple) {
    return Conditions.admit(labels, tuple)
        && (anyKey.isEmpty() || anyKey.stream().anyMatch(key -> tuple.get(key) != null));
  }

  /** The marks of a list's ranks, with room for so many of a batch's own. */
  private static byte[] marksOf(
      Map<NameList, byte[]> known, NameList list, int own, int ranks, IntPredicate isWanted) {
    byte[] marks = known.get(list);
    if (marks == null || marks.length < DecodedEvents.OWN + own) {
      marks = new byte[DecodedEvents.OWN + 2 * own + Byte.MAX_VALUE];
      for (int rank = 0; rank < ranks; rank++) {
        marks[rank] = markOf(isWanted.test(rank));
      }
      known.put(list, marks);
    }
    return marks;
  }

  private static byte markOf(boolean isWanted) {
    return (byte) (isWanted ? 1 : 0);
  }

  // In these loops, an event that fails is overwritten by the next. A branch would be mispredicted.

  private void keepWanted(int[] numbers, byte[] isWanted) {
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int event = events[i];
      events[kept] = event;
      kept += isWanted[numbers[event]];
    }
    size = kept;
  }

  private void keepSlow(long leastUs) {
    long[] latenciesUs = decoded.latenciesUs();
    int kept = 0;
    for (int i = 0; i < size; i++) {
      int event = events[i];
      events[kept] = event;
      kept += (int) ((leastUs - 1 - latenciesUs[event]) >>> 63);
    }
    size = kept;
  }

  private void dropFailed() {
    int failures = listFlagged(EventFlags.FAILED);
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

  private void keepWindows() {
    long[] timesMs = decoded.timesMs();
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
