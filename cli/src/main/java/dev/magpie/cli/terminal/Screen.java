package dev.magpie.cli.terminal;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.File;
import java.io.IOException;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The size of a terminal. */
public record Screen(int columns, int lines) {
  public static final Screen USUAL = new Screen(80, 24);

  private static final Pattern SIZE = Pattern.compile("([1-9]\\d{0,4}) ([1-9]\\d{0,4})\\s*");
  private static final Pattern COLOUR = Pattern.compile("\033\\[\\d+m");

  /** That of this process, if it can be told. Java has no call for it. */
  public static Screen current() throws InterruptedException {
    try {
      Process stty = new ProcessBuilder("stty", "size").redirectInput(new File("/dev/tty")).start();
      Matcher size = SIZE.matcher(new String(stty.getInputStream().readAllBytes(), US_ASCII));
      return stty.waitFor() == 0 && size.matches()
          ? new Screen(Integer.parseInt(size.group(2)), Integer.parseInt(size.group(1)))
          : USUAL;
    } catch (IOException noTerminal) {
      return USUAL;
    }
  }

  /** Whether the text and the cursor below it fit, once long lines have wrapped. */
  public boolean holds(String text) {
    String plain = COLOUR.matcher(text).replaceAll("");
    return plain.lines().mapToInt(line -> 1 + (line.length() - 1) / columns).sum() < lines;
  }
}
