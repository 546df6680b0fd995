package dev.magpie.protocol;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A JSON object that a user wrote, read strictly: nothing is skipped or converted. Each fault is a
 * {@link Refusal} that names its field. A field that is null counts as absent.
 */
public final class JsonFields {
  /** The body becomes a tree, in which a value of two bytes takes 70. */
  private static final int MAX_TOKENS = 32_768;

  private static final int MAX_QUOTED = 64;

  /** Beyond any double. Arithmetic on a far larger exponent overflows. */
  private static final int MAX_SCALE = 2000;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                  .streamReadConstraints(
                      StreamReadConstraints.builder().maxTokenCount(MAX_TOKENS).build())
                  .build())
          .enable(DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .build();

  private final JsonNode object;
  private final String prefix;

  private JsonFields(JsonNode object, String prefix, List<String> known) {
    this.object = object;
    this.prefix = prefix;
    for (Map.Entry<String, JsonNode> field : object.properties()) {
      if (!known.contains(field.getKey())) {
        throw fault(field.getKey(), "is unknown; the fields are " + String.join(", ", known));
      }
    }
  }

  /** The body must be one object, with no other fields than these. */
  public static JsonFields read(byte[] body, String... known) {
    if (!Names.isUtf8(body, 0, body.length)) {
      throw new Refusal(Refusal.INVALID, null, "the body is not UTF-8");
    }
    try (JsonParser parser = MAPPER.createParser(body)) {
      JsonNode root = treeOf(parser);
      if (root == null || !root.isObject() || parser.nextToken() != null) {
        throw new Refusal(Refusal.INVALID, null, "the body must be one JSON object");
      }
      return new JsonFields(root, "", List.of(known));
    } catch (StreamConstraintsException tooMuch) {
      throw new Refusal(
          Refusal.TOO_LARGE, null, "the body has too many values, or one that is too long or deep");
    } catch (IOException | NumberFormatException bad) {
      String place =
          bad instanceof JsonProcessingException json && json.getLocation() != null
              ? ", at " + json.getLocation().offsetDescription()
              : "";
      throw new Refusal(Refusal.INVALID, null, "the body is not valid JSON" + place);
    }
  }

  private static @Nullable JsonNode treeOf(JsonParser parser) throws IOException {
    try {
      return MAPPER.readTree(parser);
    } catch (MismatchedInputException repeated) {
      String path = parser.getParsingContext().pathAsPointer().toString();
      throw Refusal.invalid(quoted(path.replaceFirst("/", "").replace('/', '.')), "is given twice");
    }
  }

  public boolean has(String field) {
    return object.hasNonNull(field);
  }

  public String text(String field) {
    return textOf(object.path(field), field);
  }

  private String textOf(JsonNode value, String field) {
    require(value.isTextual(), field, "must be a string");
    return value.textValue();
  }

  public long wholeNumber(String field) {
    JsonNode value = object.path(field);
    require(value.isIntegralNumber() && value.canConvertToLong(), field, "must be a whole number");
    return value.longValue();
  }

  public BigDecimal number(String field) {
    require(object.path(field).isNumber(), field, "must be a number");
    BigDecimal number = object.path(field).decimalValue();
    require(Math.abs((long) number.scale()) <= MAX_SCALE, field, "is out of range");
    return number;
  }

  public boolean flag(String field) {
    require(object.path(field).isBoolean(), field, "must be true or false");
    return object.path(field).booleanValue();
  }

  /** An array of strings, which is empty if the field is absent. */
  public List<String> texts(String field) {
    return has(field) ? textsOf(object.path(field), field) : List.of();
  }

  private List<String> textsOf(JsonNode array, String field) {
    require(array.isArray(), field, "must be an array");
    List<String> texts = new ArrayList<>(array.size());
    array.forEach(value -> texts.add(textOf(value, field + "[" + texts.size() + "]")));
    return texts;
  }

  /** An object with an array of strings for each key. It is empty if the field is absent. */
  public Map<String, List<String>> textsByKey(String field) {
    Map<String, List<String>> byKey = new LinkedHashMap<>();
    if (has(field)) {
      for (Map.Entry<String, JsonNode> one : objectAt(field).properties()) {
        byKey.put(one.getKey(), textsOf(one.getValue(), field + "." + one.getKey()));
      }
    }
    return byKey;
  }

  /** An inner object, with no other fields than these. */
  public JsonFields fields(String field, String... known) {
    return new JsonFields(objectAt(field), prefix + field + ".", List.of(known));
  }

  private JsonNode objectAt(String field) {
    require(object.path(field).isObject(), field, "must be an object");
    return object.path(field);
  }

  private void require(boolean condition, String field, String fault) {
    if (!condition) {
      throw fault(field, fault);
    }
  }

  private Refusal fault(String field, String fault) {
    return Refusal.invalid(quoted(prefix + field), fault);
  }

  /** A user's name for a field may be long. */
  private static String quoted(String field) {
    return field.substring(0, Math.min(field.length(), MAX_QUOTED));
  }
}
