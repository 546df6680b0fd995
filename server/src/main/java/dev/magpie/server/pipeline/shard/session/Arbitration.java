package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Settles which span stands for each request of a batch, where a source's row of shards lies in
 * several groups. Nested spans may name different merchants, and would then never meet. So one
 * group of the row, the source's arbiter, sees all of its spans before any is saved.
 *
 * <p>The first span of a request wins, and the arbiter logs its event with its marks. A later one
 * is replaced by that event. If the winner was saved, that is a retry. If its save failed, the
 * later span's export saves it, so a request is never ignored in favour of one that is lost.
 */
public final class Arbitration extends SpanJudgement {
  private final Winners winners;
  private final List<Event> events;
  private final NavigableMap<byte[], byte[]> newWinners = new TreeMap<>(Winners.KEY_ORDER);
  private final ByteSink loggedWinners = new ByteSink(256);
  private final ByteSink loggedMarks = new ByteSink(64);
  private final BatchBuilder toSave = new BatchBuilder();
  private final ByteSink idsToSave = new ByteSink(256);
  private byte[] ownFingerprint = {};
  private byte @Nullable [] found;

  Arbitration(Batch batch, Reach reach, long latestMs, Winners winners) {
    super(batch, reach, latestMs, winners.forgottenBelowMs(batch.id().source()));
    this.winners = winners;
    this.events = batch.events();
  }

  /**
   * Whether an earlier try of the span has settled its request, which is then saved again. Each
   * span is asked this first.
   */
  boolean repeats(int span) {
    Mark own = markOfRetry(span);
    ownFingerprint = own.key();
    boolean settled = findsAny(own, own);
    if (settled) {
      save(Objects.requireNonNull(found));
    }
    return settled;
  }

  /** A winner's retry can find a mark that leads to itself. A winner ends with its fingerprint. */
  @Override
  boolean finds(int record, Mark from, Mark to) {
    if (!findsAny(from, to)) {
      return false;
    }
    int end = Objects.requireNonNull(found).length;
    int length = ownFingerprint.length;
    return !Arrays.equals(found, end - length, end, ownFingerprint, 0, length);
  }

  private boolean findsAny(Mark from, Mark to) {
    found = Winners.firstIn(newWinners, from.key(), to.key());
    found = found != null ? found : winners.find(from.key(), to.key());
    return found != null;
  }

  @Override
  void count(int span, List<Mark> marks) {
    Event event = events.get(span);
    ByteSink out = new ByteSink(64).unsigned(event.timeMs()).text(event.merchant());
    out.text(event.region()).unsigned(event.latencyUs()).unsigned(batch.flagsOf(span));
    byte[] winner = out.sized(batch.spans().fingerprint(span)).toBytes();
    marks.forEach(mark -> keep(mark, winner));
    // Any other retry simply wins again, but that of an inner span could be in doubt by then.
    if (marks.stream().anyMatch(mark -> mark.use() == Use.KEEP)) {
      keep(markOfRetry(span), winner);
    }
    save(winner);
  }

  @Override
  void ignore(int span, List<Mark> marks) {
    byte[] winner = Objects.requireNonNull(found);
    marks.forEach(mark -> keep(mark, winner));
    keep(markOfRetry(span), winner);
    // Among the saved spans too, so that it leaves a bound on its time when it is forgotten.
    markOfRetry(span).writeTo(loggedMarks);
    save(winner);
  }

  private void keep(Mark mark, byte[] winner) {
    newWinners.put(mark.key(), winner);
    Winners.write(mark, winner, loggedWinners);
  }

  private void save(byte[] winner) {
    ByteSource in = new ByteSource(winner);
    Event event = new Event(in.unsigned(), in.text(), in.text(), in.unsigned());
    toSave.add(event);
    toSave.flagLast((int) in.unsigned());
    SpanIds.write(idsToSave, event.timeMs(), in.sized());
  }

  /** What the arbiter must log first, which has no events, and why it leaves spans out. */
  public NewSpans decision() {
    if (loggedWinners.size() == 0) {
      return new NewSpans(null, rejection());
    }
    SpanIds ids = SpanIds.withWinners(loggedMarks.toBytes(), loggedWinners.toBytes());
    return new NewSpans(batchOf(new BatchBuilder(), ids), rejection());
  }

  /** The winners, without marks. They may be saved once the decision is durable. */
  public Batch toSave() {
    return batchOf(toSave, new SpanIds(idsToSave.toBytes()));
  }

  private Batch batchOf(BatchBuilder some, SpanIds ids) {
    byte[] bytes = some.toBytes(batch.id(), 0);
    return Batch.parsePiece(bytes, batch.label(), batch.limits()).withSpans(ids);
  }
}
