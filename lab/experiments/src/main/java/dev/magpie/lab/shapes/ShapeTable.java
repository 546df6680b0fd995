package dev.magpie.lab.shapes;

import dev.magpie.lab.shapes.Measurement.Family;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Measurements as text, a table for each family. */
public final class ShapeTable {
  private record Column(String title, boolean text, Function<Measurement, String> cell) {}

  private ShapeTable() {}

  public static String render(List<Measurement> all) {
    StringBuilder out = new StringBuilder();
    for (Family family : Family.values()) {
      List<Measurement> rows = all.stream().filter(row -> row.family() == family).toList();
      if (!rows.isEmpty()) {
        out.append('\n').append(heading(family)).append('\n');
        render(columns(family), rows, out);
      }
    }
    return out.toString();
  }

  static String heading(Family family) {
    return family == Family.COUNTS
        ? "Counts: the widest interval and the largest error among the true top 100, in events"
        : "Latency: the widest interval and the largest error of any region's p50, p99 or p99.9,"
            + " in % of the value";
  }

  private static List<Column> columns(Family family) {
    String error = family == Family.COUNTS ? "%,.0f" : "%,.3f";
    List<Column> columns = new ArrayList<>();
    columns.add(number("spread", "%d", Measurement::spread));
    columns.add(new Column("summary", true, Measurement::summary));
    columns.add(new Column("tree", true, Measurement::tree));
    columns.add(number("depth", "%d", Measurement::depth));
    columns.add(number("stated", error, row -> row.accuracy().stated()));
    columns.add(number("actual", error, row -> row.accuracy().actual()));
    if (family == Family.COUNTS) {
      columns.add(number("certain", "%d", row -> row.accuracy().certain()));
    }
    columns.add(number("root items", "%,d", Measurement::rootItems));
    columns.add(number("root KB", "%,.1f", row -> row.rootBytes() / 1e3));
    columns.add(number("shard KB", "%,.1f", row -> row.shardBytes() / 1e3));
    columns.add(number("peak KB", "%,.0f", row -> row.peakBytes() / 1e3));
    columns.add(number("fold ms", "%,.1f", Measurement::foldMs));
    columns.add(new Column("holds", true, row -> row.accuracy().holds() ? "yes" : "NO"));
    return columns;
  }

  private static Column number(String title, String format, Function<Measurement, Number> value) {
    return new Column(title, false, row -> String.format(Locale.ROOT, format, value.apply(row)));
  }

  private static void render(List<Column> columns, List<Measurement> rows, StringBuilder out) {
    List<StringBuilder> lines = new ArrayList<>();
    for (int line = 0; line <= rows.size(); line++) {
      lines.add(new StringBuilder());
    }
    for (Column column : columns) {
      List<String> cells = new ArrayList<>(List.of(column.title));
      rows.forEach(row -> cells.add(column.cell.apply(row)));
      int width = cells.stream().mapToInt(String::length).max().orElseThrow();
      for (int line = 0; line < lines.size(); line++) {
        String cell = cells.get(line);
        String padding = " ".repeat(width - cell.length());
        lines.get(line).append(column.text ? cell + padding : padding + cell).append("  ");
      }
    }
    lines.forEach(line -> out.append(line.toString().stripTrailing()).append('\n'));
  }
}
