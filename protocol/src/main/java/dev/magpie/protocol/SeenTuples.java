package dev.magpie.protocol;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Reads labels, and gives the same object for bytes that it has read lately. A replay spells its
 * tuples out again in every batch, and making and comparing their strings took a third of an
 * export. It holds 40 MB at worst. Thread-safe, since a slot's value is immutable and may be lost.
 */
final class SeenTuples {
  private static final int SLOTS = 1 << 15;
  private static final int MAX_BYTES = 256;
  private static final Hasher64 HASH = Hashing.komihash5_0();
  private static final @Nullable Seen[] SEEN = new Seen[SLOTS];

  private record Seen(byte[] bytes, Labels labels) {}

  private SeenTuples() {}

  static Labels read(ByteSource in) {
    byte[] bytes = in.array();
    int from = in.position();
    for (int texts = 2 * in.atMost(Labels.MAX_COUNT); texts > 0; texts--) {
      in.skip(in.count());
    }
    int to = in.position();
    // A tuple may be in either slot of a pair, or two frequent ones would keep evicting each other.
    int pair = HASH.hashBytesToInt(bytes, from, to - from) & (SLOTS - 2);
    for (int slot = pair; slot < pair + 2; slot++) {
      Seen seen = SEEN[slot];
      if (seen != null && Arrays.equals(seen.bytes, 0, seen.bytes.length, bytes, from, to)) {
        return seen.labels;
      }
    }
    byte[] own = Arrays.copyOfRange(bytes, from, to);
    Labels labels = Labels.read(new ByteSource(own));
    if (own.length <= MAX_BYTES) {
      SEEN[pair + 1] = SEEN[pair];
      SEEN[pair] = new Seen(own, labels);
    }
    return labels;
  }
}
