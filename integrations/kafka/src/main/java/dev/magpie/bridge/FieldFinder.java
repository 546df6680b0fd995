package dev.magpie.bridge;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds some fields of a JSON text in one pass. It only skips over all others, so they may be of
 * any depth and length, repeat a key, or hold {@code NaN}. Thread-safe once all paths are added.
 */
final class FieldFinder {
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .disable(JsonFactory.Feature.FAIL_ON_SYMBOL_HASH_OVERFLOW)
          // Kafka limits a record's size.
          .streamReadConstraints(
              StreamReadConstraints.builder()
                  .maxNestingDepth(Integer.MAX_VALUE)
                  .maxNumberLength(Integer.MAX_VALUE)
                  .maxNameLength(Integer.MAX_VALUE)
                  .maxStringLength(Integer.MAX_VALUE)
                  .build())
          .build();

  /** A value on the way to a field, or the field itself. */
  private record Step(int slot, Map<String, Step> next) {}

  private final Step root = new Step(0, new HashMap<>());
  private int slots = 1;

  /** Returns where {@link #find} puts the value at this path. */
  int add(String path) {
    Step step = root;
    for (JsonPointer rest = JsonPointer.compile(path); !rest.matches(); rest = rest.tail()) {
      step =
          step.next.computeIfAbsent(
              rest.getMatchingProperty(), key -> new Step(slots++, new HashMap<>()));
    }
    return step.slot;
  }

  /**
   * Each value is a {@code Long}, a {@code String}, a {@code Boolean}, or else its first token. It
   * is null if it is missing. Throws if the text is no JSON, or repeats a key that leads to a
   * field.
   */
  @Nullable Object[] find(String text) throws IOException {
    @Nullable Object[] values = new Object[slots];
    try (JsonParser parser = JSON.createParser(text)) {
      if (parser.nextToken() != null) {
        visit(parser, root, values);
        if (parser.nextToken() != null) {
          throw new JsonParseException(parser, "text follows the value");
        }
      }
    }
    return values;
  }

  private static void visit(JsonParser parser, Step step, @Nullable Object[] values)
      throws IOException {
    if (values[step.slot] != null) {
      throw new JsonParseException(parser, parser.currentName() + " is given twice");
    }
    values[step.slot] = valueOf(parser);
    if (!parser.currentToken().isStructStart()) {
      return;
    }
    boolean isArray = parser.currentToken() == JsonToken.START_ARRAY;
    for (int index = 0; !parser.nextValue().isStructEnd(); index++) {
      Step next = step.next.get(isArray ? Integer.toString(index) : parser.currentName());
      if (next == null) {
        parser.skipChildren();
      } else {
        visit(parser, next, values);
      }
    }
  }

  private static Object valueOf(JsonParser parser) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_STRING) {
      return parser.getText();
    }
    if (token.isBoolean()) {
      return parser.getBooleanValue();
    }
    if (token == JsonToken.VALUE_NUMBER_INT) {
      try {
        return Long.parseLong(parser.getText());
      } catch (NumberFormatException tooLarge) {
        return token;
      }
    }
    return token;
  }
}
