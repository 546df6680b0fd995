package dev.magpie.server.group.spans;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import dev.magpie.server.group.entry.Checkpoint;
import dev.magpie.server.group.retry.Account;
import dev.magpie.server.group.retry.ForgottenTimes;
import dev.magpie.server.group.retry.Sessions;
import dev.magpie.server.legacy.HeldSpans;
import dev.magpie.server.legacy.PairedSpans;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * What a group remembers of OpenTelemetry's spans, so that a retry counts once. Not thread-safe.
 *
 * <p>Most stay in the log, and are found by their source and time. Spans without a source come from
 * many clocks, so that their time says little, and those that are dated far ahead would outlast the
 * log. The fingerprints of both are kept on the heap. When that begins to fill, the former are
 * found by their trace, which takes less memory but more reads.
 */
public final class SpanMemory {
  /** Of the budget. It is a seventh of the room for spans. */
  private static final double BY_TRACE_FROM = 0.1;

  /** Of the budget. With more spans, the filter would reach no further back than the tables do. */
  private static final double FILTER_UP_TO = 0.38;

  /** Of the budget: what the index may keep of old spans, while all takes less than the second. */
  private static final double OLD_RUNS_SHARE = 1.0 / 8;

  private static final double OLD_RUNS_UP_TO = 0.4;

  private static final int EMPTY_INDEXES_BYTES = 1536;

  private final SpanIndex index;
  private final TraceIndex traces;
  private final long budgetBytes;
  private final SpanFingerprints saved;
  private final long windowMs;
  private final SpanFilter withoutSource;
  private final Winners winners;
  private final HeldSpans held = new HeldSpans();
  private final NestingProcesses nesting = new NestingProcesses();
  // All tables have the same kinds of items in a checkpoint.
  private SpanFingerprints loading;
  private boolean dropsFingerprints;

  public SpanMemory(long windowMs, long retentionMs, long budgetBytes) {
    this.budgetBytes = budgetBytes;
    index = new SpanIndex(windowMs, retentionMs);
    traces = new TraceIndex(windowMs, budgetBytes);
    saved = new SpanFingerprints(windowMs, SpanFingerprints.REMEMBERED_MS, budgetBytes);
    this.windowMs = windowMs;
    withoutSource = new SpanFilter(budgetBytes / 8);
    winners = new Winners(windowMs);
    loading = saved;
  }

  void direct(SpanSearch search) {
    if (search.spans().size() > 0) {
      index.direct(search);
      traces.direct(search);
    }
  }

  NestingProcesses nesting() {
    return nesting;
  }

  HeldSpans held() {
    return held;
  }

  boolean knows(SpanSearch search, int span) {
    SpanIds spans = search.spans();
    int record = spans.recordOf(span);
    return search.hasFound(record)
        || saved.contains(search.source(), spans.timeOf(record), spans.keyOf(record));
  }

  Winners winners() {
    return winners;
  }

  /** Whether a span of this trace and time is to be found by its trace. */
  BiPredicate<byte[], Long> findsByTrace(SpanSearch search, long presentMs) {
    boolean heapFills = bytes() - held.bytes() >= BY_TRACE_FROM * budgetBytes;
    long belowMs = heapFills ? presentMs + SpanFingerprints.EARLY_MS : 0;
    return (trace, timeMs) -> timeMs < belowMs && traces.takesMoreOf(search.sourceName(), trace);
  }

  /** Whether a span of this time and fingerprint may have been saved, and then forgotten. */
  BiPredicate<Long, byte[]> forgottenOf(SpanSearch search, long lostBeforeMs) {
    String source = search.sourceName();
    long lostBelowMs = Math.max(lostBeforeMs, search.lostBelowMs());
    long forgottenBelowMs =
        Math.max(saved.forgottenBelowMs(source), traces.forgottenBelowMs(source));
    boolean shared = Fingerprint.isSharedSource(source);
    return (timeMs, fingerprint) ->
        timeMs < lostBelowMs
            || (timeMs < forgottenBelowMs
                && !(shared && withoutSource.provesNew(timeMs, fingerprint)));
  }

  /** The latest time that is taken. It is far only if there is room for the distant spans. */
  long latestWithRoom(Batch batch, int[] unknown, Account account, long presentMs) {
    long latestMs = presentMs + Sessions.MAX_AHEAD_MS;
    SpanIds spans = batch.spans();
    long source = ForgottenTimes.hashOf(batch.id().source());
    long distantMs = presentMs + SpanFingerprints.DISTANT_MS;
    List<Long> distantTimesMs =
        Arrays.stream(unknown)
            .mapToObj(spans::timeMs)
            .filter(timeMs -> timeMs > distantMs && timeMs <= latestMs)
            .toList();
    return saved.hasRoomForDistant(batch, account, source, distantTimesMs) ? latestMs : distantMs;
  }

