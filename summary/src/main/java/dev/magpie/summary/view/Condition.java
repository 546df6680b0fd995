package dev.magpie.summary.view;

import java.util.Arrays;
import java.util.Set;

/**
 * One of a view's conditions in a recorder.
 *
 * @param number the values that come again remember the verdicts of the first few by it
 */
record Condition(String key, Set<String> admitted, int number) {
  /** Those of these events that meet it. */
  int[] filter(int[] events, EventRun run) {
    Value[] values = run.valuesOf(key);
    int bit = number < Integer.SIZE ? 1 << number : 0;
    int[] passed = new int[events.length];
    int count = 0;
    for (int event : events) {
      Value value = values[event];
      passed[count] = event;
      count += (value.judged & bit) != 0 ? (value.passed >>> number) & 1 : judge(value, bit);
    }
    return count == passed.length ? passed : Arrays.copyOf(passed, count);
  }

  /** 1 if it passes. The absent value is shared by all recorders, and so remembers nothing. */
  private int judge(Value value, int bit) {
    if (value.equals(Value.ABSENT)) {
      return 0;
    }
    boolean passes = admitted.contains(value.text());
    value.judged |= bit;
    value.passed |= passes ? bit : 0;
    return passes ? 1 : 0;
  }
}
