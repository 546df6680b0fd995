package dev.magpie.server.sim;

import com.github.luben.zstd.Zstd;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.NameList;
import dev.magpie.protocol.Receipt;
import dev.magpie.protocol.RetryInfo;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.WindowResult;
import dev.magpie.server.Context;
import dev.magpie.server.contracts.log.LogStore;
import dev.magpie.summary.RangeSummary;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What is really saved and published: every event by itself, from the bytes that become durable. It
 * shares no logic with the server, and judges each entry as it lands.
 */
final class Model {
  /** Nodes measure the voters' clocks to within half of a round trip of up to 500 ms. */
  static final long CLOCK_SLACK_MS = 350;

  static final long UNSAVED = Long.MIN_VALUE;

  /** A batch that a source made, and the window in which each of its events is saved. */
  record Sent(BatchId id, List<Event> events, long[] windows, long watermarkMs) {
    boolean isSaved() {
      return Arrays.stream(windows).noneMatch(window -> window == UNSAVED);
    }
  }

  record Saved(BatchId id, int shard, Event event, boolean redated, int spanFlags) {
    boolean sampled() {
      return (spanFlags & EventFlags.SAMPLED) != 0;
    }

    boolean doubtful() {
      return (spanFlags & EventFlags.DOUBTFUL) != 0;
    }
  }

  /** {@code lateMs} runs from the window's end until the result was durable. */
  record Published(WindowResult result, byte[] json, long lateMs) {
    @Override
    public String toString() {
      return result.window() + " after " + lateMs + " ms, without " + result.missingShards();
    }
  }

  /** A span is a piece of its own, which a replay shows under the name of its batch. */
  private record Piece(
      BatchId id, BatchId replayedAs, long settledBelow, List<Event> events, boolean withdrawal) {}

  private static final class Group {
    final Map<Long, StoredEvents.Listed> lists = new HashMap<>();
    // The same as the log has them, oldest first.
    List<byte[]> listBytes = List.of();
    long reached;
    long sealedBelow = Long.MIN_VALUE;
    long takenOverMs;
    boolean inCheckpoint;
    final LiveSenders senders = new LiveSenders();
    // For each entry, the last window in which it has an event.
    final List<Long> lastWindows = new ArrayList<>();
  }

  final long firstWindow;
  // The batches that a sender has asked to withdraw. Only they may have pieces that lack their
  // events.
  final Set<BatchId> withdrawn = new HashSet<>();

  // The ids of all lists that have been durable.
  final Set<Long> listsEver = new HashSet<>();

  private final Regions registry;
  private final Map<BatchId, Long> refusalsWhenSent = new HashMap<>();
  private final Set<BatchId> barred = new HashSet<>();
  private final Set<BatchId> neverSaved = new HashSet<>();
  boolean lackedRoom;

  /** Is told the windows that each seal closes, and the senders of its group. */
  BiConsumer<LongStream, LiveSenders> onSeal = (closed, senders) -> {};

  /** Hears of the log of each entry that becomes durable. */
  Consumer<String> onEntry = log -> {};

  // Hears for how long an entry of events may wait for others.
  Consumer<Long> onWaitingEntry = mayWaitMs -> {};

  /** If so, the windows just before the first count as lost. */
  boolean restoresAnOldBackup;

  /** The last window with events in an entry of format 11. */
  long lastWindowOfFormat11 = Long.MIN_VALUE;

  /** A restore has marked the windows up to this one as cut short. */
  long lastMarkedByRestore = Long.MIN_VALUE;

  private long allowedLeadMs;
  private long viewsFrom = UNSAVED;
  long declaredViewsFrom = UNSAVED;

  /** The window of each late part that the voters' record has ever named, by its index. */
  final Map<Long, Long> lateViews = new HashMap<>();

