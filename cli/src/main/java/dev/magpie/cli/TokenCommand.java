package dev.magpie.cli;

import dev.magpie.server.security.Scope;
import dev.magpie.server.security.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "token",
    description = {
      "Adds, revokes and lists the tokens in a file.",
      "A node follows its copy of that file within seconds, without a restart."
    },
    footer = {
      "",
      "Example:",
      "  magpie token add --file secrets/tokens.toml grafana read > grafana.token",
      "  magpie token revoke --file secrets/tokens.toml grafana"
    })
@SuppressWarnings("NullAway.Init")
final class TokenCommand {
  static final class FileOption {
    @Option(names = "--file", required = true, paramLabel = "FILE", description = "A tokens.toml.")
    private Path path;
  }

  @Spec private CommandSpec spec;

  @Command(name = "add", description = "Prints a new token. The file keeps only its hash.")
  void add(
      @Mixin FileOption file,
      @Parameters(paramLabel = "NAME", description = "By which to revoke it.") String name,
      @Parameters(
              arity = "1..*",
              split = ",",
              paramLabel = "SCOPE",
              description = "ingest, read or admin.")
          List<String> scopes)
      throws IOException {
    Set<Scope> allowed = scopes.stream().map(Scope::parse).collect(Collectors.toSet());
    spec.commandLine().getOut().println(TokenFile.add(file.path, name, allowed));
  }

  @Command(name = "revoke", description = "Removes a token, which also ends its connections.")
  void revoke(
      @Mixin FileOption file,
      @Parameters(paramLabel = "NAME", description = "As it was added.") String name)
      throws IOException {
    TokenFile.revoke(file.path, name);
  }

  @Command(name = "list", description = "Prints each token's name and scopes.")
  void list(@Mixin FileOption file) throws IOException {
    for (TokenFile.Entry token : TokenFile.read(file.path)) {
      String scopes = token.scopes().stream().map(Scope::toString).collect(Collectors.joining(","));
      spec.commandLine().getOut().println(token.name() + " " + scopes);
    }
  }
}
