package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.SpanIds;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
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
  private final BatchBuilder toSave = new BatchBuilder();
  private final ByteSink idsToSave = new ByteSink(256);

  Arbitration(
      Batch batch,
      SpanSearch search,
      Reach reach,
      long latestMs,
      int flagOfDoubt,
      Winners winners) {
    super(batch, search, reach, latestMs, flagOfDoubt);
    this.winners = winners;
    this.events = batch.events();
  }

  /** Its own inverse. An arbiter's note of a span must not pass for that span's save. */
  static byte[] disguised(byte[] fingerprint) {
    byte[] key = fingerprint.clone();
    key[0] ^= 1;
    return key;
  }

  /** Whether an earlier try of the span has settled its request, which is then saved again. */
  boolean repeats(int span) {
    byte[] winner = winners.find(batch.spans().fingerprint(span));
    if (winner != null) {
      save(span, winner);
    }
    return winner != null;
  }

  /** A partner is of no use without the event that stands for its request. */
  @Override
  List<Lineage> partnersOf(Lineage span) {
    return super.partnersOf(span).stream()
        .filter(partner -> partner.ids().equals(batch.spans()) || winnerOf(partner) != null)
        .toList();
  }

  private byte @Nullable [] winnerOf(Lineage span) {
    byte[] key = span.fingerprint();
    key = span.ids().useOf(span.from()) == Use.ARBITRATED ? disguised(key) : key;
    return newWinners.containsKey(key) ? newWinners.get(key) : winners.find(key);
  }

  @Override
  void count(int span, int flags) {
    settle(span, new SpanEvent(events.get(span), flags, batch.spans().fingerprint(span)).toBytes());
    name(span);
  }

  @Override
  void ignore(int span, @Nullable Lineage partner) {
    if (partner != null) {
      settle(span, Objects.requireNonNull(winnerOf(partner)));
      // Among the saved spans too, so that it leaves a bound on its time when it is forgotten.
      markOfRetry(span).writeTo(logged);
    }
    name(span);
  }

  private void name(int span) {
    new Mark(Use.ARBITRATED, 0, disguised(batch.spans().fingerprint(span))).writeTo(logged);
  }

  private void settle(int span, byte[] winner) {
    newWinners.put(batch.spans().fingerprint(span), winner);
    Winners.write(batch.spans().fingerprint(span), winner, loggedWinners);
    save(span, winner);
  }

  private void save(int span, byte[] winner) {
    SpanEvent.fromBytes(winner).addTo(toSave, idsToSave);
    int alias = batch.spans().aliasOf(span);
    if (alias >= 0) {
      idsToSave.raw(batch.spans().bytes(), alias * SpanIds.BYTES_EACH, SpanIds.BYTES_EACH);
    }
  }

  /** What the arbiter must log first, which has no events, and why it leaves spans out. */
  public NewSpans decision() {
    if (logged.size() == 0) {
      return new NewSpans(null, rejection());
    }
    SpanIds ids = SpanIds.withWinners(logged.toBytes(), loggedWinners.toBytes());
    return new NewSpans(batchOf(new BatchBuilder(), ids), rejection());
  }

  /** The winners, without marks. They may be saved once the decision is durable. */
  public Batch toSave() {
    return batchOf(toSave, new SpanIds(idsToSave.toBytes()));
  }
}
