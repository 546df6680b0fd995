package dev.magpie.summary.latency;

import dev.magpie.summary.wire.WireReader;
import dev.magpie.summary.wire.WireWriter;
import java.util.Arrays;
import java.util.List;

/**
 * A tail-biased Greenwald-Khanna summary with explicit rank bounds. Immutable.
 *
 * <p>It is a staircase that brackets above(x), the number of values greater than x. Steps run from
 * the largest value down. Each covers the x from its {@code start} up to, but not including, the
 * start of the step before it. Three invariants hold:
 *
 * <ol>
 *   <li>Truth: {@code least <= above(x) <= most} for every x of the step.
 *   <li>Tightness: {@code most <= (1 + error) * least}.
 *   <li>Order: starts fall, and both bounds rise, strictly. The first step is (maximum, 0, 0), and
 *       the last is (-1, n, n), with the minimum as the start before it.
 * </ol>
 *
 * <p>The first two are linear, so they survive adding staircases, in any tree. Joining neighbours
 * keeps the first, and is done only where it keeps the second.
 */
final class RankSummary {
  /** Errors are whole multiples of this, so no bound depends on floating point. */
  static final double ERROR_UNIT = 0x1p-30;

  /** Up to this many values nothing is compressed, so every answer is exact. */
  static final int EXACT_COUNT = 1024;

  private static final int STRIDE = 3;
  private static final int START = 0;
  private static final int LEAST = 1;
  private static final int MOST = 2;
  private static final long BELOW_ALL = -1;

  static final RankSummary EMPTY = new RankSummary(new long[] {BELOW_ALL, 0, 0}, 0);

  /** Takes true and tight steps from the top down, and joins them as far as the error allows. */
  static final class Builder {
    private final long count;
    private final int error;
    private long[] out = ThreadScratch.get().longs(0);
    private int at = -STRIDE;
    private long ceiling = -1;

    /** For more than {@link #EXACT_COUNT} values. */
    Builder(long count, int error) {
      this.count = count;
      this.error = error;
    }

    void add(long start, long least, long most) {
      if (at + 3 * STRIDE > out.length) {
        out = Arrays.copyOf(out, 2 * out.length);
      }
      long opens = (ceiling - most) >> 63;
      out[at + STRIDE + LEAST] = least;
      at += (int) opens & STRIDE;
      out[at + START] = start;
      out[at + MOST] = most;
      ceiling = (ceiling & ~opens) | ((least + allowance(least, error)) & opens);
    }

    RankSummary build() {
      return finish(out, at + STRIDE, count, error);
    }
  }

  private final long[] steps;
  private final int error;

  private RankSummary(long[] steps, int error) {
    this.steps = steps;
    this.error = error;
  }

  /** Adds all parts without loss, then compresses once, as far as the target error allows. */
  static RankSummary merge(List<RankSummary> parts, int target) {
    if (parts.size() == 1) {
      return parts.get(0).plus(EMPTY, target);
    }
    int half = parts.size() / 2;
    return sum(parts.subList(0, half)).plus(sum(parts.subList(half, parts.size())), target);
  }

  private static RankSummary sum(List<RankSummary> parts) {
    return parts.size() == 1 ? parts.get(0) : merge(parts, 0);
  }

  /**
   * Adds a batch, smallest value first. The result is that of adding the batch's exact staircase,
   * but this visits only steps: a batch's ranks are its indexes, so it can jump to where one ends.
   */
  RankSummary plus(long[] sorted, int size, int target) {
    long[] a = steps;
    long count = count() + size;
    int joinError = count <= EXACT_COUNT ? 0 : target;
    long[] out = ThreadScratch.get().longs(0);
    int last = a.length - STRIDE;
    int at = 0;
    // Just below the steps written so far, this summary is at step i, and `next` is the largest
    // batch value not yet passed.
    int i = 0;
    int next = size - 1;
    while (i < last || next >= 0) {
      int passed = size - 1 - next;
      long least = a[i + LEAST] + passed;
      long ceiling = Math.max(least + allowance(least, joinError), a[i + MOST] + passed);
      // Below `count`, so that the minimum ends a step.
      ceiling = Math.min(ceiling, count - 1);
      while (i < last && isBelow(sorted, size, ceiling - a[i + STRIDE + MOST], a[i + START])) {
        i += STRIDE;
      }
      long start = a[i + START];
      long most = a[i + MOST];
      if (isBelow(sorted, size, ceiling - most, start + 1)) {
        i += STRIDE;
        while (next >= 0 && sorted[next] > start) {
          next--;
        }
      } else {
        next = (int) (size - 1 - (ceiling - most));
        start = sorted[next];
        while (next + 1 < size && sorted[next + 1] == start) {
          next++;
        }
      }
      if (at + 2 * STRIDE > out.length) {
        out = Arrays.copyOf(out, 2 * at);
      }
      out[at + START] = start;
      out[at + LEAST] = least;
      out[at + MOST] = most + (size - 1 - next);
      at += STRIDE;
      while (next >= 0 && sorted[next] == start) {
        next--;
      }
    }
    return finish(out, at, count, Math.max(joinError, error));
  }

