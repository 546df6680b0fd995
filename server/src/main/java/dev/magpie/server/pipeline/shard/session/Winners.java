package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.pipeline.shard.session.Account.Exporter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * Where a source's row of shards lies in several groups, release 0.5 had one of them, the arbiter,
 * pick one event for the nested spans of a request. These are the spans that it judged, each with
 * that event. A retry is replaced by it, which is then either known as saved or is saved at last.
 * This release picks no further ones. Not thread-safe.
 */
final class Winners {
  static final Comparator<byte[]> KEY_ORDER =
      (one, other) ->
          Arrays.compare(one, 0, FingerprintSet.KEY_BYTES, other, 0, FingerprintSet.KEY_BYTES);

  /** The map's entry, its key and value, the span's array, and the item in a checkpoint. */
  private static final int BYTES_EACH = 40 + 32 + 40 + 20 + 32;

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Winner(Exporter exporter, long forgottenAtSeal, byte[] span) {
    long bytes() {
      return BYTES_EACH + exporter.account.token.length() + 2L * span.length;
    }
  }

  private final NavigableMap<byte[], Winner> byKey = new TreeMap<>(KEY_ORDER);
  private final ExporterCharges charges = new ExporterCharges();
  private final long lastingSeals;
  private long seals;

  Winners(long windowMs) {
    lastingSeals = Fingerprints.sealsIn(Fingerprints.REMEMBERED_MS, windowMs);
  }

  /** Its own inverse. An arbiter's note of a span must not pass for that span's save. */
  static byte[] disguised(byte[] fingerprint) {
    byte[] key = fingerprint.clone();
    key[0] ^= 1;
    return key;
  }

  /** The batch with the winner in place of each span that has one. */
  Batch replaceIn(Batch batch, PairedSpans paired) {
    List<Event> events = batch.events();
    BatchBuilder replaced = new BatchBuilder();
    ByteSink ids = new ByteSink(batch.spans().bytes().length + 1);
    for (int span = 0; span < batch.size(); span++) {
      int record = batch.spans().recordOf(span);
      Winner winner = byKey.get(paired.arbitratedAs(record));
      if (winner == null) {
        replaced.add(events.get(span));
        replaced.flagLast(
            batch.flagsOf(span) | (paired.isDoubtful(record) ? EventFlags.DOUBTFUL : 0));
        batch.spans().copy(span, ids);
      } else {
        HeldSpans.decode(winner.span, replaced, ids);
      }
    }
    return Batch.parsePiece(replaced.toBytes(batch.id(), 0), batch.label(), batch.limits())
        .withSpans(new SpanIds(ids.toBytes()));
  }

  /** Takes those of a log entry. The two numbers before each are unused. */
  void addAll(ByteSource in, long source, Account account) {
    while (in.hasMore()) {
      in.unsigned();
      in.unsigned();
      put(
          in.sized(),
          new Winner(charges.exporterOf(account, source), seals + lastingSeals, in.sized()));
    }
  }

  private void put(byte[] key, Winner winner) {
    charges.charge(winner.exporter, winner.bytes());
    Winner dropped = byKey.put(key, winner);
    if (dropped != null) {
      charges.charge(dropped.exporter, -dropped.bytes());
    }
  }

  /** To be called at each seal. */
  void age() {
    seals++;
    for (Iterator<Winner> all = byKey.values().iterator(); all.hasNext(); ) {
      Winner winner = all.next();
      if (winner.forgottenAtSeal <= seals) {
        charges.charge(winner.exporter, -winner.bytes());
        all.remove();
      }
    }
  }

  long bytes() {
    return charges.bytes();
  }

  void writeTo(Checkpoint checkpoint) {
    byKey.forEach(
        (key, winner) ->
            ExporterCharges.write(
                    winner.exporter, checkpoint.begin(Checkpoint.Item.WINNER).sized(key))
                .unsigned(winner.forgottenAtSeal - seals)
                .unsigned(0)
                .sized(winner.span));
  }

  void load(ByteSource in, Function<String, Account> accounts) {
    byte[] key = in.sized();
    Exporter exporter = charges.read(in, accounts);
    long end = seals + in.unsigned();
    in.unsigned();
    put(key, new Winner(exporter, end, in.sized()));
  }
}
