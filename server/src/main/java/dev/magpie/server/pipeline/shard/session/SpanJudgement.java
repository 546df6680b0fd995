package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides which spans of one batch count, and which of those are in doubt. */
abstract class SpanJudgement {
  /** What a group can still tell of the spans that it has saved. */
  interface Reach {
    boolean mayBeForgotten(long timeMs, byte[] fingerprint);

    /** Whether ids join it to a span of which 0.4 has kept only the marks, without times. */
    boolean hasMarkFor(Lineage span);
  }

  final Batch batch;
  final SpanSearch search;
  final ByteSink logged = new ByteSink(256);
  private final Pairing pairing;
  private final Reach reach;
  final long latestMs;
  private final int flagOfDoubt;
  // A later span of the batch can raise or settle a doubt, so nothing is written before the last.
  private final List<Runnable> writes = new ArrayList<>();
  private int tooOld;
  private int tooEarly;
  private int nested;

  SpanJudgement(Batch batch, SpanSearch search, Reach reach, long latestMs, int flagOfDoubt) {
    this.batch = batch;
    this.search = search;
    this.pairing = search.pairing();
    this.reach = reach;
    this.latestMs = latestMs;
    this.flagOfDoubt = flagOfDoubt;
  }

  /** Logs the record that names a span which counts, with these flags on its event. */
  abstract void count(int span, int flags);

  /** The same for a span whose request is that of the partner, or without one, is known already. */
  abstract void ignore(int span, @Nullable Lineage partner);

  /** Puts the event of an earlier span in doubt, if it was sure and has not counted yet. */
  boolean tryToDoubt(Lineage earlier) {
    return false;
  }

  List<Lineage> partnersOf(Lineage span) {
    return pairing.partnersOf(span);
  }

  /** Takes a span that is not known yet. False if it is rejected. */
  final boolean judge(int span) {
    long timeMs = batch.spans().timeMs(span);
    if (reach.mayBeForgotten(timeMs, batch.spans().fingerprint(span))) {
      tooOld++;
      return false;
    }
    if (timeMs > latestMs) {
      tooEarly++;
      return false;
    }
    Lineage own = search.lineageOf(span);
    writes.add(own == null ? () -> count(span, batch.flagsOf(span)) : pair(span, own));
    return true;
  }

  private Runnable pair(int span, Lineage own) {
    List<Lineage> partners = partnersOf(own);
    if (search.seeksOuter()) {
      pairing.addMarks(own);
    }
    if (partners.isEmpty()) {
      if (own.is(Lineage.ROOT) && search.seeksOuter()) {
        pairing.note(own.trace(), own.traits());
      }
      return () -> countWithDoubt(span, own);
    }
    nested++;
    Lineage settled = joined(own, partners);
    return () -> leaveOut(span, settled, partners.get(0));
  }

  final Lineage joined(Lineage own, List<Lineage> partners) {
    boolean ofFirst = partners.stream().anyMatch(partner -> partner.is(Lineage.FIRST));
    Lineage settled = own.with(ofFirst ? Lineage.FIRST : 0);
    if (ofFirst) {
      pairing.note(own.trace(), settled.traits());
    }
    return settled;
  }

  private void countWithDoubt(int span, Lineage own) {
    boolean doubtful =
        reach.hasMarkFor(own)
            || (pairing.mayRepeatARequest(own)
                && pairing.onlyRivalsOf(own).stream().noneMatch(this::tryToDoubt));
    Lineage settled = own.with(doubtful || own.is(Lineage.ROOT) ? 0 : Lineage.FIRST);
    if (!own.is(Lineage.ROOT)) {
      pairing.note(own.trace(), settled.traits());
    }
    count(span, batch.flagsOf(span) | (doubtful ? flagOfDoubt : 0));
    settled.writeTo(logged);
  }

  private void leaveOut(int span, Lineage own, @Nullable Lineage partner) {
    ignore(span, partner);
    own.writeTo(logged);
  }

  /** Takes a known span. Its retry may bring spans below it, whose own retries must find it. */
  final void noteRetry(int span) {
    Lineage own = search.lineageOf(span);
    if (own != null && own.is(Lineage.SURROUNDS) && !pairing.hasMarksOf(own)) {
      pairing.addMarks(own);
      writes.add(() -> leaveOut(span, own, null));
    }
  }

  /** Follows the last span. Links need no judgement. */
  final void finish() {
    writes.forEach(Runnable::run);
    if (batch.spans().beginsWith(Use.DETAIL)) {
      logged.raw(batch.spans().bytes(), 0, batch.spans().bytes().length);
    }
  }

  final Batch batchOf(BatchBuilder events, SpanIds ids) {
    byte[] bytes = events.toBytes(batch.id(), 0);
    return Batch.parsePiece(bytes, batch.label(), batch.limits()).withSpans(ids);
  }

  /** An ignored span's retry must not count either, when the mark that it found is forgotten. */
  final Mark markOfRetry(int span) {
    return new Mark(Use.KEEP, batch.spans().timeMs(span), batch.spans().fingerprint(span));
  }

  /** It can give one reason, and a loss matters more than a nested span. */
  final @Nullable Refusal rejection() {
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
