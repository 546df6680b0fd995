package dev.magpie.lab.csv;

import static dev.magpie.lab.csv.EventCsv.COLUMNS;

import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Names;
import dev.magpie.protocol.Refusal;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Where a file's rows have the fields of an event. */
final class FieldPositions {
  /**
   * Without a header, a row may also end in {@code failed}, or in the columns that a replay adds.
   */
  static final FieldPositions WITHOUT_HEADER = new FieldPositions(COLUMNS);

  static final String DOUBLE_QUOTES =
      "Write a quote within a field as \"\", not as \\\". In Spark, set the option escape to \"";

  private static final Pattern WHOLE = Pattern.compile("-?\\d+");
  private static final Pattern THOUSANDS = Pattern.compile("[1-9]\\d{0,2}(,\\d{3})+");

  final LabelFields labels;
  private final List<String> header;
  private final int[] positions;
  // Or -1.
  private final int failedPosition;

  private FieldPositions(List<String> header) {
    List<String> keys = header.stream().map(FieldPositions::keyOf).toList();
    this.header = header;
    labels = new LabelFields(header);
    positions = COLUMNS.stream().map(FieldPositions::keyOf).mapToInt(keys::indexOf).toArray();
    failedPosition = keys.indexOf(EventCsv.FAILED);
  }

  /** For a header that lacks none. */
  static FieldPositions of(List<String> header) {
    List<String> keys = header.stream().map(FieldPositions::keyOf).toList();
    for (String column : EventCsv.COLUMNS_WITH_FAILED) {
      if (Collections.frequency(keys, keyOf(column)) > 1) {
        throw new IllegalArgumentException("the header has the column " + column + " twice");
      }
    }
    return new FieldPositions(header);
  }

  /** The columns that these fields, taken as a header, do not name. */
  static List<String> lackingIn(List<String> fields) {
    List<String> keys = fields.stream().map(FieldPositions::keyOf).toList();
    return COLUMNS.stream().filter(name -> !keys.contains(keyOf(name))).toList();
  }

  /** Makes {@code Latency (µs)} the same as {@code latency_us}. */
  private static String keyOf(String name) {
    return name.toLowerCase(Locale.ROOT)
        .replaceAll("[\u00B5\u03BC]", "u")
        .replaceAll("[^\\p{L}\\p{N}\\x00]", "");
  }

  Row read(List<String> fields) {
    if (!fits(fields)) {
      throw new IllegalArgumentException(
          "expected %d fields, found %d. %s"
              .formatted(header.size(), fields.size(), remedyForWidth(fields)));
    }
    long timeMs = FieldParsers.timeMs(fields.get(positions[0]));
    String source = Names.check("source", name(fields, 1));
    long latencyUs = FieldParsers.number("latency_us", latency(fields));
    return new Row(
        source, new Event(timeMs, name(fields, 2), name(fields, 3), latencyUs, failed(fields)));
  }

  private String remedyForWidth(List<String> fields) {
    if (fields.size() <= header.size()) {
      return "The row begins with " + FieldParsers.shown(fields.get(0));
    }
    // An escaped quote before a separator has ended the field.
    return fields.stream().anyMatch(field -> field.endsWith("\\"))
        ? DOUBLE_QUOTES
        : "A name that holds the separator must be in double quotes, and joined files need a line end between them";
  }

  /** Without a header, the thousands of 1,234,567 could pass for the columns that a replay adds. */
  private String latency(List<String> fields) {
    int end = fields.size() - (endsInFailed(fields) ? 1 : 0);
    if (this == WITHOUT_HEADER && end > COLUMNS.size()) {
      String joined = String.join(",", fields.subList(positions[4], end));
      if (THOUSANDS.matcher(joined).matches()) {
        return joined;
      }
    }
    return fields.get(positions[4]);
  }

  /** If none is read as {@code failed}, the unknown columns. Any of them may tell of failures. */
  List<String> possibleFailures() {
    List<String> known = EventCsv.REPLAY_COLUMNS.stream().map(FieldPositions::keyOf).toList();
    return IntStream.range(0, header.size())
        .filter(position -> !labels.reads(position))
        .mapToObj(header::get)
        .filter(name -> failedPosition < 0 && !name.isBlank() && !known.contains(keyOf(name)))
        .toList();
  }

  /** Whether every field of the event comes after this position. */
  boolean precedesEvent(int position) {
    return IntStream.rangeClosed(0, position).allMatch(this::isIgnored);
  }

  private boolean failed(List<String> fields) {
    int position = endsInFailed(fields) ? fields.size() - 1 : failedPosition;
    return position >= 0
        && position < fields.size()
        && FieldParsers.flag(EventCsv.FAILED, fields.get(position));
  }

  boolean isEvent(List<String> fields) {
    if (fields.isEmpty()) {
      return false;
    }
    try {
      read(fields);
      return true;
    } catch (Refusal | IllegalArgumentException notOne) {
      return false;
    }
  }

  /** For each field, its index in {@link EventCsv#COLUMNS_WITH_FAILED}, or -1. */
  int[] byPosition() {
    List<String> known = EventCsv.COLUMNS_WITH_FAILED.stream().map(FieldPositions::keyOf).toList();
    return header.stream().map(FieldPositions::keyOf).mapToInt(known::indexOf).toArray();
  }

  /** Whether the field at this position is no part of the event, or only a label or an amount. */
  boolean isIgnored(int position) {
    return position != failedPosition
        && IntStream.of(positions).noneMatch(used -> used == position);
  }

  /**
   * A spreadsheet may add empty fields at the end. After a column that may itself be empty, they
   * could as well come from a separator within a name.
   */
  private boolean fits(List<String> fields) {
    if (fields.size() == header.size()) {
      return true;
    }
    int width = filledWidth(fields);
    return (width == filledWidth(header) && !isIgnored(width - 1))
        || (this == WITHOUT_HEADER && hasKnownEnding(fields));
  }

  /** After the latency, a replay has the shard and the window. */
  private boolean hasKnownEnding(List<String> fields) {
    int end = fields.size() - (endsInFailed(fields) ? 1 : 0);
    return end == COLUMNS.size()
        || (end == COLUMNS.size() + 2
            && fields.subList(COLUMNS.size(), end).stream().allMatch(WHOLE.asMatchPredicate()))
        || (end > COLUMNS.size() && !latency(fields).equals(fields.get(positions[4])));
  }

  /** Without a header only the two words will do: a 1 or 0 could be the rest of a number. */
  private boolean endsInFailed(List<String> fields) {
    int size = fields.size();
    return this == WITHOUT_HEADER
        && size > COLUMNS.size()
        && List.of("true", "false").contains(fields.get(size - 1).strip().toLowerCase(Locale.ROOT));
  }

  static int filledWidth(List<String> fields) {
    int width = fields.size();
    while (width > 0 && fields.get(width - 1).isBlank()) {
      width--;
    }
    return width;
  }

  /** A file for spreadsheets has its mark before the column's heading too. */
  private String name(List<String> fields, int column) {
    String name = FieldParsers.decoded(COLUMNS.get(column), fields.get(positions[column]));
    if (name.isEmpty()) {
      throw new IllegalArgumentException(COLUMNS.get(column) + " is empty");
    }
    return header.get(positions[column]).startsWith(EventCsv.TEXT_MARK)
            && name.startsWith(EventCsv.TEXT_MARK)
        ? name.substring(1)
        : name;
  }
}