  /** Whether all batch values but the {@code room} largest are below the limit. */
  private static boolean isBelow(long[] sorted, int size, long room, long limit) {
    return room >= size || (room >= 0 && sorted[size - 1 - (int) room] < limit);
  }

  /**
   * Adds two staircases and compresses in one pass from the top. A step of the sum joins the step
   * above it unless that would break tightness; being greedy gives the fewest steps possible.
   *
   * <p>This loop is most of a fold. Its choices are as good as random, so it makes them with masks.
   */
  RankSummary plus(RankSummary other, int target) {
    long[] a = steps;
    long[] b = other.steps;
    long count = count() + other.count();
    int joinError = count <= EXACT_COUNT ? 0 : target;
    long[] out = ThreadScratch.get().longs(Math.addExact(a.length, b.length));
    int i = 0;
    int j = 0;
    int at = -STRIDE;
    long ceiling = -1; // The largest `most` that the step at `at` may take on.
    while (true) {
      // All ones if that side's step reaches further down, so that it stays on it.
      long aStays = (a[i + START] - b[j + START]) >> 63;
      long bStays = (b[j + START] - a[i + START]) >> 63;
      long start = (a[i + START] & ~aStays) | (b[j + START] & aStays);
      if (start == BELOW_ALL) {
        break;
      }
      long least = a[i + LEAST] + b[j + LEAST];
      long most = a[i + MOST] + b[j + MOST];
      // All ones if this step cannot join. Its `least` is written ahead in any case.
      long opens = (ceiling - most) >> 63;
      out[at + STRIDE + LEAST] = least;
      at += (int) opens & STRIDE;
      out[at + START] = start;
      out[at + MOST] = most;
      ceiling = (ceiling & ~opens) | ((least + allowance(least, joinError)) & opens);
      i += (int) ~aStays & STRIDE;
      j += (int) ~bStays & STRIDE;
    }
    return finish(out, at + STRIDE, count, Math.max(joinError, Math.max(error, other.error)));
  }

  /** Writes a step for {@link #plusLoose}, and returns where the next one goes. */
  static int putStep(long[] steps, int at, long start, long least, long most) {
    steps[at + START] = start;
    steps[at + LEAST] = least;
    steps[at + MOST] = most;
    return at + STRIDE;
  }

  /**
   * Adds true steps of so many values, which all lie between this one's minimum and maximum. They
   * need not be tight or rise strictly, if only the sum is tight for the target.
   *
   * @param loose has room for one more step at {@code end}
   */
  RankSummary plusLoose(long[] loose, int end, long count, int target) {
    putStep(loose, end, BELOW_ALL, count, count);
    return plus(new RankSummary(Arrays.copyOf(loose, end + STRIDE), 0), target);
  }

  /** Closes the staircase with the step below the minimum. */
  private static RankSummary finish(long[] out, int at, long count, int error) {
    out[at + START] = BELOW_ALL;
    out[at + LEAST] = count;
    out[at + MOST] = count;
    return new RankSummary(Arrays.copyOf(out, at + STRIDE), error);
  }

  /** Exactly floor(least * error * 2^-30), for any least below 2^59. */
  static long allowance(long least, int error) {
    return Math.multiplyHigh(least << 4, (long) error << 30);
  }

  long count() {
    return steps[steps.length - STRIDE + LEAST];
  }

