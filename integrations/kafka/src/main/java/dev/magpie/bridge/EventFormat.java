package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonToken;
import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.LabelColumns;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads a record's value as one event. Like the API, it converts nothing. Thread-safe. */
public final class EventFormat {
  private static final List<String> FIELDS =
      List.of("time_ms", "merchant", "region", "latency_us", "failed", "labels", "amount", "unit");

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
  private final Field labels;
  private final Field amount;
  private final Field unit;
  // By key, the labels that lie outside that object.
  private final Map<String, Field> otherLabels = new HashMap<>();

  /** Takes a JSON pointer for each field that does not lie at the top under its own name. */
  public EventFormat(Map<String, String> pointers) {
    pointers.forEach(
        (field, pointer) -> {
          if (!(FIELDS.contains(field) || Labels.isKey(labelOf(field)))
              || !pointer.startsWith("/")) {
            throw new IllegalArgumentException(
                "--field takes one of "
                    + FIELDS
                    + " or label.KEY, and a path, as in merchant=/payment/account");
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
    labels = optionalField("labels");
    amount = optionalField("amount");
    unit = optionalField("unit");
    for (String field : pointers.keySet()) {
      if (!FIELDS.contains(field)) {
        otherLabels.put(labelOf(field), optionalField(field));
      }
    }
  }

  /** Empty unless the field is a label. */
  private static String labelOf(String field) {
    return field.startsWith(LabelColumns.PREFIX)
        ? field.substring(LabelColumns.PREFIX.length())
        : "";
  }

  private Field optionalField(String name) {
    String path = pointers.getOrDefault(name, "/" + name);
    return new Field(path, finder.addOptional(path));
  }

  Map<String, String> pointers() {
    return pointers;
  }

  private Field field(String name) {
    String path = pointers.getOrDefault(name, "/" + name);
    return new Field(path, finder.add(path));
  }

  Event read(byte @Nullable [] value) {
    return read(value, fault -> {});
  }

  /**
   * Throws a {@link Refusal} that says what is wrong.
   *
   * @param ignored is told of each label or amount that is left out
   */
  Event read(byte @Nullable [] value, Consumer<Refusal> ignored) {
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
    Event bare =
        new Event(
            number(json, time),
            text(json, merchant),
            text(json, region),
            number(json, latency),
            flag(json, failed));
    Labels found = labelsIn(json, ignored);
    Amount priced = amountIn(json, ignored);
    return found.isEmpty() && priced == null ? bare : bare.describedBy(found, priced);
  }

  private Labels labelsIn(@Nullable Object[] json, Consumer<Refusal> ignored) {
    if (!has(json, labels) && otherLabels.isEmpty()) {
      return Labels.NONE;
    }
    Map<String, @Nullable Object> given = new HashMap<>();
    if (json[labels.slot] instanceof Map<?, ?> object) {
      object.forEach((key, value) -> given.put(key.toString(), value));
    } else if (has(json, labels)) {
      ignored.accept(Refusal.invalid(labels.path, "must be one JSON object"));
    }
    otherLabels.forEach(
        (key, field) -> {
          if (has(json, field)) {
            given.put(key, json[field.slot]);
          }
        });
    return Labels.NONE.with(given, ignored);
  }

  private @Nullable Amount amountIn(@Nullable Object[] json, Consumer<Refusal> ignored) {
    if (!has(json, amount)) {
      return null;
    }
    try {
      return new Amount(number(json, amount), has(json, unit) ? text(json, unit) : "");
    } catch (Refusal fault) {
      ignored.accept(fault);
      return null;
    }
  }

  private static boolean has(@Nullable Object[] json, Field field) {
    return json[field.slot] != null && json[field.slot] != JsonToken.VALUE_NULL;
  }

  private static long number(@Nullable Object[] json, Field field) {
    if (json[field.slot] instanceof Long number) {
      return number;
    }
    throw Refusal.invalid(field.path, "is missing or not a whole number");
  }

  /** False if it is missing or null. */
  private static boolean flag(@Nullable Object[] json, Field field) {
    if (!has(json, field)) {
      return false;
    }
    if (json[field.slot] instanceof Boolean flag) {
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
