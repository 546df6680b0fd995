import java.lang.management.ManagementFactory;
import java.util.*;

/** The least that each of the loops in counting costs here, with all of it in the cache. */
public class Floor {
  static final int N = 4096, SETS = 16;
  static final int[][] RANKS = new int[SETS][N], VALUES = new int[SETS][N];
  static final int[] OUT = new int[N + 1], PLACES = new int[N];
  static final long[] COUNTS = new long[16_384];
  static final char[] ROOM = new char[4097];
  static final byte[] FULL = new byte[N + 8];
  static long sink;

  interface Loop { void run(int set); }

  static int placeOf(int value) {
    int dropped = 22 - Integer.numberOfLeadingZeros(value | 512);
    return Math.min((dropped << 9) + (value >>> dropped) - 1536 & Integer.MAX_VALUE, 4096);
  }

  static void refill() { Arrays.fill(ROOM, 0, 2300, (char) 60_000); }

  public static void main(String[] args) {
    SplittableRandom random = new SplittableRandom(1);
    for (int s = 0; s < SETS; s++) for (int i = 0; i < N; i++) {
      RANKS[s][i] = random.nextInt(5) == 0 ? 0 : (int) Math.pow(16_383, random.nextDouble());
      VALUES[s][i] = (int) (12_000 * Math.exp(0.8 * random.nextGaussian()));
    }
    time("a chain of multiplications (3 cycles each)", s -> { long x = s + 3; for (int i = 0; i < N; i++) x *= x; sink += x; });
    time("counts[rank]++", s -> { int[] r = RANKS[s]; for (int i = 0; i < N; i++) COUNTS[r[i]]++; });
    time("the same, four ranks read first", s -> { int[] r = RANKS[s];
      for (int i = 0; i < N; i += 4) { int a = r[i], b = r[i + 1], c = r[i + 2], d = r[i + 3]; COUNTS[a]++; COUNTS[b]++; COUNTS[c]++; COUNTS[d]++; } });
    time("a search for the 1% above a limit", s -> { int[] v = VALUES[s]; for (int i = 0; i < N; i++) if (v[i] > 77_000) OUT[i & 63] = i; });
    time("keeping 90% without a branch", s -> { int[] v = VALUES[s]; for (int i = 0, n = 0; i < N; i++) { OUT[n] = v[i]; n += v[i] - 33_000 >>> 31; } });
    time("a cell's number", s -> { int[] v = VALUES[s]; for (int i = 0; i < N; i++) PLACES[i] = placeOf(v[i]); });
    time("the same through a float", s -> { int[] v = VALUES[s]; for (int i = 0; i < N; i++) PLACES[i] = Math.min((Float.floatToRawIntBits(v[i]) >>> 14) - 70_656 & Integer.MAX_VALUE, 4096); });
    time("sifting without a branch", s -> { refill(); int[] v = VALUES[s];
      for (int i = 0, n = 0; i < N; i++) { int p = placeOf(v[i]), after = ROOM[p] - 1, full = after >>> 31; ROOM[p] = (char) (after + full); OUT[n] = v[i]; n += full; } });
    time("sifting with a branch", s -> { refill(); int[] v = VALUES[s];
      for (int i = 0, n = 0; i < N; i++) { int p = placeOf(v[i]), free = ROOM[p]; if (free > 0) ROOM[p] = (char) (free - 1); else OUT[n++] = v[i]; } });
    time("sifting with a branch, cells first", s -> { refill(); int[] v = VALUES[s];
      for (int i = 0; i < N; i++) PLACES[i] = placeOf(v[i]);
      for (int i = 0, n = 0; i < N; i++) { int p = PLACES[i], free = ROOM[p]; if (free > 0) ROOM[p] = (char) (free - 1); else OUT[n++] = v[i]; } });
    long[] far = new long[1 << 25];
    time("reading a cache line in order, from memory", s -> { long sum = 0; int at = (int) (sink++ * 8 * N & far.length - 8 * N); for (int i = 0; i < N; i++) sum += far[at + 8 * i]; OUT[0] = (int) sum; });
  }

  static void time(String name, Loop loop) {
    double[] ns = new double[7];
    for (int round = 0; round < ns.length; round++) {
      long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int i = 0; i < 4000; i++) loop.run(i % SETS);
      ns[round] = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / 4000.0 / N;
    }
    Arrays.sort(ns);
    System.out.printf("%5.2f ns  %s%n", ns[3], name);
  }
}
