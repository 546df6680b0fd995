package dev.magpie.server.otlp;

import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The ways in which a span says that it stands for more than one request. */
final class Sampling {
  /** Honeycomb's samplers write how many requests that is. */
  static final String RATE_ATTRIBUTE = "SampleRate";

  /**
   * OpenTelemetry's entry of a trace state, with a rejection threshold {@code th} or its forerunner
   * {@code p}. With either, zero means that every span is kept.
   */
  private static final Pattern STATE =
      Pattern.compile("(?:^|,)[ \\t]*+ot=(?:[^,]*;)?(?:th|p):0*+[1-9a-fA-F]");

  private static final Pattern ABOVE_ONE = Pattern.compile("[2-9]|[1-9][0-9]+");

  private Sampling() {}

  static boolean isStatedBy(String traceState) {
    return STATE.matcher(traceState).find();
  }

  static boolean isStatedBy(@Nullable Value rate) {
    return rate != null && ABOVE_ONE.matcher(rate.text()).matches();
  }
}
