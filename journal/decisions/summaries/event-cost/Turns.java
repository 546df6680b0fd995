package dev.magpie.server.group.window;

import java.net.*;
import java.util.*;
import java.util.function.*;

/**
 * Turns RATE TRAFFIC CLASSES...: builds take turns on one thread, a tenth of a window at a time, so that they meet the same noise.
 * Each folder of classes has a build's summary, protocol and group.window, with Counting and Path.
 */
public class Turns {
  static final int GROUPS = 3, SLICES = 10;

  /** Records the next slice, and returns its events. */
  public static LongSupplier prepare(long rate, String kind) {
    Path path = Counting.pathOf(rate, kind, GROUPS, null);
    int[] next = {0};
    return () -> {
      if (next[0] == 0) path.begin();
      long events = 0;
      for (int left = 210 * GROUPS / SLICES; left > 0; left--) events += path.add(next[0]++);
      next[0] %= 210 * GROUPS;
      return events;
    };
  }

  public static void main(String[] args) throws Exception {
    List<String> builds = List.of(args).subList(2, args.length);
    List<LongSupplier> slices = builds.parallelStream().map(build -> load(build, Long.parseLong(args[0]) * 1000, args[1])).toList();
    int rounds = Integer.getInteger("rounds", 11);
    double[][] ns = new double[builds.size()][rounds];
    for (int round = -2; round < rounds; round++) {
      long[] time = new long[builds.size()], events = time.clone();
      for (int slice = 0; slice < SLICES; slice++) for (int b = 0; b < time.length; b++) {
        long start = Counting.cpu();
        events[b] += slices.get(b).getAsLong();
        time[b] += Counting.cpu() - start;
      }
      for (int b = 0; b < time.length && round >= 0; b++) ns[b][round] = (double) time[b] / events[b];
    }
    StringBuilder line = new StringBuilder(args[0] + " " + args[1] + ":");
    for (int b = 0; b < ns.length; b++) { Arrays.sort(ns[b]); line.append(" %s %.1f".formatted(builds.get(b), ns[b][rounds / 2])); }
    System.out.println(line);
  }

  static LongSupplier load(String build, long rate, String kind) {
    try {
      List<URL> urls = new ArrayList<>(List.of(new java.io.File(build).toURI().toURL()));
      for (String jar : System.getProperty("java.class.path").split(":")) urls.add(new java.io.File(jar).toURI().toURL());
      ClassLoader loader = new URLClassLoader(urls.toArray(URL[]::new), ClassLoader.getPlatformClassLoader());
      return (LongSupplier) loader.loadClass(Turns.class.getPackageName() + "." + System.getProperty("work", "Turns")).getMethod("prepare", long.class, String.class).invoke(null, rate, kind);
    } catch (Exception e) { throw new IllegalStateException(e); }
  }
}
