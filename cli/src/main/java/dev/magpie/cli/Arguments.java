package dev.magpie.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * Mends what the JVM has made of the command's arguments. It decodes them by the locale, which is
 * ASCII under cron and in most containers, and puts U+FFFD for each byte that it cannot read. That
 * would be a valid name, but another one.
 */
final class Arguments {
  private static final char UNREADABLE = 0xFFFD;

  private Arguments() {}

  /**
   * Reads each garbled argument again, as UTF-8.
   *
   * @throws IllegalArgumentException if it is not that either
   */
  static String[] asTyped(String[] decoded) {
    String[] typed = decoded.clone();
    for (int i = 0; i < typed.length; i++) {
      if (decoded[i].indexOf(UNREADABLE) >= 0) {
        try {
          typed[i] = readAgain(decoded[i], decoded.length - i);
        } catch (IOException e) {
          throw new IllegalArgumentException(
              "cannot read '" + decoded[i] + "'; write it in UTF-8, and set LC_ALL=C.UTF-8", e);
        }
      }
    }
    return typed;
  }

  /** The JVM's own options come first, so the arguments are counted from the end. */
  private static String readAgain(String garbled, int fromEnd) throws IOException {
    String all = Files.readString(Path.of("/proc/self/cmdline"), ISO_8859_1);
    // Each argument ends with a zero, so the last piece is empty.
    List<String> pieces = List.of(all.split("\0", -1));
    int index = pieces.size() - 1 - fromEnd;
    if (index < 0 || !asciiOf(pieces.get(index)).equals(asciiOf(garbled))) {
      throw new IOException("the process has other arguments");
    }
    ByteBuffer bytes = ByteBuffer.wrap(pieces.get(index).getBytes(ISO_8859_1));
    return UTF_8.newDecoder().decode(bytes).toString();
  }

  private static String asciiOf(String text) {
    return text.replaceAll("\\P{ASCII}", "");
  }
}
