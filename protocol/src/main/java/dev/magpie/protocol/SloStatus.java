package dev.magpie.protocol;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How an {@link Slo} stands in a range, which is described as in a {@link Rollup}.
 *
 * <p>The bounds and the verdict are about the requests whose own time lies in the range. Each event
 * that the range's {@link RangeFacts} leave in doubt may be good or bad, and the verdict must hold
 * at the worst of that. The other figures are of the events that count in the range.
 *
 * @param slo null in a point
 * @param merchant null for all traffic
 * @param foreignEvents at most so many events count in the range, and belong to another time
 * @param sampledEvents those that count in the range, and those that may belong to it
 * @param good the share of good events, which is 1 if there are no events
 * @param budgetLeft 1 minus {@code burn}: negative once the range has more bad events than allowed
 * @param burn the share of bad ones among the counted events, divided by the share that is allowed
 * @param points the same for each step, if steps were asked for
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record SloStatus(
    Slo.@Nullable Listed slo,
    @Nullable String merchant,
    long from,
    long to,
    long startMs,
    long endMs,
    String status,
    long windows,
    List<Rollup.Missing> missing,
    List<Rollup.Windows> cutShort,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Rollup.Windows> lateHiddenIn,
    long lateEvents,
    boolean lateEventsExact,
    long foreignEvents,
    long sampledEvents,
    Bounds events,
    Bounds badEvents,
    long slowEvents,
    long failedEvents,
    Share good,
    double budgetLeft,
    double burn,
    String verdict,
    @Nullable List<SloStatus> points)
    implements RangeAnswer {
  public static final String MET = "met";
  public static final String MISSED = "missed";
  public static final String UNPROVEN = "unproven";

  /** A double keeps so many digits, so a share that is rounded outwards stays a bound. */
  private static final int DIGITS = 15;

  /** A true share lies in {@code [lower, upper]}. */
  public record Share(double lower, double upper) {}

  /**
   * What an objective's view has counted. A bad event is slow, or failed, or both.
   *
   * @param missing what the view lacks of its windows
   */
  public record Counts(
      long events, long bad, long slow, long failed, List<Rollup.Missing> missing) {
    public static final Counts NONE = new Counts(0, 0, 0, 0, List.of());

    public Counts lacking(List<Rollup.Missing> only) {
      return new Counts(events, bad, slow, failed, only);
    }

    /** With those of later windows. */
    public Counts plus(Counts later) {
      return new Counts(
          events + later.events,
          bad + later.bad,
          slow + later.slow,
          failed + later.failed,
          Stream.concat(missing.stream(), later.missing.stream()).toList());
    }
  }

  /**
   * Judges a range.
   *
   * @param counted for each of its points
   */
  public static SloStatus of(
      Slo.Listed slo,
      @Nullable String merchant,
      RangeFacts.Stepped range,
      List<Counts> counted,
      boolean withPoints) {
    List<SloStatus> points =
        IntStream.range(0, counted.size())
            .mapToObj(i -> of(slo.target(), range.points().get(i), counted.get(i)))
            .toList();
    return of(slo.target(), range.whole(), counted.stream().reduce(Counts.NONE, Counts::plus))
        .about(slo, merchant, withPoints ? points : null);
  }

  static SloStatus of(BigDecimal target, RangeFacts facts, Counts counted) {
    RangeFacts range = facts.ofView(counted.missing, false);
    Bounds bad = range.byOwnTime(counted.bad);
    Bounds good = range.byOwnTime(counted.events - counted.bad);
    String verdict = range.provesBounds() ? verdictOf(good, bad, target) : UNPROVEN;
    // The bounds have room for all late events, so those cut short nothing that they cannot decide.
    Lacks lacks = verdict.equals(UNPROVEN) ? range.lacks() : Lacks.NOTHING;
    BigDecimal allowed =
        BigDecimal.ONE.subtract(target).multiply(BigDecimal.valueOf(Math.max(1, counted.events)));
    BigDecimal burn = BigDecimal.valueOf(counted.bad).divide(allowed, MathContext.DECIMAL64);
    return new SloStatus(
        null,
        null,
        range.from(),
        range.to(),
        range.startMs(),
        range.endMs(),
        range.status(),
        range.windows(),
        range.missing(),
        lacks.cutShort(),
        lacks.lateHiddenIn(),
        range.lateEvents(),
        range.lateEventsExact(),
        Math.min(counted.events, range.foreignEvents()),
        range.allSampled(),
        range.byOwnTime(counted.events),
        bad,
        counted.slow,
        counted.failed,
        new Share(
            shareOf(good.lower(), bad.upper(), RoundingMode.FLOOR),
            shareOf(good.upper(), bad.lower(), RoundingMode.CEILING)),
        BigDecimal.ONE.subtract(burn).doubleValue(),
        burn.doubleValue(),
        verdict,
        null);
  }

  private static String verdictOf(Bounds good, Bounds bad, BigDecimal target) {
    if (reaches(good.lower(), bad.upper(), target)) {
      return MET;
    }
    return reaches(good.upper(), bad.lower(), target) ? UNPROVEN : MISSED;
  }

  /** Without rounding: good ≥ target × (good + bad). */
  private static boolean reaches(long good, long bad, BigDecimal target) {
    return BigDecimal.valueOf(good).compareTo(target.multiply(BigDecimal.valueOf(good + bad))) >= 0;
  }

  private static double shareOf(long good, long bad, RoundingMode outwards) {
    return bad == 0
        ? 1
        : BigDecimal.valueOf(good)
            .divide(BigDecimal.valueOf(good + bad), new MathContext(DIGITS, outwards))
            .doubleValue();
  }

  private SloStatus about(
      Slo.Listed objective, @Nullable String name, @Nullable List<SloStatus> steps) {
    return new SloStatus(
        objective,
        name,
        from,
        to,
        startMs,
        endMs,
        status,
        windows,
        missing,
        cutShort,
        lateHiddenIn,
        lateEvents,
        lateEventsExact,
        foreignEvents,
        sampledEvents,
        events,
        badEvents,
        slowEvents,
        failedEvents,
        good,
        budgetLeft,
        burn,
        verdict,
        steps);
  }

  /** A line for each point, and one without counts for each time that has no point. */
  public String toCsv() {
    SortedMap<Long, String> lines = new TreeMap<>();
    List<SloStatus> steps = Objects.requireNonNullElse(points, List.of());
    steps.forEach(point -> lines.put(point.from, point.toLine()));
    long windowMs = (endMs - startMs) / (to + 1 - from);
    for (Rollup.Missing run : missing) {
      if (steps.stream().noneMatch(point -> point.from <= run.from() && run.from() <= point.to)) {
        lines.put(
            run.from(),
            timesOf(run.from() * windowMs, (run.to() + 1) * windowMs)
                + ",,,,,,,,,,"
                + UNPROVEN
                + ","
                + run.reason()
                + "\n");
      }
    }
    return "start,end,events_lower,events_upper,bad_lower,bad_upper,slow,failed,good_lower,good_upper,burn,verdict,status\n"
        + String.join("", lines.values());
  }

  private String toLine() {

    return Stream.of(
            timesOf(startMs, endMs),
            events.lower(),
            events.upper(),
            badEvents.lower(),
            badEvents.upper(),
            slowEvents,
            failedEvents,
            plain(good.lower),
            plain(good.upper),
            plain(burn),
            verdict,
            lacks().word(sampledEvents))
        .map(String::valueOf)
        .collect(Collectors.joining(",", "", "\n"));
  }

  private static String timesOf(long startMs, long endMs) {
    return Instant.ofEpochMilli(startMs) + "," + Instant.ofEpochMilli(endMs);
  }

  private static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
