package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.server.pipeline.shard.session.Account.Exporter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The spans that an arbiter has judged, each with the encoded span that stands for its request. See
 * {@link Arbitration}. It stays empty in the default layout. Not thread-safe.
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

  byte @Nullable [] find(byte[] key) {
    Winner winner = byKey.get(key);
    return winner == null ? null : winner.span;
  }

  /** For the log. Only 0.4 heeds the first two numbers, and the zero in a checkpoint. */
  static void write(byte[] key, byte[] span, ByteSink out) {
    out.unsigned(1).unsigned(0).sized(key).sized(span);
  }

  /** Takes what {@link #write} wrote. */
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
