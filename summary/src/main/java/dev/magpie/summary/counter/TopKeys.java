package dev.magpie.summary.counter;

import java.util.ArrayList;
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
    List<Entry> ranked = known.stream().sorted(BY_RANK).toList();
    long[] uppers = known.stream().mapToLong(Entry::upper).sorted().toArray();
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
    long unlistedUpper = floor;
    for (Entry entry : ranked.subList(listed, ranked.size())) {
      unlistedUpper = Math.max(unlistedUpper, entry.upper());
    }
    return new TopKeys(lines, unlistedUpper);
  }
}
