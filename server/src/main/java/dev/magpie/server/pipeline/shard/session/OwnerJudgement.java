package dev.magpie.server.pipeline.shard.session;

import com.google.common.base.Suppliers;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The judgement of the group that saves the spans. It holds a span whose parent may be local, and
 * lets an outer span take a held one's place. That is always one event for another, with the same
 * doubt, so it changes no count.
 */
final class OwnerJudgement extends SpanJudgement {
  private final BiPredicate<byte[], Long> isFoundByTrace;
  private final HeldSpans.Changes holds;
  private final Supplier<List<Event>> events;
  // Those that count now, in order. Most batches count whole, and are never decoded.
  private final List<Supplier<SpanEvent>> counted = new ArrayList<>();
  private boolean changed;

  /** The predicate takes a span's trace and time. */
  OwnerJudgement(
      Batch batch,
      SpanSearch search,
      Reach reach,
      long latestMs,
      int flagOfDoubt,
      BiPredicate<byte[], Long> isFoundByTrace,
      HeldSpans.Changes holds) {
    super(batch, search, reach, latestMs, flagOfDoubt);
    this.isFoundByTrace = isFoundByTrace;
    this.holds = holds;
    events = Suppliers.memoize(batch::events);
  }

  @Override
  void count(int span, int flags) {
    changed |= flags != batch.flagsOf(span);
    Lineage own = search.lineageOf(span);
    int names = own == null ? 0 : own.traits() & SpanEvent.OWN_NAMES;
    countOrHold(
        span,
        () ->
            new SpanEvent(events.get().get(span), flags | names, batch.spans().fingerprint(span)));
  }

  private void countOrHold(int span, Supplier<SpanEvent> event) {
    Lineage own = search.lineageOf(span);
    if (own != null && holds.takes(own)) {
      holds.hold(event.get());
      markOfRetry(span).writeTo(logged);
      return;
    }
    counted.add(event);
    SpanIds.write(logged, batch.spans().timeMs(span), batch.spans().fingerprint(span));
    byte[] trace = batch.spans().traceOf(span);
    if (trace != null && isFoundByTrace.test(trace, batch.spans().timeMs(span))) {
      new Mark(Use.TRACE, 0, trace).writeTo(logged);
    }
  }

  @Override
  void ignore(int span, @Nullable Lineage partner) {
    Lineage own = Objects.requireNonNull(search.lineageOf(span));
    List<Lineage> within = partner == null ? List.of() : search.pairing().partnersWithin(own);
    SpanEvent inner = takeHeld(within);
    if (inner == null) {
      markOfRetry(span).writeTo(logged);
      SpanEvent outer =
          partner != null && within.isEmpty() ? holds.find(partner.fingerprint()) : null;
      if (outer != null && outer.lacksOf(own.traits()) != 0) {
        holds.hold(outer.borrowing(own.traits(), events.get().get(span)));
      }
    } else {
      changed = true;
      countOrHold(span, () -> inner.within(own, events.get().get(span)));
    }
  }

  @Override
  boolean tryToDoubt(Lineage earlier) {
    SpanEvent held = holds.find(earlier.fingerprint());
    if (held == null || (held.flags() & EventFlags.DOUBTFUL) != 0) {
      return false;
    }
    holds.hold(new SpanEvent(held.event(), held.flags() | EventFlags.DOUBTFUL, held.fingerprint()));
    return true;
  }

  /**
   * Each borrows the names of a held span within it, and is held in its place, or is dropped. One
   * around several requests may be a connection's, and is dropped. So may one around a single
   * request, which therefore proves nothing of the spans that come later.
   */
  void judgeNameless() {
    if (!batch.spans().beginsWith(Use.NAMELESS)) {
      return;
    }
    for (Lineage outer : search.requests()) {
      long timeMs = outer.ids().timeOf(outer.from());
      List<Lineage> within = search.pairing().partnersWithin(outer);
      SpanEvent inner = timeMs <= latestMs && areOneRequest(within) ? takeHeld(within) : null;
      if (inner != null) {
        holds.hold(inner.within(outer, inner.event()));
        new Mark(Use.KEEP, timeMs, outer.fingerprint()).writeTo(logged);
        joined(outer, partnersOf(outer)).writeAsInnerTo(logged);
      }
    }
  }

  /** Several are so only if each was joined to the first. A retry's records do not say that. */
  private static boolean areOneRequest(List<Lineage> spans) {
    FingerprintSet ofFirst = new FingerprintSet();
    for (Lineage span : spans) {
      if (span.is(Lineage.FIRST)) {
        ofFirst.add(span.fingerprint(), (byte) 0);
      }
    }
    return spans.size() == 1
        || spans.stream().map(Lineage::fingerprint).allMatch(ofFirst::contains);
  }

  /** Of several, a doubtful one may well be a request of its own, under a connection's span. */
  private @Nullable SpanEvent takeHeld(List<Lineage> within) {
    for (Lineage partner : within) {
      SpanEvent inner = holds.find(partner.fingerprint());
      if (inner != null && (within.size() == 1 || (inner.flags() & EventFlags.DOUBTFUL) == 0)) {
        holds.remove(inner);
        return inner;
      }
    }
    return null;
  }

  /** A piece that came without spans is kept, since it tells that its source is live. */
  @Nullable Batch toLog() {
    SpanIds ids = holds.after(logged);
    if (ids.records() == 0 && batch.spans().records() > 0) {
      return null;
    }
    if (!changed && counted.size() == batch.size()) {
      return batch.withSpans(ids);
    }
    BatchBuilder kept = new BatchBuilder();
    counted.forEach(event -> event.get().addTo(kept));
    return batchOf(kept, ids);
  }
}
