package dev.magpie.protocol;

import java.io.IOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Reads the files that people edit. They are UTF-8, with or without a byte order mark. */
public final class TextFiles {
  public static final String NOT_UTF8 =
      "is not UTF-8 text. If its encoding is UTF-16 or a Windows code page, save it again as UTF-8. If it is compressed, unpack it";

  private TextFiles() {}

  /** Throws {@link IllegalArgumentException} for any other encoding. */
  public static String read(Path file) throws IOException {
    try {
      return Files.readString(file).replaceFirst("^\uFEFF", "");
    } catch (CharacterCodingException bad) {
      throw new IllegalArgumentException(file + " " + NOT_UTF8, bad);
    }
  }
}
