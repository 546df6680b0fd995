package dev.magpie.server.otlp;

import java.io.IOException;
import java.util.List;

/**
 * Walks a message in either encoding, and builds nothing of what is not asked for. Each method
 * reads the value at which the decoder stands, and throws if that is malformed.
 */
interface Decoder {
  interface Visitor {
    /** Must read the field's value. */
    void visit(Field field) throws IOException;
  }

  /** Visits each value of the wanted fields, and skips the others. */
  void message(List<Field> wanted, Visitor visitor) throws IOException;

  /** Bytes that are not UTF-8 give text that is not a valid name. */
  String text() throws IOException;

  long number() throws IOException;

  byte[] id() throws IOException;
}
