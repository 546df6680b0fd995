package dev.magpie.cli;

import dev.magpie.cli.logging.LogEncoder;
import dev.magpie.cli.logging.StopWarnings;
import dev.magpie.cli.options.NodeConfigOption;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.runtime.Threads;
import dev.magpie.server.engine.net.KnownAddresses;
import dev.magpie.server.node.JitPacer;
import dev.magpie.server.node.Node;
import java.time.InstantSource;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;

@Command(
    name = "node",
    description = "Runs one node in the foreground. On SIGTERM or Ctrl-C it hands its shards over.",
    footer = {"  magpie node --config /etc/magpie/n1/node.toml"})
final class NodeCommand implements Callable<Integer> {
  // Less than the time after which systemd kills it.
  private static final long STOP_SECONDS = 40;

  @Mixin private final NodeConfigOption configuration = new NodeConfigOption();

  @Override
  public Integer call() throws Exception {
    KnownAddresses.shortenCache();
    KnownAddresses.install();
    JitPacer.start();
    NodeConfig settings = configuration.read();
    LogEncoder.speakFor(settings.id());
    Node node = Node.start(settings, InstantSource.system());
    node.rereadVotersWith(configuration::voters);
    Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "shutdown"));
    node.serve(configuration.firstMembers());
    return ExitCode.SOFTWARE;
  }

  /** A part that cannot be closed must not keep a stopped node's process alive. */
  private static void stop(Node node) {
    StopWarnings.begin();
    CompletableFuture.runAsync(node::close, task -> Threads.daemon("stop", task).start())
        .completeOnTimeout(null, STOP_SECONDS, TimeUnit.SECONDS)
        .join();
  }
}
