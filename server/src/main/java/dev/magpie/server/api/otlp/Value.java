package dev.magpie.server.api.otlp;

import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;

/**
 * An attribute's value.
 *
 * @param text empty unless it is a string or a number
 * @param type as a message would name it
 */
record Value(String text, String type) {
  static final Value EMPTY = new Value("", "empty");

  private static final String STRING = "a string";
  private static final String DOUBLE = "a double";
  private static final String INTEGER = "an integer";

  static Value of(String text) {
    return new Value(text, STRING);
  }

  static Value of(long number) {
    return new Value(Long.toString(number), INTEGER);
  }

  static Value ofDouble(double number) {
    return new Value(Double.toString(number), DOUBLE);
  }

  static Value ofOtherType(String type) {
    return new Value("", type);
  }

  /** Its text, but a whole double as an integer. */
  String asLabel() {
    return type.equals(DOUBLE) ? Labels.textOfNumber(text) : text;
  }

  boolean isName() {
    try {
      Names.check("name", text);
      return canBeName();
    } catch (Refusal invalid) {
      return false;
    }
  }

  boolean canBeName() {
    return type.equals(STRING) || type.equals(INTEGER);
  }
}
