package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.Reason;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides which spans of one batch count, of those that are not known as saved. Both spans of a
 * request can be in the batch. A subclass knows where the marks are, and what to log.
 */
abstract class SpanJudgement {
  /** Which times a group can still tell a retry in. */
  interface Reach {
    boolean mayBeForgotten(long timeMs, byte[] fingerprint);
  }

  final Batch batch;
  private final Reach reach;
  private final long latestMs;
  private final long marksForgottenBelowMs;
  private int tooOld;
  private int tooEarly;
  private int nested;

  SpanJudgement(Batch batch, Reach reach, long latestMs, long marksForgottenBelowMs) {
    this.batch = batch;
    this.reach = reach;
    this.latestMs = latestMs;
    this.marksForgottenBelowMs = marksForgottenBelowMs;
  }

  /**
   * Whether there is a mark from the one key up to and including the other. The first is that
   * record of the batch.
   */
  abstract boolean finds(int record, Mark from, Mark to);

  abstract void count(int span, List<Mark> marks);

  /** The span's request is that of the mark that was found last. These marks must now be kept. */
  abstract void ignore(int span, List<Mark> marks);

  final void judge(int span) {
    long timeMs = batch.spans().timeMs(span);
    if (reach.mayBeForgotten(timeMs, batch.spans().fingerprint(span))) {
      tooOld++;
    } else if (timeMs > latestMs) {
      tooEarly++;
    } else {
      judgeByMarks(span, batch.spans().marksOf(span));
    }
  }

  private void judgeByMarks(int span, List<Mark> marks) {
    int first = batch.spans().recordOf(span) + 1;
    for (int i = 0; i < marks.size(); i++) {
      Mark mark = marks.get(i);
      boolean byId = mark.use() == Use.SEEK_OUTER || mark.use() == Use.SEEK_INNER;
      if (byId && finds(first + i, mark, mark)) {
        nested++;
        ignore(
            span,
            marks.stream()
                .filter(each -> each.use() == Use.PASS_ON)
                .map(each -> new Mark(Use.KEEP, each.timeMs(), each.key()))
                .toList());
        return;
      }
    }
    boolean inDoubt = false;
    for (int i = 0; i < marks.size(); i++) {
      Mark mark = marks.get(i);
      if (mark.use() == Use.SEEK_FROM) {
        if (finds(first + i, mark, marks.get(i + 1))) {
          nested++;
          ignore(span, List.of());
          return;
        }
        inDoubt |= mark.timeMs() > 0 && mark.timeMs() < marksForgottenBelowMs;
      }
    }
    if (inDoubt) {
      tooOld++;
    } else {
      marks.removeIf(mark -> !mark.use().keeps());
      count(span, marks);
    }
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
