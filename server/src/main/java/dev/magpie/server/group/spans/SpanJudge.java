package dev.magpie.server.group.spans;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import dev.magpie.server.group.retry.Account;
import dev.magpie.server.group.retry.Accounts;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Says which spans of a batch are new, by what a group's {@link SpanMemory} has now. It changes
 * nothing, and must not be kept. Not thread-safe.
 */
public final class SpanJudge {
  /**
   * What a group makes of a batch of spans.
   *
   * @param batch the spans that are to be saved now, or null if nothing is
   * @param rejection if some spans will never be saved, the answer to give once the others are
   */
  public record NewSpans(@Nullable Batch batch, @Nullable Refusal rejection) {}

  private final Layout layout;
  private final Accounts accounts;
  private final SpanMemory memory;
  // Earlier spans may have been saved in entries that are lost.
  private final long lostBelowMs;

  public SpanJudge(Layout layout, Accounts accounts, SpanMemory memory, long lostBelowMs) {
    this.layout = layout;
    this.accounts = accounts;
    this.memory = memory;
    this.lostBelowMs = lostBelowMs;
  }

  /** Tells the search which entries of the log it must scan. */
  public void direct(SpanSearch search) {
    memory.direct(search);
  }

  /** The first entry that must be kept for such searches, or the greatest long. */
  public long firstEntry() {
    return memory.firstEntry();
  }

  /** The batches that count the {@code HeldSpans} of the open windows below this one. */
  public List<Batch> heldBelow(long window, OpenWindows open) {
    return memory.held().releasesOf(timeMs -> open.place(layout.windowOf(timeMs)) < window);
  }

  /** For the group that is the arbiter of the batch's source. */
  public Batch arbitrate(Batch batch, SpanSearch search) {
    return memory.winners().arbitrate(batch, search.paired());
  }

  /** Whether all of its spans are known as saved. */
  public boolean hasSaved(SpanSearch search) {
    return unknownAmong(search).length == 0;
  }

  private int[] unknownAmong(SpanSearch search) {
    if (!search.missing().isEmpty()) {
      throw new IllegalStateException("spans are judged before their entries are scanned");
    }
    return IntStream.range(0, search.spans().size())
        .filter(span -> !memory.knows(search, span))
        .toArray();
  }

  /** Judges each span by itself, since an export may be cut up and regrouped between two tries. */
  public NewSpans judge(Batch batch, SpanSearch search, OpenWindows open) {
    SpanIds spans = batch.spans();
    int[] unknown = unknownAmong(search);
    Account account = accounts.accountOrEmpty(batch.retryInfo().token());
    long presentMs = layout.endOf(open.newest());
    long latestMs = memory.latestWithRoom(batch, unknown, account, presentMs);
    BiPredicate<Long, byte[]> mayBeForgotten = memory.forgottenOf(search, lostBelowMs);
    List<Integer> fresh = new ArrayList<>(unknown.length);
    // Both tries of a span can be in one batch.
    FingerprintSet taken = new FingerprintSet();
    int tooOld = 0;
    int tooEarly = 0;
    for (int span : unknown) {
      byte[] fingerprint = spans.fingerprint(span);
      if (mayBeForgotten.test(spans.timeMs(span), fingerprint)) {
        tooOld++;
      } else if (spans.timeMs(span) > latestMs) {
        tooEarly++;
      } else if (!search.mayRepeatItself() || taken.add(fingerprint, (byte) 0)) {
        fresh.add(span);
      }
    }
    // A piece that came without spans is saved, since it tells that its source is live, or nests.
    boolean saves = !fresh.isEmpty() || spans.size() == 0;
    return new NewSpans(
        saves ? eventsOf(batch, fresh, search).withSpans(idsOf(fresh, search, presentMs)) : null,
        rejectionOf(batch, tooOld, tooEarly));
  }

  /** Most batches count as they came, and are never decoded. */
  private Batch eventsOf(Batch batch, List<Integer> fresh, SpanSearch search) {
    if (fresh.size() == batch.size()
        && fresh.stream().allMatch(span -> flagsOf(batch, span, search) == batch.flagsOf(span))) {
      return batch;
    }
    List<Event> events = batch.events();
    BatchBuilder kept = new BatchBuilder();
    for (int span : fresh) {
      kept.add(events.get(span));
      kept.flagLast(flagsOf(batch, span, search));
    }
    return Batch.parsePiece(kept.toBytes(batch.id(), 0), batch.retryInfo(), batch.limits());
  }

  private int flagsOf(Batch batch, int span, SpanSearch search) {
    boolean doubtful =
        search.paired().isDoubtful(batch.spans().recordOf(span))
            || memory.nesting().doubts(batch.spans().nestingOf(span));
    return batch.flagsOf(span) | (doubtful ? EventFlags.DOUBTFUL : 0);
  }

  private SpanIds idsOf(List<Integer> fresh, SpanSearch search, long presentMs) {
    SpanIds spans = search.spans();
    BiPredicate<byte[], Long> isFoundByTrace = memory.findsByTrace(search, presentMs);
    ByteSink ids = new ByteSink(SpanIds.BYTES_EACH * (fresh.size() + 1));
    for (int span : fresh) {
      SpanIds.write(ids, spans.timeMs(span), spans.fingerprint(span));
      byte[] trace = spans.traceOf(span);
      if (trace != null && isFoundByTrace.test(trace, spans.timeMs(span))) {
        new Mark(Use.TRACE, 0, trace).writeTo(ids);
      }
    }
    spans.nestingShown().forEach(shown -> shown.toMark().writeTo(ids));
    return new SpanIds(ids.toBytes());
  }

  private static @Nullable Refusal rejectionOf(Batch batch, int tooOld, int tooEarly) {
    if (tooOld + tooEarly == 0) {
      return null;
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
