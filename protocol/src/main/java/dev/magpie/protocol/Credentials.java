package dev.magpie.protocol;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a caller needs for a secured cluster. It is used for {@code https} URLs only, so a token is
 * never sent in the clear.
 *
 * @param ca a PEM file of the authorities to trust, read at each connection; without it, those of
 *     the JDK
 * @param tokenFile read at each use, so that the token can be replaced without a restart
 */
public record Credentials(@Nullable Path ca, @Nullable String token, @Nullable Path tokenFile) {
  /** As {@code magpie token} makes them. The name of a metric has no capital. */
  private static final Pattern TOKEN =
      Pattern.compile("magpie_(?=[\\w-]{0,42}[A-Z])[\\w-]{43}(?![\\w-])");

  public static final Credentials NONE = new Credentials(null, null, null);

  private static final Map<Path, String> LAST_READ = new ConcurrentHashMap<>();

  /** An error about a file would name it, so no token may pass for a file's name. */
  public Credentials {
    if (TOKEN.matcher(ca + " " + tokenFile).find()) {
      throw new IllegalArgumentException("a token was given in place of a file's name");
    }
  }

  /** For a message that may repeat what a user typed. */
  public static String withoutTokens(String text) {
    return TOKEN.matcher(text).replaceAll("magpie_(hidden)");
  }

  /** From MAGPIE_CA, and MAGPIE_TOKEN or else MAGPIE_TOKEN_FILE. */
  public static Credentials fromEnvironment() {
    return new Credentials(path("MAGPIE_CA"), variable("MAGPIE_TOKEN"), path("MAGPIE_TOKEN_FILE"));
  }

  public Credentials withCa(Path file) {
    return new Credentials(file, token, tokenFile);
  }

  public Credentials withToken(String secret) {
    return new Credentials(ca, secret, null);
  }

  public Credentials withTokenFile(Path file) {
    return new Credentials(ca, null, file);
  }

  /**
   * The token as it is now, if there is one. A file that is being rewritten, or has been deleted,
   * counts as it was last read.
   */
  public @Nullable String currentToken() throws IOException {
    if (token != null) {
      return checked(token, "what was given");
    }
    if (tokenFile == null) {
      return null;
    }
    try {
      String read = checked(TextFiles.read(tokenFile), tokenFile.toString());
      LAST_READ.put(tokenFile, read);
      return read;
    } catch (IOException | IllegalArgumentException unreadable) {
      String last = LAST_READ.get(tokenFile);
      if (last == null) {
        throw unreadable;
      }
      return last;
    }
  }

  private static String checked(String text, String origin) throws IOException {
    if (!text.strip().matches("[!-~]{1," + Frames.MAX_TOKEN_BYTES + "}")) {
      throw new IOException(origin + " is not a token");
    }
    return text.strip();
  }

  @Override
  public String toString() {
    return "Credentials[ca=" + ca + ", token=" + (token == null ? tokenFile : "(hidden)") + "]";
  }

  private static @Nullable Path path(String name) {
    String value = variable(name);
    return value == null ? null : Path.of(value);
  }

  private static @Nullable String variable(String name) {
    String value = System.getenv(name);
    return value == null || value.isEmpty() ? null : value;
  }
}
