package dev.magpie.summary.counter;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.magpie.summary.wire.WireWriter;
import java.util.List;

/** Short ways to build what the tests need. A key is written as a string, one char to a byte. */
final class Fixtures {
  private Fixtures() {}

  static byte[] bytes(String key) {
    return key.getBytes(ISO_8859_1);
  }

  static String text(byte[] key) {
    return new String(key, ISO_8859_1);
  }

  /** Adds the key from the middle of a buffer, whose other bytes change and must not matter. */
  static void add(CounterTable table, String key) {
    String padding = Long.toString(table.total() % 13);
    table.add(bytes(padding + key + padding), padding.length(), key.length());
  }

  /** An exact table's summary of a stream in which each letter is one event. */
  static CounterSummary leaf(String letters, int column, int columns, int keep) {
    CounterTable table = new CounterTable(64);
    letters.chars().forEach(letter -> add(table, Character.toString(letter)));
    return table.summarize(column, columns, keep);
  }

  /** A Misra-Gries summary of a stream in which each letter is one event. */
  static MisraGriesSummary classic(String letters, int capacity) {
    MisraGriesTable table = new MisraGriesTable(capacity);
    for (int i = 0; i < letters.length(); i++) {
      table.add(bytes(letters), i, 1);
    }
    return table.summarize();
  }

  static List<String> lines(TopKeys top) {
    return top.entries().stream().map(KeyCount::toString).toList();
  }

  /** Writes numbers as varints and strings as bare bytes. */
  static byte[] wire(Object... fields) {
    WireWriter out = new WireWriter();
    for (Object field : fields) {
      if (field instanceof String text) {
        out.writeBytes(bytes(text), 0, text.length());
      } else {
        out.writeVarint(((Number) field).longValue());
      }
    }
    return out.toByteArray();
  }
}
