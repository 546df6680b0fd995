package dev.magpie.summary.counter;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Streams that are hard for a counter table, each in its own way. */
enum HostileStream {
  SKEWED,
  FLAT,
  /** Three events in four bring a new key. */
  FLOOD,
  /** Every key has exactly the same count, and is evicted just before it returns. */
  ROUND_ROBIN,
  /** Each key comes in one run, the heaviest last. */
  RISING,
  /** The heavy keys come first and never return. */
  FALLING,
  /** One key has nine events in ten. */
  ONE_HOT,
  /** The popular keys change all the time. */
  DRIFTING;

  List<String> draw(int events, int keys, SplittableRandom random) {
    int naming = random.nextInt(4);
    return IntStream.range(0, events)
        .mapToObj(i -> name(key(i, events, keys, random), naming))
        .toList();
  }

  private int key(int i, int events, int keys, SplittableRandom random) {
    return switch (this) {
      case SKEWED -> skewed(keys, random);
      case FLAT -> random.nextInt(keys);
      case FLOOD -> random.nextInt(4) == 0 ? skewed(keys, random) : keys + i;
      case ROUND_ROBIN -> i % keys;
      case RISING -> (int) Math.sqrt(i);
      case FALLING -> (int) Math.sqrt(events - i);
      case ONE_HOT -> random.nextInt(10) == 0 ? random.nextInt(keys) : 0;
      case DRIFTING -> i / 200 * 7 + skewed(keys, random);
    };
  }

  private static int skewed(int keys, SplittableRandom random) {
    return (int) Math.pow(keys + 1, random.nextDouble()) - 1;
  }

  /** Short, ordinary, longest, or of any length; the last two differ only in the middle. */
  private static String name(int key, int naming) {
    String digits = Integer.toString(key, 36);
    int filler =
        switch (naming) {
          case 0 -> 0;
          case 1 -> 21 - digits.length();
          case 2 -> 128 - digits.length();
          default -> Math.floorMod(key * 31, 124);
        };
    return "\377".repeat(filler / 2) + digits + "\0".repeat(filler - filler / 2);
  }
}