  private final Scheduler scheduler;
  private final Plan plan;
  private final ClusterSettings settings;
  private final Layout layout;
  private final List<String> groupLogs;
  private final List<Group> groups;
  private final Map<BatchId, Sent> sent = new HashMap<>();
  private final Map<BatchId, Integer> spanFlags = new HashMap<>();
  private final Map<Long, List<Saved>> windows = new HashMap<>();
  private final List<Published> published = new ArrayList<>();
  // For each entry of these two logs, the last window that needs it.
  private final List<Long> summaries = new ArrayList<>();
  private final List<Long> blocks = new ArrayList<>();
  private final List<byte[]> chunks = new ArrayList<>();
  private final Map<String, Service> services = new HashMap<>();

  Model(Scheduler scheduler, Plan plan, Regions regions) {
    this.registry = regions;
    this.scheduler = scheduler;
    this.plan = plan;
    this.settings = plan.settings();
    this.layout = plan.layout();
    this.firstWindow = layout.windowOf(scheduler.timeOfDayMs());
    this.groupLogs = IntStream.range(0, layout.groups()).mapToObj(Context::groupLog).toList();
    this.groups = groupLogs.stream().map(log -> new Group()).toList();
  }

  Sent send(BatchId id, List<Event> events) {
    return send(id, events, Batch.NO_WATERMARK);
  }

  Sent send(BatchId id, List<Event> events, long watermarkMs) {
    Sent batch = new Sent(id, events, new long[events.size()], watermarkMs);
    Arrays.fill(batch.windows(), UNSAVED);
    sent.put(id, batch);
    if (events.stream().anyMatch(event -> event.region().equals(Regions.RETIRING))) {
      refusalsWhenSent.putIfAbsent(id, registry.refusals);
    }
    return batch;
  }

  /** Each span is followed as a batch of its own, since it may be saved in any company. */
  List<Sent> sendSpans(Batch batch) {
    List<Event> events = batch.events();
    List<Sent> spans = new ArrayList<>();
    for (int i = 0; i < events.size(); i++) {
      BatchId span = Fingerprint.toId(batch.id().source(), batch.spans().fingerprint(i));
      spans.add(send(span, List.of(events.get(i))));
      spanFlags.put(span, batch.flagsOf(i) & ~EventFlags.FAILED);
    }
    return List.copyOf(spans);
  }

  /** Whether some batch with a watermark between these times has yet to be saved. */
  boolean lacksBatchMarkedIn(long fromMs, long toMs) {
    return sent.values().stream()
        .anyMatch(
            one -> fromMs <= one.watermarkMs() && one.watermarkMs() <= toMs && !one.isSaved());
  }

  /** For a batch that is saved. */
  Receipt receiptOf(Sent batch) {
    List<Receipt.Redated> redated = new ArrayList<>();
    for (int i = 0; i < batch.events().size(); i++) {
      if (batch.windows()[i] != layout.windowOf(batch.events().get(i).timeMs())) {
        redated.add(new Receipt.Redated(i, batch.windows()[i]));
      }
    }
    return new Receipt(batch.events().size(), redated);
  }

  List<Saved> savedIn(long window) {
    return windows.getOrDefault(window, List.of());
  }

  List<Published> published() {
    return published;
  }

  /** Before the first window if none is published. */
  long latest() {
    return firstWindow + published.size() - 1;
  }

  boolean isSealed(int group, long window) {
    return window < groups.get(group).sealedBelow;
  }

  /**
   * A new owner may wait for 4.5 s, but only for senders whose watermarks show them behind. So may
   * the other groups meanwhile, but for no more than 3 s beyond the window's grace.
   */
  boolean aNewOwnerMayHold(long window) {
    long liveWindows = 1 + settings.graceMs() / layout.windowMs();
    Predicate<Group> isNew = group -> scheduler.nowMs() - group.takenOverMs <= 4500;
    boolean allMayWait =
        groups.stream().anyMatch(isNew)
            && scheduler.timeOfDayMs() - layout.endOf(window) <= settings.graceMs() + 3000;
    return groups.stream()
        .anyMatch(
            group ->
                group.sealedBelow <= window
                    && (allMayWait || isNew.test(group))
                    && group.senders.someMarkIsBehind(
                        layout.endOf(window), group.sealedBelow - liveWindows));
  }

