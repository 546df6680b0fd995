package dev.magpie.server.shard.session;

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
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a group remembers of OpenTelemetry's spans, so that each request counts once: the spans
 * themselves against retries, and their {@link Mark}s against nesting. Not thread-safe.
 */
final class SpanMemory {
  /** Each request leaves a brief mark, so this costs a sixth of the room for spans. */
  static final long BRIEFLY_MS = 60_000;

  private final Fingerprints saved;
  private final Fingerprints briefMarks;
  private final SpanFilter withoutSource;
  private final Winners winners;
  // Both tables have the same kinds of items in a checkpoint.
  private Fingerprints loading;

  SpanMemory(long windowMs, long budgetBytes) {
    saved = new Fingerprints(windowMs, Fingerprints.REMEMBERED_MS, budgetBytes);
    briefMarks = new Fingerprints(windowMs, BRIEFLY_MS, budgetBytes);
    withoutSource = new SpanFilter(budgetBytes / 8);
    winners = new Winners(windowMs, budgetBytes);
    loading = saved;
  }

  /** Whether all of these spans are known as saved. */
  boolean hasSaved(BatchId id, SpanIds spans) {
    return unknownAmong(ForgottenTimes.hashOf(id.source()), spans).length == 0;
  }

  private int[] unknownAmong(long source, SpanIds spans) {
    return IntStream.range(0, spans.size())
        .filter(i -> !saved.contains(source, spans.timeMs(i), spans.fingerprint(i)))
        .toArray();
  }

  /**
   * Judges each span by itself, since an export may be cut up and regrouped between two tries.
   * Changes nothing.
   *
   * @param lostBelowMs earlier spans may have been saved in entries that are lost
   * @param latestMs no span that is dated later is taken
   */
  NewSpans judge(Batch batch, Account account, long presentMs, long lostBelowMs, long latestMs) {
    int[] unknown = unknownAmong(ForgottenTimes.hashOf(batch.id().source()), batch.spans());
    Judgement judgement =
        new Judgement(
            batch,
            reachOf(batch, lostBelowMs),
            latestWithRoom(batch, unknown, account, presentMs, latestMs));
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
    int[] unknown = unknownAmong(ForgottenTimes.hashOf(batch.id().source()), batch.spans());
    Arbitration arbitration =
        new Arbitration(
            batch,
            reachOf(batch, lostBelowMs),
            latestWithRoom(batch, unknown, account, presentMs, latestMs),
            winners);
    for (int span = 0; span < batch.size(); span++) {
      if (!arbitration.repeats(span) && Arrays.binarySearch(unknown, span) >= 0) {
        arbitration.judge(span);
      }
    }
    return arbitration;
  }

  private SpanJudgement.Reach reachOf(Batch batch, long lostBelowMs) {
    long forgottenBelowMs = saved.forgottenBelowMs(batch.id().source());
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
    private final FingerprintSet taken = new FingerprintSet();
    private final ByteSink logged = new ByteSink(256);
    private final BitSet counted = new BitSet();

    Judgement(Batch batch, Reach reach, long latestMs) {
      super(batch, reach, latestMs, briefMarks.forgottenBelowMs(batch.id().source()));
    }

    @Override
    boolean finds(Mark from, Mark to) {
      return taken.containsAny(from.key(), to.key())
          || briefMarks.containsAny(from.key(), to.key())
          || saved.containsAny(from.key(), to.key());
    }

    @Override
    void count(int span, List<Mark> marks) {
      byte[] fingerprint = batch.spans().fingerprint(span);
      counted.set(span);
      taken.add(fingerprint, (byte) 0);
      SpanIds.write(logged, batch.spans().timeMs(span), fingerprint);
      marks.forEach(this::keep);
    }

    @Override
    void ignore(int span, List<Mark> marks) {
      keep(markOfRetry(span));
      marks.forEach(this::keep);
    }

    private void keep(Mark mark) {
      taken.add(mark.key(), (byte) 0);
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

  /** Notes what {@link #judge} gave to be logged. */
  void add(BatchId id, SpanIds spans, Account account, long presentMs) {
    long source = ForgottenTimes.hashOf(id.source());
    for (int i = 0; i < spans.size(); i++) {
      addToFilter(id.source(), spans.timeMs(i), spans.fingerprint(i));
      saved.add(spans.fingerprint(i), spans.timeMs(i), source, account, presentMs);
    }
    winners.addAll(new ByteSource(spans.winners()), source, account, presentMs);
    for (Mark mark : spans.marks()) {
      if (mark.use() == Use.KEEP) {
        addToFilter(id.source(), mark.timeMs(), mark.key());
        saved.add(mark.key(), mark.timeMs(), source, account, presentMs);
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
    saved.age(sealedMs);
    briefMarks.age(sealedMs);
    winners.age();
    saved.dropLiveBelow(liveFromWindow);
  }

  /** What counts against the room for spans. */
  long bytes() {
    return saved.bytes()
        + briefMarks.bytes()
        + briefMarks.forgottenBytes()
        + withoutSource.bytes()
        + winners.bytes();
  }

  long forgottenBytes() {
    return saved.forgottenBytes();
  }

  void writeTo(Checkpoint checkpoint) {
    saved.writeTo(checkpoint);
    withoutSource.writeTo(checkpoint);
    winners.writeTo(checkpoint);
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
      case WINNER -> winners.load(in, accounts);
      case FORGOTTEN_WINNERS -> winners.loadForgotten(in);
      case BRIEF_MARKS -> loading = briefMarks;
      default -> throw new IllegalArgumentException(item + " is not about spans");
    }
  }
}
