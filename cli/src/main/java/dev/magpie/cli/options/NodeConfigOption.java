package dev.magpie.cli.options;

import dev.magpie.server.config.Endpoint;
import dev.magpie.server.config.Environment;
import dev.magpie.server.config.FirstMembers;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.contracts.cluster.Member;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The settings of the node on this machine. */
public final class NodeConfigOption {
  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The node's file. Variables like MAGPIE_ID overrule its keys, or stand in for it. See docs/reference/configuration.md.")
  private @Nullable Path file;

  public NodeConfig read() throws IOException {
    if (file != null && (!Files.isReadable(file) || Files.isDirectory(file))) {
      throw new IllegalArgumentException("cannot read " + file);
    }
    Environment environment = new Environment(System.getenv());
    NodeConfig config = NodeConfig.read(file, environment);
    for (String name : environment.unknownNames()) {
      LoggerFactory.getLogger(NodeConfig.class).warn("{} is no setting, and is ignored", name);
    }
    return config;
  }

  /** Those that the settings list by now; none while they cannot be read. */
  public List<Endpoint> voters() {
    try {
      return NodeConfig.read(file, new Environment(System.getenv())).voters();
    } catch (IOException | IllegalArgumentException unreadable) {
      return List.of();
    }
  }

  public List<Member> firstMembers() throws IOException {
    return file == null ? List.of() : FirstMembers.readBeside(file);
  }
}
