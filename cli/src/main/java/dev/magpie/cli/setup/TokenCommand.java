package dev.magpie.cli.setup;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.server.security.Scope;
import dev.magpie.server.security.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "token",
    description = {
      "Adds, revokes and lists the tokens in a file.",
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

  @Command(
      name = "add",
      description = "Prints a new token. The file keeps only its hash.",
      footer = {"  magpie token add --file secrets/tokens.toml grafana read > grafana.token"})
  void add(
      @Mixin FileOption file,
      @Mixin JsonOption json,
      @Parameters(paramLabel = "NAME", description = "By which to revoke it.") String name,
      @Parameters(
              arity = "1..*",
              split = ",",
              paramLabel = "SCOPE",
              description = "ingest, read, replay or admin.")
          List<String> scopes)
      throws IOException {
    Set<Scope> allowed = scopes.stream().map(Scope::parse).collect(Collectors.toSet());
    String token = TokenFile.add(file.path, name, allowed);
    json.print(Map.of("name", name, "token", token), token);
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
      description = "Prints each token's name and scopes.",
      footer = {"  magpie token list --file secrets/tokens.toml"})
  void list(@Mixin FileOption file, @Mixin JsonOption json) throws IOException {
    for (TokenFile.Entry token : TokenFile.read(file.path)) {
      List<String> scopes = token.scopes().stream().map(Scope::toString).toList();
      json.print(
          Map.of("name", token.name(), "scopes", scopes),
          token.name() + " " + String.join(",", scopes));
    }
  }
}
