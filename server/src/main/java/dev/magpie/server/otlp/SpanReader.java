package dev.magpie.server.otlp;

import dev.magpie.protocol.Refusal;
import dev.magpie.server.cluster.AttributeSchedule;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ObjIntConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the server spans of one export. */
final class SpanReader {
  /** Twelve times a Collector's usual batch. It bounds the memory that tiny spans can claim. */
  static final int MAX_SERVER_SPANS = 100_000;

  private static final int SERVER_KIND = 2;
  private static final byte[] NO_ID = {};

  private static final List<Field> EXPORT = List.of(Field.RESOURCE_SPANS);
  private static final List<Field> RESOURCE_SPANS = List.of(Field.RESOURCE, Field.SCOPE_SPANS);
  private static final List<Field> RESOURCE = List.of(Field.RESOURCE_ATTRIBUTES);
  private static final List<Field> SCOPE_SPANS = List.of(Field.SPANS);
  private static final List<Field> SPAN =
      List.of(
          Field.SPAN_ATTRIBUTES, Field.TRACE_ID, Field.SPAN_ID, Field.KIND, Field.START, Field.END);
  private static final List<Field> ATTRIBUTE = List.of(Field.KEY, Field.VALUE);
  private static final List<Field> VALUE = List.of(Field.STRING_VALUE, Field.INT_VALUE);

  /** Nothing in it is checked yet. */
  static final class Span {
    /** Those of its time, or null if the schedule has none for it. */
    @Nullable SpanAttributes keys;

    @Nullable String merchant;
    @Nullable String region;
    byte[] traceId = NO_ID;
    byte[] spanId = NO_ID;
    long kind;
    long startNanos;
    long endNanos;

    /** OpenTelemetry takes an id of zeros for none. */
    boolean hasId() {
      for (byte each : spanId) {
        if (each != 0) {
          return true;
        }
      }
      return false;
    }
  }

  private static final class Attribute {
    String key = "";
    String value = "";
  }

  private final Decoder in;
  private final NavigableMap<Long, SpanAttributes> keysFromMs = new TreeMap<>();
  private final long decidedBelowMs;
  // A span's time may follow its attributes, so those of every period are kept until its end.
  private final Set<String> wantedKeys = new HashSet<>();
  private final Predicate<String> isWanted = wantedKeys::contains;
  private final Map<String, String> ofSpan = new HashMap<>();
  private int serverSpans;

  SpanReader(Decoder in, AttributeSchedule schedule) {
    this.in = in;
    this.decidedBelowMs = schedule.decidedBelowMs();
    for (AttributeSchedule.Period period : schedule.periods()) {
      keysFromMs.put(period.fromMs(), SpanAttributes.of(period.keys()));
      wantedKeys.addAll(period.keys());
    }
  }

  /**
   * Gives each server span after its resource's attributes, which the message may hold in either
   * order.
   */
  void read(BiConsumer<Map<String, String>, Span> sink) throws IOException {
    in.message(
        EXPORT,
        resourceSpans -> {
          Map<String, String> resource = new HashMap<>();
          List<Span> spans = new ArrayList<>();
          readResource(attribute -> readAttribute(resource), span -> readSpan(spans));
          spans.forEach(span -> sink.accept(resource, span));
        });
  }

  /**
   * The same walk, but it skips the spans, and gives only who sent each resource and how many it
   * has. A resource without a source goes by a hash of all its attributes.
   */
  void count(String sourceKey, ObjIntConsumer<String> sink) throws IOException {
    in.message(
        EXPORT,
        resourceSpans -> {
          Map<String, String> resource = new HashMap<>();
          long[] hash = {0};
          int[] spans = {0};
          readResource(
              field -> {
                Attribute attribute = readAttribute(key -> true);
                hash[0] += (long) attribute.key.hashCode() * attribute.value.hashCode();
                if (attribute.key.equals(sourceKey)) {
                  resource.put(sourceKey, attribute.value);
                }
              },
              span -> {
                spans[0]++;
                in.message(List.of(), none -> {});
              });
          String source = Export.sourceOf(resource.get(sourceKey));
          sink.accept(source.isEmpty() ? "\n" + hash[0] : source, spans[0]);
        });
  }

  private void readResource(Decoder.Visitor attributes, Decoder.Visitor spans) throws IOException {
    in.message(
        RESOURCE_SPANS,
        field -> {
          if (field == Field.RESOURCE) {
            in.message(RESOURCE, attributes);
          } else {
            in.message(SCOPE_SPANS, spans);
          }
        });
  }

  private void readSpan(List<Span> kept) throws IOException {
    Span span = new Span();
    ofSpan.clear();
    in.message(
        SPAN,
        field -> {
          switch (field) {
            case TRACE_ID -> span.traceId = in.id();
            case SPAN_ID -> span.spanId = in.id();
            case KIND -> span.kind = in.number();
            case START -> span.startNanos = in.number();
            case END -> span.endNanos = in.number();
            default -> readAttribute(ofSpan);
          }
        });
    if (span.kind == SERVER_KIND) {
      if (++serverSpans > MAX_SERVER_SPANS) {
        throw new Refusal(
            Refusal.TOO_LARGE,
            null,
            "an export holds at most " + MAX_SERVER_SPANS + " server spans");
      }
      long timeMs = span.endNanos / 1_000_000;
      Map.Entry<Long, SpanAttributes> period = keysFromMs.floorEntry(timeMs);
      if (period != null && timeMs < decidedBelowMs) {
        span.keys = period.getValue();
        span.merchant = ofSpan.get(span.keys.merchant());
        span.region = ofSpan.get(span.keys.region());
      }
      kept.add(span);
    }
  }

  private void readAttribute(Map<String, String> owner) throws IOException {
    Attribute attribute = readAttribute(isWanted);
    if (isWanted.test(attribute.key)) {
      owner.put(attribute.key, attribute.value);
    }
  }

  /** A value of another type is read as an empty name, which is invalid. */
  private Attribute readAttribute(Predicate<String> ofInterest) throws IOException {
    Attribute attribute = new Attribute();
    in.message(
        ATTRIBUTE,
        field -> {
          if (field == Field.KEY) {
            attribute.key = in.text();
          } else {
            // Most attributes are of no interest, and the key usually comes first.
            boolean wanted = attribute.key.isEmpty() || ofInterest.test(attribute.key);
            in.message(wanted ? VALUE : List.of(), type -> attribute.value = readValue(type));
          }
        });
    return attribute;
  }

  private String readValue(Field type) throws IOException {
    return type == Field.STRING_VALUE ? in.text() : Long.toString(in.number());
  }
}
