package dev.magpie.cli.setup;

import static java.util.Objects.requireNonNullElse;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.protocol.TokenLimits;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = {
      "Adds, limits, revokes and lists the tokens in a file.",
      "A node follows its copy of that file within seconds, without a restart."
    },
    footer = {
      "  magpie token add --file secrets/tokens.toml grafana read > grafana.token",
      "  magpie token revoke --file secrets/tokens.toml grafana"
    })
@SuppressWarnings("NullAway.Init")
public final class TokenCommand {
  static final class FileOption {
    @Option(names = "--file", required = true, paramLabel = "FILE", description = "A tokens.toml.")
    private Path path;
  }

  /** What is left out stays as it is. */
  static final class LimitOptions {
    @Option(
        names = "--source",
        paramLabel = "NAME",
        description = {
          "Ties it to this source name, or with a final * to all that begin so. Can be repeated.",
          "Tokens that are not tied may then no longer use those names."
        })
    private @Nullable List<String> sources;

    @Option(
        names = "--max-sources",
        paramLabel = "N",
        description = "The most sources that it may have in any one group. At first 100000.")
    private @Nullable Integer maxSources;

    @Option(
        names = "--max-sessions",
        paramLabel = "N",
        description = "The most sessions that it may have in any one group. At first 500000.")
    private @Nullable Integer maxSessions;

    @Option(
        names = "--max-regions",
        paramLabel = "N",
        description = "The most regions that it may register. At first 256.")
    private @Nullable Integer maxRegions;

    @Option(
        names = "--max-rate",
        paramLabel = "N",
        description =
            "The most events a second that it may send through any one node. At first 0, for any.")
    private @Nullable Integer maxRate;

    TokenFile.Entry applyTo(TokenFile.Entry token) {
      TokenLimits old = token.limits();
      return token.limitedTo(
          requireNonNullElse(sources, token.sources()),
          new TokenLimits(
              requireNonNullElse(maxSources, old.sources()),
              requireNonNullElse(maxSessions, old.sessions()),
              requireNonNullElse(maxRegions, old.regions()),
              requireNonNullElse(maxRate, old.rate())));
    }
  }

  @Command(
      name = "add",
      description = "Prints a new token. The file keeps only its hash.",
      footer = {"  magpie token add --file secrets/tokens.toml grafana read > grafana.token"})
  void add(
      @Mixin FileOption file,
      @Mixin JsonOption json,
      @Mixin LimitOptions limits,
      @Parameters(paramLabel = "NAME", description = "By which to revoke it.") String name,
      @Parameters(
              arity = "1..*",
              split = ",",
              paramLabel = "SCOPE",
              description = "ingest, read, replay or admin.")
          List<String> scopes)
      throws IOException {
    Set<Scope> allowed = scopes.stream().map(Scope::parse).collect(Collectors.toSet());
    String token = TokenFile.add(file.path, name, allowed, limits::applyTo);
    json.print(Map.of("name", name, "token", token), token);
  }

  @Command(
      name = "limit",
      description = "Changes what the holders of a token may send.",
      footer = {"  magpie token limit --file secrets/tokens.toml shop --source 'shop-*'"})
  void limit(
      @Mixin FileOption file,
      @Mixin LimitOptions limits,
      @Parameters(paramLabel = "NAME", description = "As it was added.") String name)
      throws IOException {
    TokenFile.change(file.path, name, limits::applyTo);
  }

  @Command(
      name = "revoke",
      description = "Removes a token, which also ends its connections.",
      footer = {"  magpie token revoke --file secrets/tokens.toml grafana"})
  void revoke(
      @Mixin FileOption file,
      @Parameters(paramLabel = "NAME", description = "As it was added.") String name)
      throws IOException {
    TokenFile.revoke(file.path, name);
  }

  @Command(
      name = "list",
      description = "Prints each token's name and scopes. With --json, its limits too.",
      footer = {"  magpie token list --file secrets/tokens.toml"})
  void list(@Mixin FileOption file, @Mixin JsonOption json) throws IOException {
    for (TokenFile.Entry token : TokenFile.read(file.path)) {
      List<String> scopes = token.scopes().stream().map(Scope::toString).toList();
      json.print(
          Map.of(
              "name",
              token.name(),
              "scopes",
              scopes,
              "sources",
              token.sources(),
              "limits",
              token.limits()),
          token.name() + " " + String.join(",", scopes));
    }
  }
}
