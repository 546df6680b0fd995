package dev.magpie.server.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.BatchSplitter;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Fingerprint;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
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
  private static final long BRIEFLY_MS = 60_000;

  private final Fingerprints saved;
  private final Fingerprints briefMarks;
  private final SpanFilter withoutSource;
  // Both tables have the same kinds of items in a checkpoint.
  private Fingerprints loading;

  SpanMemory(long windowMs, long budgetBytes) {
    saved = new Fingerprints(windowMs, Fingerprints.REMEMBERED_MS, budgetBytes);
    briefMarks = new Fingerprints(windowMs, BRIEFLY_MS, budgetBytes);
    withoutSource = new SpanFilter(budgetBytes / 8);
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
    SpanIds spans = batch.spans();
    long source = ForgottenTimes.hashOf(batch.id().source());
    int[] unknown = unknownAmong(source, spans);
    long distantMs = presentMs + Fingerprints.DISTANT_MS;
    List<Long> distantTimesMs =
        Arrays.stream(unknown)
            .mapToObj(spans::timeMs)
            .filter(timeMs -> timeMs > distantMs && timeMs <= latestMs)
            .toList();
    boolean takesDistant = saved.hasRoomForDistant(batch, account, source, distantTimesMs);
    Judgement judgement = new Judgement(batch, lostBelowMs, takesDistant ? latestMs : distantMs);
    Arrays.stream(unknown).forEach(judgement::judge);
    return new NewSpans(judgement.toLog(), judgement.rejection());
  }

  /** Of one batch. Both tries of a span can be in it, and so can both spans of a request. */
  private final class Judgement {
    private final Batch batch;
    private final long lostBelowMs;
    private final long latestMs;
    private final long forgottenBelowMs;
    private final long marksForgottenBelowMs;
    private final FingerprintSet taken = new FingerprintSet();
    private final ByteSink logged = new ByteSink(256);
    private final BitSet counted = new BitSet();
    private int tooOld;
    private int tooEarly;
    private int nested;

    Judgement(Batch batch, long lostBelowMs, long latestMs) {
      this.lostBelowMs = lostBelowMs;
      this.batch = batch;
      this.latestMs = latestMs;
      this.forgottenBelowMs = saved.forgottenBelowMs(batch.id().source());
      this.marksForgottenBelowMs = briefMarks.forgottenBelowMs(batch.id().source());
    }

    void judge(int span) {
      long timeMs = batch.spans().timeMs(span);
      byte[] fingerprint = batch.spans().fingerprint(span);
      if (timeMs < lostBelowMs || mayBeForgotten(timeMs, fingerprint)) {
        tooOld++;
      } else if (timeMs > latestMs) {
        tooEarly++;
      } else if (!taken.contains(fingerprint)) {
        judgeNew(span, timeMs, fingerprint);
      }
    }

    private boolean mayBeForgotten(long timeMs, byte[] fingerprint) {
      return timeMs < forgottenBelowMs
          && !(Fingerprint.isSharedSource(batch.id().source())
              && withoutSource.provesNew(timeMs, fingerprint));
    }

    private void judgeNew(int span, long timeMs, byte[] fingerprint) {
      List<Mark> marks = batch.spans().marksOf(span);
      boolean foundById = false;
      boolean foundByTime = false;
      boolean inDoubt = false;
      for (int i = 0; i < marks.size(); i++) {
        Mark mark = marks.get(i);
        if (mark.use() == Use.SEEK) {
          foundById |= hasMark(mark.key(), mark.key());
        } else if (mark.use() == Use.SEEK_FROM) {
          foundByTime |= hasMark(mark.key(), marks.get(i + 1).key());
          inDoubt |= mark.timeMs() > 0 && mark.timeMs() < marksForgottenBelowMs;
        }
      }
      if (foundById || foundByTime) {
        nested++;
        // Its retry must not count either, when the mark that it found is forgotten.
        keep(new Mark(Use.KEEP, timeMs, fingerprint));
        for (Mark mark : marks) {
          if (foundById && mark.use() == Use.PASS_ON) {
            keep(new Mark(Use.KEEP, mark.timeMs(), mark.key()));
          }
        }
      } else if (inDoubt) {
        tooOld++;
      } else {
        counted.set(span);
        taken.add(fingerprint, (byte) 0);
        SpanIds.write(logged, timeMs, fingerprint);
        marks.stream()
            .filter(mark -> mark.use() == Use.KEEP || mark.use() == Use.KEEP_BRIEFLY)
            .forEach(this::keep);
      }
    }

    private boolean hasMark(byte[] from, byte[] to) {
      return taken.containsAny(from, to)
          || briefMarks.containsAny(from, to)
          || saved.containsAny(from, to);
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

    /** It can give one reason, and a loss matters more than a nested span. */
    @Nullable Refusal rejection() {
      if (tooOld + tooEarly == 0) {
        return nested == 0 ? null : NewSpans.nested().exceptFor(batch.size() - nested);
      }
      String detail =
          tooOld > 0
              ? "a span is too old to tell if it is saved"
              : "the time in events is too far ahead for a retry to be recognised";
      return new Refusal(Refusal.TOO_OLD, "events", detail)
          .because(tooOld > 0 ? Reason.TOO_OLD : Reason.CONFLICT)
          .exceptFor(batch.size() - tooOld - tooEarly);
    }
  }

  /** Notes what {@link #judge} gave to be logged. */
  void add(BatchId id, SpanIds spans, Account account, long presentMs) {
    long source = ForgottenTimes.hashOf(id.source());
    for (int i = 0; i < spans.size(); i++) {
      addToFilter(id.source(), spans.timeMs(i), spans.fingerprint(i));
      saved.add(spans.fingerprint(i), spans.timeMs(i), source, account, presentMs);
    }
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
    saved.dropLiveBelow(liveFromWindow);
  }

  /** What counts against the room for spans. */
  long bytes() {
    return saved.bytes() + briefMarks.bytes() + briefMarks.forgottenBytes() + withoutSource.bytes();
  }

  long forgottenBytes() {
    return saved.forgottenBytes();
  }

  void writeTo(Checkpoint checkpoint) {
    saved.writeTo(checkpoint);
    withoutSource.writeTo(checkpoint);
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
      case BRIEF_MARKS -> loading = briefMarks;
      default -> throw new IllegalArgumentException(item + " is not about spans");
    }
  }
}
