package dev.magpie.server.group.state;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchHead;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Version;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.cluster.AttributeSchedule;
import dev.magpie.server.group.entry.BatchItems;
import dev.magpie.server.group.entry.GroupEntry;
import dev.magpie.server.group.entry.LiveLists;
import dev.magpie.server.group.entry.LoggedBatch;
import dev.magpie.server.group.entry.NewLimits;
import dev.magpie.server.group.entry.SourcesBehind;
import dev.magpie.server.group.retry.Sessions;
import dev.magpie.server.group.senders.Senders;
import dev.magpie.server.group.spans.SpanJudge;
import dev.magpie.server.group.window.BatchSize;
import dev.magpie.server.group.window.GroupViews;
import dev.magpie.server.group.window.LoggedLimits;
import dev.magpie.server.group.window.SlowLimits;
import dev.magpie.server.group.window.WindowRecorder;
import dev.magpie.server.retention.Ration;
import dev.magpie.server.retention.Stamp;
import dev.magpie.summary.FoldSettings;
import dev.magpie.summary.suspect.SuspectSummary;
import dev.magpie.summary.view.View;
import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;

/**
 * What a group's log implies: the saved batches, the open windows and their summaries. It makes the
 * log's next entries, and whoever replays them gets the same state, but for the retries since the
 * last checkpoint. Not thread-safe.
 *
 * <p>An owner's state runs ahead with the entries that are being appended, so that appends can
 * overlap. That is safe because nothing is answered before those entries are durable, and the state
 * is thrown away if one fails. A window's summaries are released only once its seal is durable, and
 * so is every entry that has events of it.
 */
public final class GroupState {
  /** A seal that comes this long after its grace was held up by more than a busy thread. */
  private static final long LATE_SEAL_MS = 200;

  private final Context context;
  private final FoldSettings foldSettings;
  private final int group;
  private final GroupViews views;

  private final NavigableMap<Long, WindowRecorder> recorders = new TreeMap<>();
  private LiveLists lists = LiveLists.NONE;
  // What a replay holds of earlier entries beside the lists.
  private long readerBytes;
  // For the sealed windows that are recorded: what each seal lacked, by the first window after it.
  private final NavigableMap<Long, SourcesBehind> seals = new TreeMap<>();
  private final LoggedLimits loggedLimits = new LoggedLimits();
  private final CheckpointSchedule schedule = new CheckpointSchedule();
  // Invariant: the windows from this one on have all their durable events in the recorders.
  private long recordedFrom;
  private SourcesBehind lastSeal = SourcesBehind.NONE;
  private long firstOfLastSeal;
  private SavedBatches saved;
  private int format = Version.OLDEST_ENTRY_FORMAT;
  private long oldestOpen;
  private long reached;
  private long checkpoint;
  private Stamp stamp = Stamp.NONE;
  private boolean mayLackRoster;
  private long lastEntryMs;
  private long caughtUpMs;
  private LongUnaryOperator ownersCaughtUpMs = nowMs -> nowMs;
  // The windows below this one may have had events in entries that are lost.
  private long lostBelow = Long.MIN_VALUE;

  /** Empty, and will summarise the windows from this one on. */
  public GroupState(Context context, int group, long firstWindow) {
    this.context = context;
    this.foldSettings = context.foldSettings();
    this.group = group;
    this.views = new GroupViews(context.layout(), context.heap().roomForViews());

    this.saved = nothingSaved();
    this.oldestOpen = context.firstWindow();
    this.reached = oldestOpen;
    this.lastEntryMs = context.layout().startOf(oldestOpen);
    this.recordedFrom = firstWindow;
  }