  /** The cluster had to trust clocks that were fast by so much. That excuses no early expiry. */
  void allowLead(long ms) {
    allowedLeadMs = Math.max(allowedLeadMs, ms);
  }

  boolean isOlderThan(long window, long ageMs) {
    return scheduler.timeOfDayMs() + allowedLeadMs + CLOCK_SLACK_MS - layout.endOf(window) >= ageMs;
  }

  /** Whether the log has been served for so long since the window was sealed and published. */
  boolean hasOutlived(String log, long window, long retentionMs) {
    return serviceOf(log).ageOf(window, serviceOf(Context.RESULTS_LOG)) >= retentionMs;
  }

  private Service serviceOf(String log) {
    return services.computeIfAbsent(log, unused -> new Service(scheduler));
  }

  void tookOver(String log) {
    serviceOf(log).tookOver();
    if (groupLogs.contains(log)) {
      groups.get(groupLogs.indexOf(log)).takenOverMs = scheduler.nowMs();
    }
    if (endsInACheckpoint(log)) {
      scheduler.reach(Rare.TORN_CHECKPOINT);
    }
  }

  private boolean endsInACheckpoint(String log) {
    return groupLogs.contains(log) && groups.get(groupLogs.indexOf(log)).inCheckpoint;
  }

  boolean leavesACheckpointOpen(String log, byte[] entry) {
    return isOfKind(log, entry, 1);
  }

  boolean statesLists(String log, byte[] entry) {
    return isOfKind(log, entry, 7);
  }

  private boolean isOfKind(String log, byte[] entry, int kind) {
    if (!groupLogs.contains(log)) {
      return false;
    }
    ByteSource in = new ByteSource(entry);
    in.unsigned(); // The version.
    return in.unsigned() == kind;
  }

  void durable(String log, byte[] entry) {
    onEntry.accept(log);
    if (log.equals(Context.SUMMARIES_LOG)) {
      summaries.add(UNSAVED);
    } else if (log.equals(Context.BLOCKS_LOG)) {
      storeBlock(entry);
    } else if (log.equals(Context.OVERFLOW_LOG)) {
      chunks.add(entry);
    } else if (!Context.SIDE_LOGS.contains(log)) {
      durableEventsOrResult(log, entry);
    }
  }

  long summaryRetentionMs() {
    return Math.min(plan.resultsRetentionMs(), 25 * Scenario.HOUR_MS);
  }

  private void storeBlock(byte[] entry) {
    RangeSummary block = entry.length == 0 ? null : RangeSummary.fromBytes(entry);
    blocks.add(block == null ? UNSAVED : block.to());
    if (block != null && block.to() - block.from() >= 8) {
      scheduler.reach(Rare.BLOCK_OF_BLOCKS);
    }
  }

  private void findSummary(String place, int index, byte[] inline) {
    if (place.equals("LOG")) {
      scheduler.check(index < summaries.size(), Promise.SUMMARY_STORED, () -> "no " + index);
      if (index < summaries.size()) {
        summaries.set(index, latest());
        if (index > 0 && summaries.get(index - 1) == UNSAVED) {
          scheduler.reach(Rare.SUMMARY_WITHOUT_A_RESULT);
        }
      }
    } else if (inline.length > 128) {
      scheduler.reach(Rare.SUMMARY_IN_ITS_RESULT);
    }
  }

