package dev.magpie.server.result.baseline;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.Change;
import dev.magpie.server.result.baseline.ChangeList.Verdict;

/** How many sources usually report, and by how much that number varies. */
final class SourceBaseline {
  /** The least share of the sources that must be missing. Half of it keeps the change. */
  private static final double SILENT_SHARE = 0.05;

  /** They must also be this multiple of the usual variation. */
  private static final int VARIATIONS = 5;

  /** A source with fewer events in a window may skip one by chance. */
  private static final int STEADY_EVENTS = 20;

  /** The traffic of a small source, beside the average. */
  private static final double SMALL_SOURCE = 0.25;

  private int windows;
  private Average reporting = Average.NONE;
  private Average variation = Average.NONE;
  private Average eventsEach = Average.NONE;
  // In the last window that it learnt from.
  private long last;

  /** Judges a window, and learns from it if it teaches, is usual and has events. */
  void observe(double sources, double events, WindowQuality quality, ChangeList changes) {
    double usual = reporting.value();
    double missing = usual - sources;
    boolean tooFew = missing >= Math.max(0.5, SILENT_SHARE / 2 * usual);
    Verdict verdict =
        changes.judge(
            Change.SOURCES_SILENT,
            Change.SOURCES,
            usual,
            sources,
            tooFew && !quality.mayLackEvents(),
            () -> tooFew,
            () ->
                windows >= ChangeList.MIN_WINDOWS
                    && missing >= leastMissing() + idleAtLowerTraffic(sources, events));
    if (verdict == Verdict.ACCEPTED) {
      windows = 0;
      reporting = Average.NONE;
    }
    if (quality.teaches() && verdict != Verdict.CHANGED && events > 0) {
      // The first window had traffic for only a part of its time. A fleet that grows does not vary.
      if (windows == 1) {
        reporting = Average.NONE;
      } else if (windows > 1) {
        double newcomers = Math.min(Math.abs(sources - (double) last), Math.sqrt(usual));
        variation = variation.plus(missing >= 0 ? missing : newcomers, 1);
      }
      last = (long) sources;
      reporting = reporting.plus(sources, events);
      eventsEach = eventsEach.plus(events / Math.max(1, sources), events);
      windows = Math.min(windows + 1, ChangeList.MIN_WINDOWS);
    }
  }

  private double leastMissing() {
    double byChance = eventsEach.value() < STEADY_EVENTS ? Math.sqrt(reporting.value()) : 0;
    return Math.max(
        SILENT_SHARE * reporting.value(), VARIATIONS * Math.max(variation.value(), byChance));
  }

  /** When all traffic ebbs, the sources with the fewest events are left with none. */
  private double idleAtLowerTraffic(double sources, double events) {
    double ebb = Math.max(0, 1 - events / (eventsEach.value() * reporting.value()));
    return sources == 0
        ? 0
        : reporting.value() * ebb * StrictMath.exp(-SMALL_SOURCE * events / sources);
  }

  void writeTo(ByteSink out) {
    out.unsigned(windows);
    reporting.writeTo(out);
    variation.writeTo(out);
    eventsEach.writeTo(out);
  }

  void writeLastTo(ByteSink out) {
    out.unsigned(last);
  }

  void readLastFrom(ByteSource in) {
    last = in.unsigned();
  }

  void readFrom(ByteSource in) {
    windows = (int) in.unsigned();
    reporting = Average.readFrom(in);
    variation = Average.readFrom(in);
    eventsEach = Average.readFrom(in);
  }
}
