package dev.magpie.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.toml.TomlMapper;
import com.google.common.hash.Hashing;
import dev.magpie.protocol.TextFiles;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.config.Toml;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ObjIntConsumer;
import java.util.function.UnaryOperator;

/**
 * The list of tokens that nodes accept. It holds their hashes, so reading it gives no access. A
 * token is 256 random bits, which no salt or slow hash would make harder to guess.
 */
public final class TokenFile {
  /**
   * One token.
   *
   * @param sources the source names to which it is tied, where a final star stands for any ending.
   *     With none, it may use every name to which no other token is tied
   */
  public record Entry(
      String name, String sha256, Set<Scope> scopes, List<String> sources, TokenLimits limits) {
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
      sources = List.copyOf(sources);
      if (sources.contains("")) {
        throw new IllegalArgumentException("token " + name + " is tied to an empty source name");
      }
    }

    public Entry limitedTo(List<String> otherSources, TokenLimits otherLimits) {
      return new Entry(name, sha256, scopes, otherSources, otherLimits);
    }
  }

  private static final Set<String> KEYS =
      Set.of(
          "sha256", "scopes", "sources", "max_sources", "max_sessions", "max_regions", "max_rate");

  /** The start of a file is often valid TOML too, with fewer tokens and fewer limits. */
  private static final String END = "# end of tokens";

  private static final SecureRandom RANDOM = new SecureRandom();

  private TokenFile() {}

  public static List<Entry> read(Path file) throws IOException {
    return parse(file, TextFiles.read(file));
  }

  /**
   * Returns the new token, of which the file keeps only the hash. The limits hold from its first
   * moment.
   */
  public static String add(Path path, String name, Set<Scope> scopes, UnaryOperator<Entry> limit)
      throws IOException {
    byte[] secret = new byte[32];
    RANDOM.nextBytes(secret);
    // The prefix lets secret scanners recognise one.
    String token = "magpie_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    Path file = targetOf(path);
    try (EditLock lock = EditLock.on(file)) {
      List<Entry> entries = Files.exists(file) ? read(file) : new ArrayList<>();
      if (entries.stream().anyMatch(entry -> entry.name.equals(name))) {
        throw new IllegalArgumentException(file + " already has a token called " + name);
      }
      entries.add(
          limit.apply(new Entry(name, hashOf(token), scopes, List.of(), TokenLimits.DEFAULT)));
      write(file, entries);
    }
    return token;
  }

  public static void change(Path path, String name, UnaryOperator<Entry> change)
      throws IOException {
    edit(path, name, (entries, index) -> entries.set(index, change.apply(entries.get(index))));
  }

  public static void revoke(Path path, String name) throws IOException {
    edit(path, name, List::remove);
  }

  /** The edit is given all tokens, and the index of the one with this name. */
  private static void edit(Path path, String name, ObjIntConsumer<List<Entry>> edit)
      throws IOException {
    Path file = targetOf(path);
    try (EditLock lock = EditLock.on(file)) {
      List<Entry> entries = read(file);
      int index = entries.stream().map(Entry::name).toList().indexOf(name);
      if (index < 0) {
        throw new IllegalArgumentException(file + " has no token called " + name);
      }
      edit.accept(entries, index);
      write(file, entries);
    }
  }

  /** A change renames a new file into place, which would replace a link and not its target. */
  private static Path targetOf(Path path) throws IOException {
    return Files.isSymbolicLink(path) ? path.toRealPath() : path;
  }

  static String hashOf(String token) {
    return Hashing.sha256().hashString(token, UTF_8).toString();
  }

  static List<Entry> parse(Path file, String toml) {
    List<String> lines = toml.stripTrailing().lines().toList();
    if (lines.isEmpty() || lines.indexOf(END) != lines.size() - 1) {
      throw new IllegalArgumentException(
          file + " may be cut short: its last line, and no other, must be '" + END + "'");
    }
    try {
      List<Entry> entries = new ArrayList<>();
      for (var token : Toml.parse(toml).properties()) {
        entries.add(entryOf(token.getKey(), token.getValue()));
      }
      return entries;
    } catch (IllegalArgumentException bad) {
      throw new IllegalArgumentException(file + ": " + bad.getMessage(), bad);
    }
  }

  /** A mistyped limit is an error, since ignoring it would allow more than was meant. */
  private static Entry entryOf(String name, JsonNode table) {
    for (var field : table.properties()) {
      if (!KEYS.contains(field.getKey())) {
        throw new IllegalArgumentException(
            "token " + name + " has the unknown key " + field.getKey());
      }
    }
    Set<Scope> scopes = EnumSet.noneOf(Scope.class);
    table.path("scopes").forEach(scope -> scopes.add(Scope.parse(scope.asText())));
    if (table.has("sources") && !table.get("sources").isArray()) {
      throw new IllegalArgumentException("the sources of token " + name + " must be a list");
    }
    List<String> sources = new ArrayList<>();
    table.path("sources").forEach(source -> sources.add(source.asText()));
    TokenLimits limits =
        new TokenLimits(
            limitOf(table, "max_sources", TokenLimits.DEFAULT.sources()),
            limitOf(table, "max_sessions", TokenLimits.DEFAULT.sessions()),
            limitOf(table, "max_regions", TokenLimits.DEFAULT.regions()),
            limitOf(table, "max_rate", TokenLimits.ANY_RATE));
    return new Entry(name, table.path("sha256").asText(), scopes, sources, limits);
  }

  private static int limitOf(JsonNode table, String key, int otherwise) {
    if (table.has(key) && !table.get(key).isInt()) {
      throw new IllegalArgumentException(key + " must be a whole number");
    }
    return table.path(key).asInt(otherwise);
  }

  private static void write(Path file, List<Entry> entries) throws IOException {
    StringBuilder toml =
        new StringBuilder("# The tokens that nodes accept. They notice a change by themselves.\n");
    for (Entry entry : entries) {
      List<String> scopes = entry.scopes.stream().map(scope -> "\"" + scope + "\"").toList();
      toml.append(
          "\n[" + entry.name + "]\nsha256 = \"" + entry.sha256 + "\"\nscopes = " + scopes + "\n");
      if (!entry.sources.isEmpty()) {
        toml.append(new TomlMapper().writeValueAsString(Map.of("sources", entry.sources)));
      }
      if (!entry.limits.equals(TokenLimits.DEFAULT)) {
        toml.append("max_sources = " + entry.limits.sources() + "\n");
        toml.append("max_sessions = " + entry.limits.sessions() + "\n");
        toml.append("max_regions = " + entry.limits.regions() + "\n");
      }
      if (entry.limits.rate() != TokenLimits.ANY_RATE) {
        toml.append("max_rate = " + entry.limits.rate() + "\n");
      }
    }
    Secrets.write(file, toml + "\n" + END + "\n", Secrets.PUBLIC);
  }
}
