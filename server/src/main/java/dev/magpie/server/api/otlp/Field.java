package dev.magpie.server.api.otlp;

import static com.google.protobuf.WireFormat.WIRETYPE_FIXED32;
import static com.google.protobuf.WireFormat.WIRETYPE_FIXED64;
import static com.google.protobuf.WireFormat.WIRETYPE_LENGTH_DELIMITED;
import static com.google.protobuf.WireFormat.WIRETYPE_VARINT;

import com.google.common.base.CaseFormat;

/** The fields of OTLP's trace messages that Magpie reads, as both encodings name them. */
enum Field {
  RESOURCE_SPANS(1, "resourceSpans", WIRETYPE_LENGTH_DELIMITED),
  RESOURCE(1, "resource", WIRETYPE_LENGTH_DELIMITED),
  RESOURCE_ATTRIBUTES(1, "attributes", WIRETYPE_LENGTH_DELIMITED),
  SCOPE_SPANS(2, "scopeSpans", WIRETYPE_LENGTH_DELIMITED),
  /** What OTLP had before version 0.15 in place of {@link #SCOPE_SPANS}. */
  LIBRARY_SPANS(1000, "instrumentationLibrarySpans", WIRETYPE_LENGTH_DELIMITED),
  SCHEMA_URL(3, "schemaUrl", WIRETYPE_LENGTH_DELIMITED),
  SCOPE(1, "scope", WIRETYPE_LENGTH_DELIMITED),
  LIBRARY(1, "instrumentationLibrary", WIRETYPE_LENGTH_DELIMITED),
  SCOPE_ATTRIBUTES(3, "attributes", WIRETYPE_LENGTH_DELIMITED),
  SPANS(2, "spans", WIRETYPE_LENGTH_DELIMITED),
  TRACE_ID(1, "traceId", WIRETYPE_LENGTH_DELIMITED),
  SPAN_ID(2, "spanId", WIRETYPE_LENGTH_DELIMITED),
  TRACE_STATE(3, "traceState", WIRETYPE_LENGTH_DELIMITED),
  PARENT_ID(4, "parentSpanId", WIRETYPE_LENGTH_DELIMITED),
  FLAGS(16, "flags", WIRETYPE_FIXED32),
  KIND(6, "kind", WIRETYPE_VARINT),
  START(7, "startTimeUnixNano", WIRETYPE_FIXED64),
  END(8, "endTimeUnixNano", WIRETYPE_FIXED64),
  SPAN_ATTRIBUTES(9, "attributes", WIRETYPE_LENGTH_DELIMITED),
  STATUS(15, "status", WIRETYPE_LENGTH_DELIMITED),
  STATUS_CODE(3, "code", WIRETYPE_VARINT),
  KEY(1, "key", WIRETYPE_LENGTH_DELIMITED),
  VALUE(2, "value", WIRETYPE_LENGTH_DELIMITED),
  STRING_VALUE(1, "stringValue", WIRETYPE_LENGTH_DELIMITED),
  BOOL_VALUE(2, "boolValue", WIRETYPE_VARINT),
  INT_VALUE(3, "intValue", WIRETYPE_VARINT),
  DOUBLE_VALUE(4, "doubleValue", WIRETYPE_FIXED64),
  ARRAY_VALUE(5, "arrayValue", WIRETYPE_LENGTH_DELIMITED),
  MAP_VALUE(6, "kvlistValue", WIRETYPE_LENGTH_DELIMITED),
  BYTES_VALUE(7, "bytesValue", WIRETYPE_LENGTH_DELIMITED);

  final int tag;
  final String jsonName;

  /** OTLP forbids it in JSON, but protobuf's own printers can write it, and its parsers take it. */
  final String protoName;

  Field(int number, String jsonName, int wireType) {
    this.tag = number << 3 | wireType;
    this.jsonName = jsonName;
    this.protoName = CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, jsonName);
  }

  boolean isRepeated() {
    return switch (this) {
      case RESOURCE_SPANS,
          RESOURCE_ATTRIBUTES,
          SCOPE_SPANS,
          LIBRARY_SPANS,
          SCOPE_ATTRIBUTES,
          SPANS,
          SPAN_ATTRIBUTES ->
          true;
      default -> false;
    };
  }
}
