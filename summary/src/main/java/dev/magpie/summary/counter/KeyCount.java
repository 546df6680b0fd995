package dev.magpie.summary.counter;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.Objects;

/**
 * One line of a top-k list. The key's true count lies in {@code [lower, upper]}.
 *
 * @param certain whether it is proved that fewer than k other keys have a larger true count
 */
public record KeyCount(byte[] key, long lower, long upper, boolean certain) {
  /** The estimate, by which lines are ranked: the events that were really counted for the key. */
  public long count() {
    return lower;
  }

  /** The key, read as UTF-8. */
  public String name() {
    return new String(key, UTF_8);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof KeyCount that
        && Arrays.equals(key, that.key)
        && lower == that.lower
        && upper == that.upper
        && certain == that.certain;
  }

  @Override
  public int hashCode() {
    return Objects.hash(Arrays.hashCode(key), lower, upper, certain);
  }

  @Override
  public String toString() {
    return name() + " [" + lower + ", " + upper + "]" + (certain ? " certain" : "");
  }
}
