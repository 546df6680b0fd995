package dev.magpie.server.api.otlp;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Walks a message in either encoding, and builds nothing of what is not asked for. Each method
 * reads the value at which the decoder stands, and throws if the body is broken there. A value that
 * merely has the wrong type is skipped and read as an empty one, and leaves a fault.
 */
interface Decoder {
  interface Visitor {
    /** Must read the field's value. */
    void visit(Field field) throws IOException;
  }

  /** Visits each value of the wanted fields, and skips the others. True if there were any. */
  boolean message(List<Field> wanted, Visitor visitor) throws IOException;

  /** Bytes that are not UTF-8 give text that is not a valid name. */
  String text() throws IOException;

  long number() throws IOException;

  double real() throws IOException;

  /** An enum's number. Takes the names of its values, in their order. */
  long constant(List<String> names) throws IOException;

  byte[] id() throws IOException;

  void skip() throws IOException;

  /**
   * Skips the attribute at which it stands, if it can tell at a glance that its key is none of
   * these, which are in UTF-8, for each length below 128. Most of an export is such attributes.
   */
  default boolean skipsAttributeOtherThan(byte[][][] keysByLength) throws IOException {
    return false;
  }

  /** The first fault since the last call, if any. */
  @Nullable String takeFault();
}
