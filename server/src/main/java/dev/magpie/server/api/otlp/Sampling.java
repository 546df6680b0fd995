package dev.magpie.server.api.otlp;

import com.google.common.primitives.Doubles;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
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

  private static final int MANY_TRACES = 16;

  private Sampling() {}

  static boolean isStatedBy(String traceState) {
    return STATE.matcher(traceState).find();
  }

  /**
   * A trace state is inherited, so it is believed only if the trace began among these spans, or if
   * a process shows it in many traces and lacks it in none. A process that keeps everything would
   * also have the requests that its callers did not sample.
   */
  static void judgeTraceStates(List<Span> servers, List<Span> all) {
    if (servers.stream().noneMatch(span -> span.sampledByState)) {
      return;
    }
    Set<ByteBuffer> begunHere =
        all.stream()
            .filter(span -> span.sampledByState && !span.hasParent())
            .map(Sampling::traceOf)
            .collect(Collectors.toSet());
    for (List<Span> own : servers.stream().collect(Collectors.groupingBy(Span::process)).values()) {
      boolean noneLacksIt =
          own.stream().allMatch(span -> span.sampledByState)
              && own.stream().map(Sampling::traceOf).distinct().count() >= MANY_TRACES;
      for (Span span : own) {
        span.sampled |= span.sampledByState && (noneLacksIt || begunHere.contains(traceOf(span)));
      }
    }
  }

  private static ByteBuffer traceOf(Span span) {
    return ByteBuffer.wrap(span.traceId);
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
