package dev.magpie.cli.setup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.magpie.cli.options.JsonOption;
import dev.magpie.cli.terminal.TextTable;
import dev.magpie.protocol.ClusterStatus;
import dev.magpie.protocol.Pem;
import dev.magpie.protocol.TextFiles;
import dev.magpie.server.config.FirstMembers;
import dev.magpie.server.config.NodeConfig;
import dev.magpie.server.config.SecurityFiles;
import dev.magpie.server.contracts.cluster.FixedSettings;
import dev.magpie.server.security.Secrets;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.CertificateParsingException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "setup",
    description = {
      "Makes a folder for each host in a list: configurations, certificates, systemd units, and a script that installs them.",
      "Run again with a changed list, it keeps its secrets, voters and groups, and deletes the folders of hosts that are gone."
    },
    footer = {"  magpie setup machines.toml --out fleet"})
@SuppressWarnings("NullAway.Init")
public final class SetupCommand implements Callable<Integer> {
  private record Placed(String host, String id, String url) {}

  @Spec private CommandSpec spec;
  @Mixin private JsonOption json;

  @Parameters(
      paramLabel = "FILE",
      description = "The hosts and their roles; see docs/guide/deploying.md.")
  private Path list;

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "Gets hosts/, secrets/ and the list of voters.")
  private Path out;

  @Override
  public Integer call() throws IOException {
    if (!Files.isRegularFile(list)) {
      throw new IllegalArgumentException("cannot read " + list);
    }
    // A longer list must not change the voters of a cluster that exists.
    Path voters = out.resolve("voters");
    HostList inventory =
        HostList.parse(
            TextFiles.read(list),
            Files.exists(voters) ? Files.readAllLines(voters) : List.of(),
            earlierSettings());
    if (inventory.nodes().stream().anyMatch(node -> node.config().security() != null)) {
      requireEarlierSecrets();
    }
    Map<String, List<HostList.Node>> hosts =
        inventory.nodes().stream()
            .collect(
                Collectors.groupingBy(
                    node -> node.config().machine(), LinkedHashMap::new, Collectors.toList()));
    TextTable table = new TextTable("HOST", "NODE", "URL");
    for (Map.Entry<String, List<HostList.Node>> host : hosts.entrySet()) {
      Path folder = out.resolve("hosts").resolve(host.getKey());
      List<String> ids = new ArrayList<>();
      for (HostList.Node node : host.getValue()) {
        writeNode(inventory, node, Files.createDirectories(folder.resolve(node.config().id())));
        ids.add(node.config().id());
        table.add(host.getKey(), node.config().id(), node.config().url());
      }
      Path dataDir = host.getValue().get(0).config().dataDir().resolveSibling("");
      Path script = folder.resolve("install.sh");
      Files.writeString(
          script,
          template("install.sh", inventory)
              .replace("@NODES@", String.join(" ", ids))
              .replace("@DATA_DIR@", dataDir.toString()));
      Files.setPosixFilePermissions(script, PosixFilePermissions.fromString("rwxr-xr-x"));
    }
    Files.write(voters, inventory.voters());
    inventory.voterWarnings().forEach(spec.commandLine().getErr()::println);
    spec.commandLine()
        .getErr()
        .println(
            ClusterStatus.describeCopies(
                inventory.copies().copies(), inventory.copies().receiptCopies()));
    spec.commandLine()
        .getErr()
        .printf(
            "The cluster has %d groups for life, enough for %d machines with the role shard. For"
                + " more, set max_machines before its first start.%n",
            inventory.fixed().layout().groups(), inventory.fixed().layout().suitedMachines());
    deleteFoldersOfFormerHosts(hosts.keySet());
    json.print(
        Map.of(
            "nodes",
            inventory.nodes().stream()
                .map(HostList.Node::config)
                .map(node -> new Placed(node.machine(), node.id(), node.url()))
                .toList()),
        table.toString());
    spec.commandLine()
        .getErr()
        .printf(
            "Copy each folder in %s, and the release archive, to its host. There, as root: ./install.sh ARCHIVE%n",
            out.resolve("hosts"));
    return 0;
  }

  /** What the last run told the nodes, which would refuse anything else. */
  private @Nullable FixedSettings earlierSettings() throws IOException {
    String earlier = earlierNodeFile();
    return earlier == null ? null : HostList.fixedIn(earlier);
  }

  /** New ones, once installed, would lock every sender out, and the nodes out of each other. */
  private void requireEarlierSecrets() throws IOException {
    String earlier = earlierNodeFile();
    for (String name : List.of(SecurityFiles.CA, SecurityFiles.TOKENS)) {
      Path file = out.resolve("secrets").resolve(name);
      if (earlier != null && earlier.contains("\n[security]") && !Files.exists(file)) {
        throw new IllegalArgumentException(
            "%s is missing, though %s was set up with secrets. Put that folder back. For a new cluster, give another --out"
                .formatted(file, out));
      }
    }
  }

  private @Nullable String earlierNodeFile() throws IOException {
    Path hosts = out.resolve("hosts");
    if (!Files.isDirectory(hosts)) {
      return null;
    }
    try (Stream<Path> files = Files.walk(hosts, 3)) {
      Optional<Path> any = files.filter(file -> file.endsWith("node.toml")).sorted().findFirst();
      return any.isEmpty() ? null : TextFiles.read(any.get());
    }
  }

  /** Installed again, such a folder would bring a removed node back, with the tokens of its day. */
  private void deleteFoldersOfFormerHosts(Set<String> hosts) throws IOException {
    List<Path> former;
    try (Stream<Path> folders = Files.list(out.resolve("hosts"))) {
      former =
          folders
              .filter(folder -> !hosts.contains(folder.getFileName().toString()))
              .filter(folder -> Files.isRegularFile(folder.resolve("install.sh")))
              .toList();
    }
    for (Path folder : former) {
      try (Stream<Path> files = Files.walk(folder)) {
        for (Path file : files.sorted(Comparator.reverseOrder()).toList()) {
          Files.delete(file);
        }
      }
      spec.commandLine().getErr().printf("Deleted %s, whose host is no longer listed.%n", folder);
    }
  }

  private void writeNode(HostList inventory, HostList.Node node, Path folder) throws IOException {
    NodeConfig config = node.config();
    Files.writeString(folder.resolve("node.toml"), config.toToml());
    FirstMembers.writeBeside(
        folder.resolve("node.toml"),
        inventory.nodes().stream().map(HostList.Node::config).toList());
    Files.write(folder.resolve("jvm.options"), node.javaOptions());
    Files.writeString(
        folder.resolve("magpie-" + config.id() + ".service"),
        template("magpie.service", inventory)
            .replace("@NODE@", config.id())
            .replace("@DATA_DIR@", config.dataDir().toString()));
    if (config.security() != null) {
      Path dir = out.resolve("secrets");
      Secrets secrets = Secrets.open(dir);
      SecurityFiles files = SecurityFiles.in(dir, config.id());
      if (!Files.exists(files.certificate())
          || !namesIn(files.certificate()).containsAll(node.certificateNames())) {
        secrets.certify(
            config.id(),
            Stream.concat(Stream.of(config.self().host()), node.certificateNames().stream())
                .toList());
      }
      for (Path file : List.of(files.ca(), files.certificate(), files.key(), files.tokens())) {
        Files.copy(
            file,
            folder.resolve(file.getFileName()),
            StandardCopyOption.REPLACE_EXISTING,
            StandardCopyOption.COPY_ATTRIBUTES);
      }
    }
  }

  private static List<String> namesIn(Path certificate) throws IOException {
    try {
      return Stream.ofNullable(Pem.certificates(certificate).get(0).getSubjectAlternativeNames())
          .flatMap(Collection::stream)
          .map(kindAndName -> kindAndName.get(1).toString())
          .toList();
    } catch (CertificateParsingException bad) {
      throw new IOException(certificate + ": " + bad.getMessage(), bad);
    }
  }

  private static String template(String name, HostList inventory) throws IOException {
    try (InputStream in = requireNonNull(SetupCommand.class.getResourceAsStream(name))) {
      return new String(in.readAllBytes(), UTF_8)
          .replace("@INSTALL_DIR@", inventory.installDir().toString())
          .replace("@CONFIG_DIR@", inventory.configDir().toString());
    }
  }
}
