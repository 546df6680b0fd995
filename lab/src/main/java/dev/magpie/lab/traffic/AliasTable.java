package dev.magpie.lab.traffic;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;

/**
 * Picks an index by weight in constant time (Walker's alias method). Each index has a slot of equal
 * size, of which it keeps a part and leaves the rest to one heavier index.
 */
final class AliasTable {
  private final long[] keepBelow;
  private final int[] alias;

  AliasTable(double[] weights) {
    double mean = Arrays.stream(weights).average().orElseThrow();
    double[] slots = Arrays.stream(weights).map(weight -> weight / mean).toArray();
    keepBelow = new long[slots.length];
    alias = new int[slots.length];
    Deque<Integer> light = new ArrayDeque<>();
    Deque<Integer> heavy = new ArrayDeque<>();
    for (int i = 0; i < slots.length; i++) {
      alias[i] = i;
      (slots[i] < 1 ? light : heavy).push(i);
    }
    while (!light.isEmpty() && !heavy.isEmpty()) {
      int small = light.pop();
      int large = heavy.pop();
      keepBelow[small] = (long) (slots[small] * 0x1p32);
      alias[small] = large;
      slots[large] -= 1 - slots[small];
      (slots[large] < 1 ? light : heavy).push(large);
    }
  }

  int pick(long randomBits) {
    int slot = (int) (((randomBits >>> 32) * alias.length) >>> 32);
    return (randomBits & 0xFFFF_FFFFL) < keepBelow[slot] ? slot : alias[slot];
  }
}