  /** Takes what an entry of another term says beside its batches, lists and checkpoint. */
  void follow(GroupEntry entry, long published) {
    checkState(entry.format() >= format, "a log went back to an earlier format");
    format = entry.format();
    long below = entry.open().oldest();
    if (below > oldestOpen && !entry.behind().at(below - 1).isNothing()) {
      // Only a checkpoint tells whether a fault was the cause.
      senders().roster().noteFault(entry.timeMs());
    }
    noteSeal(below, entry.behind(), entry.timeMs());

    lastEntryMs = entry.timeMs();
    caughtUpMs = entry.timeMs() + entry.catchUpMs();
    reached = entry.reached();
    checkpoint = entry.checkpoint();
    stamp = entry.stamp();

    // Of the sealed windows, only the last is worth its memory, and only until it is published.
    // Nor is an open one that has been published without this group.
    dropRecordersBelow(Math.max(oldestOpen - 1, published + 1));

    switch (entry.kind()) {
      case BATCHES -> schedule.noteLogged(entry.itemBytes());
      case SEAL -> {
        schedule.noteSeal();
        ageSessions(entry.timeMs());
      }
      case UNTIMELY_SEAL -> schedule.noteSeal();
      case ATTRIBUTES ->
          saved.setSpanAttributes(AttributeSchedule.readFrom(new ByteSource(entry.items().get(0))));
      case RETRIES -> {
        schedule.noteLogged(entry.itemBytes());
        for (ByteSource in = new ByteSource(entry.items().get(0)); in.hasMore(); ) {
          sessions().endSilenceOf(in.text(), in.text());
        }
      }
      case LISTS, CHECKPOINT_PART, CHECKPOINT_END -> {}
    }

    if (published < context.firstWindow()) {
      loggedLimits.note(entry.slowUsIn(window -> true));
    } else {
      loggedLimits.forget();
    }
  }

  /**
   * Takes the lists that a replay has come to, and what it holds of earlier entries beside them.
   */
  void followLists(LiveLists live, long otherBytes) {
    lists = live;
    readerBytes = otherBytes;
  }

  void loadCheckpoint(Collection<byte[]> parts) {
    saved = nothingSaved();
    parts.forEach(saved::load);
    schedule.noteCheckpoint(parts, stamp);
    mayLackRoster = format < Version.SENDER_DETAILS_SINCE && senders().roster().isEmpty();
  }

  /** Entries were given up just before this one. A sender's clock may be a little fast. */
  void noteLossBefore(GroupEntry entry) {
    noteLoss(entry.reached(), entry.timeMs() + context.layout().windowMs());
  }

  /** The lost entries reached no further than this window, and were made before this time. */
  private void noteLoss(long window, long timeMs) {
    lostBelow = Math.max(lostBelow, window + 1);
    dropRecordersBelow(lostBelow);
    sessions().noteLoss(timeMs);
  }

  /** The log's last entries were given up. */
  void noteLostEnd() {
    reached = Math.max(reached, openWindows().newest());
    noteLoss(reached, context.timeMs());
  }

  /** Whether a {@link Snapshot} can be had, and takes less than a replay. */
  boolean isWorthASnapshot() {
    return format >= Version.SNAPSHOTS_SINCE && schedule.isOutweighed(saved);
  }

  /** What a {@link Snapshot} has beside the sessions, the lists and the recorders. */
  void writeTo(WireWriter out) {
    GroupEntry.Kind kind = GroupEntry.Kind.LISTS;
    long catchUpMs = caughtUpMs - lastEntryMs;
    out.writeSized(
        new GroupEntry(
                format,
                kind,
                openWindows(),
                reached,
                checkpoint,
                stamp,
                lastEntryMs,
                catchUpMs,
                lastSeal,
                NewLimits.NONE,
                List.of())
            .toBytes());
    out.writeSignedVarint(firstOfLastSeal);
    out.writeSignedVarint(lostBelow);
    // A sealed window's recorder is the owner's fold's.
    out.writeSignedVarint(Math.max(recordedFrom, oldestOpen));
    schedule.writeTo(out);
  }

