package dev.magpie.lab.csv;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Labels;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** Tells, once each, of what a file says clearly but may not mean. */
final class Cautions {
  private static final Set<String> BLANKS = Set.of("NA", "NaN", "NULL", "\\N");
  private static final Pattern WHOLE_FLOAT = Pattern.compile("-?\\d+\\.0");

  private final Consumer<String> warnings;
  private boolean hadRow;
  private boolean toldOfTime;
  private boolean toldOfColumn;
  private boolean toldOfLabel;
  private Labels lastLabels = Labels.NONE;
  private int lastByte;
  private long ignored;

  Cautions(Consumer<String> warnings) {
    this.warnings = warnings;
  }

  /** The file, which must be read through this for {@link #checkEnd}. */
  InputStream watch(InputStream file) {
    return new FilterInputStream(file) {
      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        int read = super.read(bytes, offset, length);
        lastByte = read > 0 ? bytes[offset + read - 1] : lastByte;
        return read;
      }
    };
  }

  /** From 2001 to 2286, a time has 13 digits. A file may also count from 0. */
  private static boolean mayBeAnotherUnit(long time) {
    return time >= 1_000_000_000L && (time < 1_000_000_000_000L || time >= 10_000_000_000_000L);
  }

  /** A day of this century, as a spreadsheet numbers it or as 20270108. */
  private static boolean mayBeADay(long time) {
    return (time >= 36_526 && time <= 73_050) || time / 1_000_000 == 20;
  }

  void checkTime(long timeMs, long line) {
    // A file that counts from 0 passes through the numbers of days later.
    boolean odd = mayBeAnotherUnit(timeMs) || (!hadRow && mayBeADay(timeMs));
    hadRow = true;
    if (toldOfTime || !odd) {
      return;
    }
    toldOfTime = true;
    String guess = "";
    if (timeMs >= 1_000_000_000L && timeMs < 10_000_000_000L) {
      guess = " looks like seconds. It";
    } else if (timeMs >= 1_000_000_000_000_000L) {
      guess = " looks like microseconds. It";
    }
    warn(
        line,
        "time_ms %d%s is read as milliseconds, which gives %s"
            .formatted(timeMs, guess, Instant.ofEpochMilli(timeMs)));
  }

  void checkHeader(FieldPositions columns, long line) {
    List<String> unknown = columns.possibleFailures().stream().map(FieldParsers::shown).toList();
    if (!unknown.isEmpty() && !toldOfColumn) {
      toldOfColumn = true;
      warn(
          line,
          (unknown.size() == 1 ? "the column %s is" : "the columns %s are")
                  .formatted(String.join(", ", unknown))
              + " ignored. Only one named failed marks requests that failed, so all count as successes");
    }
  }

  /** Fields have no types, so a version 2.0 or the code of Namibia looks just the same. */
  void checkLabels(Event event, long line) {
    if (toldOfLabel || event.labels().equals(lastLabels)) {
      return;
    }
    lastLabels = event.labels();
    for (String value : lastLabels.asMap().values()) {
      boolean isBlank = BLANKS.contains(value);
      if (isBlank || (value.endsWith(".0") && WHOLE_FLOAT.matcher(value).matches())) {
        toldOfLabel = true;
        String remedy =
            isBlank
                ? "If it stands for no value, leave the field empty"
                : "If a program has made it of a whole number, write that column without fractions";
        warn(line, "the label's value %s is kept as that text. %s".formatted(value, remedy));
        return;
      }
    }
  }

  /** The first is told in full, and how many there were at the end. */
  void noteIgnored(String fault, long line) {
    if (ignored++ == 0) {
      warn(line, fault + ". The event is kept without it");
    }
  }

  /** A file that was cut within its last number reads as a whole one. */
  void checkEnd(long lastLine) {
    if (ignored > 1) {
      warnings.accept(ignored + " labels and amounts are left out in all");
    }
    ignored = 0;
    if (lastByte >= '0' && lastByte <= '9' && lastLine > 1) {
      warn(
          lastLine,
          "the file ends without a line end. If it was cut, its last number may lack digits");
    }
    lastByte = 0;
  }

  private void warn(long line, String text) {
    warnings.accept("line " + line + ": " + text);
  }
}
