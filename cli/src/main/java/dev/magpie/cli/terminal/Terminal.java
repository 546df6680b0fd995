package dev.magpie.cli.terminal;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** A standard stream, and whether a person is watching it. */
public enum Terminal {
  OUT(1),
  ERR(2);

  /** The codes are ECMA-48's. */
  public enum Style {
    BOLD(1),
    BAD(31),
    GOOD(32),
    DOUBTFUL(33);

    private final int code;

    Style(int code) {
      this.code = code;
    }
  }

  private final boolean watched;

  Terminal(int descriptor) {
    watched = isTerminal(descriptor);
  }

  // Java can tell only whether input and output both are terminals, so Linux is asked first.
  @SuppressWarnings("SystemConsoleNull")
  private static boolean isTerminal(int descriptor) {
    try {
      Path device = Files.readSymbolicLink(Path.of("/proc/self/fd/" + descriptor));
      return device.toString().matches("/dev/(pts/.*|tty.*|console)");
    } catch (IOException notLinux) {
      return System.console() != null;
    }
  }

  public boolean isWatched() {
    return watched;
  }

  /** Whether what was written can be erased again. */
  public boolean canRedraw() {
    return watched && !"dumb".equals(System.getenv("TERM"));
  }

  public boolean hasColour() {
    return canRedraw() && Objects.toString(System.getenv("NO_COLOR"), "").isEmpty();
  }

  /** Colour only stresses what the words say already. */
  public String paint(Style style, String text) {
    return hasColour() ? "\033[" + style.code + "m" + text + "\033[0m" : text;
  }

  public String verdict(boolean good, String ifGood, String ifBad) {
    return good ? paint(Style.GOOD, ifGood) : paint(Style.BAD, ifBad);
  }
}
