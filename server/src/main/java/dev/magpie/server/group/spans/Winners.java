package dev.magpie.server.group.spans;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchBuilder;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.EventFlags;
import dev.magpie.protocol.SpanIds;
import dev.magpie.server.group.entry.Checkpoint;
import dev.magpie.server.group.retry.Account;
import dev.magpie.server.group.retry.Account.Exporter;
import dev.magpie.server.legacy.HeldSpans;
import dev.magpie.server.legacy.PairedSpans;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Where a source's row of shards lies in several groups, release 0.5 had one of them, the arbiter,
 * pick one event for the nested spans of a request. These are the spans that it judged, each with
 * that event. A retry is replaced by it, which is then either known as saved or is saved at last.
 * Not thread-safe.
 */
public final class Winners {
  /** The map's entry, its key and value, the span's array, and the item in a checkpoint. */
  private static final int BYTES_EACH = 40 + 32 + 40 + 20 + 32;

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Winner(Exporter exporter, long forgottenAtSeal, byte[] span) {
    long bytes() {
      return BYTES_EACH + exporter.account.token.length() + 2L * span.length;
    }
  }

  private final NavigableMap<byte[], Winner> byKey = new TreeMap<>(PairedSpans.KEY_ORDER);
  private final ExporterCharges charges = new ExporterCharges();
  private final long lastingSeals;
  private long seals;

  Winners(long windowMs) {
    lastingSeals = SpanFingerprints.sealsIn(SpanFingerprints.REMEMBERED_MS, windowMs);
  }

  /** Puts the winner in place of each span that has one. */
  Batch arbitrate(Batch batch, PairedSpans paired) {
    SpanIds spans = batch.spans();
    List<Event> events = batch.events();
    BatchBuilder toSave = new BatchBuilder();
    ByteSink ids = new ByteSink(256);
    for (int span = 0; span < batch.size(); span++) {
      int record = spans.recordOf(span);
      Winner winner = firstWinnerOf(spans.keyOf(record), paired.arbitratedAs(record));
      if (winner != null) {
        HeldSpans.decode(winner.span, toSave, ids);
      } else {
        toSave.add(events.get(span));
        toSave.flagLast(
            batch.flagsOf(span) | (paired.isDoubtful(record) ? EventFlags.DOUBTFUL : 0));
        spans.copy(span, ids);
      }
    }
    return Batch.parsePiece(toSave.toBytes(batch.id(), 0), batch.retryInfo(), batch.limits())
        .withSpans(new SpanIds(ids.toBytes()));
  }

  private @Nullable Winner firstWinnerOf(byte[]... keys) {
    return Arrays.stream(keys).map(byKey::get).filter(Objects::nonNull).findFirst().orElse(null);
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
