package dev.magpie.cli.terminal;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Columns of text for a terminal. */
public final class TextTable {
  private static final Pattern UNESCAPED_CONTROL = Pattern.compile("[\\x7f-\\x9f\\p{Cf}]");

  private final List<String[]> rows = new ArrayList<>();
  private final Map<Integer, Terminal.Style> styles = new HashMap<>();
  private final boolean[] rightAligned;

  /** A heading that begins with {@code >} is that of a right-aligned column. */
  public TextTable(String... headings) {
    rightAligned = new boolean[headings.length];
    for (int column = 0; column < headings.length; column++) {
      rightAligned[column] = headings[column].startsWith(">");
    }
    rows.add(Arrays.stream(headings).map(h -> h.replaceFirst("^>", "")).toArray(String[]::new));
    stress(Terminal.Style.BOLD);
  }

  /** Names come from outside, and must not be able to steer the terminal. */
  public static String printable(String text) {
    return text.replaceAll("[\\p{Cc}\\p{Cf}]", "?");
  }

  /** The same JSON, with the control characters that its strings may hold written as escapes. */
  public static String printableJson(String json) {
    return UNESCAPED_CONTROL
        .matcher(json)
        .replaceAll(
            control ->
                control
                    .group()
                    .chars()
                    .mapToObj("\\\\u%04x"::formatted)
                    .collect(Collectors.joining()));
  }

  public static String number(long value) {
    return String.format(Locale.ROOT, "%,d", value);
  }

  public void add(Object... cells) {
    rows.add(Arrays.stream(cells).map(cell -> printable(cell.toString())).toArray(String[]::new));
  }

  /** Colours the row that was added last. */
  public void stress(Terminal.Style style) {
    styles.put(rows.size() - 1, style);
  }

  @Override
  public String toString() {
    int[] widths = new int[rightAligned.length];
    for (String[] row : rows) {
      Arrays.setAll(widths, column -> Math.max(widths[column], row[column].length()));
    }
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < rows.size(); index++) {
      String[] row = rows.get(index);
      StringBuilder line = new StringBuilder();
      for (int column = 0; column < row.length; column++) {
        String padding = " ".repeat(widths[column] - row[column].length());
        line.append(rightAligned[column] ? padding + row[column] : row[column] + padding);
        line.append("  ");
      }
      String plain = line.toString().stripTrailing();
      Terminal.Style style = styles.get(index);
      text.append(style == null ? plain : Terminal.OUT.paint(style, plain)).append('\n');
    }
    return text.toString();
  }
}
