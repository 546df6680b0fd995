package dev.magpie.lab.csv;

import java.util.List;
import java.util.stream.Stream;

/** Two stray quotes on different lines are valid CSV, and make one field of all between them. */
final class StrayQuotes {
  private StrayQuotes() {}

  /** Whether this record would be several events without the quotes around one of its fields. */
  static boolean swallowRows(List<String> fields, FieldPositions columns, Dialect dialect) {
    for (int i = 0; i < fields.size(); i++) {
      String field = fields.get(i);
      if ((field.indexOf('\n') >= 0 || field.indexOf('\r') >= 0)
          && holdsRows(fields, i, columns, dialect)) {
        return true;
      }
    }
    return false;
  }

  private static boolean holdsRows(
      List<String> fields, int at, FieldPositions columns, Dialect dialect) {
    List<List<String>> lines =
        Stream.of(fields.get(at).split("[\r\n]+", -1)).map(dialect::firstFieldsOf).toList();
    List<String> first = joined(fields.subList(0, at), lines.get(0));
    List<String> last = joined(lines.get(lines.size() - 1), fields.subList(at + 1, fields.size()));
    if (columns.precedesEvent(at)) {
      // Its last line, with the fields after it, is the record's own event.
      return columns.isEvent(first) || lines.stream().skip(1).anyMatch(columns::isEvent);
    }
    // A name may hold any text, so it is suspect only if its own line is whole without the quote.
    return (columns.isIgnored(at) || columns.isEvent(first))
        && (columns.isEvent(last) || lines.stream().skip(1).anyMatch(columns::isEvent));
  }

  private static List<String> joined(List<String> left, List<String> right) {
    return Stream.concat(left.stream(), right.stream()).toList();
  }
}
