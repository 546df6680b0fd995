package dev.magpie.lab.csv;

import dev.magpie.protocol.TextFiles;
import dev.magpie.protocol.Timestamps;
import java.math.BigDecimal;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads single fields. A value that could mean two things is refused, with the remedy. */
final class FieldParsers {
  /**
   * Stands for bytes that are not UTF-8. The decoder runs ahead of the parser, so an error of its
   * own would blame the wrong line. No decoded text holds this lone surrogate.
   */
  static final String UNDECODED = "\uDC00";

  // After up to three digits, three zeros may as well be thousands.
  private static final Pattern ZERO_FRACTION =
      Pattern.compile("(?!-?\\d{1,3}[.,]000$)(-?\\d+)[.,]0+");
  // As R writes a round number, if that is shorter. A spreadsheet that rounds writes a capital E.
  private static final Pattern ROUND_NUMBER = Pattern.compile("\\de\\+?0?\\d");
  private static final Pattern EXPONENT = Pattern.compile("-?[\\d.,]+[eE][+-]?\\d+");
  private static final Pattern GROUPED = Pattern.compile("-?\\d+([.,'_\\h]\\d+)+");
  private static final int SHOWN_CHARS = 40;

  private FieldParsers() {}

  /** As 202701081030 is, with or without seconds and their thousandths. */
  static boolean looksLikeDate(long digits) {
    return digits / 10_000_000_000L == 20
        || digits / 1_000_000_000_000L == 20
        || digits / 1_000_000_000_000_000L == 20;
  }

  static long timeMs(String field) {
    // Each of several joined files may begin with a byte order mark.
    String text = field.startsWith("\uFEFF") ? field.substring(1) : field;
    if (!Timestamps.beginsWithDate(text)) {
      long timeMs = number("time_ms", text);
      if (looksLikeDate(timeMs)) {
        throw new IllegalArgumentException(
            "time_ms %s looks like a date without a time zone. Write milliseconds since 1970, or a time like %s"
                .formatted(shown(text), Timestamps.EXAMPLE));
      }
      return timeMs;
    }
    try {
      return Timestamps.parseMs(text);
    } catch (IllegalArgumentException bad) {
      throw new IllegalArgumentException("time_ms " + shown(text) + " " + bad.getMessage(), bad);
    }
  }

  /** A spreadsheet writes TRUE, a database 1 or t, and pandas 1.0. An empty field is false. */
  static boolean flag(String column, String field) {
    return switch (field.strip().toLowerCase(Locale.ROOT)) {
      case "true", "t", "1", "1.0" -> true;
      case "false", "f", "0", "0.0", "" -> false;
      default ->
          throw new IllegalArgumentException(
              column + " must be true or false, not " + shown(decoded(column, field)));
    };
  }

  static long number(String column, String field) {
    String text = field.strip();
    try {
      return Long.parseLong(text);
    } catch (NumberFormatException bad) {
      Matcher whole = ZERO_FRACTION.matcher(decoded(column, text));
      if (whole.matches()) {
        return number(column, whole.group(1));
      }
      if (hasEveryDigit(text) || ROUND_NUMBER.matcher(text).matches()) {
        return number(column, new BigDecimal(text).toPlainString().replaceFirst("\\.0+$", ""));
      }
      throw new IllegalArgumentException(
          column
              + " must be a whole number within range, not "
              + shown(text)
              + remedy(column, text),
          bad);
    }
  }

  /** As 8.265E+03 has, while 1.799E+12 stands for any time within days. */
  private static boolean hasEveryDigit(String text) {
    return text.matches("-?\\d+\\.\\d+[eE]\\+?\\d\\d?") && new BigDecimal(text).scale() >= 0;
  }

  private static String remedy(String column, String text) {
    if (EXPONENT.matcher(text).matches()) {
      return ". Such a number may have been rounded, so write all its digits. In a spreadsheet, format the column as a number without decimals";
    } else if (GROUPED.matcher(text).matches()) {
      return ". Write it in %s, without decimals or thousands separators"
          .formatted(column.endsWith("ms") ? "milliseconds" : "microseconds");
    }
    return column.equals("time_ms") ? ". A time like " + Timestamps.EXAMPLE + " will do too" : "";
  }

  static String decoded(String what, String text) {
    if (text.contains(UNDECODED) && text.codePoints().anyMatch(c -> c == UNDECODED.charAt(0))) {
      throw new IllegalArgumentException(what + " " + TextFiles.NOT_UTF8);
    }
    return text;
  }

  static String shown(String text) {
    return "'"
        + (text.length() > SHOWN_CHARS ? text.substring(0, SHOWN_CHARS) + "..." : text)
        + "'";
  }
}