  private void durableEventsOrResult(String log, byte[] entry) {
    ByteSource in = new ByteSource(entry);
    long version = in.unsigned();
    if (log.equals(Context.RESULTS_LOG)) {
      in.signed(); // The window, which the result names too.
      if (version == 3) {
        viewsFrom = in.signed();
      }
      skipStamp(in);
      in.signed(); // What has expired, which the readers see.
      in.signed();
      byte[] inline = in.sized();
      String place = in.text();
      int index = (int) in.unsigned();
      byte[] summary = in.sized();
      publish(inline.length > 0 ? inline : joinChunks((int) in.unsigned(), in.unsigned()));
      serviceOf(log).wrote(latest() + 1);
      findSummary(place, index, summary);
      if (place.equals("HERE")) {
        checkRedatedEventsAreRecorded(RangeSummary.fromBytes(summary));
      }
    } else {
      append(groupLogs.indexOf(log), version, in);
    }
  }

  private void checkRedatedEventsAreRecorded(RangeSummary summary) {
    long recorded = summary.lateEvents().events();
    scheduler.check(
        recorded == summary.redated(),
        Promise.LATE_EVENTS,
        () -> summary.from() + " records " + recorded + " of " + summary.redated() + " events");
  }

  /** The model keeps its own account of the time served. */
  private static void skipStamp(ByteSource in) {
    in.unsigned();
    in.signed();
    if (in.unsigned() > 0) {
      in.signed(); // More on the spell of rationing.
      in.unsigned();
    }
  }

  private byte[] joinChunks(int first, long bytes) {
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    for (int i = first; json.size() < bytes; i++) {
      json.writeBytes(chunks.get(i));
    }
    return json.toByteArray();
  }

  void trimmed(String log, long from, long before) {
    boolean results = log.equals(Context.RESULTS_LOG);
    boolean events = groupLogs.contains(log);
    long retentionMs =
        results
            ? plan.resultsRetentionMs()
            : events ? settings.retentionMs() : summaryRetentionMs();
    if (log.equals(Context.SUMMARIES_LOG)) {
      scheduler.reach(Rare.TRIM_OF_SUMMARIES);
    }
    List<Long> lastWindows =
        events
            ? groups.get(groupLogs.indexOf(log)).lastWindows
            : log.equals(Context.BLOCKS_LOG) ? blocks : summaries;
    for (long index = from; index < before; index++) {
      long window =
          log.equals(Context.LATE_VIEWS_LOG)
              ? lateViews.getOrDefault(index, UNSAVED)
              : log.startsWith("view")
                  ? (log.contains("-declared") ? declaredViewsFrom : viewsFrom)
                      + (List.of("views", "views-declared").contains(log) ? index : 7 * index)
                  : results ? firstWindow + index : lastWindows.get((int) index);
      scheduler.check(
          window == UNSAVED || hasOutlived(events ? log : Context.RESULTS_LOG, window, retentionMs),
          Promise.RETAINED,
          () -> log + " loses window " + window);
    }
  }