  private static boolean isIndexed(BatchId id, SpanIds spans, long presentMs) {
    return !Fingerprint.isSharedSource(id.source())
        && (spans.size() > 0 || spans.hasPairingMarks())
        && spans.latestMs() <= presentMs + SpanFingerprints.DISTANT_MS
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

  /** Only the fingerprints, without those of spans that are logged with their trace. */
  private static SpanIds notFoundByTrace(SpanIds spans) {
    ByteSink rest = new ByteSink(SpanIds.BYTES_EACH);
    boolean byTrace = false;
    for (int record = 0, span = 0; record < spans.records(); record++) {
      Use use = spans.useOf(record);
      if (use == null) {
        byTrace = spans.traceOf(span++) != null;
      }
      if (use == null ? !byTrace : use == Use.KEEP && spans.timeOf(record) > 0) {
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

  /** Notes what {@link SpanJudge} gave to be logged, and in which entry it is. */
  public void add(BatchId id, SpanIds spans, long entry, Account account, long presentMs) {
    long source = ForgottenTimes.hashOf(id.source());
    held.apply(id.source(), account.token, spans);
    nesting.add(spans, presentMs);
    boolean indexed = isIndexed(id, spans, presentMs);
    // The marks that 0.5 has logged are found by the index, for any span.
    if (indexed || spans.hasPairingMarks()) {
      index.add(source, account, spans, entry, presentMs);
    }
    if (indexed) {
      return;
    }
    for (int i = 0; i < spans.size(); i++) {
      addToFilter(id.source(), spans.timeMs(i), spans.fingerprint(i));
      byte[] trace = spans.traceOf(i);
      if (trace != null && traces.reaches(entry)) {
        traces.add(id.source(), source, trace, spans.timeMs(i), entry, account);
      }
    }
    boolean byTrace = spans.size() > 0 && traces.reaches(entry);
    addToHeap(id, byTrace ? notFoundByTrace(spans) : spans, source, account, presentMs);
  }

  private void addToHeap(BatchId id, SpanIds spans, long source, Account account, long presentMs) {
    for (int i = 0; i < spans.size(); i++) {
      saved.add(spans.fingerprint(i), spans.timeMs(i), source, account, presentMs);
    }
    byte[] arbitrated = spans.winners();
    winners.addAll(new ByteSource(arbitrated), source, account);
    for (Mark mark : spans.marks()) {
      if (mark.use() == Use.KEEP && mark.timeMs() > 0) {
        addToFilter(id.source(), mark.timeMs(), mark.key());
        byte[] key = arbitrated.length > 0 ? PairedSpans.disguised(mark.key()) : mark.key();
        saved.add(key, mark.timeMs(), source, account, presentMs);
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

  public void noteLive(String source, long window, Account account) {
    saved.noteLive(source, window, account);
  }

  public Stream<String> liveSources() {
    return saved.liveSources();
  }

  /**
   * To be called at each seal, with the time before which all windows are sealed.
   *
   * @param otherBytes what sessions take of the same budget
   */
  public void age(long sealedMs, long liveFromWindow, long otherBytes) {
    boolean hasRoom = bytes() + otherBytes < OLD_RUNS_UP_TO * budgetBytes;
    index.age(sealedMs, hasRoom ? (long) (OLD_RUNS_SHARE * budgetBytes) : 0, saved.forgotten());
    saved.age(sealedMs);
    winners.age();
    nesting.age(sealedMs);
    traces.age(sealedMs);
    saved.dropLiveBelow(liveFromWindow);
    withoutSource.shrinkTo((long) (FILTER_UP_TO * budgetBytes) - bytes() + withoutSource.bytes());
  }

  /** What counts against the room for spans. */
  public long bytes() {
    return index.bytes()
        + traces.bytes()
        + saved.bytes()
        + withoutSource.bytes()
        + winners.bytes()
        + nesting.bytes()
        + held.bytes();
  }

  /** It does not count against the room for spans. A group without spans is charged nothing. */
  public long overheadBytes() {
    return saved.forgottenBytes()
        + (saved.isEmpty() && index.bytes() == 0 ? 0 : EMPTY_INDEXES_BYTES);
  }

  public void writeTo(Checkpoint checkpoint) {
    saved.writeTo(checkpoint);
    withoutSource.writeTo(checkpoint);
    index.writeTo(checkpoint);
    winners.writeTo(checkpoint);
    nesting.writeTo(checkpoint);
    held.writeTo(() -> checkpoint.begin(Checkpoint.Item.HELD_SPAN));
    traces.writeTo(checkpoint);
  }

  public void load(Checkpoint.Item item, ByteSource in, Function<String, Account> known) {
    Function<String, Account> accounts = dropsFingerprints ? Account::new : known;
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
      case NESTING_PROCESS -> nesting.load(in);
      case HELD_SPAN -> held.load(in);
      case TRACES -> loading = traces.load(in);
      // The rest served the pairing of nested spans, and is read past.
      case FORGOTTEN_WINNERS -> new ForgottenTimes(budgetBytes).load(in);
      case BRIEF_MARKS -> {
        loading = new SpanFingerprints(windowMs, 0, budgetBytes);
        dropsFingerprints = true;
      }
      case OUTER_MARKS, INNER_MARKS, TRACE_ENTRIES -> {
        in.unsigned();
        in.unsigned();
      }
      case KEY_PAGE, KEY_BUFFER -> in.sized();
      default -> throw new IllegalArgumentException(item + " is not about spans");
    }
  }
}