  /** Makes an empty state go on as the one would that wrote this, and had these sessions. */
  void load(WireReader in, List<byte[]> sessions, long published) {
    follow(GroupEntry.parse(in.readSized()), published);
    loadCheckpoint(sessions);
    firstOfLastSeal = in.readSignedVarint();
    lostBelow = in.readSignedVarint();
    dropRecordersBelow(in.readSignedVarint());
    schedule.load(in);
  }

  /** Those of the open windows, in order. */
  Collection<WindowRecorder> openRecorders() {
    return recorders.tailMap(Math.max(recordedFrom, oldestOpen)).values();
  }

  WindowRecorder recorderOf(long window) {
    return recorders.computeIfAbsent(window, this::newRecorder);
  }

  /** The latest window that an entry has reached. */
  long reached() {
    return reached;
  }

  private SavedBatches nothingSaved() {
    return new SavedBatches(context.settingsInForce(), sessionBudget());
  }

  private long sessionBudget() {
    return GroupMemory.sessionBudget(
        context.heap(), context.layout(), () -> GroupMemory.shardNodes(context));
  }

  /**
   * The format of the log's next entries. It follows the cluster's at the next seal of a window, so
   * every replay changes rules at the same entry.
   */
  public int format() {
    return format;
  }

  /** Whether the checkpoint that it loaded may be of format 8 or 9, which have no roster. */
  public boolean mayLackRoster() {
    return mayLackRoster;
  }

  public SourcesBehind lastSeal() {
    return lastSeal;
  }

  /** For an owner, from its first entry on. */
  public void recordViews(Supplier<List<View>> wanted) {
    views.begin(reached + 1, wanted);
  }

  public GroupViews views() {
    return views;
  }

  public SavedBatches saved() {
    return saved;
  }

  public Sessions<?> sessions() {
    return saved.sessions();
  }

  public SpanJudge spans() {
    return saved.spans();
  }

  public Senders senders() {
    return saved.senders();
  }

  /** The cluster's time at the last entry. */
  public long lastEntryMs() {
    return lastEntryMs;
  }

  /**
   * When the senders will have caught up with all outages, as far as the log's format states it.
   */
  public OptionalLong caughtUpMs() {
    return format < Version.CATCH_UP_SINCE ? OptionalLong.empty() : OptionalLong.of(caughtUpMs);
  }

  /** From now on each entry states that time as its owner gives it, for the entry's own time. */
  public void logCatchUpBy(LongUnaryOperator caughtUpMs) {
    ownersCaughtUpMs = caughtUpMs;
  }

  public long oldestOpen() {
    return oldestOpen;
  }

  /** No window below this one can be summarised, or may take more events. */
  public long lostBelow() {
    return lostBelow;
  }

  /** As the last entry has it, or the next is to have it. */
  public Stamp stamp() {
    return stamp;
  }

  /** The served time of the last checkpoint. */
  public long checkpointServedMs() {
    return schedule.lastServedMs();
  }

  /** A new owner may know of fewer published windows than the last one did. */
  public void advanceStamp(long servedMs, long settledBelow) {
    stamp = new Stamp(servedMs, Math.max(stamp.settledBelow(), settledBelow), stamp.rationed());
  }

  public void noteRationed(Ration.Spell spell) {
    stamp = new Stamp(stamp.servedMs(), stamp.settledBelow(), spell);
  }

  /** An event may be dated up to one window ahead. */
  public OpenWindows openWindows() {
    return new OpenWindows(oldestOpen, Math.max(oldestOpen, context.currentWindow() + 1));
  }

  /** Those that the next entry's batches may use. */
  public LiveLists lists() {
    return lists;
  }

  /** Whether {@link #changeLists} may be given these. */
  public boolean canLog(LiveLists next) {
    return next.fitAnEntry();
  }

  /** The entry that makes these the live lists, and so retires all others. */
  public GroupEntry changeLists(LiveLists next) {
    lists = next;
    return newEntry(GroupEntry.Kind.LISTS, openWindows(), SourcesBehind.NONE, next.toItems());
  }