  private void append(int number, long version, ByteSource in) {
    Group group = groups.get(number);
    long kind = in.unsigned();
    long oldest = in.signed();
    long newest = in.signed();
    long reached = in.signed();
    in.signed(); // This only helps the server to find its way.
    if (reached != group.reached) {
      // A reader may begin here, so no later entry may need an earlier name.
      noteLists(group, List.of());
      group.reached = reached;
    }
    skipStamp(in);
    long ownersTimeMs = in.signed();
    in.unsigned(); // For how long senders may still catch up, which only guides the next owner.
    skipShortfalls(in);
    if (version > 7) {
      in.sized(); // The sources that are to blame for them.
    }
    for (long numbers = kind == 0 ? 3 * in.unsigned() : 0; numbers > 0; numbers--) {
      in.unsigned(); // Limits for slow events. A result is judged by those that it states itself.
    }
    serviceOf(groupLogs.get(number)).wrote(oldest);
    scheduler.check(
        oldest >= group.sealedBelow && (oldest == firstWindow || isOlderThan(oldest - 1, 0)),
        Promise.SEALED_ON_TIME,
        () -> "group " + number + " seals below " + oldest + ", after " + group.sealedBelow);
    scheduler.check(
        newest == oldest || isOlderThan(newest - 2, 0),
        Promise.OWN_WINDOW,
        () -> "group " + number + " takes events for window " + newest);
    if (oldest - 32 > Math.max(firstWindow, group.sealedBelow)) {
      scheduler.reach(Rare.SEAL_OF_OVER_32_WINDOWS);
    }
    if (oldest > Math.max(firstWindow, group.sealedBelow)) {
      judgeSeal(number, oldest - 1, ownersTimeMs);
    }
    if (oldest > group.sealedBelow) {
      onSeal.accept(
          LongStream.range(Math.max(firstWindow, group.sealedBelow), oldest), group.senders);
    }
    group.sealedBelow = oldest;
    group.inCheckpoint = kind == 1;
    if (kind == 3 || kind == 4) {
      scheduler.reach(Rare.SEAL_WITHOUT_A_CHECKPOINT);
    }
    long lastWindow = UNSAVED;
    scheduler.check(
        version == 7 || version == 8, Promise.SAVED_ONCE, () -> "an entry of version " + version);
    List<byte[]> items = new ArrayList<>();
    while (in.hasMore()) {
      boolean plain = kind == 0 && items.size() >= 3;
      items.add(plain ? in.sized() : unpack(in.sized(), kind == 0));
    }
    if (kind == 7) {
      noteLists(group, items);
      listsEver.addAll(group.lists.keySet());
    }
    if (kind == 0) {
      for (Piece piece : codedPiecesIn(items, group)) {
        lastWindow = Math.max(lastWindow, save(number, piece, oldest, newest));
      }
    }
    group.lastWindows.add(lastWindow);
    if (version == 7) {
      lastWindowOfFormat11 = Math.max(lastWindowOfFormat11, lastWindow);
    }
  }

  private static void noteLists(Group group, List<byte[]> items) {
    group.lists.clear();
    group.listBytes = new ArrayList<>();
    for (int i = 0; i < items.size(); i += 2) {
      ByteSource label = new ByteSource(items.get(i));
      label.text(); // The audience.
      group.lists.put(label.signed(), StoredEvents.readList(items.get(i + 1)));
      group.listBytes.add(items.get(i + 1));
    }
  }

  /** The live lists of the source's first group, oldest first, as far as its log is durable. */
  List<NameList> listsFor(String source) {
    return groups.get(layout.groupOf(layout.rowStartOf(source))).listBytes.stream()
        .map(NameList::parse)
        .toList();
  }

  private static void skipShortfalls(ByteSource in) {
    for (long steps = in.unsigned(); steps > 0; steps--) {
      in.signed(); // From this window on, so many sources and events were awaited.
      in.unsigned();
      in.unsigned();
      in.unsigned();
    }
    for (long named = in.unsigned(); named > 0; named--) {
      in.text();
      in.unsigned();
      in.unsigned();
      in.signed();
    }
    for (long ends = 2 * in.unsigned(); ends > 0; ends--) {
      in.signed(); // The runs of interrupted windows.
    }
  }

  private void judgeSeal(int group, long window, long ownersTimeMs) {
    LiveSenders senders = groups.get(group).senders;
    long sinceEndMs = ownersTimeMs - layout.endOf(window);
    if (window > latest() && sinceEndMs < settings.graceMs()) {
      scheduler.reach(Rare.EARLY_SEAL);
      List<String> awaited = senders.awaited(window, layout);
      scheduler.check(
          sinceEndMs >= 0 && awaited.isEmpty(),
          Promise.SEALED_ON_TIME,
          () ->
              "group %d seals %d after %d ms, without %s"
                  .formatted(group, window, sinceEndMs, awaited));
    }
  }

