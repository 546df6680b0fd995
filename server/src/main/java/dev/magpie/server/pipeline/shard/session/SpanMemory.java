package dev.magpie.server.pipeline.shard.session;

import static com.google.common.base.Preconditions.checkNotNull;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.BatchSplitter;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import java.util.Arrays;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a group remembers of OpenTelemetry's spans, so that each request counts once: the spans
 * themselves against retries, and their {@link Mark}s against nesting. Not thread-safe.
 *
 * <p>Most stay in the log, and are found by their source and time. Spans without a source come from
 * many clocks, so that their time says little, and those that are dated far ahead would outlast the
 * log. Both kinds are kept on the heap. When that is half full, the former are found by their
 * trace, which takes less memory but more reads.
 */
final class SpanMemory {
  /** Each request leaves a brief mark, so this costs a sixth of the room for spans. */
  static final long BRIEFLY_MS = 60_000;

  /** Of the budget. It is half of the room for spans. */
  private static final double BY_TRACE_FROM = 0.35;

  /** Of the budget. With more spans, the filter would reach no further back than the tables do. */
  private static final double FILTER_UP_TO = 0.38;

  private static final int EMPTY_INDEXES_BYTES = 1536;

  private final SpanIndex index;
  private final TraceIndex traces;
  private final long budgetBytes;
  private final Fingerprints saved;
  private final Fingerprints briefMarks;
  private final SpanFilter withoutSource;
  private final Winners winners;
  private final MarkIndex markIndex;
  private final Map<Checkpoint.Item, EntryIndex> entryIndexes =
      new EnumMap<>(Checkpoint.Item.class);
  // All tables have the same kinds of items in a checkpoint.
  private Fingerprints loading;
  private @Nullable EntryIndex loadingIndex;

  SpanMemory(long windowMs, long budgetBytes) {
    this.budgetBytes = budgetBytes;
    markIndex = new MarkIndex(windowMs);
    index = new SpanIndex(windowMs, markIndex);
    traces = new TraceIndex(windowMs, budgetBytes);
    saved = new Fingerprints(windowMs, Fingerprints.REMEMBERED_MS, budgetBytes);
    briefMarks = new Fingerprints(windowMs, BRIEFLY_MS, budgetBytes);
    withoutSource = new SpanFilter(budgetBytes / 8);
    winners = new Winners(windowMs, budgetBytes);
    entryIndexes.putAll(markIndex.tables());
    loading = saved;
  }

  void direct(SpanSearch search) {
    index.direct(search);
    traces.direct(search);
  }

  /** Whether all of its spans are known as saved. */
  boolean hasSaved(SpanSearch search) {
    return unknownAmong(search).length == 0;
  }

  private int[] unknownAmong(SpanSearch search) {
    if (!search.missing().isEmpty()) {
      throw new IllegalStateException("spans are judged before their entries are scanned");
    }
    SpanIds spans = search.spans();
    return IntStream.range(0, spans.size())
        .filter(
            i ->
                !search.hasFound(spans.recordOf(i))
                    && !saved.contains(search.source(), spans.timeMs(i), spans.fingerprint(i)))
        .toArray();
  }

  /**
   * Judges each span by itself, since an export may be cut up and regrouped between two tries.
   * Changes nothing.
   *
   * @param lostBelowMs earlier spans may have been saved in entries that are lost
   * @param latestMs no span that is dated later is taken
   */
  NewSpans judge(
      Batch batch,
      SpanSearch search,
      Account account,
      long presentMs,
      long lostBelowMs,
      long latestMs) {
    int[] unknown = unknownAmong(search);
    Judgement judgement =
        new Judgement(
            batch,
            search,
            reachOf(batch, Math.max(lostBelowMs, search.lostBelowMs())),
            latestWithRoom(batch, unknown, account, presentMs, latestMs),
            bytes() < BY_TRACE_FROM * budgetBytes ? 0 : presentMs + Fingerprints.EARLY_MS);
    for (int span : unknown) {
      if (!judgement.taken.contains(batch.spans().fingerprint(span))) {
        judgement.judge(span);
      }
    }
    return new NewSpans(judgement.toLog(), judgement.rejection());
  }

