package dev.magpie.server.config;

import java.nio.file.Path;
import java.util.regex.Pattern;

/** Reads the name of a file or folder as a user gave it. */
public final class LocalPaths {
  private static final Pattern URL = Pattern.compile("[A-Za-z][A-Za-z0-9+.:-]*://");

  private LocalPaths() {}

  /**
   * Returns the path as it is written.
   *
   * @throws IllegalArgumentException for a URL such as {@code s3://bucket/x}, which the file system
   *     would take for a folder named {@code s3:}
   */
  public static Path parse(String text) {
    if (URL.matcher(text).lookingAt()) {
      throw new IllegalArgumentException(
          "'" + text + "' is a URL, but this must be a path on this machine");
    }
    return Path.of(text);
  }
}
