package dev.magpie.cli;

import dev.magpie.cli.logging.LogEncoder;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.node.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = "Runs one node in the foreground. On SIGTERM or Ctrl-C it hands its shards over.",
    footer = {"  magpie node --config /etc/magpie/n1/node.toml"})
final class NodeCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "See docs/configuration.md.")
  private Path config = Path.of("");

  @Override
  public Integer call() throws Exception {
    if (!Files.isReadable(config) || Files.isDirectory(config)) {
      throw new IllegalArgumentException("cannot read " + config);
    }
    NodeConfig settings = NodeConfig.read(config);
    LogEncoder.speakFor(settings.id());
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) ->
            LoggerFactory.getLogger(NodeCommand.class)
                .error("Thread {} failed", thread.getName(), failure));
    Node node = Node.start(settings, InstantSource.system());
    Runtime.getRuntime().addShutdownHook(new Thread(node::close, "shutdown"));
    node.serve();
    return ExitCode.SOFTWARE;
  }
}
