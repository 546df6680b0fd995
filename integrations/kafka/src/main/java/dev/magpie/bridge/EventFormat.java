package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a record's value as one event. Like the API, it converts nothing. Thread-safe. */
public final class EventFormat {
  private static final List<String> FIELDS =
      List.of("time_ms", "merchant", "region", "latency_us", "failed");

  /** A schema registry's serializers write a zero and the schema's id before the JSON. */
  private static final int REGISTRY_PREFIX_BYTES = 5;

  private static final String BYTE_ORDER_MARK = "\uFEFF";
  private static final ObjectReader READER =
      Json.MAPPER.reader().with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
  private static final ObjectReader READER_OF_UNIQUE_KEYS =
      READER.with(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY);

  /** They lie in each {@link Mark}, whose size the brokers limit. */
  static final int MAX_POINTER_BYTES = 600;

  private final Map<String, String> pointers;
  private final JsonPointer time;
  private final JsonPointer merchant;
  private final JsonPointer region;
  private final JsonPointer latency;
  private final JsonPointer failed;

  /** Takes a JSON pointer for each field that does not lie at the top under its own name. */
  public EventFormat(Map<String, String> pointers) {
    pointers.forEach(
        (field, pointer) -> {
          if (!FIELDS.contains(field) || !pointer.startsWith("/")) {
            throw new IllegalArgumentException(
                "--field takes one of " + FIELDS + " and a path, as in merchant=/payment/account");
          }
        });
    if (Json.toBytes(pointers).length > MAX_POINTER_BYTES) {
      throw new IllegalArgumentException(
          "the --field options may take "
              + MAX_POINTER_BYTES
              + " bytes together, as a JSON object");
    }
    this.pointers = Map.copyOf(pointers);
    time = pointerTo("time_ms", pointers);
    merchant = pointerTo("merchant", pointers);
    region = pointerTo("region", pointers);
    latency = pointerTo("latency_us", pointers);
    failed = pointerTo("failed", pointers);
  }

  Map<String, String> pointers() {
    return pointers;
  }

  private static JsonPointer pointerTo(String field, Map<String, String> pointers) {
    return JsonPointer.compile(pointers.getOrDefault(field, "/" + field));
  }

  /** Throws a {@link Refusal} that says what is wrong. */
  Event read(byte @Nullable [] value) {
    if (value == null) {
      throw Refusal.invalid("the value", "is null");
    }
    // No JSON begins with a zero.
    int from = value.length > REGISTRY_PREFIX_BYTES && value[0] == 0 ? REGISTRY_PREFIX_BYTES : 0;
    JsonNode json;
    try {
      // Jackson's own decoder lets overlong forms through.
      String text =
          UTF_8.newDecoder().decode(ByteBuffer.wrap(value, from, value.length - from)).toString();
      json = parse(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
    } catch (IOException e) {
      throw Refusal.invalid(
          "the value",
          from == 0
              ? "is not valid JSON in UTF-8"
              : "is not valid JSON in UTF-8 after a schema registry's prefix; Avro and Protobuf are not read");
    }
    return new Event(
        number(json, time),
        text(json, merchant),
        text(json, region),
        number(json, latency),
        flag(json, failed));
  }

  /** A key may repeat, unless it leads to one of the event's fields. Few records repeat any. */
  private JsonNode parse(String text) throws IOException {
    try {
      return READER_OF_UNIQUE_KEYS.readTree(text);
    } catch (MismatchedInputException perhapsRepeated) {
      JsonNode json = READER.readTree(text);
      for (JsonPointer field : List.of(time, merchant, region, latency, failed)) {
        try (JsonParser parser = READER.createParser(text)) {
          parser.nextToken();
          requireUnique(parser, field);
        }
      }
      return json;
    }
  }

  /** Passes over the parser's current value, and throws if a key on this path into it repeats. */
  private static void requireUnique(JsonParser parser, JsonPointer path) throws IOException {
    if (path.matches() || !parser.currentToken().isStructStart()) {
      parser.skipChildren();
      return;
    }
    boolean seen = false;
    for (int index = 0; !parser.nextValue().isStructEnd(); index++) {
      String key = parser.currentName();
      if (!(key == null ? path.matchesElement(index) : path.matchesProperty(key))) {
        parser.skipChildren();
      } else if (seen) {
        throw new JsonParseException(parser, key + " is given twice");
      } else {
        seen = true;
        requireUnique(parser, path.tail());
      }
    }
  }

  private static long number(JsonNode json, JsonPointer pointer) {
    JsonNode value = json.at(pointer);
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw Refusal.invalid(pointer.toString(), "is missing or not a whole number");
    }
    return value.longValue();
  }

  /** False if it is missing or null. */
  private static boolean flag(JsonNode json, JsonPointer pointer) {
    JsonNode value = json.at(pointer);
    if (!value.isBoolean() && !value.isMissingNode() && !value.isNull()) {
      throw Refusal.invalid(pointer.toString(), "is not true or false");
    }
    return value.booleanValue();
  }

  private static String text(JsonNode json, JsonPointer pointer) {
    JsonNode value = json.at(pointer);
    if (!value.isTextual()) {
      throw Refusal.invalid(pointer.toString(), "is missing or not a string");
    }
    return value.textValue();
  }
}
