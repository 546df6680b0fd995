package dev.magpie.protocol;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the ranks of a {@link NameList}. Immutable. */
final class NameIndex {
  private static final int RANK_BITS = 15;
  private static final int RANK_MASK = (1 << RANK_BITS) - 1;

  private final byte[] text;
  private final int[] names;
  // Each holds 0, or the top of a merchant's hash above 1 + its rank. At most half are taken.
  private final int[] slots;
  private final Map<String, Integer> regions;
  private final Map<Labels, Integer> tuples;

  int fetched; final long[] words;
  NameIndex(byte[] text, int[] names, List<String> regions, List<Labels> tuples) {
    this.text = text;
    this.names = names;
    this.regions = ranksOf(regions);
    this.tuples = ranksOf(tuples);
    slots = new int[slotsFor(names.length)];
    words = new long[3 * names.length + 3];
    for (int r = 0; r < names.length; r++) { int from = Slice.offset(names[r]), last = Slice.length(names[r]) - 8;
      words[3*r] = Words.get(text, from); words[3*r+1] = Words.get(text, from + (last >>> 1)); words[3*r+2] = Words.get(text, from + last); }
    // The most frequent come first, and so get the slot where the search begins.
    for (int rank = 0; rank < names.length; rank++) {
      int hash = NameBytes.hashOf(text, Slice.offset(names[rank]), Slice.length(names[rank]));
      int slot = hash;
      while (slots[slot & (slots.length - 1)] != 0) {
        slot++;
      }
      slots[slot & (slots.length - 1)] = (hash & ~RANK_MASK) | (rank + 1);
    }
  }

  static int slotsFor(int names) {
    return 2 << Bits.widthOf(names);
  }

  private static <T> Map<T, Integer> ranksOf(List<T> ranked) {
    Map<T, Integer> ranks = new HashMap<>();
    for (int rank = 0; rank < ranked.size(); rank++) {
      ranks.putIfAbsent(ranked.get(rank), rank);
    }
    return ranks;
  }

  int rankOf(String region) {
    return regions.getOrDefault(region, -1);
  }

  int rankOf(Labels tuple) {
    return tuples.getOrDefault(tuple, -1);
  }

  int rankOf(byte[] bytes, int offset, int length, int hash) {
    for (int slot = hash; ; slot++) {
      int entry = slots[slot & (slots.length - 1)];
      int rank = (entry & RANK_MASK) - 1;
      if (entry == 0
          || ((entry ^ hash) >>> RANK_BITS == 0
              && NameBytes.differenceOf(bytes, offset, length, text, names[rank]) == 0)) {
        return rank;
      }
    }
  }

  /**
   * Gives each merchant's rank, or -1. A search waits for three reads of memory in turn, so all
   * searches take each step together, without a branch on its outcome, and their cache misses
   * overlap. The few that the first slot does not settle are then made one by one.
   *
   * @param spare working memory for as many
   */
  void findAll(byte[] bytes, int[] merchants, int[] hashes, int count, int[] ranks, int[] spare) {
    int mask = slots.length - 1;
    for (int i = 0; i < count; i++) {
      ranks[i] = slots[hashes[i] & mask];
    }
    for (int i = 0; i < count; i++) {
      int hash = hashes[i];
      int entry = ranks[i];
      for (int slot = hash + 1; Math.min(entry & RANK_MASK, (entry ^ hash) >>> RANK_BITS) != 0; slot++) {
        entry = slots[slot & mask];
      }
      ranks[i] = (entry & RANK_MASK) - 1;
    }
    long[] w = words;
    long sum = 0;
    for (int i = 0; i < count; i++) {
      int at = 3 * Math.max(0, ranks[i]);
      sum += w[at] + w[at + 2];
    }
    fetched = (int) sum;
    int unsettled = 0;
    for (int i = 0; i < count; i++) {
      int at = 3 * Math.max(0, ranks[i]);
      int from = Slice.offset(merchants[i]), last = Slice.length(merchants[i]) - 8;
      long d = w[at] ^ Words.get(bytes, from) | w[at + 1] ^ Words.get(bytes, from + (last >>> 1)) | w[at + 2] ^ Words.get(bytes, from + last);
      if (((d | -d) & ~ranks[i]) < 0) spare[unsettled++] = i;
    }
    for (int j = 0; j < unsettled; j++) {
      int i = spare[j];
      ranks[i] = rankOf(bytes, Slice.offset(merchants[i]), Slice.length(merchants[i]), hashes[i]);
    }
  }
}
