package dev.magpie.server.group.window;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import dev.magpie.protocol.ClusterSettings;
import dev.magpie.summary.suspect.SuspectSummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Above which latency an event is slow, by region and window. Immutable.
 *
 * <p>A result decides the limits of the third window after it. So each node knows them before that
 * window takes its first event, even one from a clock that is a whole window fast.
 */
public final class SlowLimits {
  public static final SlowLimits NONE = new SlowLimits(new TreeMap<>());

  public static final int LEAD_WINDOWS = 3;

  /**
   * A region's limit from one window on.
   *
   * @param usualShare at most this share of ordinary events exceeds it. That is about 1% for a p99
   *     of many events, and more for one of few.
   */
  public record Step(long fromWindow, long slowUs, float usualShare) {}

  // Each list is in order, and not empty.
  private final NavigableMap<String, List<Step>> steps;

  // For a region that has no step yet.
  private final Function<String, @Nullable Long> otherwiseUs;

  private SlowLimits(NavigableMap<String, List<Step>> steps) {
    this(steps, region -> null);
  }

  private SlowLimits(
      NavigableMap<String, List<Step>> steps, Function<String, @Nullable Long> otherwiseUs) {
    this.steps = steps;
    this.otherwiseUs = otherwiseUs;
  }

  public boolean isEmpty() {
    return steps.isEmpty();
  }

  /** With these microseconds wherever it has no limit. */
  public SlowLimits orElse(Function<String, @Nullable Long> slowUs) {
    return new SlowLimits(
        steps,
        region -> {
          Long first = otherwiseUs.apply(region);
          return first != null ? first : slowUs.apply(region);
        });
  }

  /** The same for {@link ClusterSettings#slowMs}, which so holds from a region's first window. */
  public SlowLimits orFixed(Map<String, Long> fixedMs) {
    return fixedMs.isEmpty() ? this : orElse(region -> fixedUs(fixedMs, region));
  }

  public static @Nullable Long fixedUs(Map<String, Long> fixedMs, String region) {
    Long ms = fixedMs.getOrDefault(region, fixedMs.get(ClusterSettings.OTHER_REGIONS));
    return ms == null ? null : TimeUnit.MILLISECONDS.toMicros(ms);
  }

  /** In microseconds, or {@link SuspectSummary#NO_LIMIT}. */
  public long of(String region, long window) {
    Step step = stepOf(region, window);
    return step == null ? SuspectSummary.NO_LIMIT : step.slowUs;
  }

  public @Nullable Step stepOf(String region, long window) {
    Step found = null;
    for (Step step : steps.getOrDefault(region, List.of())) {
      found = step.fromWindow <= window ? step : found;
    }
    Long slowUs = found == null ? otherwiseUs.apply(region) : null;
    return slowUs == null ? found : new Step(window, slowUs, 0);
  }

  /** With further steps, without those that no open window needs, and for these regions only. */
  public SlowLimits with(Map<String, Step> further, Set<String> regions) {
    NavigableMap<String, List<Step>> next = new TreeMap<>(steps);
    further.forEach(
        (region, step) -> {
          List<Step> its = new ArrayList<>(steps.getOrDefault(region, List.of()));
          its.add(step);
          while (its.size() > 1 && its.get(1).fromWindow <= step.fromWindow - LEAD_WINDOWS) {
            its.remove(0);
          }
          next.put(region, its);
        });
    next.keySet().retainAll(regions);
    return new SlowLimits(next);
  }

  public byte[] toBytes() {
    ByteSink out = new ByteSink(64);
    steps.forEach(
        (region, its) -> {
          out.text(region).unsigned(its.size());
          its.forEach(
              step ->
                  out.signed(step.fromWindow)
                      .unsigned(step.slowUs)
                      .fixed(Float.floatToIntBits(step.usualShare)));
        });
    return out.toBytes();
  }

  public static SlowLimits fromBytes(byte[] bytes) {
    NavigableMap<String, List<Step>> steps = new TreeMap<>();
    for (ByteSource in = new ByteSource(bytes); in.hasMore(); ) {
      List<Step> its = new ArrayList<>();
      steps.put(in.text(), its);
      for (int left = in.count(); left > 0; left--) {
        its.add(new Step(in.signed(), in.unsigned(), Float.intBitsToFloat(in.fixed())));
      }
    }
    return new SlowLimits(steps);
  }
}
