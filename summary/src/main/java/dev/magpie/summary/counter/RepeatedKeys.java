package dev.magpie.summary.counter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Ranks the keys that recur in a sample, many thousands deep. It gives no bounds: a key that shares
 * its hash with another may be missed, or get the other's count. In return a key that comes only
 * once takes four bytes, so a sample can be a hundred times as long as its ranking.
 */
public final class RepeatedKeys {
  // A slot holds some bits of a hash, and from the key's second time on also its number, plus one.
  private static final int NUMBER_BITS = 18;
  private static final int NUMBER_MASK = (1 << NUMBER_BITS) - 1;
  private static final int MAX_SLOTS = 1 << NUMBER_BITS;
  private static final int MIN_SLOTS = 64;
  // So keys that were chosen to collide cost no more than others.
  private static final int MAX_PROBES = 16;
  // Beside its own four, for the keys that recur: their bytes, ends and counts.
  private static final int BYTES_PER_SLOT = 12;

  private final int[] slots;
  private final int maxKeyBytes;
  private final long[] words = new long[KeyWords.MAX_WORDS];
  private byte[] keys = new byte[1024];
  private int[] ends = new int[MIN_SLOTS / 4];
  private int[] counts = new int[MIN_SLOTS / 4];
  private int distinct;
  private int repeated;
  private boolean full;

  /** It takes about so much memory at most, and never more than 3 MB. */
  public RepeatedKeys(long bytes) {
    long fitting = Math.max(MIN_SLOTS, Math.min(MAX_SLOTS, bytes / BYTES_PER_SLOT));
    slots = new int[Integer.highestOneBit((int) fitting)];
    maxKeyBytes = Math.max(keys.length, 6 * slots.length);
  }

  public void add(byte[] key, int offset, int length) {
    KeyWords.pack(key, offset, length, 1, words, 0);
    int hash = KeyHash.PUBLIC.of(words, 0);
    int mark = (hash & ~NUMBER_MASK) == 0 ? ~NUMBER_MASK : hash & ~NUMBER_MASK;
    for (int probe = 0; probe < MAX_PROBES; probe++) {
      int at = (hash + probe) & (slots.length - 1);
      int slot = slots[at];
      if ((slot & ~NUMBER_MASK) == mark) {
        if (slot == mark) {
          slots[at] |= keep(key, offset, length);
        } else {
          counts[(slot & NUMBER_MASK) - 1]++;
        }
        return;
      }
      if (slot == 0) {
        slots[at] = mark;
        full |= ++distinct >= slots.length / 8 * 5;
        return;
      }
    }
  }

  /** Returns the key's number plus one, or 0 if there is no room. */
  private int keep(byte[] key, int offset, int length) {
    int start = startOf(repeated);
    if (start + length > maxKeyBytes || repeated == slots.length / 4) {
      full = true;
      return 0;
    }
    if (start + length > keys.length) {
      keys = Arrays.copyOf(keys, Math.min(maxKeyBytes, 2 * keys.length));
    }
    if (repeated == counts.length) {
      ends = Arrays.copyOf(ends, 2 * repeated);
      counts = Arrays.copyOf(counts, 2 * repeated);
    }
    System.arraycopy(key, offset, keys, start, length);
    ends[repeated] = start + length;
    counts[repeated] = 2;
    return ++repeated;
  }

  private int startOf(int number) {
    return number == 0 ? 0 : ends[number - 1];
  }

  /** Whether the sample should end here. */
  public boolean isFull() {
    return full;
  }

  public long heapBytes() {
    return 4L * slots.length + keys.length + 8L * counts.length;
  }

  /** The distinct keys that came so often, busiest first, as far as both limits allow. */
  public List<String> busiest(int leastCount, int mostKeys, long mostBytes) {
    long[] order = new long[repeated];
    int size = 0;
    for (int number = 0; number < repeated; number++) {
      if (counts[number] >= leastCount) {
        order[size++] = (long) -counts[number] << Integer.SIZE | number;
      }
    }
    Arrays.sort(order, 0, size);
    List<String> busiest = new ArrayList<>();
    long bytes = 0;
    for (int rank = 0; rank < Math.min(size, mostKeys); rank++) {
      int number = (int) order[rank];
      int length = ends[number] - startOf(number);
      bytes += length;
      if (bytes > mostBytes) {
        break;
      }
      busiest.add(new String(keys, startOf(number), length, UTF_8));
    }
    return busiest;
  }
}