  /**
   * If the batch would begin a new run, gives the log an entry that does so with the live lists.
   * Otherwise they would lapse when it is appended.
   */
  public void keepListsFor(Batch batch, OpenWindows open, Consumer<GroupEntry> log) {
    if (!lists.all().isEmpty()) {
      keepListsThrough(WindowRecorder.lastWindowOf(batch, open, context.layout()), log);
    }
  }

  private void keepListsThrough(long window, Consumer<GroupEntry> log) {
    if (window > reached && !lists.all().isEmpty()) {
      reached = window;
      log.accept(changeLists(lists));
    }
  }

  private void reach(long window) {
    if (window > reached) {
      reached = window;
      lists = LiveLists.NONE;
    }
  }

  /**
   * Gives the log an entry of batches that were added to the sessions with these open windows. It
   * is summarised while the log writes it, and while its events are still in the cache.
   */
  public void append(
      List<Batch> batches, OpenWindows open, SlowLimits planned, Consumer<GroupEntry> log) {
    long nowMs = context.timeMs();
    long events = 0;
    for (Batch batch : batches) {
      events += batch.size();
      senders().noteSaved(batch, open, nowMs);
      reach(WindowRecorder.lastWindowOf(batch, open, context.layout()));
    }
    List<LoggedBatch> logged = new ArrayList<>(batches.size());
    Map<String, Integer> regions = new LinkedHashMap<>();
    NewLimits limits = limitsToState(batches, open, planned, regions);
    List<byte[]> items = BatchItems.of(batches, lists, regions.keySet(), logged);
    GroupEntry entry =
        newEntry(GroupEntry.Kind.BATCHES, open, SourcesBehind.NONE, items).stating(limits);
    schedule.noteLogged(entry.itemBytes());
    log.accept(entry);
    long recorded = summarise(entry, logged, batch -> views.add(entry, List.of(batch)));
    // An open window that is published or lost has no recorder.
    checkState(
        recorded == events || (recorded < events && recordedFrom > open.oldest()),
        "%s events count in windows, but the entry has %s",
        recorded,
        events);
  }

  /** For the regions that are new to a window. It gives each of them a number. */
  private NewLimits limitsToState(
      List<Batch> batches, OpenWindows open, SlowLimits planned, Map<String, Integer> numbers) {
    SlowLimits inForce = loggedLimits.unless(planned).orFixed(context.settings().slowMs());
    List<NewLimits.Limit> limits = new ArrayList<>();
    for (long window = Math.max(recordedFrom, open.oldest()); window <= reached; window++) {
      for (String region : recorderOf(window).regionsWithoutLimit(batches, open)) {
        long slowUs = inForce.of(region, window);
        if (slowUs != SuspectSummary.NO_LIMIT
            && (numbers.size() < NewLimits.MAX_REGIONS || numbers.containsKey(region))) {
          int number = numbers.computeIfAbsent(region, unknown -> numbers.size());
          limits.add(new NewLimits.Limit(window, number, slowUs));
        }
      }
    }
    return NewLimits.of(limits);
  }

  /** Returns whether it ends a session's silence, of which the next owner must learn. */
  public boolean noteRetry(BatchHead batch) {
    boolean wasSilent = sessions().noteRetry(batch);
    schedule.noteUnloggedRetries(wasSilent ? 1 : 0);
    return wasSilent;
  }

  /**
   * Gives the log the entries that tell of such retries. Without them only a checkpoint does, and
   * an owner that misses a retry may forget the session's batches sooner, which is always safe.
   */
  public void logRetries(List<BatchId> retried, Consumer<GroupEntry> log) {
    schedule.noteUnloggedRetries(-retried.size());
    for (List<BatchId> some :
        Lists.partition(retried, GroupEntry.FULL_BYTES / (2 * Names.MAX_BYTES))) {
      ByteSink item = new ByteSink(64);
      some.forEach(id -> item.text(id.source()).text(id.session()));
      schedule.noteLogged(item.size());
      log.accept(
          newEntry(
              GroupEntry.Kind.RETRIES, openWindows(), SourcesBehind.NONE, List.of(item.toBytes())));
    }
  }