  private byte[] unpack(byte[] packed, boolean batches) {
    ByteSource in = new ByteSource(packed);
    int size = (int) in.unsigned();
    byte[] stored = Arrays.copyOfRange(packed, in.skip(0), packed.length);
    if (stored.length != size) {
      scheduler.reach(batches ? Rare.PACKED_BATCHES : Rare.PACKED_CHECKPOINT);
    }
    byte[] item = stored.length == size ? stored : Zstd.decompress(stored, size);
    scheduler.check(
        item.length == size && size <= LogStore.MAX_ENTRY_BYTES,
        Promise.SAVED_ONCE,
        () -> "an item of " + size + " bytes, unpacked to " + item.length + ", is unreadable");
    return item;
  }

  private List<Piece> codedPiecesIn(List<byte[]> items, Group group) {
    ByteSource heads = new ByteSource(items.get(1));
    ByteSource bodies = new ByteSource(items.get(3));
    List<Piece> pieces =
        piecesOf(
            new ByteSource(items.get(0)),
            heads,
            size -> size == 0 ? List.of() : StoredEvents.read(bodies.sized(), group.lists));
    scheduler.check(
        items.size() == 4 && !heads.hasMore() && !bodies.hasMore(),
        Promise.SAVED_ONCE,
        () -> "an entry holds more than its batches");
    return pieces;
  }

  /** {@code read} gives the next batch's events, of which it is told the number. */
  private List<Piece> piecesOf(
      ByteSource senders, ByteSource heads, IntFunction<List<StoredEvents.Flagged>> read) {
    List<Piece> pieces = new ArrayList<>();
    long latestMs = 0;
    while (senders.hasMore()) {
      BatchId id = new BatchId(senders.text(), senders.text(), heads.unsigned());
      long settledBelow = id.sequence() - heads.unsigned();
      long size = heads.unsigned();
      latestMs += size > 0 ? heads.signed() : 0;
      long earliestMs = size > 0 ? latestMs - heads.unsigned() : 0;
      boolean withdrawal = RetryInfo.readFrom(heads, 0).withdrawal();
      SpanIds spans = Fingerprint.namesSpans(id) ? new SpanIds(heads.sized()) : SpanIds.NONE;
      List<Event> events = new ArrayList<>();
      for (StoredEvents.Flagged stored : read.apply((int) size)) {
        BatchId named =
            spans.size() == 0
                ? id
                : Fingerprint.toId(id.source(), spans.fingerprint(events.size()));
        scheduler.check(
            (stored.flags() & ~2) == spanFlags.getOrDefault(named, 0),
            Promise.SAVED_ONCE,
            () -> named + " has other flags than were sent");
        scheduler.check(
            stored.event().timeMs() >= earliestMs,
            Promise.SAVED_ONCE,
            () -> named + " has an event before its earliest");
        events.add(stored.event());
      }
      scheduler.check(events.size() == size, Promise.SAVED_ONCE, () -> id + " has another size");
      if (Fingerprint.namesSpans(id)) {
        for (int i = 0; i < size; i++) {
          BatchId span = Fingerprint.toId(id.source(), spans.fingerprint(i));
          pieces.add(new Piece(span, id, 0, List.of(events.get(i)), false));
        }
      } else {
        pieces.add(new Piece(id, id, settledBelow, events, withdrawal));
      }
    }
    return pieces;
  }

  /** Its sender was told that none of it is saved, which must hold for good. */
  void noteNeverSaved(Sent batch) {
    neverSaved.add(batch.id());
    scheduler.check(
        Arrays.stream(batch.windows()).allMatch(window -> window == UNSAVED),
        Promise.TRUE_RECEIPT,
        () -> batch.id() + " is refused, but saved");
  }

  /** Whether a node has withdrawn it by itself, because a region of it was retired. */
  boolean isBarred(BatchId id) {
    return barred.contains(id);
  }

