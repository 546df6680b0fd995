package dev.magpie.server.contracts.cluster;

import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.ByteSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Which attributes make an OpenTelemetry span an event, by the span's own time. They pick its
 * group, and only that group knows a retry. So the cluster decides them for a stretch of time
 * before it saves any span of that time, and never decides again.
 *
 * @param periods in order; each lasts until the next begins
 * @param decidedBelowMs where the last period ends so far
 */
public record AttributeSchedule(List<Period> periods, long decidedBelowMs) {
  public static final AttributeSchedule NONE = new AttributeSchedule(List.of(), 0);

  private static final int MAX_PERIODS = 16;

  /** {@code keys} begin with those of a span's merchant, region and source. */
  public record Period(long fromMs, List<String> keys) {
    public Period {
      keys = List.copyOf(keys);
    }
  }

  public AttributeSchedule {
    periods = List.copyOf(periods);
  }

  /** Gives these keys to all time before {@code endMs} that has none yet. */
  public AttributeSchedule extended(long endMs, List<String> keys) {
    if (endMs <= decidedBelowMs) {
      return this;
    }
    List<Period> all = new ArrayList<>(periods);
    if (all.isEmpty() || !all.get(all.size() - 1).keys.equals(keys)) {
      all.add(new Period(decidedBelowMs, keys));
    }
    return new AttributeSchedule(all, endMs);
  }

  /** Without its oldest periods, if it has too many. No span of their times can be saved again. */
  public AttributeSchedule trimmed() {
    int size = periods.size();
    return new AttributeSchedule(
        periods.subList(Math.max(0, size - MAX_PERIODS), size), decidedBelowMs);
  }

  /** Whether this has decided every time up to the given one, and just as the other has. */
  public boolean confirms(AttributeSchedule other, long timeMs) {
    return timeMs < decidedBelowMs && periodsUpTo(timeMs).equals(other.periodsUpTo(timeMs));
  }

  /** Whether this was made from the other by extending and trimming it, if at all. */
  public boolean continues(AttributeSchedule other) {
    List<Period> shared = periodsUpTo(other.decidedBelowMs - 1);
    int size = other.periods.size();
    return decidedBelowMs >= other.decidedBelowMs
        && shared.equals(other.periods.subList(Math.max(0, size - shared.size()), size));
  }

  public ByteSink writeTo(ByteSink out) {
    out.signed(decidedBelowMs).unsigned(periods.size());
    for (Period period : periods) {
      out.signed(period.fromMs).unsigned(period.keys.size());
      period.keys.forEach(out::text);
    }
    return out;
  }

  public static AttributeSchedule readFrom(ByteSource in) {
    long decidedBelowMs = in.signed();
    List<Period> periods = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      periods.add(new Period(in.signed(), Stream.generate(in::text).limit(in.count()).toList()));
    }
    return new AttributeSchedule(periods, decidedBelowMs);
  }

  private List<Period> periodsUpTo(long timeMs) {
    return periods.stream().filter(period -> period.fromMs <= timeMs).toList();
  }
}
