package dev.magpie.server.otlp;

import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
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

  /** What the attributes of a span or a resource say. Nothing is checked yet. */
  static class Named {
    @Nullable String merchant;
    @Nullable String region;
    @Nullable String source;
  }

  static final class Span extends Named {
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
  private final SpanAttributes keys;
  private int serverSpans;

  SpanReader(Decoder in, SpanAttributes keys) {
    this.in = in;
    this.keys = keys;
  }

  /** Gives each server span after its resource, which the message may hold in either order. */
  void read(BiConsumer<Named, Span> sink) throws IOException {
    in.message(
        EXPORT,
        resourceSpans -> {
          Named resource = new Named();
          List<Span> spans = new ArrayList<>();
          in.message(
              RESOURCE_SPANS,
              field -> {
                if (field == Field.RESOURCE) {
                  in.message(RESOURCE, attribute -> readAttribute(resource));
                } else {
                  in.message(SCOPE_SPANS, span -> readSpan(spans));
                }
              });
          spans.forEach(span -> sink.accept(resource, span));
        });
  }

  private void readSpan(List<Span> kept) throws IOException {
    Span span = new Span();
    in.message(
        SPAN,
        field -> {
          switch (field) {
            case TRACE_ID -> span.traceId = in.id();
            case SPAN_ID -> span.spanId = in.id();
            case KIND -> span.kind = in.number();
            case START -> span.startNanos = in.number();
            case END -> span.endNanos = in.number();
            default -> readAttribute(span);
          }
        });
    if (span.kind == SERVER_KIND) {
      if (++serverSpans > MAX_SERVER_SPANS) {
        throw new Refusal(
            Refusal.TOO_LARGE,
            null,
            "an export holds at most " + MAX_SERVER_SPANS + " server spans");
      }
      kept.add(span);
    }
  }

  /** A value of another type is read as an empty name, which is invalid. */
  private void readAttribute(Named owner) throws IOException {
    Attribute attribute = new Attribute();
    in.message(
        ATTRIBUTE,
        field -> {
          if (field == Field.KEY) {
            attribute.key = in.text();
          } else {
            // Most attributes are of no interest, and the key usually comes first.
            boolean wanted = attribute.key.isEmpty() || keys.contains(attribute.key);
            in.message(wanted ? VALUE : List.of(), type -> attribute.value = readValue(type));
          }
        });
    if (attribute.key.equals(keys.merchant())) {
      owner.merchant = attribute.value;
    }
    if (attribute.key.equals(keys.region())) {
      owner.region = attribute.value;
    }
    if (attribute.key.equals(keys.source())) {
      owner.source = attribute.value;
    }
  }

  private String readValue(Field type) throws IOException {
    return type == Field.STRING_VALUE ? in.text() : Long.toString(in.number());
  }
}
