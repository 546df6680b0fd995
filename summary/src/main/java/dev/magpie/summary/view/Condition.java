package dev.magpie.summary.view;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Set;

/** One of a view's conditions in a recorder. It judges each text once. Not thread-safe. */
final class Condition {
  private static final byte UNKNOWN = 0;
  private static final byte PASSES = 1;
  private static final byte FAILS = (byte) Turn.NO_KEY;

  private final String key;
  private final Set<String> admitted;
  private final Texts texts;
  // By the numbers of the texts.
  private byte[] verdicts = {};

  Condition(String key, Set<String> admitted, Texts texts) {
    this.key = key;
    this.admitted = admitted;
    this.texts = texts;
  }

  /** Takes the keys from those of the turn's events that do not meet it. */
  void filter(EventRun run, Turn turn) {
    int[] values = run.valuesOf(key);
    long[] keys = turn.keys;
    byte[] known = verdicts;
    int left = 0;
    for (int i = 0; i < turn.count; i++) {
      int value = values[turn.from + i];
      byte verdict = value < known.length ? known[value] : UNKNOWN;
      keys[i] |= verdict >> 7;
      if (verdict == UNKNOWN) {
        turn.rest[left++] = i;
      }
    }
    for (int at = 0; at < left; at++) {
      keys[turn.rest[at]] |= judge(values[turn.from + turn.rest[at]]) >> 7;
    }
  }

  private byte judge(int value) {
    if (value >= verdicts.length) {
      verdicts = Arrays.copyOf(verdicts, 3 * value / 2 + 1);
    }
    if (verdicts[value] == UNKNOWN) {
      boolean passes = value != Texts.ABSENT && admitted.contains(texts.text(value));
      verdicts[value] = passes ? PASSES : FAILS;
    }
    return verdicts[value];
  }

  /** Forgets its verdicts on all other numbers, which may come to stand for other texts. */
  void keepOnly(BitSet used) {
    verdicts = Arrays.copyOf(verdicts, Math.min(verdicts.length, used.length()));
    for (int value = 0; value < verdicts.length; value++) {
      verdicts[value] = used.get(value) ? verdicts[value] : UNKNOWN;
    }
  }

  long heapBytes() {
    return 48L + verdicts.length;
  }
}
