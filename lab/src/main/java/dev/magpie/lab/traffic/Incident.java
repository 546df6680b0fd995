package dev.magpie.lab.traffic;

import dev.magpie.protocol.Durations;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Names;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Something that goes wrong in generated traffic, for Magpie to find.
 *
 * @param name of the source, merchant, region or endpoint that it strikes
 * @param afterMs when it begins, counted from the start of the load
 */
public record Incident(Kind kind, String name, long afterMs, long lastsMs) {
  private static final Pattern FORM = Pattern.compile("([a-z-]+)=(.+)@(\\w+)(?:\\+(\\w+))?");

  private static final int SERVER_SLOWDOWN = 20;
  private static final int MERCHANT_SLOWDOWN = 100;
  private static final int SMALL_MERCHANT_ONE_IN = 2000;
  private static final int SURGE_ONE_IN = 10;
  private static final int FAILURE_ONE_IN = 5;
  private static final long FAST_US = 2000;
  private static final int DEPLOYED_ONE_IN = 16;
  private static final String DEPLOYED_VERSION = "v42";

  public enum Kind {
    /** A source takes 20 times as long. */
    SLOW_SERVER,
    /** A further merchant has one request in 2,000, and each takes 100 times as long. */
    SLOW_MERCHANT,
    /** A further merchant has one request in 2,000, and each fails. */
    FAILING_MERCHANT,
    /** A merchant takes over a tenth of all requests. */
    SURGE,
    /** A merchant sends nothing. It may be given by its rank, where 0 is the hot one. */
    VANISHED_MERCHANT,
    /** A region gets no requests, and the sources that are at home there send none. */
    SILENT_REGION,
    /** A fifth of a region's requests fail after 2 ms. */
    FAST_FAILURES,
    /** One request in 16 goes to a new version, in which one endpoint takes 20 times as long. */
    BAD_DEPLOY;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
  }

  /** Reads {@code slow-server=api-17@60s+90s}. Without the last part it never ends. */
  public static Incident parse(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches()) {
      throw new IllegalArgumentException(
          "'" + text + "' is not an incident like slow-server=api-17@60s+90s");
    }
    Kind kind =
        Arrays.stream(Kind.values())
            .filter(one -> one.toString().equals(form.group(1)))
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "'" + form.group(1) + "' is none of " + Arrays.toString(Kind.values())));
    return new Incident(
        kind,
        Names.check("incident", form.group(2)),
        Durations.parseMs(form.group(3)),
        form.group(4) == null ? Durations.FOREVER_MS : Durations.parseMs(form.group(4)));
  }

  /** The same with a rank turned into a name. Throws if this traffic has nothing of that name. */
  public Incident in(Traffic traffic) {
    Mix mix = traffic.mix();
    if (kind == Kind.VANISHED_MERCHANT
        && name.matches("\\d{1,9}")
        && Integer.parseInt(name) <= mix.merchants()) {
      return new Incident(kind, traffic.merchantName(Integer.parseInt(name)), afterMs, lastsMs);
    }
    boolean exists =
        switch (kind) {
          case SLOW_SERVER ->
              IntStream.range(0, mix.sources())
                  .mapToObj(traffic::sourceName)
                  .anyMatch(name::equals);
          case VANISHED_MERCHANT ->
              IntStream.rangeClosed(0, mix.merchants())
                  .mapToObj(traffic::merchantName)
                  .anyMatch(name::equals);
          case SILENT_REGION, FAST_FAILURES -> traffic.regionNames().contains(name);
          case BAD_DEPLOY -> traffic.hasEndpoint(name);
          case SLOW_MERCHANT, FAILING_MERCHANT, SURGE -> true;
        };
    if (!exists) {
      throw new IllegalArgumentException(
          "the incident " + kind + " names '" + name + "', which this traffic does not have");
    }
    return this;
  }

  public boolean isOnAfter(long elapsedMs) {
    return elapsedMs >= afterMs && elapsedMs - afterMs < lastsMs;
  }

  /**
   * What becomes of an event that the generator has just drawn, or null if it never happens.
   *
   * @param luck a random number that is not negative, and new for each call
   */
  public @Nullable Event strike(Event event, Traffic.Generator origin, int luck) {
    boolean small = luck % SMALL_MERCHANT_ONE_IN == 0;
    boolean inRegion = event.region().equals(name);
    long us = event.latencyUs();
    return switch (kind) {
      case SLOW_SERVER ->
          origin.source().equals(name)
              ? with(event, event.merchant(), SERVER_SLOWDOWN * us, event.failed())
              : event;
      case SLOW_MERCHANT ->
          small ? with(event, name, MERCHANT_SLOWDOWN * us, event.failed()) : event;
      case FAILING_MERCHANT -> small ? with(event, name, us, true) : event;
      case SURGE -> luck % SURGE_ONE_IN == 0 ? with(event, name, us, event.failed()) : event;
      case VANISHED_MERCHANT -> event.merchant().equals(name) ? null : event;
      case SILENT_REGION -> inRegion || origin.homeRegion().equals(name) ? null : event;
      case FAST_FAILURES ->
          inRegion && luck % FAILURE_ONE_IN == 0
              ? with(event, event.merchant(), FAST_US, true)
              : event;
      case BAD_DEPLOY -> luck % DEPLOYED_ONE_IN == 0 ? deployed(event) : event;
    };
  }

  private Event deployed(Event event) {
    Map<String, String> labels = new TreeMap<>(event.labels().asMap());
    labels.put("version", DEPLOYED_VERSION);
    int slowdown = name.equals(labels.get("endpoint")) ? SERVER_SLOWDOWN : 1;
    return new Event(
        event.timeMs(),
        event.merchant(),
        event.region(),
        Math.min(slowdown * event.latencyUs(), Event.LATENCY_LIMIT_US - 1),
        event.failed(),
        Labels.of(labels),
        event.amount(),
        event.unit());
  }

  private static Event with(Event event, String merchant, long latencyUs, boolean failed) {
    return new Event(
        event.timeMs(),
        merchant,
        event.region(),
        Math.min(latencyUs, Event.LATENCY_LIMIT_US - 1),
        failed,
        event.labels(),
        event.amount(),
        event.unit());
  }
}
