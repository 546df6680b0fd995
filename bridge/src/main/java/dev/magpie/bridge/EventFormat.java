package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectReader;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads a record's value as one event. Like the API, it converts nothing. Thread-safe. */
public final class EventFormat {
  private static final List<String> FIELDS = List.of("time_ms", "merchant", "region", "latency_us");
  private static final ObjectReader READER =
      Json.MAPPER
          .reader()
          .with(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);

  private final JsonPointer time;
  private final JsonPointer merchant;
  private final JsonPointer region;
  private final JsonPointer latency;

  /** Takes a JSON pointer for each field that does not lie at the top under its own name. */
  public EventFormat(Map<String, String> pointers) {
    pointers.forEach(
        (field, pointer) -> {
          if (!FIELDS.contains(field) || !pointer.startsWith("/")) {
            throw new IllegalArgumentException(
                "--field takes one of " + FIELDS + " and a path, as in merchant=/payment/account");
          }
        });
    time = pointerTo("time_ms", pointers);
    merchant = pointerTo("merchant", pointers);
    region = pointerTo("region", pointers);
    latency = pointerTo("latency_us", pointers);
  }

  private static JsonPointer pointerTo(String field, Map<String, String> pointers) {
    return JsonPointer.compile(pointers.getOrDefault(field, "/" + field));
  }

  /** Throws a {@link Refusal} that says what is wrong. */
  Event read(byte @Nullable [] value) {
    if (value == null) {
      throw Refusal.invalid("the value", "is null");
    }
    JsonNode json;
    try {
      // Jackson's own decoder lets overlong forms through.
      json = READER.readTree(UTF_8.newDecoder().decode(ByteBuffer.wrap(value)).toString());
    } catch (CharacterCodingException | JsonProcessingException e) {
      throw Refusal.invalid("the value", "is not valid JSON in UTF-8");
    }
    return new Event(
        number(json, time), text(json, merchant), text(json, region), number(json, latency));
  }

  private static long number(JsonNode json, JsonPointer pointer) {
    JsonNode value = json.at(pointer);
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw Refusal.invalid(pointer.toString(), "is missing or not a whole number");
    }
    return value.longValue();
  }

  private static String text(JsonNode json, JsonPointer pointer) {
    JsonNode value = json.at(pointer);
    if (!value.isTextual()) {
      throw Refusal.invalid(pointer.toString(), "is missing or not a string");
    }
    return value.textValue();
  }
}
