package dev.magpie.summary.counter;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * The answer to a top-k query.
 *
 * @param entries largest count first; ties go to the higher upper count, then to the smaller key
 * @param unlistedUpper no other key was seen more often
 */
public record TopKeys(List<KeyCount> entries, long unlistedUpper) {
  private static final Comparator<Entry> BY_RANK =
      Comparator.comparingLong(Entry::lower)
          .thenComparingLong(Entry::upper)
          .reversed()
          .thenComparing(Entry.BY_KEY);

  public TopKeys {
    entries = List.copyOf(entries);
  }

  /** Ranks the known keys, given that no other was seen more than {@code floor} times. */
  static TopKeys of(List<Entry> known, long floor, int k) {
    if (k < 1) {
      throw new IllegalArgumentException("k must be positive, not " + k);
    }
    long[] lowers = new long[known.size()];
    Arrays.setAll(lowers, i -> known.get(i).lower());
    // A key that cannot reach the k-th lower count is neither listed nor a rival of one that is.
    long bar = new Cut(lowers, k - 1).threshold();
    long unlistedUpper = floor;
    List<Entry> ranked = new ArrayList<>();
    for (Entry entry : known) {
      if (entry.upper() >= bar) {
        ranked.add(entry);
      } else {
        unlistedUpper = Math.max(unlistedUpper, entry.upper());
      }
    }
    ranked.sort(BY_RANK);
    long[] uppers = ranked.stream().mapToLong(Entry::upper).sorted().toArray();
    int listed = Math.min(k, ranked.size());
    List<KeyCount> lines = new ArrayList<>();
    int above = 0;
    for (Entry entry : ranked.subList(0, listed)) {
      // Only a key whose upper count exceeds this lower count can be larger. Lower counts fall
      // along the list, so their number only grows. Unknown keys are without number.
      while (above < uppers.length && uppers[uppers.length - 1 - above] > entry.lower()) {
        above++;
      }
      int rivals = entry.upper() > entry.lower() ? above - 1 : above;
      boolean certain = rivals < k && floor <= entry.lower();
      lines.add(new KeyCount(entry.key().clone(), entry.lower(), entry.upper(), certain));
    }
    for (Entry entry : ranked.subList(listed, ranked.size())) {
      unlistedUpper = Math.max(unlistedUpper, entry.upper());
    }
    return new TopKeys(lines, unlistedUpper);
  }
}
