package dev.magpie.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts tuples of {@link Labels}, to rank them for a {@link NameList}. Once its room is used up it
 * counts only those that it has, and frequent ones come early. Not thread-safe.
 */
public final class TupleCounts {
  private static final int ENTRY_BYTES = 72;

  /** A rank takes a byte or two, and a replay spells its tuple out in each batch. */
  private static final int MAX_TUPLE_BYTES = 512;

  private final Map<Labels, int[]> counts = new HashMap<>();
  private final long roomBytes;
  private long heapBytes;

  public TupleCounts(long roomBytes) {
    this.roomBytes = roomBytes;
  }

  public void add(Labels tuple) {
    int[] count = counts.get(tuple);
    if (count != null) {
      count[0]++;
    } else if (heapBytes < roomBytes && tuple.encodedBytes() <= MAX_TUPLE_BYTES) {
      counts.put(tuple, new int[] {1});
      heapBytes += ENTRY_BYTES + tuple.heapBytes();
    }
  }

  /** Those that came at least so often, the most frequent first, in so many encoded bytes. */
  public List<Labels> busiest(int leastCount, long bytes) {
    List<Map.Entry<Labels, int[]>> ranked = new ArrayList<>(counts.entrySet());
    ranked.removeIf(entry -> entry.getValue()[0] < leastCount);
    ranked.sort(
        Comparator.<Map.Entry<Labels, int[]>>comparingInt(entry -> -entry.getValue()[0])
            .thenComparing(Map.Entry::getKey));
    List<Labels> busiest = new ArrayList<>();
    long left = bytes;
    for (Map.Entry<Labels, int[]> entry : ranked) {
      left -= entry.getKey().encodedBytes();
      if (left < 0 || busiest.size() == NameList.MAX_TUPLES) {
        break;
      }
      busiest.add(entry.getKey());
    }
    return busiest;
  }

  public long heapBytes() {
    return heapBytes;
  }
}