  /** As {@link #judge}, for the group that is the arbiter of the batch's source. */
  Arbitration arbitrate(
      Batch batch, Account account, long presentMs, long lostBelowMs, long latestMs) {
    // All that an arbiter has logged is on the heap, so this search needs no entry.
    SpanSearch search = new SpanSearch(batch.id().source(), batch.spans());
    int[] unknown = unknownAmong(search);
    Arbitration arbitration =
        new Arbitration(
            batch,
            reachOf(batch, lostBelowMs),
            latestWithRoom(batch, unknown, account, presentMs, latestMs),
            winners);
    for (int span = 0; span < batch.size(); span++) {
      byte[] asLoser = keyOfLoser(batch.spans().fingerprint(span));
      if (!arbitration.repeats(span)
          && Arrays.binarySearch(unknown, span) >= 0
          && !saved.contains(search.source(), batch.spans().timeMs(span), asLoser)) {
        arbitration.judge(span);
      }
    }
    return arbitration;
  }

  /** A try that loses does not prove its span saved: an earlier try may have won, and failed. */
  private static byte[] keyOfLoser(byte[] fingerprint) {
    byte[] key = fingerprint.clone();
    key[0] ^= 1;
    return key;
  }

  private SpanJudgement.Reach reachOf(Batch batch, long lostBelowMs) {
    long forgottenBelowMs =
        Math.max(
            saved.forgottenBelowMs(batch.id().source()),
            traces.forgottenBelowMs(batch.id().source()));
    boolean shared = Fingerprint.isSharedSource(batch.id().source());
    return (timeMs, fingerprint) ->
        timeMs < lostBelowMs
            || (timeMs < forgottenBelowMs
                && !(shared && withoutSource.provesNew(timeMs, fingerprint)));
  }

  /** Lowers the latest time that is taken, unless there is room for the batch's distant spans. */
  private long latestWithRoom(
      Batch batch, int[] unknown, Account account, long presentMs, long latestMs) {
    SpanIds spans = batch.spans();
    long source = ForgottenTimes.hashOf(batch.id().source());
    long distantMs = presentMs + Fingerprints.DISTANT_MS;
    List<Long> distantTimesMs =
        Arrays.stream(unknown)
            .mapToObj(spans::timeMs)
            .filter(timeMs -> timeMs > distantMs && timeMs <= latestMs)
            .toList();
    return saved.hasRoomForDistant(batch, account, source, distantTimesMs) ? latestMs : distantMs;
  }

  /** By the group that saves the spans. Both tries of a span can be in one batch. */
  private final class Judgement extends SpanJudgement {
    private final SpanSearch search;
    private final long byTraceBelowMs;
    // Only the keys that a later span of the batch may seek.
    private final FingerprintSet taken = new FingerprintSet();
    private final ByteSink logged = new ByteSink(256);
    private final BitSet counted = new BitSet();

    Judgement(Batch batch, SpanSearch search, Reach reach, long latestMs, long byTraceBelowMs) {
      super(batch, reach, latestMs, briefMarks.forgottenBelowMs(batch.id().source()));
      this.search = search;
      this.byTraceBelowMs = byTraceBelowMs;
    }

    @Override
    boolean finds(int record, Mark from, Mark to) {
      return search.hasFound(record)
          || taken.containsAny(from.key(), to.key())
          || briefMarks.containsAny(from.key(), to.key())
          || saved.containsAny(from.key(), to.key());
    }

    @Override
    void count(int span, List<Mark> marks) {
      byte[] fingerprint = batch.spans().fingerprint(span);
      counted.set(span);
      if (search.mayRepeatItself()) {
        taken.add(fingerprint, (byte) 0);
      }
      SpanIds.write(logged, batch.spans().timeMs(span), fingerprint);
      byte[] trace = batch.spans().traceOf(span);
      // A request under a connection's span leaves lasting marks, and its trace may go on for
      // hours.
      if (trace != null
          && batch.spans().timeMs(span) < byTraceBelowMs
          && marks.stream().noneMatch(mark -> mark.use() == Use.KEEP)
          && traces.takesMoreOf(search.sourceName(), trace)) {
        new Mark(Use.TRACE, 0, trace).writeTo(logged);
      }
      marks.forEach(this::keep);
    }

