package dev.magpie.server.pipeline.shard.session;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.SpanIds.Mark;
import dev.magpie.protocol.SpanIds.Use;
import dev.magpie.server.pipeline.shard.session.Account.Exporter;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The marks that an arbiter has logged, each with the encoded span that stands for its request. See
 * {@link Arbitration}. It stays empty in the default layout. Not thread-safe.
 */
final class Winners {
  static final Comparator<byte[]> KEY_ORDER =
      (one, other) ->
          Arrays.compare(one, 0, FingerprintSet.KEY_BYTES, other, 0, FingerprintSet.KEY_BYTES);

  /** The map's entry, its key and value, the span's array, and the item in a checkpoint. */
  private static final int BYTES_EACH = 40 + 32 + 40 + 20 + 32;

  @SuppressWarnings("ArrayRecordComponent") // They are never compared.
  private record Winner(Exporter exporter, long forgottenAtSeal, long doubtMs, byte[] span) {
    long bytes() {
      return BYTES_EACH + exporter.account.token.length() + 2L * span.length;
    }
  }

  private final NavigableMap<byte[], Winner> byMark = new TreeMap<>(KEY_ORDER);
  private final ExporterCharges charges = new ExporterCharges();
  private final ForgottenTimes forgotten;
  private final long lastingSeals;
  private final long briefSeals;
  private long seals;

  Winners(long windowMs, long budgetBytes) {
    forgotten = new ForgottenTimes(budgetBytes / 32);
    lastingSeals = Fingerprints.sealsIn(Fingerprints.REMEMBERED_MS, windowMs);
    briefSeals = Fingerprints.sealsIn(SpanMemory.BRIEFLY_MS, windowMs);
  }

  static <V> @Nullable V firstIn(NavigableMap<byte[], V> byMark, byte[] from, byte[] to) {
    Map.Entry<byte[], V> first = byMark.ceilingEntry(from);
    return first != null && KEY_ORDER.compare(first.getKey(), to) <= 0 ? first.getValue() : null;
  }

  byte @Nullable [] find(byte[] from, byte[] to) {
    Winner winner = firstIn(byMark, from, to);
    return winner == null ? null : winner.span;
  }

  /** The source's brief marks that are no longer here are dated before this time. */
  long forgottenBelowMs(String source) {
    return forgotten.boundOf(source);
  }

  /** For the log. */
  static void write(Mark mark, byte[] span, ByteSink out) {
    out.unsigned(mark.use() == Use.KEEP ? 1 : 0).unsigned(mark.timeMs());
    out.sized(mark.key()).sized(span);
  }

  /** Takes what {@link #write} wrote. */
  void addAll(ByteSource in, long source, Account account, long presentMs) {
    while (in.hasMore()) {
      boolean lasting = in.unsigned() == 1;
      long doubtMs = Math.min(in.unsigned(), lasting ? 0 : presentMs);
      long end = seals + (lasting ? lastingSeals : briefSeals);
      put(in.sized(), new Winner(charges.exporterOf(account, source), end, doubtMs, in.sized()));
    }
  }

  private void put(byte[] key, Winner winner) {
    charges.charge(winner.exporter, winner.bytes());
    Winner dropped = byMark.put(key, winner);
    if (dropped != null && dropped.forgottenAtSeal > winner.forgottenAtSeal) {
      dropped = byMark.put(key, dropped);
    }
    if (dropped != null) {
      charges.charge(dropped.exporter, -dropped.bytes());
    }
  }

  /** To be called at each seal. */
  void age() {
    seals++;
    for (Iterator<Winner> all = byMark.values().iterator(); all.hasNext(); ) {
      Winner winner = all.next();
      if (winner.forgottenAtSeal <= seals) {
        forgotten.add(winner.exporter.source, winner.doubtMs);
        charges.charge(winner.exporter, -winner.bytes());
        all.remove();
      }
    }
  }

  long bytes() {
    return charges.bytes() + forgotten.bytes();
  }

  void writeTo(Checkpoint checkpoint) {
    if (!forgotten.isEmpty()) {
      forgotten.writeTo(checkpoint.begin(Checkpoint.Item.FORGOTTEN_WINNERS));
    }
    byMark.forEach(
        (key, winner) ->
            ExporterCharges.write(
                    winner.exporter, checkpoint.begin(Checkpoint.Item.WINNER).sized(key))
                .unsigned(winner.forgottenAtSeal - seals)
                .unsigned(winner.doubtMs)
                .sized(winner.span));
  }

  void loadForgotten(ByteSource in) {
    forgotten.load(in);
  }

  void load(ByteSource in, Function<String, Account> accounts) {
    byte[] key = in.sized();
    Exporter exporter = charges.read(in, accounts);
    put(key, new Winner(exporter, seals + in.unsigned(), in.unsigned(), in.sized()));
  }
}
