package dev.magpie.server.shard.session;

import static dev.magpie.protocol.Fingerprint.BYTES;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Works on sets of fingerprints that lie end to end in one array, in ascending order. */
final class SortedFingerprints {
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private SortedFingerprints() {}

  /** An empty set with the same order. */
  static NavigableSet<byte[]> newSet() {
    return new TreeSet<>((one, other) -> compare(one, 0, other));
  }

  static byte[] of(NavigableSet<byte[]> fingerprints) {
    return with(new byte[0], fingerprints);
  }

  /** A copy with further ones, of which it has none yet. */
  static byte[] with(byte[] sorted, NavigableSet<byte[]> more) {
    byte[] all = new byte[sorted.length + more.size() * BYTES];
    int from = 0;
    int to = 0;
    for (byte[] fingerprint : more) {
      int below = placeOf(sorted, fingerprint) - from;
      System.arraycopy(sorted, from, all, to, below);
      System.arraycopy(fingerprint, 0, all, to + below, BYTES);
      from += below;
      to += below + BYTES;
    }
    System.arraycopy(sorted, from, all, to, sorted.length - from);
    return all;
  }

  static boolean contains(byte[] sorted, byte[] fingerprint) {
    int at = placeOf(sorted, fingerprint);
    return at < sorted.length && compare(sorted, at, fingerprint) == 0;
  }

  static Stream<byte[]> stream(byte[] sorted) {
    return IntStream.range(0, sorted.length / BYTES)
        .mapToObj(i -> Arrays.copyOfRange(sorted, i * BYTES, (i + 1) * BYTES));
  }

  /** The offset of the first that is not less than this one. */
  private static int placeOf(byte[] sorted, byte[] fingerprint) {
    int low = 0;
    int high = sorted.length / BYTES;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (compare(sorted, middle * BYTES, fingerprint) < 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low * BYTES;
  }

  /** The first eight bytes nearly always decide. */
  private static int compare(byte[] sorted, int at, byte[] fingerprint) {
    int order = Long.compare((long) WORDS.get(sorted, at), (long) WORDS.get(fingerprint, 0));
    return order != 0 ? order : Arrays.compare(sorted, at, at + BYTES, fingerprint, 0, BYTES);
  }
}
