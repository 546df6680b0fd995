package dev.magpie.summary.view;

import java.util.BitSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells quickly of most texts that no view has a use for them. So the long tail of merchants needs
 * no numbers where only a list of them is counted.
 */
final class TextSieve {
  private static final int BITS_PER_TEXT = 16;

  // Null if every text may be needed.
  private final @Nullable BitSet wanted;

  TextSieve(List<View> views, String key) {
    List<Selection> users =
        views.stream().map(View::selection).filter(one -> one.keys().contains(key)).toList();
    if (!users.stream().allMatch(one -> one.where().containsKey(key))) {
      wanted = null;
      return;
    }
    List<Set<String>> lists = users.stream().map(one -> one.where().get(key)).toList();
    BitSet bits = new BitSet(BITS_PER_TEXT * (1 + lists.stream().mapToInt(Set::size).sum()));
    lists.forEach(list -> list.forEach(text -> bits.set(bitOf(text, bits))));
    wanted = bits;
  }

  private static int bitOf(String text, BitSet among) {
    long mixed = Integer.toUnsignedLong(text.hashCode() * 0x9E3779B1);
    return (int) ((mixed * among.size()) >>> Integer.SIZE);
  }

  /** False only for a text that fails a condition in each view that has the key. */
  boolean mayNeed(String text) {
    return wanted == null || wanted.get(bitOf(text, wanted));
  }

  long heapBytes() {
    return wanted == null ? 16 : 64L + wanted.size() / Byte.SIZE;
  }
}