    @Override
    void ignore(int span, List<Mark> marks) {
      keep(markOfRetry(span));
      marks.forEach(this::keep);
    }

    private void keep(Mark mark) {
      if (search.maySeek(mark.key())) {
        taken.add(mark.key(), (byte) 0);
      }
      mark.writeTo(logged);
    }

    /** A piece that came without spans is kept, since it tells that its source is live. */
    @Nullable Batch toLog() {
      byte[] ids = logged.toBytes();
      if (Arrays.equals(ids, batch.spans().bytes())) {
        return batch;
      }
      if (ids.length == 0) {
        return null;
      }
      Batch events =
          counted.cardinality() == batch.size()
              ? batch
              : new BatchSplitter(batch, 2, event -> counted.get(event.index()) ? 0 : 1).piece(0);
      return events.withSpans(new SpanIds(ids));
    }
  }

  private static boolean isIndexed(BatchId id, SpanIds spans, long presentMs) {
    return !Fingerprint.isSharedSource(id.source())
        && spans.records() > 0
        && spans.latestMs() <= presentMs + Fingerprints.DISTANT_MS
        && spans.winners().length == 0;
  }

  /** About what {@link #add} would charge. */
  static long bytesToAdd(BatchId id, SpanIds spans, long presentMs) {
    if (isIndexed(id, spans, presentMs)) {
      return SpanIndex.RUN_BYTES;
    }
    SpanIds rest = notFoundByTrace(spans);
    return (long) TraceIndex.BYTES_EACH * (spans.size() - rest.size())
        + (long) FingerprintSet.BYTES_EACH * rest.records()
        + 4L * rest.winners().length;
  }

  /**
   * Leaves out the spans that are logged with their trace, and their marks, which are all brief.
   */
  private static SpanIds notFoundByTrace(SpanIds spans) {
    ByteSink rest = new ByteSink(SpanIds.BYTES_EACH);
    boolean byTrace = false;
    for (int record = 0, span = 0; record < spans.records(); record++) {
      Use use = spans.useOf(record);
      if (use == null) {
        byTrace = spans.traceOf(span++) != null;
      }
      if (!byTrace || use == Use.KEEP) {
        rest.raw(spans.bytes(), record * SpanIds.BYTES_EACH, SpanIds.BYTES_EACH);
      }
    }
    return rest.size() == spans.records() * SpanIds.BYTES_EACH
        ? spans
        : new SpanIds(rest.toBytes());
  }

  /** The first entry that a search may need, or the greatest long. */
  long firstEntry() {
    return Math.min(index.firstEntry(), traces.firstEntry());
  }

  /**
   * Notes what {@link #judge} gave to be logged, and in which entry it is.
   *
   * @param spareBytes the most that {@link #markIndexBytes} should be
   */
  void add(
      BatchId id, SpanIds spans, long entry, Account account, long presentMs, long spareBytes) {
    long source = ForgottenTimes.hashOf(id.source());
    if (isIndexed(id, spans, presentMs)) {
      index.add(source, account, spans, entry, presentMs, spareBytes);
      return;
    }
    for (int i = 0; i < spans.size(); i++) {
      addToFilter(id.source(), spans.timeMs(i), spans.fingerprint(i));
      byte[] trace = spans.traceOf(i);
      if (trace != null && traces.reaches(entry)) {
        traces.add(id.source(), source, trace, spans.timeMs(i), entry, account);
      }
    }
    addToHeap(
        id, traces.reaches(entry) ? notFoundByTrace(spans) : spans, source, account, presentMs);
  }

