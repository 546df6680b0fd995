package dev.magpie.lab.load;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One machine's share of a load: every {@code count}-th source. Parts are numbered from 1; part 0
 * has no sources, for a machine that only checks.
 */
public record Part(int number, int count) {
  public static final Part WHOLE = new Part(1, 1);

  private static final Pattern FORM = Pattern.compile("(\\d{1,6})/(\\d{1,6})");

  public Part {
    if (number < 0 || count < 1 || number > count) {
      throw new IllegalArgumentException("there is no part " + number + " of " + count);
    }
  }

  public static Part parse(String text) {
    Part part = parseWithZero(text);
    if (part.number == 0) {
      throw new IllegalArgumentException("there is no part 0 of " + part.count);
    }
    return part;
  }

  public static Part parseWithZero(String text) {
    Matcher form = FORM.matcher(text);
    if (!form.matches()) {
      throw new IllegalArgumentException("'" + text + "' is not a part like 1/3");
    }
    return new Part(Integer.parseInt(form.group(1)), Integer.parseInt(form.group(2)));
  }

  boolean has(int source) {
    return source % count == number - 1;
  }
}