  int error() {
    return error;
  }

  /** The number of values kept: one for each step but the last. */
  int size() {
    return steps.length / STRIDE - 1;
  }

  /**
   * The rank-th smallest value is the smallest x with above(x) <= n - rank. That is certain in a
   * step whose {@code most} is so small, and impossible in one whose {@code least} is not.
   */
  Percentile atRank(long rank) {
    long above = count() - rank;
    long upper = startOfLastStepWithin(MOST, above);
    long lower = startOfLastStepWithin(LEAST, above);
    return new Percentile(lower + (upper - lower) / 2, lower, upper);
  }

  private long startOfLastStepWithin(int bound, long above) {
    int at = 0;
    while (steps[at + STRIDE + bound] <= above) {
      at += STRIDE;
    }
    return steps[at + START];
  }

  CountBounds atMost(long limit) {
    int at = stepOf(limit, 0) * STRIDE;
    return new CountBounds(count() - steps[at + MOST], count() - steps[at + LEAST]);
  }

  /** The step that covers x, looking down from the given step. */
  int stepOf(long x, int from) {
    int step = from;
    while (steps[step * STRIDE + START] > x) {
      step++;
    }
    return step;
  }

  boolean allows(int step, long above) {
    return steps[step * STRIDE + LEAST] <= above && above <= steps[step * STRIDE + MOST];
  }

  /**
   * Writes the maximum, then for each further step how far its start falls, how far {@code least}
   * rises, and how much of its allowance is unused, which after compression is little.
   */
  void writeTo(WireWriter out) {
    out.writeVarint(error);
    out.writeVarint(size());
    out.writeVarint(steps[START]);
    int count = steps.length - 2 * STRIDE;
    long[] numbers = ThreadScratch.get().longs(count);
    for (int at = 0; at < count; at += STRIDE) {
      long least = steps[at + STRIDE + LEAST];
      numbers[at + START] = steps[at + START] - steps[at + STRIDE + START] - 1;
      numbers[at + LEAST] = least - steps[at + LEAST] - 1;
      numbers[at + MOST] = least + allowance(least, error) - steps[at + STRIDE + MOST];
    }
    PackedColumns.write(numbers, count, STRIDE, out);
  }

  /** The form itself cannot break tightness; the order is checked. */
  static RankSummary readFrom(WireReader in, long count, int maxError) {
    int error = in.readInt("the rank error", 0, count <= EXACT_COUNT ? 0 : maxError);
    int size = in.readInt("the number of steps", 1, Integer.MAX_VALUE / STRIDE - 2);
    long maximum = in.readLong("the maximum", 0, LatencySummary.MAX_VALUE);
    long[] steps = PackedColumns.read(in, (size - 1) * STRIDE, STRIDE, STRIDE);
    steps[START] = maximum;
    int last = size * STRIDE;
    for (int at = STRIDE; at < last; at += STRIDE) {
      long start = steps[at - STRIDE + START] - steps[at + START] - 1;
      long least = steps[at - STRIDE + LEAST] + steps[at + LEAST] + 1;
      WireReader.check(start >= 0 && least < count, "a step is out of range");
      long most = least + allowance(least, error) - steps[at + MOST];
      WireReader.check(
          most >= least && most > steps[at - STRIDE + MOST] && most < count,
          "rank bounds are out of order");
      steps[at + START] = start;
      steps[at + LEAST] = least;
      steps[at + MOST] = most;
    }
    steps[last + START] = BELOW_ALL;
    steps[last + LEAST] = count;
    steps[last + MOST] = count;
    return new RankSummary(steps, error);
  }

  /**
   * A larger form than {@link #writeTo}'s, but quicker, and one that an empty staircase has too.
   */
  void writeRawTo(WireWriter out) {
    out.writeVarint(error);
    out.writeVarint(steps.length);
    out.writeLongs(steps, steps.length);
  }

  static RankSummary readRawFrom(WireReader in) {
    int error = in.readInt("the rank error", 0, Integer.MAX_VALUE);
    long[] steps = new long[in.readCount("the length of a staircase", Long.BYTES)];
    in.readLongs(steps, steps.length);
    return new RankSummary(steps, error);
  }

  long heapBytes() {
    return (long) steps.length * Long.BYTES;
  }
}