  private void addToHeap(BatchId id, SpanIds spans, long source, Account account, long presentMs) {
    for (int i = 0; i < spans.size(); i++) {
      saved.add(spans.fingerprint(i), spans.timeMs(i), source, account, presentMs);
    }
    byte[] arbitrated = spans.winners();
    winners.addAll(new ByteSource(arbitrated), source, account, presentMs);
    for (Mark mark : spans.marks()) {
      if (mark.use() == Use.KEEP) {
        addToFilter(id.source(), mark.timeMs(), mark.key());
        byte[] key = arbitrated.length > 0 ? keyOfLoser(mark.key()) : mark.key();
        saved.add(key, mark.timeMs(), source, account, presentMs);
      } else {
        // A search by range does not see what is dated ahead.
        briefMarks.add(mark.key(), Math.min(mark.timeMs(), presentMs), source, account, presentMs);
      }
    }
  }

  private void addToFilter(String source, long timeMs, byte[] fingerprint) {
    if (timeMs > 0 && Fingerprint.isSharedSource(source)) {
      if (!withoutSource.hasBegun()) {
        withoutSource.begin(saved.savedBelowMs(Fingerprint.SHARED_SOURCES));
      }
      withoutSource.add(timeMs, fingerprint);
    }
  }

  void noteLive(String source, long window, Account account) {
    saved.noteLive(source, window, account);
  }

  Stream<String> liveSources() {
    return saved.liveSources();
  }

  /** To be called at each seal, with the time before which all windows are sealed. */
  void age(long sealedMs, long liveFromWindow) {
    index.age(sealedMs, saved.forgotten());
    saved.age(sealedMs);
    briefMarks.age(sealedMs);
    winners.age();
    entryIndexes.values().forEach(EntryIndex::age);
    traces.age(sealedMs);
    saved.dropLiveBelow(liveFromWindow);
    withoutSource.shrinkTo((long) (FILTER_UP_TO * budgetBytes) - bytes() + withoutSource.bytes());
  }

  /** What counts against the room for spans. */
  long bytes() {
    return index.bytes()
        + traces.bytes()
        + saved.bytes()
        + briefMarks.bytes()
        + briefMarks.forgottenBytes()
        + withoutSource.bytes()
        + winners.bytes();
  }

  /** It does not count against the room for spans, since it gives way to all else. */
  long markIndexBytes() {
    return markIndex.bytes();
  }

  void shrinkMarkIndexTo(long bytes) {
    markIndex.shrinkTo(bytes);
  }

  /** Neither does this. A group without spans is charged nothing. */
  long overheadBytes() {
    return saved.forgottenBytes()
        + (saved.isEmpty() && index.bytes() == 0 ? 0 : EMPTY_INDEXES_BYTES);
  }

  void writeTo(Checkpoint checkpoint) {
    saved.writeTo(checkpoint);
    withoutSource.writeTo(checkpoint);
    index.writeTo(checkpoint);
    winners.writeTo(checkpoint);
    entryIndexes.forEach((name, table) -> table.writeTo(checkpoint, name));
    traces.writeTo(checkpoint);
    if (!briefMarks.isEmpty()) {
      checkpoint.begin(Checkpoint.Item.BRIEF_MARKS);
      briefMarks.writeTo(checkpoint);
    }
  }

  void load(Checkpoint.Item item, ByteSource in, Function<String, Account> accounts) {
    switch (item) {
      case FORGOTTEN_EXPORTS -> loading.loadForgotten(in);
      case EARLY_SPANS -> loading.loadEarly(in, accounts);
      case LIVE_EXPORTER -> loading.noteLive(in.text(), in.signed(), accounts.apply(in.text()));
      case FINGERPRINTS -> loading.loadPage(in);
      case GENERATION -> loading.loadGeneration(in);
      case SHARE_OF_GENERATION -> loading.loadShare(in, accounts);
      case SPAN_FILTER -> withoutSource.loadPage(in);
      case SPAN_RUNS -> index.load(in, accounts);
      case WINNER -> winners.load(in, accounts);
      case FORGOTTEN_WINNERS -> winners.loadForgotten(in);
      case TRACES -> loading = traces.load(in);
      case BRIEF_MARKS -> loading = briefMarks;
      case KEY_PAGE, KEY_BUFFER -> Objects.requireNonNull(loadingIndex).load(item, in);
      default -> {
        loadingIndex = checkNotNull(entryIndexes.get(item), "%s is not about spans", item);
        loadingIndex.load(item, in);
      }
    }
  }
}
