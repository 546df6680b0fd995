package dev.magpie.summary;

import java.util.stream.LongStream;

/** The seeds of a property test. {@code -Dseed=FIRST -Dseeds=COUNT} chooses others. */
public final class Seeds {
  private Seeds() {}

  public static LongStream usually(int count) {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Long.getLong("seeds", count));
  }
}
