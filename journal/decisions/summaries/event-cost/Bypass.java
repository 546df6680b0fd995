import java.util.*;
/** Whether a load waits for the addresses of earlier stores: the same work, with the loads before or between the stores. */
public class Bypass {
  static int one(int[] v, int[] to) { int n = 0; for (int i = 0; i < v.length; i++) { int x = v[i]; to[n] = x; n += ~x >>> 31; } return n; }
  static int four(int[] v, int[] to) { int n = 0; for (int i = 0; i < v.length - 3; i += 4) { int a = v[i], b = v[i + 1], c = v[i + 2], d = v[i + 3];
    to[n] = a; n += ~a >>> 31; to[n] = b; n += ~b >>> 31; to[n] = c; n += ~c >>> 31; to[n] = d; n += ~d >>> 31; } return n; }
  static int cell(int x) { return Float.floatToRawIntBits((float) x) >>> 14 & 4095; }
  static int cells(int[] v, int[] to) { for (int i = 0; i < v.length; i++) to[cell(v[i])]++; return 0; }
  static int cells4(int[] v, int[] to) { for (int i = 0; i < v.length - 3; i += 4) { int a = cell(v[i]), b = cell(v[i + 1]), c = cell(v[i + 2]), d = cell(v[i + 3]); to[a]++; to[b]++; to[c]++; to[d]++; } return 0; }
  static int cellsOnly(int[] v, int[] to) { for (int i = 0; i < v.length; i++) to[i] = cell(v[i]); return 0; }
  static int count(int[] v, int[] to) { for (int i = 0; i < v.length; i++) to[v[i] & 4095]++; return 0; }
  static int count4(int[] v, int[] to) { for (int i = 0; i < v.length - 3; i += 4) { int a = v[i] & 4095, b = v[i + 1] & 4095, c = v[i + 2] & 4095, d = v[i + 3] & 4095; to[a]++; to[b]++; to[c]++; to[d]++; } return 0; }
  interface F { int f(int[] v, int[] to); }
  public static void main(String[] a) {
    Random r = new Random(1); int[] v = new int[2048], to = new int[4096];
    Arrays.setAll(v, i -> r.nextInt(10) == 0 ? -1 : r.nextInt(1 << 20));
    F[] fs = {Bypass::one, Bypass::four, Bypass::cells, Bypass::cells4, Bypass::cellsOnly, Bypass::count, Bypass::count4};
    String[] names = "one four cells cells4 cellsOnly count count4".split(" ");
    double[][] t = new double[fs.length][101];
    for (int round = 0; round < 101; round++) for (int k = 0; k < fs.length; k++) { long s = System.nanoTime(); for (int i = 0; i < 500; i++) fs[k].f(v, to); t[k][round] = (System.nanoTime() - s) / 500.0 / v.length; }
    for (int k = 0; k < fs.length; k++) { Arrays.sort(t[k]); System.out.printf("%-10s median %.2f best %.2f ns%n", names[k], t[k][50], t[k][0]); }
  }
}
