package dev.magpie.cli.setup;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.server.config.SecurityFiles;
import dev.magpie.server.security.Secrets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "secrets",
    description = {
      "Makes a cluster's authority, its nodes' certificates, and a token for each scope.",
      "Run again, it keeps the authority and the tokens, and certifies the named nodes anew."
    },
    footer = {"  magpie secrets --dir secrets n1=10.0.0.1 n2=10.0.0.2 n3=10.0.0.3,magpie.corp"})
@SuppressWarnings("NullAway.Init")
public final class SecretsCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private JsonOption json;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Gets the files.")
  private Path dir;

  @Parameters(
      arity = "1..*",
      paramLabel = "ID=HOSTS",
      description =
          "A node, and each name or address by which clients reach it, with commas between.")
  private Map<String, String> nodes;

  @Override
  public Integer call() throws IOException {
    Secrets secrets = Secrets.open(dir);
    for (Map.Entry<String, String> node : nodes.entrySet()) {
      SecurityFiles files = secrets.certify(node.getKey(), List.of(node.getValue().split(",")));
      List<String> paths =
          Stream.of(files.ca(), files.certificate(), files.key(), files.tokens())
              .map(Path::toString)
              .toList();
      json.print(
          Map.of("node", node.getKey(), "files", paths),
          node.getKey() + ": " + String.join(" ", paths));
    }
    spec.commandLine()
        .getErr()
        .println(
            "Copy each node's four files to it, and name them under [security]. Give clients ca.pem and"
                + " ingest.token or read.token. Keep ca.key, replay.token and admin.token off the nodes.");
    return 0;
  }
}
