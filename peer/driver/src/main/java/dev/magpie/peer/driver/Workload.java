package dev.magpie.peer.driver;

import dev.magpie.lab.traffic.Mix;
import dev.magpie.lab.traffic.Traffic;
import picocli.CommandLine.Option;

/**
 * Fixes every event of a run, its time too, so that the checker can make them all again. The rate
 * rises evenly at first, so that no side starts with a backlog from its cold code.
 */
final class Workload {
  static final int TICK_MS = 10;
  private static final int SURGE_MS = 10_000;

  @Option(names = "--rate", required = true, description = "Events a second, of all parts.")
  long rate;

  @Option(names = "--sources", required = true)
  int sources;

  @Option(names = "--seed", required = true)
  long seed;

  @Option(names = "--from", required = true, description = "A window's start, in ms since 1970.")
  long fromMs;

  @Option(names = "--to", required = true, description = "When the events end.")
  long toMs;

  @Option(names = "--ramp-ms", description = "How long the rate rises; 0 starts with all of it.")
  long rampMs = 20_000;

  @Option(names = "--regions")
  int regions = Mix.REFERENCE.regions();

  @Option(names = "--zipf", description = "The exponent of the merchants' sizes; 0 is flat.")
  double zipf = Mix.REFERENCE.exponent();

  @Option(names = "--hot-share")
  double hotShare = Mix.REFERENCE.hotShare();

  @Option(names = "--new-key-share")
  double newKeyShare = Mix.REFERENCE.newKeyShare();

  @Option(names = "--surge", description = "By how much the rate is multiplied in a surge.")
  double surge = 1;

  @Option(names = "--surges-at", split = ",", description = "Their middles, in ms since 1970.")
  long[] surgesAtMs = {};

  /** Takes one source's events, in order of time. */
  interface Recorder {
    void record(long timeMs, String merchant, String region, long latencyUs);
  }

  Traffic traffic() {
    Mix usual = Mix.REFERENCE;
    return new Traffic(
        new Mix(sources, regions, usual.merchants(), zipf, hotShare, newKeyShare, usual.latency()),
        seed);
  }

  private double shareOfRate(long tickMs) {
    for (long middleMs : surgesAtMs) {
      if (Math.abs(tickMs - middleMs) < SURGE_MS / 2) {
        return surge;
      }
    }
    return tickMs - fromMs >= rampMs ? 1 : (double) (tickMs - fromMs) / rampMs;
  }

  /** One source's events. Each tick must be asked for once, in order. */
  final class Source {
    private final int index;
    private final Traffic.Generator draws;
    private final double perTick;
    private double owed;

    Source(Traffic traffic, int index) {
      this.index = index;
      draws = traffic.generator(index);
      perTick = rate * traffic.sourceShare(index) * TICK_MS / 1000;
      owed = (double) index / sources;
    }

    /** Returns how many events there were. */
    int play(long tickMs, Recorder recorder) {
      owed += perTick * shareOfRate(tickMs);
      int due = (int) owed;
      owed -= due;
      for (int i = 0; i < due; i++) {
        draws.next(index);
        long timeMs = tickMs + (long) i * TICK_MS / due;
        recorder.record(timeMs, draws.merchant(), draws.region(), draws.latencyUs());
      }
      return due;
    }
  }
}
