package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.SpanIds;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Says what a group is to log for a batch of spans, by what its {@link SpanMemory} has now. It
 * changes nothing, and must not be kept. Not thread-safe.
 */
public final class SpanJudge {
  private final Layout layout;
  private final Accounts accounts;
  private final SpanMemory memory;
  // Earlier spans may have been saved in entries that are lost.
  private final long lostBelowMs;

  SpanJudge(Layout layout, Accounts accounts, SpanMemory memory, long lostBelowMs) {
    this.layout = layout;
    this.accounts = accounts;
    this.memory = memory;
    this.lostBelowMs = lostBelowMs;
  }

  /** Tells the search which entries of the log it must scan. */
  public void direct(SpanSearch search) {
    memory.direct(search);
  }

  /** The first entry that such a search may need, or the greatest long. */
  public long firstEntry() {
    return memory.firstEntry();
  }

  /** The batches that count the held spans of the open windows below this one. */
  public List<Batch> heldBelow(long window, OpenWindows open) {
    return memory.held().releasesOf(timeMs -> open.place(layout.windowOf(timeMs)) < window);
  }

  /** Whether all of its spans are known as saved. */
  public boolean hasSaved(SpanSearch search) {
    return unknownAmong(search).length == 0;
  }

  private int[] unknownAmong(SpanSearch search) {
    if (!search.missing().isEmpty()) {
      throw new IllegalStateException("spans are judged before their entries are scanned");
    }
    SpanIds spans = search.spans();
    return IntStream.range(0, spans.size())
        .filter(i -> !memory.knows(search, spans.recordOf(i)))
        .toArray();
  }

  /** Judges each span by itself, since an export may be cut up and regrouped between two tries. */
  public NewSpans judge(Batch batch, SpanSearch search, OpenWindows open, int format) {
    int[] unknown = unknownAmong(search);
    OwnerJudgement judgement =
        new OwnerJudgement(
            batch,
            search,
            memory.reachOf(search, lostBelowMs),
            latestMs(batch, unknown, open),
            EventFlags.ofDoubtIn(format),
            memory.findsByTrace(search, layout.endOf(open.newest())),
            memory.holdsFor(batch, format));
    // Both tries of a span can be in one batch.
    FingerprintSet taken = new FingerprintSet();
    for (int span = 0; span < batch.size(); span++) {
      byte[] fingerprint = batch.spans().fingerprint(span);
      int alias = batch.spans().aliasOf(span);
      if (Arrays.binarySearch(unknown, span) < 0
          || taken.contains(fingerprint)
          || (alias >= 0 && isSavedByItself(search, span, alias))) {
        judgement.noteRetry(span);
      } else if (judgement.judge(span) && search.mayRepeatItself()) {
        taken.add(fingerprint, (byte) 0);
      }
    }
    judgement.judgeNameless();
    judgement.finish();
    return new NewSpans(judgement.toLog(), judgement.rejection());
  }

  /** Whether the span's lender was saved, and left no mark to be paired by. So it was in 0.3. */
  private boolean isSavedByItself(SpanSearch search, int span, int alias) {
    Lineage own = search.lineageOf(span);
    return memory.knows(search, alias)
        && (own == null || search.pairing().partnersOf(own).isEmpty());
  }

  /** As {@link #judge}, for the group that is the arbiter of the batch's source. */
  public Arbitration arbitrate(Batch batch, SpanSearch search, OpenWindows open, int format) {
    int[] unknown = unknownAmong(search);
    Arbitration arbitration =
        new Arbitration(
            batch,
            search,
            memory.reachOf(search, lostBelowMs),
            latestMs(batch, unknown, open),
            EventFlags.ofDoubtIn(format),
            memory.winners());
    FingerprintSet taken = new FingerprintSet();
    for (int span = 0; span < batch.size(); span++) {
      byte[] fingerprint = batch.spans().fingerprint(span);
      if (arbitration.repeats(span) || taken.contains(fingerprint)) {
        arbitration.noteRetry(span);
      } else if (Arrays.binarySearch(unknown, span) >= 0
          && !memory.hasLeftOut(search, span)
          && arbitration.judge(span)) {
        taken.add(fingerprint, (byte) 0);
      }
    }
    arbitration.finish();
    return arbitration;
  }

  private long latestMs(Batch batch, int[] unknown, OpenWindows open) {
    Account account = accounts.accountOrEmpty(batch.label().token());
    return memory.latestWithRoom(batch, unknown, account, layout.endOf(open.newest()));
  }
}
