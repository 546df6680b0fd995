package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonToken;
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

  /** They lie in each {@link Mark}, whose size the brokers limit. */
  static final int MAX_POINTER_BYTES = 600;

  private record Field(String path, int slot) {}

  private final Map<String, String> pointers;
  private final FieldFinder finder = new FieldFinder();
  private final Field time;
  private final Field merchant;
  private final Field region;
  private final Field latency;
  private final Field failed;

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
    time = field("time_ms");
    merchant = field("merchant");
    region = field("region");
    latency = field("latency_us");
    failed = field("failed");
  }

  Map<String, String> pointers() {
    return pointers;
  }

  private Field field(String name) {
    String path = pointers.getOrDefault(name, "/" + name);
    return new Field(path, finder.add(path));
  }

  /** Throws a {@link Refusal} that says what is wrong. */
  Event read(byte @Nullable [] value) {
    if (value == null) {
      throw Refusal.invalid("the value", "is null");
    }
    // No JSON begins with a zero.
    int from = value.length > REGISTRY_PREFIX_BYTES && value[0] == 0 ? REGISTRY_PREFIX_BYTES : 0;
    @Nullable Object[] json;
    try {
      // Jackson's own decoder lets overlong forms through.
      String text =
          UTF_8.newDecoder().decode(ByteBuffer.wrap(value, from, value.length - from)).toString();
      json = finder.find(text.startsWith(BYTE_ORDER_MARK) ? text.substring(1) : text);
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

  private static long number(@Nullable Object[] json, Field field) {
    if (json[field.slot] instanceof Long number) {
      return number;
    }
    throw Refusal.invalid(field.path, "is missing or not a whole number");
  }

  /** False if it is missing or null. */
  private static boolean flag(@Nullable Object[] json, Field field) {
    Object value = json[field.slot];
    if (value == null || value == JsonToken.VALUE_NULL) {
      return false;
    }
    if (value instanceof Boolean flag) {
      return flag;
    }
    throw Refusal.invalid(field.path, "is not true or false");
  }

  private static String text(@Nullable Object[] json, Field field) {
    if (json[field.slot] instanceof String text) {
      return text;
    }
    throw Refusal.invalid(field.path, "is missing or not a string");
  }
}
