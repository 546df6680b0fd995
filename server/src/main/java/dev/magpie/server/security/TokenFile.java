package dev.magpie.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * The list of tokens that nodes accept. It holds their hashes, so reading it gives no access. A
 * token is 256 random bits, which no salt or slow hash would make harder to guess.
 */
public final class TokenFile {
  public record Entry(String name, String sha256, Set<Scope> scopes) {
    public Entry {
      if (!name.matches("[A-Za-z0-9][A-Za-z0-9_-]{0,62}")) {
        throw new IllegalArgumentException(
            "'" + name + "' must be 1 to 63 letters, digits, '_' or '-'");
      }
      if (!sha256.matches("[0-9a-f]{64}") || scopes.isEmpty()) {
        throw new IllegalArgumentException(
            "token " + name + " needs scopes, and a sha256 of 64 lower-case hex digits");
      }
      scopes = Collections.unmodifiableSet(EnumSet.copyOf(scopes));
    }
  }

  private static final SecureRandom RANDOM = new SecureRandom();

  private TokenFile() {}

  public static List<Entry> read(Path file) throws IOException {
    return parse(file, Files.readString(file));
  }

  /** Returns the new token, of which the file keeps only the hash. */
  public static String add(Path file, String name, Set<Scope> scopes) throws IOException {
    List<Entry> entries = Files.exists(file) ? read(file) : new ArrayList<>();
    if (entries.stream().anyMatch(entry -> entry.name.equals(name))) {
      throw new IllegalArgumentException(file + " already has a token called " + name);
    }
    byte[] secret = new byte[32];
    RANDOM.nextBytes(secret);
    // The prefix lets secret scanners recognise one.
    String token = "magpie_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    entries.add(new Entry(name, hashOf(token), scopes));
    write(file, entries);
    return token;
  }

  public static void revoke(Path file, String name) throws IOException {
    List<Entry> entries = read(file);
    if (!entries.removeIf(entry -> entry.name.equals(name))) {
      throw new IllegalArgumentException(file + " has no token called " + name);
    }
    write(file, entries);
  }

  static String hashOf(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }

  static List<Entry> parse(Path file, String toml) {
    try {
      List<Entry> entries = new ArrayList<>();
      for (var token : new TomlMapper().readTree(toml).properties()) {
        Set<Scope> scopes = EnumSet.noneOf(Scope.class);
        token.getValue().path("scopes").forEach(scope -> scopes.add(Scope.parse(scope.asText())));
        entries.add(new Entry(token.getKey(), token.getValue().path("sha256").asText(), scopes));
      }
      return entries;
    } catch (JsonProcessingException bad) {
      throw new IllegalArgumentException(file + " is not TOML: " + bad.getOriginalMessage(), bad);
    } catch (IllegalArgumentException bad) {
      throw new IllegalArgumentException(file + ": " + bad.getMessage(), bad);
    }
  }

  private static void write(Path file, List<Entry> entries) throws IOException {
    StringBuilder toml =
        new StringBuilder("# The tokens that nodes accept. They notice a change by themselves.\n");
    for (Entry entry : entries) {
      List<String> scopes = entry.scopes.stream().map(scope -> "\"" + scope + "\"").toList();
      toml.append(
          "\n[" + entry.name + "]\nsha256 = \"" + entry.sha256 + "\"\nscopes = " + scopes + "\n");
    }
    Secrets.write(file, toml.toString(), Secrets.PUBLIC);
  }
}