  /** The entry that makes this the schedule of the spans' attributes. */
  public GroupEntry decide(AttributeSchedule attributes) {
    saved.setSpanAttributes(attributes);
    byte[] item = attributes.writeTo(new ByteSink(128)).toBytes();
    return newEntry(GroupEntry.Kind.ATTRIBUTES, openWindows(), SourcesBehind.NONE, List.of(item));
  }

  /**
   * The entries, to go at this index, that seal all windows below the given one: a checkpoint if
   * one is due, and otherwise a bare seal. They record what those windows still lack.
   */
  public Deque<GroupEntry> sealBelow(
      long window,
      long index,
      boolean hasRoom,
      long fittingBytes,
      LongFunction<SourcesBehind> lackBelow) {
    saved.setBudget(sessionBudget());
    Deque<GroupEntry> entries = new ArrayDeque<>();
    if (hasRoom) {
      // Before the seal, so that no takeover finds the seal without them.
      keepListsThrough(window, entries::add);
    }
    long first = index + entries.size();
    if (window > oldestOpen || index == 0) {
      format = Math.max(format, context.format());
    }
    GroupEntry.Kind seal = GroupEntry.Kind.UNTIMELY_SEAL;
    SourcesBehind behind = SourcesBehind.NONE;
    if (window > oldestOpen) {
      behind = lackBelow.apply(window);
      noteSeal(window, behind, context.timeMs());
      reach(window);
      // Windows are sealed in a burst when they are overdue, or lost. That must not pass for time.
      long due = context.layout().windowOf(context.timeMs() - context.graceMs());
      if (window >= due && window <= context.currentWindow()) {
        ageSessions(context.timeMs());
        seal = GroupEntry.Kind.SEAL;
      }
    }
    OpenWindows open = openWindows();
    schedule.noteSeal();
    boolean isDue = schedule.isDue(saved, stamp, hasRoom, context.retentionMs());
    List<byte[]> parts = isDue ? saved.checkpoint() : List.of();
    // If the disks refused it, the log would never be served long enough for anything to expire.
    if (parts.isEmpty()
        || (!hasRoom
            && saved.heapBytes() > 0
            && CheckpointSchedule.bytesOf(parts) > fittingBytes)) {
      entries.add(newEntry(seal, open, behind, List.of()));
      return entries;
    }
    schedule.noteCheckpoint(parts, stamp);
    for (int part = 0; part < parts.size(); part++) {
      boolean last = part == parts.size() - 1;
      if (last) {
        checkpoint = first;
      }
      GroupEntry.Kind kind =
          last ? GroupEntry.Kind.CHECKPOINT_END : GroupEntry.Kind.CHECKPOINT_PART;
      entries.add(newEntry(kind, open, behind, List.of(parts.get(part))));
    }
    return entries;
  }

  private void ageSessions(long sealedMs) {
    long dueMs = context.layout().endOf(firstOfLastSeal) + context.graceMs();
    if (format >= Version.SPOOLS_SINCE) {
      sessions().awaitSpools();
    }
    if (format >= Version.SPOOL_NAMES_SINCE) {
      sessions().keepSpoolsNames();
    }
    saved.age(oldestOpen, sealedMs > dueMs + LATE_SEAL_MS);
  }

  /**
   * All groups of a row hear of each batch. The first counts the source, so that it counts once.
   */
  public boolean speaksFor(String source) {
    return context.layout().groupOf(context.layout().rowStartOf(source)) == group;
  }

  private void noteSeal(long below, SourcesBehind behind, long timeMs) {
    if (below > oldestOpen) {
      seals.put(below, behind);
      lastSeal = behind;
      firstOfLastSeal = oldestOpen;
      long dueMs = context.layout().endOf(oldestOpen) + context.graceMs();
      senders().noteSeal(oldestOpen, below, timeMs <= dueMs + LATE_SEAL_MS);
    }
    oldestOpen = below;
  }