  /** Returns the last window that gets an event. */
  private long save(int group, Piece piece, long oldest, long newest) {
    BatchId id = piece.id();
    Sent batch = sent.getOrDefault(id, new Sent(id, List.of(), new long[0], Batch.NO_WATERMARK));
    if (piece.withdrawal() && piece.events().isEmpty()) {
      if (registry.refusals > refusalsWhenSent.getOrDefault(id, Long.MAX_VALUE)) {
        barred.add(id);
      }
      if (withdrawn.contains(id) || barred.contains(id)) {
        return UNSAVED;
      }
    }
    scheduler.check(
        piece.events().isEmpty() || !neverSaved.contains(id),
        Promise.TRUE_RECEIPT,
        () -> id + " is saved after its refusal");
    if (!Fingerprint.namesSpans(id)) {
      groups
          .get(group)
          .senders
          .note(piece.id(), piece.settledBelow(), batch.watermarkMs(), newest - 1);
    }
    List<Event> expected = new ArrayList<>();
    long lastWindow = UNSAVED;
    for (int i = 0; i < batch.events().size(); i++) {
      Event event = batch.events().get(i);
      int shard = layout.shardOf(id.source(), event.merchant());
      if (layout.groupOf(shard) == group) {
        // The replays show whether its labels and amount were saved.
        expected.add(event.describedBy(Labels.NONE, null));
        scheduler.check(batch.windows()[i] == UNSAVED, Promise.SAVED_ONCE, () -> id + " twice");
        long own = layout.windowOf(event.timeMs());
        long window = own < oldest || own > newest ? oldest : own;
        batch.windows()[i] = window;
        lastWindow = Math.max(lastWindow, window);
        windows
            .computeIfAbsent(window, unused -> new ArrayList<>())
            .add(
                new Saved(
                    piece.replayedAs(),
                    shard,
                    event,
                    window != own,
                    spanFlags.getOrDefault(id, 0)));
      }
    }
    scheduler.check(
        expected.equals(piece.events()), Promise.SAVED_ONCE, () -> id + " is not what was sent");
    return lastWindow;
  }

  private void publish(byte[] json) {
    WindowResult result = Json.read(json, WindowResult.class);
    long window = latest() + 1;
    scheduler.check(
        result.window() == window,
        Promise.PUBLISHED_ONCE,
        () -> "window " + result.window() + " is published in the place of " + window);
    List<Integer> missing = result.missingShards();
    scheduler.check(
        result.complete() == missing.isEmpty()
            && (result.complete() || isOlderThan(window, settings.partialAfterMs())),
        Promise.PARTIAL_IN_TIME,
        () -> "window " + window + " is " + result.status() + " without " + missing);
    if (!result.complete()) {
      scheduler.reach(Rare.PARTIAL_RESULT);
    }
    if (result.fold().secondRound()) {
      scheduler.reach(Rare.SECOND_ROUND);
    } else if (settings.secondRound()
        && result.complete()
        && result.sampledEvents() == 0
        && !result.topMerchants().stream().allMatch(WindowResult.Merchant::certain)) {
      scheduler.reach(Rare.SECOND_ROUND_LEFT_OUT);
    }
    // A sealed group takes no more events for the window, so what is checked now stays true.
    scheduler.check(
        IntStream.range(0, layout.shards())
            .allMatch(shard -> missing.contains(shard) || isSealed(layout.groupOf(shard), window)),
        Promise.COUNTED_ONCE,
        () -> "window " + window + " includes a shard that has not sealed it");
    ExactAnswer.check(
        scheduler,
        result,
        savedIn(window).stream().filter(saved -> !missing.contains(saved.shard())).toList());
    long lateMs = scheduler.timeOfDayMs() - layout.endOf(window);
    published.add(new Published(result, json, lateMs));
    scheduler.note("window " + window + " is out after " + lateMs + " ms, without " + missing);
  }
}
