package dev.magpie.server.api.otlp;

import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ways in which a span says that it stands for more than one request. */
final class Sampling {
  /** Honeycomb's samplers write how many requests that is. */
  private static final List<String> RATES = List.of("SampleRate", "sampleRate");

  /** Jaeger's write the probability. */
  private static final String PROBABILITY = "sampler.param";

  static final List<String> ATTRIBUTES =
      Stream.concat(RATES.stream(), Stream.of(PROBABILITY)).toList();

  /**
   * OpenTelemetry's entry of a trace state, with a rejection threshold {@code th} or its forerunner
   * {@code p}. With either, zero means that every span is kept.
   */
  private static final Pattern STATE =
      Pattern.compile("(?:^|,)[ \\t]*+ot=(?:[^,]*;)?(?:th|p):0*+[1-9a-fA-F]");

  private Sampling() {}

  /** A caller may have written it, but no span shows if its process followed that caller. */
  static boolean isStatedBy(String traceState) {
    return STATE.matcher(traceState).find();
  }

  /** Takes those of a span, a scope or a resource. */
  static boolean isStatedBy(Map<String, Value> attributes) {
    for (String key : RATES) {
      if (numberOf(attributes.get(key)) > 1) {
        return true;
      }
    }
    return numberOf(attributes.get(PROBABILITY)) < 1;
  }

  /** An integer, a double and a string all do. */
  private static double numberOf(@Nullable Value value) {
    Double number = value == null ? null : Doubles.tryParse(value.text().strip());
    return number == null ? Double.NaN : number;
  }
}