  private GroupEntry newEntry(
      GroupEntry.Kind kind, OpenWindows open, SourcesBehind behind, List<byte[]> items) {
    checkState(reached >= open.oldest(), "an entry must reach its oldest open window");
    // This release writes no older form, so a log that it finds in one goes on in this.
    format = Math.max(format, Version.RELEASE.oldestFormat());
    lastEntryMs = context.timeMs();
    caughtUpMs = Math.max(lastEntryMs, ownersCaughtUpMs.applyAsLong(lastEntryMs));
    return new GroupEntry(
        format,
        kind,
        open,
        reached,
        checkpoint,
        stamp,
        lastEntryMs,
        caughtUpMs - lastEntryMs,
        behind,
        NewLimits.NONE,
        items);
  }

  /** Where the last complete checkpoint begins. */
  public long checkpoint() {
    return checkpoint;
  }

  /** Adds the batches of an entry to their windows, and returns how many events those took. */
  long summarise(GroupEntry entry, List<LoggedBatch> batches, Consumer<LoggedBatch> nextReader) {
    for (long window = Math.max(recordedFrom, entry.open().oldest());
        window <= entry.reached();
        window++) {
      recorderOf(window);
    }
    // Also those beyond what is reached. A batch that only spans a window was charged to it, and
    // that charge cannot be lowered until its recorder has seen the batch.
    return WindowRecorder.addToEach(List.copyOf(recorders.values()), entry, batches, nextReader);
  }

  /** The recorders of the windows in which the batch may have events. */
  List<WindowRecorder> recordersFor(Batch batch, OpenWindows open) {
    List<WindowRecorder> found = new ArrayList<>(2);
    if (batch.size() == 0) {
      return found;
    }
    long last = Math.min(open.newest(), context.layout().windowOf(batch.latestMs()));
    for (long window = open.oldest(); window <= Math.max(last, open.oldest()); window++) {
      WindowRecorder recorder = recorderOf(window);
      if (recorder.mayCount(batch, open)) {
        found.add(recorder);
      }
    }
    return found;
  }

  /** See {@link BatchSize#exceeds}. */
  boolean exceeds(long limitBytes, Batch batch) {
    return BatchSize.exceeds(limitBytes, batch, group, context.layout());
  }

  /** An upper bound on what this takes, until its windows' parts are made. */
  long heapBytes() {
    long bytes =
        saved.heapBytes() + senders().roster().heapBytes() + lists.heapBytes() + readerBytes;
    bytes += views.heapBytes();
    for (WindowRecorder recorder : recorders.values()) {
      bytes += recorder.heapBytes();
    }
    return bytes;
  }

  /** Lowers {@link #heapBytes} as far as it will go. */
  void measure() {
    recorders.values().forEach(WindowRecorder::measure);
  }

  /** The oldest window that can be released. */
  long recordedFrom() {
    return recordedFrom;
  }

  /** Gives up the recorder of a window whose seal is durable. */
  WindowRecorder release(long window) {
    checkState(window < oldestOpen, "window %s is released before its seal", window);
    WindowRecorder recorder =
        Objects.requireNonNullElseGet(recorders.remove(window), () -> newRecorder(window));
    Map.Entry<Long, SourcesBehind> seal = seals.higherEntry(window);
    if (seal != null) {
      recorder.sources().noteBehind(seal.getValue(), window);
    }
    return recorder;
  }

  void dropRecordersBelow(long window) {
    recordedFrom = Math.max(recordedFrom, window);
    recorders.headMap(window).clear();
    seals.headMap(recordedFrom, true).clear();
  }

  WindowRecorder newRecorder(long window) {
    return new WindowRecorder(context.layout(), foldSettings, group, window);
  }
}
