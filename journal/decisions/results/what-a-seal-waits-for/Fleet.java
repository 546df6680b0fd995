package dev.magpie.client;

import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;

/** When one machine is through with a window's batches. Compile it beside a Rhythm with the patch. */
public final class Fleet {
  private static final int SOURCES = 2500;
  private static final double EVENTS_PER_MS = 3750;
  private static final double BATCH_MS = 0.14;
  private static final double EVENT_MS = 0.000215;
  private static final double CORES = 2.5;

  /** The arguments are the patch's H, EARLY, LO, HI and LAST. */
  public static void main(String[] args) {
    long[] given = Arrays.stream(args).mapToLong(Long::parseLong).toArray();
    Rhythm.H = given[0];
    Rhythm.EARLY = given[1];
    Rhythm.LO = given[2];
    Rhythm.HI = given[3];
    Rhythm.LAST = given[4];
    Random random = new Random(1);
    double[] weights = new double[SOURCES];
    Arrays.setAll(weights, source -> Math.exp(0.75 * random.nextGaussian()));
    double sum = Arrays.stream(weights).sum();
    double[] work = new double[40_000];
    for (int source = 0; source < SOURCES; source++) {
      double rate = weights[source] / sum * EVENTS_PER_MS;
      Rhythm rhythm = new Rhythm(500, new SplittableRandom(source));
      rhythm.learnWindow(10_000);
      rhythm.learnWish(2000);
      rhythm.learnRate(rate);
      for (long last = 0, cut; (cut = rhythm.nextCutMs(last, last)) <= 20_031; last = cut) {
        work[(int) cut] += BATCH_MS + (cut - last) * rate * EVENT_MS;
      }
    }
    for (double slowness : new double[] {1, 1.3, 1.6, 2}) {
      int ms = 10_500;
      for (double queued = 0; ms < 20_031 || queued > 0; ms++) {
        queued = Math.max(0, queued + work[ms] * slowness - CORES);
      }
      System.out.println(slowness + " times as slow: " + (ms - 20_000) + " ms");
    }
  }
}
