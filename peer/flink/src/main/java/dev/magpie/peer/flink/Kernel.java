package dev.magpie.peer.flink;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.magpie.peer.wire.Output;
import java.util.Arrays;

/**
 * Counts exactly, straight from a record's bytes, and sends on only the largest counts with a floor
 * that no other exceeds. A merchant is known by 64 bits of hash. Memory grows with the merchants
 * that one subtask sees between two checkpoints. Both are cheaper than what Magpie allows itself.
 */
final class Kernel implements Part {
  private static final int SENT = 4096;
  private static final Hasher64 HASH = Hashing.komihash5_0();

  private final Histograms latencies = new Histograms();
  // Pairs of hash and (where the name starts << 32 | count). Invariant: at most half are taken.
  private long[] table = new long[1 << 17];
  private int merchants;
  private byte[] names = new byte[1 << 19];
  private int namesEnd;

  void add(byte[] record, int merchant, int length, String region, long latencyUs) {
    latencies.add(region, latencyUs);
    long hash = HASH.hashBytesToLong(record, merchant, length);
    int at = place(table, hash);
    if (table[at + 1]++ == 0) {
      table[at] = hash;
      table[at + 1] |= (long) keep(record, merchant, length) << 32;
      if (++merchants * 4 > table.length) {
        table = doubled(table);
      }
    }
  }

  /** The form that {@link KernelTotal} reads. */
  @Override
  public byte[] toBytes() {
    int[] counts = new int[merchants];
    for (int at = 1, found = 0; at < table.length; at += 2) {
      if (table[at] != 0) {
        counts[found++] = (int) table[at];
      }
    }
    Arrays.sort(counts);
    int floor = merchants > SENT ? counts[merchants - SENT - 1] : 0;
    Output out = new Output().number(floor);
    out.number(Arrays.stream(counts).filter(count -> count > floor).count());
    for (int at = 1; at < table.length; at += 2) {
      if ((int) table[at] > floor) {
        int name = (int) (table[at] >> 32);
        out.blob(names, name + 1, names[name] & 0xFF).number(table[at] & 0xFFFF_FFFFL).number(0);
      }
    }
    latencies.write(out);
    return out.take();
  }

  private int keep(byte[] record, int merchant, int length) {
    int start = namesEnd;
    namesEnd += 1 + length;
    if (namesEnd > names.length) {
      names = Arrays.copyOf(names, 2 * namesEnd);
    }
    names[start] = (byte) length;
    System.arraycopy(record, merchant, names, start + 1, length);
    return start;
  }

  private static int place(long[] table, long hash) {
    int at = (int) hash & (table.length - 2);
    while (table[at] != hash && table[at + 1] != 0) {
      at = (at + 2) & (table.length - 2);
    }
    return at;
  }

  private static long[] doubled(long[] table) {
    long[] larger = new long[2 * table.length];
    for (int at = 0; at < table.length; at += 2) {
      if (table[at + 1] != 0) {
        System.arraycopy(table, at, larger, place(larger, table[at]), 2);
      }
    }
    return larger;
  }
}
