package dev.magpie.server.otlp;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

/** The fields of OTLP's trace messages that Magpie reads, as both encodings name them. */
enum Field {
  RESOURCE_SPANS(1, "resourceSpans", WIRETYPE_LENGTH_DELIMITED),
  RESOURCE(1, "resource", WIRETYPE_LENGTH_DELIMITED),
  RESOURCE_ATTRIBUTES(1, "attributes", WIRETYPE_LENGTH_DELIMITED),
  SCOPE_SPANS(2, "scopeSpans", WIRETYPE_LENGTH_DELIMITED),
  SPANS(2, "spans", WIRETYPE_LENGTH_DELIMITED),
  TRACE_ID(1, "traceId", WIRETYPE_LENGTH_DELIMITED),
  SPAN_ID(2, "spanId", WIRETYPE_LENGTH_DELIMITED),
  KIND(6, "kind", WIRETYPE_VARINT),
  START(7, "startTimeUnixNano", WIRETYPE_FIXED64),
  END(8, "endTimeUnixNano", WIRETYPE_FIXED64),
  SPAN_ATTRIBUTES(9, "attributes", WIRETYPE_LENGTH_DELIMITED),
  KEY(1, "key", WIRETYPE_LENGTH_DELIMITED),
  VALUE(2, "value", WIRETYPE_LENGTH_DELIMITED),
  STRING_VALUE(1, "stringValue", WIRETYPE_LENGTH_DELIMITED),
  INT_VALUE(3, "intValue", WIRETYPE_VARINT);

  final int tag;
  final String jsonName;

  Field(int number, String jsonName, int wireType) {
    this.tag = number << 3 | wireType;
    this.jsonName = jsonName;
  }

  boolean isRepeated() {
    return switch (this) {
      case RESOURCE_SPANS, RESOURCE_ATTRIBUTES, SCOPE_SPANS, SPANS, SPAN_ATTRIBUTES -> true;
      default -> false;
    };
  }
}
