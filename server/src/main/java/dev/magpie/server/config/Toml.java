package dev.magpie.server.config;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import dev.magpie.protocol.TextFiles;
import java.util.regex.Pattern;

/** Parses TOML that a person has edited. */
public final class Toml {
  private Toml() {}

  /** Throws {@link IllegalArgumentException} with the line and the likely cause. */
  public static JsonNode parse(String toml) {
    try {
      return new TomlMapper().readTree(toml);
    } catch (JsonProcessingException bad) {
      JsonLocation at = bad.getLocation();
      String line = at == null ? "" : " near line " + at.getLineNr();
      String text =
          at == null
              ? ""
              : toml.lines().skip(Math.max(0, at.getLineNr() - 1)).findFirst().orElse("");
      throw new IllegalArgumentException(
          "not TOML" + line + ": " + bad.getOriginalMessage() + adviceOn(toml, text), bad);
    }
  }

  /** The parser calls each of these slips an unknown token. */
  private static String adviceOn(String toml, String line) {
    if (toml.contains("\0")) {
      return ". The file " + TextFiles.NOT_UTF8;
    } else if (Pattern.compile("\r(?!\n)").matcher(toml).find()) {
      return ". Lines must end in LF or CR LF, not in CR alone";
    }
    String shown = line.isBlank() ? "" : "\n  " + line.strip();
    return line.replaceFirst("#.*", "")
        .codePoints()
        .filter(c -> c > 0x7F && !Character.isLetterOrDigit(c))
        .mapToObj(
            c ->
                shown
                    + "\nThat line has a "
                    + Character.getName(c)
                    + ", where TOML may need a plain quote, space or hyphen")
        .findFirst()
        .orElse(shown);
  }
}
