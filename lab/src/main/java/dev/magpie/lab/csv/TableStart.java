package dev.magpie.lab.csv;

import dev.magpie.protocol.Timestamps;
import java.util.Comparator;
import java.util.List;

/**
 * Where a file's table begins, and how it is written.
 *
 * @param linesBefore the titles and empty lines above it
 */
record TableStart(Dialect dialect, int linesBefore) {
  private static final int MAX_TITLE_LINES = 100;

  /**
   * Only a header shows that the lines above it are titles. Without one, or if an event comes
   * first, the table begins at the top, so that no damaged row is passed over as a title.
   */
  static TableStart in(String head) {
    List<String> lines = List.of(head.split("(?<=\n)|(?<=\r)(?!\n)", MAX_TITLE_LINES + 1));
    String incomplete = null;
    int firstRow = -1;
    for (int i = 0; i < Math.min(lines.size(), MAX_TITLE_LINES); i++) {
      String rest = String.join("", lines.subList(i, lines.size()));
      for (Dialect dialect : Dialect.ALL) {
        List<String> fields = dialect.firstFieldsOf(lines.get(i).isBlank() ? "" : rest);
        List<String> lacking = FieldPositions.lackingIn(fields);
        if (firstRow < 0 && looksLikeData(fields)) {
          firstRow = i;
        }
        if (lacking.isEmpty() && firstRow >= 0 && firstRow < i) {
          throw new IllegalArgumentException(
              incomplete != null
                  ? incomplete
                  : "line %d: this is no event, but has a number or a time as a damaged one would. If it is a title of the header in line %d, delete it"
                      .formatted(firstRow + 1, i + 1));
        } else if (lacking.isEmpty()) {
          return new TableStart(dialect.quotingAs(fields), i);
        } else if (FieldPositions.WITHOUT_HEADER.isEvent(fields) && incomplete == null) {
          return new TableStart(dialect, 0);
        } else if (lacking.size() < EventCsv.COLUMNS.size() - 1 && incomplete == null) {
          incomplete =
              "line %d: the header lacks %s. It must name %s, in any order"
                  .formatted(
                      i + 1, String.join(" and ", lacking), String.join(", ", EventCsv.COLUMNS));
        }
      }
    }
    if (incomplete != null) {
      throw new IllegalArgumentException(incomplete);
    }
    // No row can be read. The likeliest dialect tells best what is wrong with the first.
    FieldParsers.decoded("the file", head.contains("\0") ? FieldParsers.UNDECODED : head);
    Comparator<Dialect> byFields = Comparator.comparing(each -> each.firstFieldsOf(head).size());
    return new TableStart(Dialect.ALL.stream().max(byFields).orElseThrow(), 0);
  }

  /** As a row does that was cut at either end, or belongs to a joined file with other columns. */
  private static boolean looksLikeData(List<String> fields) {
    return fields.stream().anyMatch(field -> field.matches("-?\\d[\\d.]*([eE]\\+?\\d+)?"))
        || (FieldPositions.filledWidth(fields) > 1 && Timestamps.beginsWithDate(fields.get(0)));
  }
}
