package dev.magpie.lab.torture.history;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Faults that were injected from outside. Each line is {@code START [END] what}, in Unix time. */
public final class FaultList {
  private static final Pattern LINE =
      Pattern.compile("(\\d{9,}(?:\\.\\d+)?)[,\\s]+(?:(\\d{9,}(?:\\.\\d+)?)[,\\s]+)?(.+)");
  // Later than the year 5000 in seconds, and earlier than 1974 in milliseconds.
  private static final double SECONDS_BELOW = 1e11;

  private FaultList() {}

  public static List<Fact.Fault> parse(List<String> lines) {
    List<Fact.Fault> faults = new ArrayList<>();
    for (String line : lines) {
      Matcher form = LINE.matcher(line.strip());
      if (form.matches()) {
        long startMs = msOf(form.group(1));
        long endMs = form.group(2) == null ? startMs : msOf(form.group(2));
        faults.add(new Fact.Fault(startMs, endMs, form.group(3), Fact.Demand.NOTHING));
      } else if (!line.isBlank() && !line.startsWith("#")) {
        throw new IllegalArgumentException("'" + line + "' is not like '1799000000 kill n2'");
      }
    }
    return faults;
  }

  private static long msOf(String time) {
    double value = Double.parseDouble(time);
    return Math.round(value < SECONDS_BELOW ? value * 1000 : value);
  }
}
