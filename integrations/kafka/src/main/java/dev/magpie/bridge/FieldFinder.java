package dev.magpie.bridge;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import dev.magpie.protocol.Labels;
import java.io.IOException;
import java.nio.CharBuffer;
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

  /** In place of the value of an optional field that is given twice. */
  private static final Object AMBIGUOUS = JsonToken.NOT_AVAILABLE;

  /** A value on the way to a field, or the field itself. */
  private static final class Step {
    final int slot;
    final Map<String, Step> next = new HashMap<>();
    boolean isRequired;
    boolean isWantedWhole;

    Step(int slot) {
      this.slot = slot;
    }
  }

  private final Step root = new Step(0);
  private int slots = 1;

  /** Returns where {@link #find} puts the value at this path. */
  int add(String path) {
    return stepTo(path, true).slot;
  }

  /** Likewise, for a field that is no reason to refuse a text. If it is an object, it is a map. */
  int addOptional(String path) {
    Step step = stepTo(path, false);
    step.isWantedWhole = true;
    return step.slot;
  }

  private Step stepTo(String path, boolean required) {
    Step step = root;
    for (JsonPointer rest = JsonPointer.compile(path); !rest.matches(); rest = rest.tail()) {
      step = step.next.computeIfAbsent(rest.getMatchingProperty(), key -> new Step(slots++));
      step.isRequired |= required;
    }
    return step;
  }

  /**
   * Each value is a {@code Long}, a {@code String}, a {@code Boolean}, a {@code CharBuffer} for any
   * other number, or else its first token. It is null if it is missing. Throws if the text is no
   * JSON, or repeats a key that leads to a field that is not optional.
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
      if (step.isRequired) {
        throw new JsonParseException(parser, parser.currentName() + " is given twice");
      }
      markAmbiguous(step, values);
      parser.skipChildren();
      return;
    }
    values[step.slot] = valueOf(parser);
    if (!parser.currentToken().isStructStart()) {
      return;
    }
    boolean isArray = parser.currentToken() == JsonToken.START_ARRAY;
    Map<String, Object> whole = step.isWantedWhole && !isArray ? new HashMap<>() : null;
    if (whole != null) {
      values[step.slot] = whole;
    }
    for (int index = 0; !parser.nextValue().isStructEnd(); index++) {
      if (whole != null) {
        whole.merge(parser.currentName(), valueOf(parser), (first, second) -> AMBIGUOUS);
      }
      Step next = step.next.get(isArray ? Integer.toString(index) : parser.currentName());
      if (next == null) {
        parser.skipChildren();
      } else {
        visit(parser, next, values);
      }
    }
  }

  private static void markAmbiguous(Step step, @Nullable Object[] values) {
    values[step.slot] = AMBIGUOUS;
    step.next.values().forEach(next -> markAmbiguous(next, values));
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
        return CharBuffer.wrap(Labels.textOfNumber(parser.getText()));
      }
    }
    return token.isNumeric() ? CharBuffer.wrap(Labels.textOfNumber(parser.getText())) : token;
  }
}
